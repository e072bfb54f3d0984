// Reads that must change between a range's segment and its spread copy, at any point.

#include <gtest/gtest.h>

#include <random>

#include "client/reading/table_read.h"
#include "client/reading/test_pages.h"
#include "input/test_support.h"
#include "net/test_nodes.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

using Keys = std::map<std::string, uint64_t>;
using Call = std::shared_ptr<Incoming>;

constexpr uint64_t kPartBytes = 150'000;
constexpr size_t kKeysPerBlock = 20;

// One node plays the leader, the holder and both origins of a table of one range. Source 0 is in a recovery
// file.
class SpreadReadingTest : public InputTest {
 protected:
  SpreadReadingTest() {
    cluster_.secrets = folder_;
    write_file(cluster_.token_file(), test_options(0, false).secrets()[0]);
    std::mt19937_64 random(1);
    for (int number = 0; number < 900; ++number) {
      const std::string key = fmt::format("{:03}{}", number, std::string(random() % 300, 'x'));
      const uint64_t holders = 1 + (random() % 7);
      for (size_t source = 0; source < 3; ++source) {
        if ((holders >> source) % 2 == 1) all_[key] += sources_.at(source)[key] = 1 + (random() % 2);
      }
    }
    for (auto& [key, count] : sources_[0]) count = all_[key];
    network_.serve([this](const Call& call) { answer_or_refuse(*call, [&] { return serve(call->body); }); });
    cluster_.nodes.push_back({"n0", "", fmt::format("127.0.0.1:{}", network_.port())});
    cluster_.keepers = {0};
  }

  // The segment answers `first` calls, then the spread copy `second`, and then the segment again.
  std::string read(const Selection& selection, int first, int second) {
    first_ = first;
    second_ = second;
    ClusterClient client(cluster_);
    std::string text;
    TableRead(client, "t", selection).write_lines([&](std::string_view lines) { text += lines; });
    return text;
  }

  std::string expected(const KeyBounds& bounds, std::optional<uint64_t> part = std::nullopt) const {
    std::string text;
    for_each_line([&](const std::string& key, uint64_t number) {
      if (key >= bounds.from && (!bounds.to || key < *bounds.to) && number == part.value_or(number))
        text += key + "\n";
    });
    return text;
  }

  static constexpr int kForEver = 1'000'000;
  std::atomic<int> first_ = 0;
  std::atomic<int> second_ = 0;

 private:
  void for_each_line(const std::function<void(const std::string&, uint64_t part)>& visit) const {
    uint64_t part = 0;
    uint64_t bytes = 0;
    for (const auto& [key, count] : all_) {
      for (uint64_t copy = 0; copy < count; ++copy) {
        if (bytes + key.size() + 1 > kPartBytes) {
          ++part;
          bytes = 0;
        }
        bytes += key.size() + 1;
        visit(key, part);
      }
    }
  }

  std::string serve(const std::string& body) {
    const auto request = parse<pb::Request>(body);
    if (request.has_open_table()) return view_table().SerializeAsString();
    if (request.has_locate()) return view_table().ranges(0).SerializeAsString();
    if (request.has_locate_spread()) return view_spread().SerializeAsString();
    if (request.has_read_keys()) return read_keys(request.read_keys()).SerializeAsString();
    if (request.has_read_blocks()) return read_block(request.read_blocks());
    if (request.has_read_parts()) fail(Fault::kMissing, "the parts must be cut again");
    pb::LeaderHint hint;
    hint.set_node(0);
    return hint.SerializeAsString();
  }

  pb::TableView view_table() const {
    pb::TableView view;
    pb::RangeView& range = *view.add_ranges();
    Totals totals;
    for_each_line([&](const std::string& key, uint64_t part) {
      totals.add(key, 1);
      range.set_parts(part + 1);
    });
    *range.mutable_totals() = to_message(totals);
    range.add_holders(0);
    range.add_recovery_holders(0);
    view.mutable_layout()->set_part_bytes(kPartBytes);
    return view;
  }

  static pb::SpreadView view_spread() {
    pb::SpreadView view;
    view.add_recovery_files()->mutable_name()->set_kind(pb::KIND_RECOVERY);
    *view.mutable_sources() = to_id_set({source_id(0, 1, 0), source_id(0, 2, 0)});
    return view;
  }

  pb::KeyPage read_keys(const pb::ReadKeys& request) {
    if (second_-- <= 0) fail(Fault::kMissing, "the runs are gone");
    const Keys& keys = sources_.at(request.name().id() >> kNodeBits);
    pb::KeyPage page;
    BlockEncoder block(4096);
    for (auto at = keys.lower_bound(request.bounds().from()); at != keys.end() && !page.has_next(); ++at) {
      if (request.bounds().has_to() && at->first >= request.bounds().to()) break;
      block.is_full() ? page.set_next(at->first) : add(block, keys, at);
    }
    if (!block.is_empty()) block.finish_block(Codec::kFast, *page.mutable_block());
    return page;
  }

  std::string read_block(const pb::ReadBlocks& request) {
    if (first_-- <= 0 && second_ > 0) fail(Fault::kMissing, "the segment is gone");
    std::string reply;
    uint64_t ordinal = 0;
    for (auto at = all_.cbegin(); at != all_.end(); ordinal = Page(reply).end) {
      if (!reply.empty() && (request.has_key() ? at->first > request.key() : ordinal > request.ordinal()))
        break;
      const auto first = std::exchange(at, std::ranges::next(at, kKeysPerBlock, all_.cend()));
      reply = page_of(std::ranges::subrange(first, at), ordinal);
    }
    return reply;
  }

  static void add(BlockEncoder& block, const Keys& keys, Keys::const_iterator at) {
    const size_t lcp = at == keys.begin() ? 0 : common_prefix(std::prev(at)->first, at->first);
    block.add({at->first, static_cast<uint32_t>(lcp), at->second});
  }

  ClusterFile cluster_;
  Keys all_;
  std::array<Keys, 3> sources_;
  Network network_{test_options(0, false)};
};

const std::vector<KeyBounds>& some_bounds() {
  static const std::vector<KeyBounds> bounds = {{}, {"123"}, {"", "777"}, {"3", "8"}, {"555", "556"}, {"z"}};
  return bounds;
}

TEST_F(SpreadReadingTest, GoesOnAtTheSpreadCopy) {
  for (const KeyBounds& bounds : some_bounds()) {
    for (const int first : {0, 1, 7}) {
      EXPECT_TRUE(read({.bounds = bounds}, first, kForEver) == expected(bounds)) << bounds.from << first;
      EXPECT_TRUE(first > 0 || second_ < kForEver);
    }
  }
}

TEST_F(SpreadReadingTest, FindsPartsInTheSpreadCopy) {
  for (const KeyBounds& bounds : some_bounds()) {
    for (const uint64_t part : {0, 1, 2})
      EXPECT_TRUE(read({.part = part, .bounds = bounds}, 0, kForEver) == expected(bounds, part))
          << bounds.from;
  }
}

TEST_F(SpreadReadingTest, ReturnsToTheSegmentWhenTheRunsGo) {
  for (const KeyBounds& bounds : {KeyBounds{}, KeyBounds{"123"}}) {
    for (const auto& [first, second] : {std::pair(0, 2), {0, 25}, {3, 25}}) {
      EXPECT_TRUE(read({.bounds = bounds}, first, second) == expected(bounds)) << first << " " << second;
      EXPECT_LT(second_, 0);
    }
  }
}

}  // namespace
}  // namespace prefixsort
