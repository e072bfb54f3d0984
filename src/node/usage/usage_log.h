#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

namespace prefixsort {

class Meter;

// In the order of Usage::Phase in protocol/usage.proto.
enum class WorkPhase : uint8_t { kReading, kSorting, kRanges };

// What this node's link, cores and disks have done since it started, and when it worked on which phase of
// which job. It stays in under 256 KiB of memory until a client asks, so it costs a job no bytes.
// Thread-safe.
class UsageLog {
 public:
  explicit UsageLog(const Meter& meter);
  ~UsageLog();

  // Call it at least four times a second, with the number of threads that jobs may keep busy.
  void tick(unsigned threads);
  // The work lasts until the last copy of the result is gone, which must not outlive this.
  using Work = std::shared_ptr<const void>;
  [[nodiscard]] Work begin(uint64_t job, WorkPhase phase);
  // Takes a GetUsage, and gives a Usage.
  std::string describe(std::string_view request);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace prefixsort
