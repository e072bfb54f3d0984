#include <gtest/gtest.h>

#include "catalog/etcd/lease.h"
#include "catalog/keepers/keeper_messages.h"
#include "cluster/test_cluster.h"
#include "log/holder/agreed_end.h"

namespace prefixsort {
namespace {

using Records = Catalog::Records;

void signal_all_of_etcd(const TestCluster& cluster, int signal) {
  for (size_t member = 0; member < cluster.file.etcd.size(); ++member) cluster.signal_etcd(member, signal);
}

void empty_all_keepers(TestCluster& cluster) {
  for (const NodeId node : cluster.file.keepers) cluster.stop_node(node);
  for (const NodeId node : cluster.file.keepers) {
    remove_all(cluster.file.nodes[node].dir);
    cluster.start_node(node);
  }
}

keeper::Answer serve(Catalog& node, const keeper::Request& request = {}) {
  keeper::Answer answer;
  answer.ParseFromString(node.serve_peer(request.SerializeAsString()));
  return answer;
}

TEST(AheadOfEtcd, TheNextLeaderFindsWritesThatEtcdLacksAndGivesThemToIt) {
  TestCluster cluster;
  auto term = cluster.elect(0);
  term->write({{"changed", "old"}, {"kept", "1"}, {"removed", "1"}}, {});
  term->write_ahead_of_etcd({{"changed", "new"}, {"added", "1"}});
  term->write_ahead_of_etcd({{"removed", ""}});
  term.reset();
  const Records expected = {{"added", "1"}, {"changed", "new"}, {"kept", "1"}};
  EXPECT_EQ(cluster.elect(1)->take_records(), expected);
  empty_all_keepers(cluster);
  EXPECT_EQ(cluster.elect(2)->take_records(), expected);
}

TEST(AheadOfEtcd, AWriteThatOneKeeperLacksIsInEtcdWhenItReturns) {
  TestCluster cluster(4);
  auto term = cluster.elect(0);
  term->write_ahead_of_etcd({{"a", "1"}});
  cluster.stop_node(3);
  term->write_ahead_of_etcd({{"b", "2"}});
  term.reset();
  empty_all_keepers(cluster);
  EXPECT_EQ(cluster.elect(1)->take_records(), (Records{{"a", "1"}, {"b", "2"}}));
}

TEST(AheadOfEtcd, NoWriteWaitsForAPausedEtcdWhichThenFollowsByItself) {
  TestCluster cluster;
  auto term = cluster.elect(0);
  term->write({{"count", "0"}}, {});
  signal_all_of_etcd(cluster, SIGSTOP);
  for (const char* count : {"1", "2", "3"}) term->write_ahead_of_etcd({{"count", count}});
  signal_all_of_etcd(cluster, SIGCONT);
  EtcdAccess access(cluster.file, nullptr);
  const nlohmann::json everything = {{"key", to_base64("1/r")}, {"range_end", to_base64("1/s")}};
  await("etcd to follow", [&] {
    const auto found = EtcdClient(access).call("kv/range", everything, for_ms(5000));
    return bytes_field(found["kvs"][0], "value") == "3";
  });
  EXPECT_TRUE(term->holds());
}

TEST(AheadOfEtcd, ALeaderThatHasASuccessorConfirmsNothing) {
  TestCluster cluster;
  const auto deposed = cluster.elect(0);
  deposed->write_ahead_of_etcd({{"table", "first"}});
  // As a successor begins. The old leader's lease still holds, so only the keepers can stop it.
  keeper::Request fence;
  fence.set_founding(serve(cluster.node(1)).founding());
  fence.set_epoch(deposed->epoch() + 1);
  fence.set_fence(true);
  for (const NodeId node : {1, 2}) ASSERT_TRUE(serve(cluster.node(node), fence).accepted());
  EXPECT_THROW(deposed->write_ahead_of_etcd({{"table", "late"}}), Error);
  EXPECT_FALSE(deposed->holds());
}

std::optional<AgreedEnd> ask_where_the_log_ends(Catalog& reader) {
  KeeperAnswers answers;  // this cluster's calls are answered at once
  reader.ask_for_log_head(
      [&](NodeId keeper, const std::string& answer) { answers[keeper].ParseFromString(answer); });
  return agree_on_end(answers);
}

TEST(AheadOfEtcd, KeepersSayWhereTheLogEndsWithNoLeaderUnlessTooManyMayHaveGoneBack) {
  TestCluster cluster(4);
  auto term = cluster.elect(0);
  const auto commit = [&](uint64_t end) {
    wal::Head head;
    head.set_end(end);
    term->write_ahead_of_etcd({{kLogHeadKey, head.SerializeAsString()}});
  };
  const auto await_all_believed = [&] {
    for (const NodeId node : cluster.file.keepers)
      await("a keeper's check", [&] { return serve(cluster.node(node)).verified(); });
  };
  commit(100);
  cluster.stop_node(3);
  remove_all(cluster.file.nodes[3].dir);
  cluster.start_node(3);
  term->write({{"other", "1"}}, {});
  await_all_believed();
  term.reset();
  cluster.stop_node(0);
  EXPECT_EQ(ask_where_the_log_ends(cluster.node(1)).value().committed, 100);  // with the one that was filled
  cluster.start_node(0);
  term = cluster.elect(1);
  await_all_believed();
  commit(200);
  term.reset();
  EXPECT_EQ(ask_where_the_log_ends(cluster.node(1)).value().committed, 200);
  for (const NodeId node : {2, 3}) {
    cluster.stop_node(node);
    cluster.start_node(node);
    serve(cluster.node(node));
  }
  EXPECT_FALSE(ask_where_the_log_ends(cluster.node(1)));
}

// The keepers are sent the write that this leader made after the snapshot to which it has gone back.
TEST(AheadOfEtcd, ALeaderThatHasGoneBackInTimeDoesNotTakeItsLaterWritesForTheNext) {
  TestCluster cluster;
  const auto term = cluster.elect(0);
  term->write({{"table", "first"}}, {});
  for (const NodeId node : cluster.file.keepers) {
    keeper::Answer state;
    await("the write", [&] { return (state = serve(cluster.node(node))).stamp().sequence() > 1; });
    keeper::Request later;
    later.set_epoch(term->epoch());
    later.set_founding(state.founding());
    set_stamp(later.mutable_append()->mutable_previous(), to_stamp(state.stamp()));
    keeper::Entry* entry = later.mutable_append()->mutable_entry();
    set_stamp(entry->mutable_stamp(), {term->epoch(), state.stamp().sequence() + (uint64_t{1} << 30)});
    add_change(entry, "table", "confirmed");
    ASSERT_TRUE(serve(cluster.node(node), later).accepted());
  }
  EXPECT_THROW(term->write({{"table", "never on a keeper"}}, {}), Error);
}

}  // namespace
}  // namespace prefixsort
