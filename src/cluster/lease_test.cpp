#include "catalog/etcd/lease.h"

#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "cluster/test_cluster.h"

namespace {
std::atomic<time_t> suspended_seconds = 0;
}

// After a suspension only this clock is ahead. The C library's function gives way to this one.
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {  // NOLINT
  const auto status = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  if (clock == CLOCK_BOOTTIME) time->tv_sec += suspended_seconds;
  return status;
}

namespace prefixsort {
namespace {

TEST(Lease, RunsOutWhileTheMachineIsSuspended) {
  TestCluster cluster;
  const auto term = cluster.elect(0);
  ASSERT_TRUE(term->holds());
  suspended_seconds += 4;
  EXPECT_FALSE(term->holds());
}

TEST(Lease, OutlastsARevocationByADeposedLeaderOfEtcd) {
  TestCluster cluster;
  EtcdAccess access(cluster.file, nullptr);
  EtcdClient etcd(access);
  const auto term = cluster.elect(0);
  const uint64_t first_id = read_leader_key(etcd)->lease_id;

  // On waking, it may find the lease overdue, and revoke it before it learns of its successor.
  const size_t deposed = cluster.etcd_leader();
  cluster.signal_etcd(deposed, SIGSTOP);
  std::this_thread::sleep_for(std::chrono::milliseconds(4500));
  cluster.signal_etcd(deposed, SIGCONT);
  cluster.await_etcd();
  try {
    etcd.call("lease/revoke", {{"ID", std::to_string(first_id)}}, for_ms(5000));
  } catch (const Error& error) {
    ASSERT_EQ(error.fault(), Fault::kFailed);  // it is gone already
  }

  EXPECT_FALSE(cluster.node(1).campaign());
  EXPECT_TRUE(term->holds());
  term->write({{"a", "1"}}, {});
}

}  // namespace
}  // namespace prefixsort
