#include "delta/read_page.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "delta/change_page.h"
#include "delta/model_choice.h"
#include "delta/page.h"
#include "exchange/owner/range_summary.h"
#include "format/test_models.h"
#include "input/test_support.h"

namespace prefixsort {
namespace {

using Keys = std::map<std::string, uint64_t>;

class ReadPageTest : public InputTest {
 protected:
  Keys draw(size_t count, std::string_view prefix = "") {
    Keys keys;
    for (; count > 0; --count)
      keys[fmt::format("{}{:x}", prefix, random_() >> (random_() % 60))] += 1 + random_() % 2;
    return keys;
  }

  // Each repeat of a key is removed with this chance.
  void add_layer(const Keys& added, double removed_share = 0) {
    KeyFileWriter file(File::create(folder_ / std::to_string(layers_)), {.block_bytes = 1 << 10},
                       layers_ == 0 ? model_ : KeyModel::none());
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
    metadata.set_distinct_keys(keys_.size());
    if (layers_ > 0) *metadata.mutable_parent() = file_name(1, pb::KIND_SEGMENT, layers_ - 1);
    finish_segment(file, metadata);
    ++layers_;
  }

  Segment open() const { return open(layers_ - 1); }
  Segment open(uint64_t layer) const {
    return {file_name(1, pb::KIND_SEGMENT, layer),
            [&](const pb::FileName& name) { return File::open(folder_ / std::to_string(name.id())); }};
  }

  void expect_pages_to_give_the_keys(size_t page_bytes) {
    const Segment segment = open();
    Keys read;
    for (pb::ReadBlocks request; request.ordinal() < segment.keys();) {
      request.set_takes_model(random_() % 4 != 0);
      const std::string reply = read_page(segment, request, page_bytes);
      const Page page = Page::verified(reply);
      ASSERT_LE(page.begin, request.ordinal());
      ASSERT_GT(page.end, request.ordinal());
      ASSERT_TRUE(request.takes_model() || page.model_id == 0);
      uint64_t ordinal = page.begin;
      for (PageCursor keys(page, KeyModel::cached(page.model)); keys.next(); ordinal += keys.entry().count) {
        ASSERT_EQ(keys.ordinal(), ordinal);
        ASSERT_TRUE(page.end == segment.keys() || keys.entry().key < page.end_key);
        if (ordinal < request.ordinal()) continue;
        ASSERT_GE(keys.entry().key, request.hint());
        ASSERT_TRUE(read.empty() || read.rbegin()->first < keys.entry().key);
        read[std::string(keys.entry().key)] = keys.entry().count;
      }
      ASSERT_EQ(page.end, ordinal);
      request.set_ordinal(page.end);
      request.set_hint(random_() % 4 == 0 ? "" : std::string(page.end_key));
    }
    EXPECT_TRUE(read == keys_);
  }

  void expect_pages_under_deltas(const Keys& whole) {
    add_layer(whole);
    expect_pages_to_give_the_keys(1);
    for (const auto& [added, removed_share] :
         {std::pair{200, 0.01}, {0, 0.4}, {1500, 0.0}, {0, 0.0}, {30, 0.99}, {0, 1.0}, {5, 0.0}}) {
      add_layer(draw(added), removed_share);
      for (const size_t page_bytes : {1, 5000, 1 << 20}) expect_pages_to_give_the_keys(page_bytes);
    }
  }

  void expect_pages_to_give_the_changes(uint64_t before, uint64_t after, Bounds bounds) {
    const Segment old = open(before);
    const Segment now = open(after);
    std::map<std::string, int64_t> left;
    const auto count = [&](auto keys, int64_t sign) {
      while (keys.next())
        left[std::string(keys.entry().key)] += sign * static_cast<int64_t>(keys.entry().count);
    };
    count(SegmentCursor(now, bounds), 1);
    count(SegmentCursor(old, bounds), -1);
    pb::ReadChanges request;
    *request.mutable_before() = file_name(1, pb::KIND_SEGMENT, before);
    *request.mutable_name() = file_name(1, pb::KIND_SEGMENT, after);
    for (bool more = true; more;) {
      *request.mutable_bounds() = bounds.to_message();
      const pb::ChangePage page = read_change_page(old, now, request, 2000, UINT64_MAX);
      ASSERT_FALSE(page.declined());
      count(BlockCursor(page.added()), -1);
      count(BlockCursor(page.removed()), 1);
      more = page.has_last();
      bounds.from = page.last() + '\0';
    }
    for (const auto& [key, copies] : left) ASSERT_EQ(copies, 0) << key;
  }

  // For a reader that has the model.
  std::string page_at(const std::string& key, size_t bytes) const {
    pb::ReadBlocks request;
    request.set_key(key);
    request.add_models(model_->id());
    return read_page(open(), request, bytes);
  }

  std::shared_ptr<const KeyModel> model_ = model_of(generated_keys("urls", 1 << 20));

 private:
  std::mt19937_64 random_{1};
  Keys keys_;
  uint64_t layers_ = 0;
};

TEST_F(ReadPageTest, PagesFollowOnAndGiveTheMergedKeys) {
  Keys keys = generated_keys("urls", 300 << 10);
  keys.merge(draw(8000));
  expect_pages_under_deltas(keys);
}

TEST_F(ReadPageTest, TheWholeFileMayBeOfAnOldVersion) {
  model_ = nullptr;
  expect_pages_under_deltas(draw(8000));
}

TEST_F(ReadPageTest, TheWholeFileMayBeEmpty) {
  add_layer({});
  add_layer({{"", 2}, {"a", 1}});
  expect_pages_to_give_the_keys(1);
}

TEST_F(ReadPageTest, ChangePagesLeadFromAnyLayerToAnyOther) {
  add_layer(draw(5000));
  for (const auto& [added, removed_share] :
       {std::pair{200, 0.002}, {0, 0.4}, {1500, 0.0}, {30, 0.003}, {5, 1.0}})
    add_layer(draw(added), removed_share);
  for (uint64_t pair = 0; pair < 36; ++pair) {
    expect_pages_to_give_the_changes(pair / 6, pair % 6, {});
    expect_pages_to_give_the_changes(pair / 6, pair % 6, {"3", "a8"});
  }
}

TEST_F(ReadPageTest, SmallDeltasAddLittleToAPage) {
  add_layer(draw(50'000));
  const size_t whole_bytes = page_at("8", 16 << 10).size();
  for (int night = 0; night < 3; ++night) add_layer(draw(1000), 0.01);
  EXPECT_LT(page_at("8", 16 << 10).size(), whole_bytes * 5 / 4);
}

TEST_F(ReadPageTest, ADeltaThatWouldSwellThePageIsLeftToTheHolder) {
  add_layer(draw(20'000));
  add_layer(draw(100'000, "8/"));
  EXPECT_LT(page_at("8/", 1).size(), 32 << 10);
  EXPECT_EQ(Page(page_at("1", 1)).model_id, model_->id());
}

TEST_F(ReadPageTest, AModelGoesOnlyToABulkReaderThatLacksIt) {
  add_layer(generated_keys("urls", 100 << 10));
  pb::ReadBlocks request;
  request.set_key("http");
  const auto sent_bytes = [&] { return Page(read_page(open(), request, 1)).model.size(); };
  EXPECT_EQ(sent_bytes(), 0);
  request.set_takes_model(true);
  EXPECT_EQ(sent_bytes(), model_->stored().size());
  request.set_to("httq");
  EXPECT_EQ(sent_bytes(), 0);
  request.clear_to();
  request.add_models(model_->id());
  EXPECT_EQ(sent_bytes(), 0);
}

using ModelChoiceTest = ReadPageTest;

TEST_F(ModelChoiceTest, AModelStaysWhileItIsNearlyAsGoodAsANewOne) {
  add_layer(generated_keys("urls", 8 << 20));
  KeySample sample;
  sample_segment(open(), 512 << 10, sample);
  EXPECT_EQ(better_model(open(), KeyModel::cached(KeyModel::train(sample, 16 << 10)))->id(), model_->id());
}

TEST_F(ModelChoiceTest, OneThatHasAgedIsReplaced) {
  add_layer(generated_keys("cdx", 4 << 20));
  KeySample sample;
  sample_segment(open(), 512 << 10, sample);
  const auto rival = KeyModel::cached(KeyModel::train(sample, 16 << 10));
  ASSERT_FALSE(rival->empty());
  EXPECT_EQ(better_model(open(), rival), rival);
}

TEST_F(ModelChoiceTest, AFewKeysGetNone) {
  add_layer(generated_keys("urls", 10 << 10));
  EXPECT_TRUE(better_model(open(), model_)->empty());
}

}  // namespace
}  // namespace prefixsort
