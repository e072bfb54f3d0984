// Times the catalogue against three real etcd members on loopback, with its disks under TMPDIR. The
// keepers are called one after another in this process, so their syncs add up, which on nodes they don't.
#include <algorithm>
#include <ctime>

#include "cluster/test_cluster.h"

namespace prefixsort {
namespace {

void measure(std::string_view label, int repeats, const std::function<uint64_t()>& action) {
  using Clock = std::chrono::steady_clock;
  std::vector<double> times_ms;
  uint64_t bytes = 0;
  const std::clock_t cpu_before = std::clock();
  for (int repeat = 0; repeat < repeats; ++repeat) {
    const auto start = Clock::now();
    bytes = action();
    times_ms.push_back(std::chrono::duration<double, std::milli>(Clock::now() - start).count());
  }
  const double cpu_ms = 1000.0 * static_cast<double>(std::clock() - cpu_before) / CLOCKS_PER_SEC / repeats;
  std::ranges::sort(times_ms);
  fmt::print("{:<24} median {:7.1f} ms  ({:.1f} to {:.1f})  cpu {:6.1f} ms  {:>8} bytes with etcd\n", label,
             times_ms[times_ms.size() / 2], times_ms.front(), times_ms.back(), cpu_ms, bytes);
}

void run() {
  TestCluster cluster;
  auto term = cluster.elect(0);
  const auto metered = [&](const std::function<void()>& action) {
    return [&cluster, action] {
      const auto total = [&] {
        constexpr auto kUpkeep = static_cast<size_t>(Counter::kUpkeep);
        return cluster.meter.total().sent[kUpkeep] + cluster.meter.total().received[kUpkeep];
      };
      const uint64_t before = total();
      action();
      return total() - before;
    };
  };
  for (const size_t size : {200, 20'000, 3'000'000}) {
    const Catalog::Records change = {{"table/name", std::string(size, 'x')}};
    measure(fmt::format("write {} bytes", size), size > 1'000'000 ? 5 : 200,
            [&] { return term->write(change, {1, Counter::kSort}); });
  }
  measure("200 bytes ahead of etcd", 200,
          metered([&] { term->write_ahead_of_etcd({{"log", std::string(200, 'x')}}); }));
  measure("leader", 200, metered([&] { cluster.node(1).leader(); }));
  measure("lost campaign", 200, metered([&] { invariant(!cluster.node(1).campaign(), "node 0 leads"); }));
  measure("resign, elect, read 3 MB", 5, metered([&] {
            term.reset();
            term = cluster.elect(1);
            invariant(term->take_records().at("table/name").size() == 3'000'000, "the record is found");
          }));
}

}  // namespace
}  // namespace prefixsort

int main() { prefixsort::run(); }
