#include "simulation/seeded_process.h"

#include <dlfcn.h>

#include <ctime>

#include "base/error.h"
#include "protocol/id_source.h"

namespace prefixsort {
namespace {

thread_local const Timeline* simulated_time = nullptr;

}  // namespace

SeededProcess::SeededProcess(Timeline& time) : ids_(time.below(UINT64_MAX)) {
  std::string name = "/dev/shm/prefixsort-simulation-XXXXXX";
  invariant(::mkdtemp(name.data()) != nullptr, "the simulation can write to /dev/shm");
  folder_ = name;
  simulated_time = &time;
  seeded_ids = &ids_;
}

SeededProcess::~SeededProcess() {
  simulated_time = nullptr;
  seeded_ids = nullptr;
  std::error_code ignored;
  std::filesystem::remove_all(folder_, ignored);
}

}  // namespace prefixsort

// Takes the place of libc's in the programs that link the simulation.
extern "C" int clock_gettime(clockid_t clock, timespec* now) noexcept {  // NOLINT(readability-inconsistent-*)
  using prefixsort::simulated_time;
  if (simulated_time == nullptr) {
    static const auto real = reinterpret_cast<decltype(&clock_gettime)>(::dlsym(RTLD_NEXT, "clock_gettime"));
    return real(clock, now);
  }
  const int64_t ms = simulated_time->now_ms() + (clock == CLOCK_REALTIME ? 1'700'000'000'000 : 1'000'000);
  *now = {ms / 1000, ms % 1000 * 1'000'000};
  return 0;
}
