#include "base/disk_call.h"

#include <pthread.h>

#include <algorithm>
#include <ctime>
#include <mutex>
#include <set>
#include <string>
#include <utility>

#include "base/clock.h"

namespace prefixsort {
namespace {

// A thread's state is its storage, a flag, and above those a count of the marks that have begun or ended.
constexpr uint64_t kStorageBits = 7;
constexpr uint64_t kFlushes = 8;
constexpr uint64_t kStep = 16;

struct Caller;

struct Callers {
  std::string own_folder;
  std::mutex mutex;
  std::set<Caller*> all;
  int64_t ended_threads_us = 0;
};

// Never destroyed, since threads outlive `main`.
Callers& callers() {
  static auto* const one = new Callers;
  return *one;
}

struct Caller {
  Caller() {
    ::pthread_getcpuclockid(::pthread_self(), &clock);
    const std::lock_guard lock(callers().mutex);
    callers().all.insert(this);
  }
  Caller(const Caller&) = delete;
  Caller& operator=(const Caller&) = delete;
  ~Caller() {
    const std::lock_guard lock(callers().mutex);
    callers().all.erase(this);
    callers().ended_threads_us += marked_us;
  }

  void step(uint64_t kind) {
    state.store(((state.load(std::memory_order_relaxed) / kStep + 1) * kStep) | kind,
                std::memory_order_relaxed);
  }

  // A flush wakes its thread for each batch of pages that the disk has taken, so there the thread's clock
  // shows progress. Elsewhere that could be NFS, trying again.
  std::pair<uint64_t, int64_t> progress() const {
    const uint64_t now = state.load(std::memory_order_relaxed);
    timespec ran{};
    if (now % kStep == (kFlushes | static_cast<uint64_t>(Storage::kOwn))) ::clock_gettime(clock, &ran);
    return {now, (ran.tv_sec * 1'000'000'000) + ran.tv_nsec};
  }

  // Within a mark, the time at which that began has been taken off, which makes the sum negative.
  void add_time(int64_t us) {
    marked_us.store(marked_us.load(std::memory_order_relaxed) + us, std::memory_order_relaxed);
  }

  std::atomic<uint64_t> state = 0;
  std::atomic<int64_t> marked_us = 0;
  unsigned depth = 0;
  clockid_t clock{};
  bool only_lists = false;
  // Only the watch uses these.
  std::pair<uint64_t, int64_t> seen;
  int64_t still_ms = 0;
};

thread_local Caller caller;

}  // namespace

DiskCall::DiskCall(Storage storage) {
  enter(storage == Storage::kInput && caller.only_lists ? Storage::kListing : storage, false);
}

DiskCall::DiskCall(const std::filesystem::path& path, bool flushes) {
  const std::string& own = callers().own_folder;
  const std::string& name = path.native();
  const bool is_own =
      !own.empty() && name.starts_with(own) && (name.size() == own.size() || name[own.size()] == '/');
  enter(is_own ? Storage::kOwn : Storage::kOther, flushes);
}

void DiskCall::enter(Storage storage, bool flushes) {
  outer_ = caller.state.load(std::memory_order_relaxed) % kStep;
  if (caller.depth++ == 0) caller.add_time(-steady_us());
  const bool inherits = storage != Storage::kOwn && (outer_ & kStorageBits) != 0;
  caller.step((inherits ? outer_ & kStorageBits : static_cast<uint64_t>(storage)) | (flushes ? kFlushes : 0));
}

DiskCall::~DiskCall() {
  caller.step(outer_);
  if (--caller.depth == 0) caller.add_time(steady_us());
}

int64_t time_in_disk_calls_us() {
  const std::lock_guard lock(callers().mutex);
  int64_t sum_us = callers().ended_threads_us;
  for (const Caller* one : callers().all) {
    const int64_t us = one->marked_us.load(std::memory_order_relaxed);
    sum_us += us < 0 ? us + steady_us() : us;
  }
  return sum_us;
}

void DiskCall::set_own_folder(const std::filesystem::path& folder) {
  callers().own_folder = (folder / "").parent_path();
}

void DiskCall::only_list_on_this_thread() { caller.only_lists = true; }

void HangWatch::age(int64_t passed_ms) {
  constexpr int64_t kLongestLimitMs = 16 * kFirstLimitMs;
  constexpr int64_t kForgivenMs = 3'600'000;
  std::array<int64_t, kStorages> longest_ms{};
  {
    const std::lock_guard lock(callers().mutex);
    for (Caller* one : callers().all) {
      const auto progress = one->progress();
      one->still_ms = std::exchange(one->seen, progress) == progress ? one->still_ms + passed_ms : 0;
      int64_t& longest = longest_ms.at(progress.first & kStorageBits);
      longest = std::max(longest, one->still_ms);
    }
  }
  for (size_t storage = 1; storage < verdicts_.size(); ++storage) {
    Verdict& verdict = verdicts_.at(storage);
    const bool hangs = longest_ms.at(storage) >= verdict.limit_ms;
    if (verdict.hangs.exchange(hangs) && !hangs)
      verdict.limit_ms = std::min(2 * verdict.limit_ms, kLongestLimitMs);
    verdict.sound_ms = longest_ms.at(storage) >= kFirstLimitMs ? 0 : verdict.sound_ms + passed_ms;
    if (verdict.sound_ms >= kForgivenMs) verdict.limit_ms = kFirstLimitMs;
  }
}

HangWatch& hang_watch() {
  static HangWatch watch;
  return watch;
}

}  // namespace prefixsort
