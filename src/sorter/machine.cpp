#include "sorter/machine.h"

#include <malloc.h>
#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <fstream>
#include <string>

#include "base/file.h"

#include "base/clock.h"
#include "base/usage.h"

namespace prefixsort {
namespace {

uint64_t soft_limit(int resource) {
  rlimit limit{};
  return ::getrlimit(resource, &limit) == 0 ? limit.rlim_cur : UINT64_MAX;
}

uint64_t address_space_bytes() { return std::min(soft_limit(RLIMIT_AS), soft_limit(RLIMIT_DATA)); }

uint64_t number_in(const Path& path) {
  uint64_t number = 0;
  return std::ifstream(path) >> number ? number : UINT64_MAX;
}

// The lowest limit on our control group or one above it.
uint64_t control_group_limit_bytes() {
  const Path root = "/sys/fs/cgroup";
  uint64_t bytes = std::min(number_in(root / "memory.max"), number_in(root / "memory/memory.limit_in_bytes"));
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (!line.starts_with("0::/")) continue;
    for (Path group = line.substr(4); !group.empty(); group = group.parent_path())
      bytes = std::min(bytes, number_in(root / group / "memory.max"));
  }
  return bytes;
}

uint64_t available_bytes() {
  std::ifstream figures("/proc/meminfo");
  for (std::string word; figures >> word;) {
    if (uint64_t kibibytes = 0; word == "MemAvailable:" && figures >> kibibytes) return kibibytes << 10;
  }
  return physical_memory_bytes();
}

}  // namespace

size_t usable_cores() {
  cpu_set_t cores;
  if (::sched_getaffinity(0, sizeof cores, &cores) != 0) return CPU_SETSIZE;  // it fails only on more
  return static_cast<size_t>(CPU_COUNT(&cores));
}

uint64_t physical_memory_bytes() {
  return static_cast<uint64_t>(::sysconf(_SC_PHYS_PAGES)) * static_cast<uint64_t>(::getpagesize());
}

uint64_t usable_memory_bytes() {
  return std::min({available_bytes(), control_group_limit_bytes(), address_space_bytes() / 2});
}

int64_t thread_asleep_ms() {
  int64_t ran_ns = 0;
  int64_t waited_ns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> ran_ns >> waited_ns;
  return steady_ms() - static_cast<int64_t>(thread_cpu_ms()) - (waited_ns / 1'000'000);
}

size_t spare_descriptors() { return std::max<uint64_t>(soft_limit(RLIMIT_NOFILE) / 2, 6) - 4; }

size_t fit_threads_to_address_space() {
  if (address_space_bytes() == RLIM_INFINITY) return SIZE_MAX;
  constexpr uint64_t kArenaBytes = 128 << 20;              // glibc maps twice an arena's size, to align it
  const uint64_t share_bytes = address_space_bytes() / 8;  // for stacks, and as much again for arenas
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no threads yet
  ::mallopt(M_ARENA_MAX, static_cast<int>(std::min<uint64_t>(1 + (share_bytes / kArenaBytes), INT_MAX)));
  pthread_attr_t defaults;
  size_t stack_bytes = 0;
  ::pthread_attr_init(&defaults);
  ::pthread_attr_getstacksize(&defaults, &stack_bytes);
  ::pthread_attr_destroy(&defaults);
  return 1 + (share_bytes / stack_bytes);
}

}  // namespace prefixsort
