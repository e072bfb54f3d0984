#include <gtest/gtest.h>

#include "catalog/keepers/keeper.h"
#include "catalog/keepers/keeper_messages.h"
#include "cluster/keeper_calls.h"
#include "cluster/test_cluster.h"

namespace prefixsort {
namespace {

using Records = Catalog::Records;

const Records kAcknowledged = {{"table", "acknowledged"}};

// One that was recorded as out must also have been let back in.
void await_verified_keeper(TestCluster& cluster, NodeId node, uint64_t epoch) {
  await("a keeper to catch up", [&] {
    keeper::Answer answer;
    answer.ParseFromString(cluster.node(node).serve_peer(""));
    return has_caught_up(node, answer) && answer.stamp().epoch() == epoch;
  });
}

// The case in which etcd alone loses a write. Machine 1 lags. Machines 0 and 2 acknowledge a write and go
// down. Then 1 returns, and so does 0, with the disk that `spoil` leaves it.
void lose_one_of_two_copies(TestCluster& cluster, const std::function<void(const Path&)>& spoil) {
  const std::vector<Path> disks = {cluster.file.etcd[0].dir, cluster.file.nodes[0].dir};
  auto term = cluster.elect(2);
  term->write({{"table", "old"}}, {});
  cluster.stop_etcd(0);
  cluster.stop_node(0);
  for (const Path& disk : disks) cluster.save(disk);
  cluster.start_etcd(0);
  cluster.start_node(0);
  cluster.await_etcd();
  term.reset();
  term = cluster.elect(2);
  for (const NodeId node : {0, 2}) await_verified_keeper(cluster, node, term->epoch());
  term.reset();
  cluster.stop_etcd(1);
  cluster.stop_node(1);
  cluster.elect(2)->write(kAcknowledged, {});
  for (const size_t machine : {0, 2}) {
    cluster.stop_etcd(machine);
    cluster.stop_node(machine);
  }
  for (const Path& disk : disks) spoil(disk);
  for (const size_t machine : {0, 1}) {
    cluster.start_etcd(machine);
    cluster.start_node(machine);
  }
}

void expect_no_vote_until_the_last_copy_returns(TestCluster& cluster) {
  // Four election timeouts.
  for (const int64_t end_ms = steady_ms() + 2000; steady_ms() < end_ms;) {
    EXPECT_FALSE(cluster.etcd_serves(1));
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
  cluster.start_etcd(2);
  cluster.await_etcd();
  // etcd is whole again, but the keepers that answer are one that lags and one that has forgotten.
  EXPECT_FALSE(cluster.node(1).campaign());
  cluster.start_node(2);
  const auto term = cluster.elect(1);
  EXPECT_EQ(term->take_records(), kAcknowledged);
  await_verified_keeper(cluster, 0, term->epoch());
}

TEST(LostDisks, AnEmptyMachineAndALaggingOneFormNoQuorum) {
  TestCluster cluster;
  const std::string old_id = cluster.etcd_id(0);
  lose_one_of_two_copies(cluster, [](const Path& disk) { remove_all(disk); });
  expect_no_vote_until_the_last_copy_returns(cluster);
  EXPECT_NE(cluster.etcd_id(0), old_id);
}

TEST(LostDisks, AMachineRestoredFromABackupAndALaggingOneFormNoQuorum) {
  TestCluster cluster;
  lose_one_of_two_copies(cluster, [&](const Path& disk) { cluster.restore_copy(disk); });
  expect_no_vote_until_the_last_copy_returns(cluster);
}

TEST(LostDisks, ThreeKeepersWaitForTheLastCopyIfADiskMayHaveBeenRolledBack) {
  TestCluster cluster;
  lose_one_of_two_copies(cluster, [&](const Path& disk) { cluster.roll_back(disk); });
  cluster.await_etcd();
  await("a refusal", [&] {
    EXPECT_FALSE(cluster.node(1).campaign());
    return cluster.node(1).obstacle().has_value();
  });
  cluster.start_node(2);
  EXPECT_EQ(cluster.elect(1)->take_records(), kAcknowledged);
}

// After a cut has healed, calls may still be lost on its old connections, which polls go round.
TEST(LostDisks, AKeeperThatAnswersPollsCanReplaceTheLeaderThoughACallToItFailed) {
  TestCluster cluster;
  auto term = cluster.elect(0);
  term->write(kAcknowledged, {});
  for (const NodeId node : {1, 2}) await_verified_keeper(cluster, node, term->epoch());
  cluster.reached_only_by_spare = 1;
  std::this_thread::sleep_for(std::chrono::seconds(3));  // for some probes, which must leave no trace
  term.reset();
  cluster.stop_node(0);
  cluster.reached_only_by_spare = kNoNode;
  EXPECT_EQ(cluster.elect(2)->take_records(), kAcknowledged);
}

TEST(LostDisks, AReturnedKeeperCountsAgainWithoutItsUsualConnection) {
  TestCluster cluster;
  const auto state_of = [&](NodeId node) {
    keeper::Answer answer;
    answer.ParseFromString(cluster.node(node).serve_peer(""));
    return answer;
  };
  const auto counts = [&] { return is_write_quorum(parse_config(state_of(0).config()), {0, 1}); };
  const auto term = cluster.elect(0);
  await_verified_keeper(cluster, 1, term->epoch());
  cluster.stop_node(1);
  await("the keeper to be on record as out", std::not_fn(counts));
  term->write(kAcknowledged, {});
  const Stamp missed = to_stamp(state_of(0).stamp());
  cluster.reached_only_by_spare = 1;
  cluster.start_node(1);
  await("it to count again", counts);
  EXPECT_GE(to_stamp(state_of(1).stamp()), missed);
}

TEST(LostDisks, SixKeepersOutvoteADiskThatWasRolledBackUnseen) {
  TestCluster cluster(6);
  lose_one_of_two_copies(cluster, [&](const Path& disk) { cluster.roll_back(disk); });
  cluster.await_etcd();
  EtcdAccess access(cluster.file, nullptr);
  const nlohmann::json everything = {{"key", to_base64("1/r")}, {"range_end", to_base64("1/s")}};
  const auto value_in_etcd = [&] {
    return bytes_field(EtcdClient(access).call("kv/range", everything, for_ms(5000))["kvs"][0], "value");
  };
  ASSERT_EQ(value_in_etcd(), "old");
  EXPECT_EQ(cluster.elect(1)->take_records(), kAcknowledged);
  EXPECT_EQ(value_in_etcd(), "acknowledged");
}

// All machines return to snapshots with their memory, so the term goes on. A keeper's state from before that
// rollback is made by sending it the writes of that time.
TEST(LostDisks, AKeepersLaterStateOfTheSameTermDoesNotUndoWritesSinceARollback) {
  TestCluster cluster(4);
  auto term = cluster.elect(1);
  term->write({{"table", "old"}}, {});
  keeper::Answer answer;
  await("the write", [&] {
    return answer.ParseFromString(cluster.node(0).serve_peer("")) && answer.stamp().sequence() > 1;
  });
  cluster.stop_node(0);
  Keeper abandoned(cluster.file.nodes[0].dir / "catalog");
  for (int write = 0; write < 50; ++write) {
    keeper::Request request;
    request.set_epoch(term->epoch());
    request.set_founding(answer.founding());
    set_stamp(request.mutable_append()->mutable_previous(), to_stamp(answer.stamp()));
    keeper::Entry* entry = request.mutable_append()->mutable_entry();
    set_stamp(entry->mutable_stamp(), {term->epoch(), answer.stamp().sequence() + 1});
    add_change(entry, "table", "abandoned");
    answer = abandoned.serve(request);
    ASSERT_TRUE(answer.accepted());
  }
  std::this_thread::sleep_for(std::chrono::seconds(1));  // a rollback takes at least so long
  term->write(kAcknowledged, {});
  term.reset();
  cluster.start_node(0);
  EXPECT_EQ(cluster.elect(1)->take_records(), kAcknowledged);
}

TEST(LostDisks, TheCatalogComesBackFromTheKeepersWhenMostOrAllOfEtcdIsLost) {
  TestCluster cluster;
  Records records = {{"manifest", std::string(2'500'000, 'm')}, {"table", "1"}};
  uint64_t epoch = 0;
  for (const size_t lost : {3, 2}) {
    auto term = cluster.elect(0);
    records["table"] += "+";
    term->write(records, {});
    epoch = term->epoch();
    term.reset();
    for (size_t member = 0; member < lost; ++member) cluster.stop_etcd(member);
    for (size_t member = 0; member < lost; ++member) remove_all(cluster.file.etcd[member].dir);
    for (size_t member = 0; member < lost; ++member) cluster.start_etcd(member);
    cluster.await_etcd();
    term = cluster.elect(1);
    EXPECT_GT(term->epoch(), epoch);
    EXPECT_TRUE(term->take_records() == records);
  }
}

// As rot would leave them, but on all members at once, so that no good one can be read instead.
void change_in_etcd(TestCluster& cluster, const std::string& method) {
  EtcdAccess access(cluster.file, nullptr);
  EtcdClient etcd(access);
  const nlohmann::json everything = {{"key", to_base64("1/r")}, {"range_end", to_base64("1/s")}};
  nlohmann::json request = {{"key", etcd.call("kv/range", everything, for_ms(5000))["kvs"][0]["key"]}};
  if (method == "kv/put") request["value"] = to_base64("rot");
  etcd.call(method, request, for_ms(5000));
}

TEST(LostDisks, ARecordThatIsWrongOrMissingInEtcdReachesNoLeaderAndNoKeeper) {
  TestCluster cluster;
  auto term = cluster.elect(0);
  term->write(kAcknowledged, {});
  for (const char* method : {"kv/put", "kv/deleterange"}) {
    change_in_etcd(cluster, method);
    term.reset();
    term = cluster.elect(0);
    EXPECT_EQ(term->take_records(), kAcknowledged) << method;
  }
  change_in_etcd(cluster, "kv/put");
  cluster.stop_node(1);
  remove_all(cluster.file.nodes[1].dir);
  cluster.start_node(1);
  await("the leader to step down", [&] { return !term->holds(); });
  keeper::Answer answer;
  answer.ParseFromString(cluster.node(1).serve_peer(""));
  EXPECT_EQ(answer.standing(), keeper::EMPTY);
  term.reset();
  EXPECT_EQ(cluster.elect(1)->take_records(), kAcknowledged);
}

TEST(LostDisks, KeepersAreRefilledOneAfterAnotherAndAllAtOnce) {
  TestCluster cluster;
  const Records records = {{"manifest", std::string(700'000, 'm')}, {"table", "1"}};
  auto term = cluster.elect(0);
  term->write(records, {});
  const auto empty_keeper = [&](NodeId node) {
    cluster.stop_node(node);
    remove_all(cluster.file.nodes[node].dir);
    cluster.start_node(node);
  };
  empty_keeper(1);
  await_verified_keeper(cluster, 1, term->epoch());
  term.reset();
  cluster.stop_node(0);
  EXPECT_TRUE(cluster.elect(1)->take_records() == records);
  for (const NodeId node : {0, 1, 2}) empty_keeper(node);
  EXPECT_TRUE(cluster.elect(2)->take_records() == records);
}

}  // namespace
}  // namespace prefixsort
