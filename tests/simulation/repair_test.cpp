// The real leader mirrors and repairs a table of many small ranges, whose copies take no time to speak of.
#include <gtest/gtest.h>

#include "protocol/timing.h"
#include "simulation/even_job.h"

namespace prefixsort {
namespace {

class Repair : public testing::Test {
 protected:
  static constexpr uint32_t kNodes = 4;
  static constexpr uint64_t kRanges = 2000;

  Repair() {
    nodes_.set_costs({kSplitBytes, 2, 10, 1, 0, 1});
    nodes_.set_input(kSimulatedJob, even_input(kRanges, kNodes, uint64_t{1} << 30));
    cluster_.elect(0);
    cluster_.submit(kSimulatedJob, spec_of(pb::INPUT_LOCAL), [](const Reply&) {});
  }

  // Returns the longest time in which the leader ordered no copy, from the first to the last.
  int64_t longest_sleep_until_mirrored(NodeId without = kNoNode) {
    const auto segments = [&] {
      size_t count = 0;
      for (NodeId node = 0; node < kNodes; ++node) {
        for (const auto& [file, info] : nodes_[node].disk.files())
          count += node != without && info.name().kind() == pb::KIND_SEGMENT ? 1 : 0;
      }
      return count;
    };
    copies_ms_.clear();
    while (segments() < 2 * kRanges && time_.now_ms() < 600'000) {
      for (const int64_t end_ms = time_.now_ms() + 1000; time_.now_ms() < end_ms;) time_.step();
    }
    EXPECT_EQ(segments(), 2 * kRanges);
    int64_t longest_ms = 0;
    for (size_t at = 1; at < copies_ms_.size(); ++at)
      longest_ms = std::max(longest_ms, copies_ms_[at] - copies_ms_[at - 1]);
    return longest_ms;
  }

  Timeline time_{1};
  SimulatedNodes nodes_{time_, kNodes, kNodes};
  std::vector<int64_t> copies_ms_;
  SimulatedCluster cluster_{time_,
                            nodes_,
                            uint64_t{2} << 30,
                            {.planner = [](const auto&...) { return even_plan(kRanges); },
                             .called =
                                 [this](uint64_t, const NodeCommand& command) {
                                   if (command.request.has_copy_file()) copies_ms_.push_back(time_.now_ms());
                                 }}};
};

TEST_F(Repair, TheLeaderNeverSleepsWhileCopiesAreDue) {
  EXPECT_LE(longest_sleep_until_mirrored(), kLeaderTickMs);
  nodes_.kill(3);
  EXPECT_LE(longest_sleep_until_mirrored(3), kLeaderTickMs);
}

}  // namespace
}  // namespace prefixsort
