#include "base/usage.h"

#include <ctime>
#include <fstream>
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

}  // namespace prefixsort
