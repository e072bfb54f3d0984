#include "delta/layered_page.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "exchange/owner/range_summary.h"
#include "input/test_support.h"

namespace prefixsort {
namespace {

using Keys = std::map<std::string, uint64_t>;

class LayeredPageTest : public InputTest {
 protected:
  Keys draw(size_t count, std::string_view prefix = "") {
    Keys keys;
    for (; count > 0; --count)
      keys[fmt::format("{}{:x}", prefix, random_() >> (random_() % 60))] += 1 + random_() % 2;
    return keys;
  }

  // Each repeat of a key is removed with this chance.
  void add_layer(const Keys& added, double removed_share = 0) {
    KeyFileWriter file(File::create(folder_ / std::to_string(layers_)), {.block_bytes = 1 << 10});
    std::string_view last;
    for (const auto& [key, count] : added)
      file.add({key, static_cast<uint32_t>(common_prefix(std::exchange(last, key), key)), count});
    EditWriter edits(file);
    std::bernoulli_distribution goes(removed_share);
    for (const auto& [key, count] : added) keys_.emplace(key, 0);
    for (auto& [key, count] : keys_) {
      for (uint64_t left = count; left > 0; --left) {
        const uint64_t gone = goes(random_) ? 1 : 0;
        edits.keep(1 - gone);
        edits.remove(gone, gone * (key.size() + 1));
        count -= gone;
      }
      if (added.contains(key)) edits.add(added.at(key));
    }
    edits.finish();
    std::erase_if(keys_, [](const auto& each) { return each.second == 0; });
    for (const auto& [key, count] : added) keys_[key] += count;

    pb::SegmentMetadata metadata;
    for (const auto& [key, count] : keys_) metadata.mutable_kept()->set_keys(metadata.kept().keys() + count);
    if (layers_ > 0) *metadata.mutable_parent() = file_name(1, pb::KIND_SEGMENT, layers_ - 1);
    finish_segment(file, metadata);
    ++layers_;
  }

  Segment open() const {
    return {file_name(1, pb::KIND_SEGMENT, layers_ - 1),
            [&](const pb::FileName& name) { return File::open(folder_ / std::to_string(name.id())); }};
  }

  void expect_pages_to_give_the_keys(size_t page_bytes) {
    const Segment segment = open();
    Keys read;
    PageEnd end;
    do {
      const std::string page = read_layered_page(segment, end.key, page_bytes).value();
      uint64_t ordinal = first_ordinal_of(page);
      ASSERT_EQ(ordinal, end.ordinal);
      for (PageCursor keys(page); keys.next(); ordinal += keys.entry().count) {
        ASSERT_EQ(keys.ordinal(), ordinal);
        ASSERT_TRUE(read.empty() || read.rbegin()->first < keys.entry().key);
        read[std::string(keys.entry().key)] = keys.entry().count;
      }
      end = end_of_page(page);
      ASSERT_EQ(end.ordinal, ordinal);
    } while (end.ordinal < segment.keys());
    EXPECT_TRUE(read == keys_);
  }

 private:
  std::mt19937_64 random_{1};
  Keys keys_;
  uint64_t layers_ = 0;
};

TEST_F(LayeredPageTest, PagesFollowOnAndGiveTheMergedKeys) {
  add_layer(draw(8000));
  for (const auto& [added, removed_share] :
       {std::pair{200, 0.01}, {0, 0.4}, {1500, 0.0}, {0, 0.0}, {30, 0.99}, {0, 1.0}, {5, 0.0}}) {
    add_layer(draw(added), removed_share);
    for (const size_t page_bytes : {1, 5000, 1 << 20}) expect_pages_to_give_the_keys(page_bytes);
  }
}

TEST_F(LayeredPageTest, TheWholeFileMayBeEmpty) {
  add_layer({});
  add_layer({{"", 2}, {"a", 1}});
  expect_pages_to_give_the_keys(1);
}

TEST_F(LayeredPageTest, SmallDeltasAddLittleToALookUp) {
  add_layer(draw(50'000));
  std::string whole;
  const Segment fresh = open();
  append_blocks(fresh.top(), fresh.top().block_of_key("8"), 16 << 10, whole);
  for (int night = 0; night < 3; ++night) add_layer(draw(1000), 0.01);
  EXPECT_LT(read_layered_page(open(), "8", 16 << 10).value().size(), whole.size() * 5 / 4);
}

TEST_F(LayeredPageTest, ADeltaThatWouldSwellThePageIsLeftToTheHolder) {
  add_layer(draw(8000));
  add_layer(draw(100'000, "8/"));
  EXPECT_FALSE(read_layered_page(open(), "8/", 1).has_value());
  EXPECT_TRUE(read_layered_page(open(), "1", 1).has_value());
}

}  // namespace
}  // namespace prefixsort
