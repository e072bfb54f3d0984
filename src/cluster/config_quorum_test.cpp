#include "cluster/config_quorum.h"

#include <gtest/gtest.h>

#include <numeric>

namespace prefixsort {
namespace {

keeper::Answer with_records(const std::vector<NodeId>& keepers, bool is_verified = false) {
  keeper::Answer answer;
  answer.set_accepted(true);
  answer.set_standing(keeper::SOUND);
  answer.set_verified(is_verified);
  answer.set_config(majority_config(keepers).SerializeAsString());
  set_stamp(answer.mutable_stamp(), {1, 1});
  return answer;
}

keeper::Answer without_records() {
  keeper::Answer answer;
  answer.set_accepted(true);
  return answer;
}

NodeSet nodes_in(unsigned mask) {
  NodeSet nodes;
  for (NodeId node = 0; mask >> node != 0; ++node)
    if ((mask >> node & 1) != 0) nodes.insert(node);
  return nodes;
}

TEST(ConfigQuorum, AnyTwoShareAKeeperOtherThanOneThatWentBack) {
  for (size_t size = 3; size <= 6; ++size) {
    std::vector<NodeId> keepers(size);
    std::iota(keepers.begin(), keepers.end(), 0);
    const auto is_quorum = [&](unsigned mask, NodeId restored) {
      KeeperAnswers catalogs;
      for (const NodeId node : nodes_in(mask)) catalogs[node] = with_records(keepers, node != restored);
      return ConfigVoters{{keepers}, nodes_in(mask)}.are_quorum(catalogs, true);
    };
    for (unsigned first = 0; first < 1U << size; ++first) {
      ASSERT_EQ(is_quorum(first, kNoNode), 2 * nodes_in(first).size() > size);
      for (unsigned second = 0; second < 1U << size; ++second)
        ASSERT_TRUE(!is_quorum(first, kNoNode) || !is_quorum(second, 0) || (first & second) > 1);
    }
  }
}

TEST(ConfigQuorum, AddedHostsCountOnlyOnceTheRestAreGivenUp) {
  const std::vector<NodeId> first = {0, 1, 2};
  const std::vector<NodeId> grown = {0, 1, 2, 3, 4};
  const KeeperAnswers catalogs = {{2, with_records(first)}, {3, without_records()}, {4, without_records()}};
  ConfigVoters voters{{grown}, {2, 3, 4}};
  EXPECT_FALSE(voters.are_quorum(catalogs, true));
  voters.lost = {0};
  EXPECT_FALSE(voters.are_quorum(catalogs, false));
  voters.lost = {0, 1};
  EXPECT_TRUE(voters.are_quorum(catalogs, false));
}

}  // namespace
}  // namespace prefixsort
