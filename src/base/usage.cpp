#include "base/usage.h"

#include <sched.h>
#include <sys/resource.h>

#include <ctime>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <string>
#include <string_view>

namespace prefixsort {
namespace {

uint64_t clock_ms(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return static_cast<uint64_t>((time.tv_sec * 1000) + (time.tv_nsec / 1'000'000));
}

// Not getrusage: its peak carries over from the process that started this one.
uint64_t status_bytes(std::string_view field) {
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(field)) return std::stoull(line.substr(field.size())) << 10;
  }
  return 0;
}

}  // namespace

uint64_t process_cpu_ms() { return clock_ms(CLOCK_PROCESS_CPUTIME_ID); }
uint64_t thread_cpu_ms() { return clock_ms(CLOCK_THREAD_CPUTIME_ID); }
uint64_t resident_bytes() { return status_bytes("VmRSS:"); }
uint64_t peak_resident_bytes() { return status_bytes("VmHWM:"); }

std::map<int, uint64_t> thread_ready_ms() {
  std::map<int, uint64_t> ready_ms;
  std::error_code unreadable;
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task", unreadable)) {
    uint64_t ran_ns = 0;
    uint64_t waited_ns = 0;
    if (std::ifstream(thread.path() / "schedstat") >> ran_ns >> waited_ns)
      ready_ms[std::stoi(thread.path().filename())] = (ran_ns + waited_ns) / 1'000'000;
  }
  return ready_ms;
}

DiskBytes process_disk_bytes() {
  constexpr uint64_t kBlockBytes = 512;
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  return {static_cast<uint64_t>(usage.ru_inblock) * kBlockBytes,
          static_cast<uint64_t>(usage.ru_oublock) * kBlockBytes};
}

void raise_open_file_limit() {
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &files);
}

CoreTicks core_ticks() {
  cpu_set_t allowed{};
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  CoreTicks ticks{.cores = static_cast<unsigned>(CPU_COUNT(&allowed))};
  std::ifstream stat("/proc/stat");
  std::string line;
  std::getline(stat, line);  // the sum of all cores
  while (std::getline(stat, line) && line.starts_with("cpu")) {
    // The core's number, then: user, nice, system, idle, waiting for disks, two kinds of interrupt, stolen.
    std::istringstream fields(line.substr(3));
    size_t core = 0;
    fields >> core;
    uint64_t value = 0;
    for (int field = 0; CPU_ISSET(core, &allowed) && field < 8 && fields >> value; ++field) {
      ticks.all += value;
      if (field == 3 || field == 4) ticks.idle += value;
      if (field == 4) ticks.on_disk += value;
      if (field == 7) ticks.stolen += value;
    }
  }
  return ticks;
}

}  // namespace prefixsort
