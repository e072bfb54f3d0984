// Reads from stand-in nodes, which can misbehave in ways that real ones should not.

#include <gtest/gtest.h>

#include "client/reading/table_read.h"
#include "client/reading/test_pages.h"
#include "client/verify.h"
#include "input/test_support.h"
#include "net/test_nodes.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

using Keys = std::vector<std::pair<std::string, uint64_t>>;

enum class Manner : uint8_t { kGood, kSilent, kFlipsBits, kEndsEarly, kSkipsBlocks };

struct Copy {
  std::vector<std::string> blocks;
  Manner manner = Manner::kGood;
  size_t good_replies = 0;  // before its manner shows
};

// Node 0 leads. Nodes 1 and 2 hold a table of one range, and send it a block at a time.
class ReadingTest : public InputTest {
 protected:
  ReadingTest() {
    cluster_.secrets = folder_;
    write_file(cluster_.token_file(), test_options(0, false).secrets()[0]);
    for (NodeId node = 0; node < 3; ++node) {
      Network& network = *networks_.emplace_back(std::make_unique<Network>(test_options(node, false)));
      network.serve([this, node](const std::shared_ptr<Incoming>& call) { serve(node, call); });
      cluster_.nodes.push_back({fmt::format("n{}", node), "", fmt::format("127.0.0.1:{}", network.port())});
      cluster_.keepers.push_back(node);
    }
  }

  void commit(const Keys& keys) {
    Totals totals;
    for (const auto& [key, count] : keys) totals.add(key, count);
    *view_.mutable_summary()->mutable_totals() = to_message(totals);
    view_.mutable_summary()->set_parts(1);
    pb::RangeView& range = *view_.add_ranges();
    *range.mutable_totals() = to_message(totals);
    range.set_parts(1);
    for (const NodeId holder : {1, 2}) {
      range.add_holders(holder);
      store(holder, keys);
    }
  }

  // The two copies cut their blocks at different keys.
  void store(NodeId holder, const Keys& keys) {
    const std::lock_guard lock(mutex_);
    copies_[holder].blocks.clear();
    uint64_t ordinal = 0;
    for (size_t at = 0, first = 0; at < keys.size(); ++at) {
      if (at % (holder + 2) != 1 && at + 1 < keys.size()) continue;
      ordinal = Page(copies_[holder].blocks.emplace_back(
                         page_of(std::span(keys).subspan(first, at + 1 - first), ordinal)))
                    .end;
      first = at + 1;
    }
  }

  void misbehave(NodeId holder, Manner manner, size_t good_replies) {
    const std::lock_guard lock(mutex_);
    copies_[holder].manner = manner;
    copies_[holder].good_replies = good_replies;
  }

  std::string read(size_t threads = 1) {
    ClusterClient client(cluster_);
    std::string text;
    TableRead(client, "t", {}).write_lines([&](std::string_view lines) { text += lines; }, threads);
    return text;
  }

  std::string damage() {
    ClusterClient client(cluster_);
    return fmt::to_string(fmt::join(verify_table(client, "t@1", [](uint64_t, uint64_t) {}).damage, "\n"));
  }

  ClusterFile cluster_;

 private:
  void serve(NodeId node, const std::shared_ptr<Incoming>& call) {
    const std::lock_guard lock(mutex_);
    const auto request = parse<pb::Request>(call->body);
    if (request.has_read_blocks()) return send_block(copies_[node], request.read_blocks().ordinal(), call);
    if (request.has_open_table()) return call->answer(view_.SerializeAsString());
    if (request.has_locate()) return call->answer(view_.ranges(0).SerializeAsString());
    pb::LeaderHint hint;
    hint.set_node(0);
    pb::PartSizes sizes;
    sizes.add_keys(view_.summary().totals().keys());
    sizes.add_bytes(view_.summary().totals().bytes());
    call->answer(request.has_read_parts() ? sizes.SerializeAsString() : hint.SerializeAsString());
  }

  void send_block(Copy& copy, uint64_t ordinal, const std::shared_ptr<Incoming>& call) {
    const Manner manner = copy.good_replies > 0 ? Manner::kGood : copy.manner;
    if (copy.good_replies > 0) --copy.good_replies;
    if (manner == Manner::kSilent) return unanswered_.push_back(call);
    auto block = std::ranges::upper_bound(copy.blocks, ordinal, {},
                                          [](const auto& page) { return Page(page).begin; }) -
                 1;
    if (manner == Manner::kSkipsBlocks && block + 1 != copy.blocks.end()) ++block;
    std::string reply = manner == Manner::kEndsEarly ? "" : *block;
    if (manner == Manner::kFlipsBits) reply.back() ^= 1;
    call->answer(reply);
  }

  std::mutex mutex_;
  pb::TableView view_;
  std::array<Copy, 3> copies_;
  std::vector<std::shared_ptr<Incoming>> unanswered_;
  std::vector<std::unique_ptr<Network>> networks_;
};

Keys some_keys() {
  Keys keys;
  for (uint64_t number = 0; number < 60; ++number)
    keys.emplace_back(fmt::format("key{:02}", number), 1 + number % 3);
  return keys;
}

std::string as_lines(const Keys& keys) {
  std::string text;
  for (const auto& [key, count] : keys) {
    for (uint64_t repeat = 0; repeat < count; ++repeat) text += key + "\n";
  }
  return text;
}

TEST_F(ReadingTest, GoesOnAtTheOtherCopy) {
  commit(some_keys());
  for (const Manner manner :
       {Manner::kSilent, Manner::kFlipsBits, Manner::kEndsEarly, Manner::kSkipsBlocks}) {
    for (size_t good_replies = 0; good_replies < 4; ++good_replies) {
      misbehave(1, manner, good_replies);
      EXPECT_EQ(read(), as_lines(some_keys()));
      misbehave(1, manner, 4 + good_replies);
      EXPECT_EQ(read(4), as_lines(some_keys()));
    }
  }
}

TEST_F(ReadingTest, WellFormedButWrongKeysFailTheDigest) {
  Keys keys = some_keys();
  commit(keys);
  EXPECT_EQ(damage(), "");
  keys.back().first = "key99";
  store(2, keys);
  EXPECT_NE(damage().find("on n2: the keys of part 0"), std::string::npos);
  store(1, keys);
  EXPECT_THROW(read(), Error);
  EXPECT_THROW(read(4), Error);
}

TEST_F(ReadingTest, VerifyFindsTheRightKeysInTheWrongOrder) {
  Keys keys = some_keys();
  commit(keys);
  std::swap(keys[10], keys[13]);
  store(1, keys);
  EXPECT_NE(damage().find("on n1: keys are out of order"), std::string::npos);
}

TEST_F(ReadingTest, AHugeCountIsStreamed) {
  commit({{"hot", uint64_t{1} << 40}});
  ClusterClient client(cluster_);
  TableRead table(client, "t", {});
  size_t first_piece_bytes = 0;
  const auto take_one_piece = [&](std::string_view lines) {
    first_piece_bytes = lines.size();
    throw std::length_error("enough");
  };
  EXPECT_THROW(table.write_lines(take_one_piece), std::length_error);
  EXPECT_EQ(first_piece_bytes, 64 << 10);
}

}  // namespace
}  // namespace prefixsort
