#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <future>
#include <numeric>
#include <random>

#include "catalog/etcd/lease.h"
#include "cluster/test_cluster.h"

namespace prefixsort {
namespace {

using Records = Catalog::Records;

std::string random_bytes(size_t size, unsigned seed) {
  std::mt19937 random(seed);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

Fault fault_of(const std::function<void()>& action) {
  try {
    action();
  } catch (const Error& error) {
    return error.fault();
  }
  return {};
}

TEST(Election, OneOfManyWinsAndItsSuccessorFindsEveryWrite) {
  TestCluster cluster(8);
  EXPECT_FALSE(cluster.node(0).leader());
  std::vector<std::future<std::unique_ptr<Catalog::Term>>> campaigns(8);
  for (NodeId node = 0; node < 8; ++node)
    campaigns[node] = std::async(std::launch::async, [&, node] { return cluster.node(node).campaign(); });
  std::unique_ptr<Catalog::Term> term;
  for (NodeId node = 0; node < 8; ++node) {
    auto won = campaigns[node].get();
    if (!won) continue;
    ASSERT_FALSE(term);
    term = std::move(won);
    EXPECT_EQ(cluster.node((node + 1) % 8).leader()->node, node);
  }
  ASSERT_TRUE(term);
  EXPECT_EQ(term->epoch(), 1);
  EXPECT_EQ(term->take_records(), Records{});

  Records expected = {
      {"", "empty key"}, {std::string("a\0\xff", 3), "binary"}, {"large", random_bytes(3'000'000, 1)}};
  for (int key = 0; key < 300; ++key) expected[fmt::format("job/{}", key)] = "record";
  term->write(expected, {});
  expected["large"] = random_bytes(200'000, 2);
  expected.erase("job/1");
  term->write({{"large", expected["large"]}, {"job/1", ""}, {"absent", ""}}, {});
  const uint64_t bytes = term->write({{"job/2", expected["job/2"] = "changed"}}, {7, Counter::kSort});
  const Traffic traffic = cluster.meter.of_job(7);
  EXPECT_EQ(traffic.sent[0] + traffic.received[0], bytes);
  EXPECT_GT(bytes, 500);
  EXPECT_LT(bytes, 2000);
  EXPECT_TRUE(term->holds());

  term.reset();
  EXPECT_FALSE(cluster.node(7).leader());
  term = cluster.node(7).campaign();
  ASSERT_TRUE(term);
  EXPECT_EQ(term->epoch(), 2);
  EXPECT_TRUE(term->take_records() == expected);
}

TEST(Election, ASuccessorFindsLargeRecordsAmongManySmallOnes) {
  TestCluster cluster;
  auto term = cluster.elect(0);
  Records expected;
  for (unsigned batch = 0; batch < 40; ++batch) {
    Records changes;
    for (unsigned key = 50 * batch; key < 50 * (batch + 1); ++key)
      changes[fmt::format("job/{:04}", key)] = random_bytes(batch == 22 ? 100'000 : 20, key);
    term->write(changes, {});
    expected.merge(changes);
  }
  term.reset();
  EXPECT_TRUE(cluster.elect(1)->take_records() == expected);
}

// By bytes, since the time depends on the machine.
TEST(KnownIssue, AnElectionTakesNoLongerWithMoreRecords) {
  TestCluster cluster;
  auto term = cluster.elect(0);
  const auto read_to_elect = [&] {
    const auto received = [&] {
      const Traffic traffic = cluster.meter.total();
      return std::reduce(traffic.received.begin(), traffic.received.end());
    };
    term.reset();
    const uint64_t before = received();
    term = cluster.elect(0);
    return received() - before;
  };
  const uint64_t with_none = read_to_elect();
  for (unsigned batch = 0; batch < 40; ++batch) {
    Records changes;
    for (unsigned key = 50 * batch; key < 50 * (batch + 1); ++key)
      changes[fmt::format("job/{:04}", key)] = random_bytes(1000, key);
    term->write(changes, {});
  }
  const uint64_t with_many = read_to_elect();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(with_many, 4 * with_none), "with_many");
}

TEST(Election, ADeposedLeaderCannotWrite) {
  TestCluster cluster;
  EtcdAccess access(cluster.file, nullptr);
  EtcdClient etcd(access);
  const auto deposed = cluster.elect(0);
  deposed->write({{"table", "first"}}, {});
  etcd.call("lease/revoke", {{"ID", std::to_string(read_leader_key(etcd)->lease_id)}}, for_ms(5000));
  EXPECT_EQ(fault_of([&] { deposed->write({{"table", "late"}}, {}); }), Fault::kStale);
  EXPECT_FALSE(deposed->holds());
  EXPECT_EQ(cluster.elect(1)->take_records(), (Records{{"table", "first"}}));
}

TEST(Election, ATermOutlastsAPausedOrKilledMemberButNotALostQuorum) {
  TestCluster cluster;
  // Node 0 talks to member 0 first.
  const auto term = cluster.elect(0);
  cluster.signal_etcd(0, SIGSTOP);
  term->write({{"a", "1"}}, {});
  cluster.signal_etcd(0, SIGCONT);
  cluster.await_etcd();
  const size_t killed = cluster.etcd_leader();
  cluster.stop_etcd(killed);
  term->write({{"b", "2"}}, {});
  EXPECT_TRUE(term->holds());

  cluster.stop_etcd((killed + 1) % 3);
  EXPECT_EQ(fault_of([&] { cluster.node(1).leader(); }), Fault::kUnreachable);
  EXPECT_EQ(fault_of([&] { term->write({{"c", "3"}}, {}); }), Fault::kStale);
  EXPECT_FALSE(term->holds());
}

TEST(Election, NoWriteIsConfirmedWithoutAMajorityOfTheKeepers) {
  TestCluster cluster;
  const auto term = cluster.elect(0);
  cluster.stop_node(1);
  cluster.stop_node(2);
  auto write = std::async(std::launch::async, [&] { term->write({{"a", "1"}}, {}); });
  EXPECT_EQ(write.wait_for(std::chrono::milliseconds(500)), std::future_status::timeout);
  cluster.start_node(2);
  write.get();
}

}  // namespace
}  // namespace prefixsort
