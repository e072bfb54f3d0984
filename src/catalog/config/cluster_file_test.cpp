#include "catalog/config/cluster_file.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sched.h>

#include <future>

#include "sorter/machine.h"

namespace prefixsort {
namespace {

unsigned threads_of(const std::string& setting) {
  std::string nodes;
  std::string etcd;
  for (int at = 0; at < 3; ++at) {
    const std::string start =
        fmt::format(R"({}{{"machine": "m{}", "dir": "d{}", )", at > 0 ? "," : "", at, at);
    nodes += start + fmt::format(R"("name": "n{0}", "address": "h{0}:1", "http_address": "h{0}:2"}})", at);
    etcd += start +
            fmt::format(R"("address": "h{0}:3", "peer_address": "h{0}:4", "beacon_address": "h{0}:5"}})", at);
  }
  const std::string text = fmt::format(
      R"({{"version": 1, "secrets": "s", "memory_bytes": 1073741824, "input_roots": [], {}
           "keepers": ["n0", "n1", "n2"], "nodes": [{}], "etcd": [{}]}})",
      setting, nodes, etcd);
  return ClusterFile::parse("/cluster.json", text).threads;
}

TEST(ClusterFileTest, WithoutASettingANodeCountsItsOwnCores) {
  EXPECT_EQ(threads_of(R"("threads": 3,)"), 3U);
  EXPECT_EQ(threads_of(""), usable_cores());
  auto on_one_core = std::async(std::launch::async, [] {
    cpu_set_t one{};
    CPU_SET(::sched_getcpu(), &one);
    ::sched_setaffinity(0, sizeof one, &one);
    return threads_of("");
  });
  EXPECT_EQ(on_one_core.get(), 1U);
}

}  // namespace
}  // namespace prefixsort
