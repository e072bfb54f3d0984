#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <source_location>
#include <stdexcept>
#include <string>

namespace prefixsort {

// What went wrong, as far as a caller can act on it. The numbers go over the network.
enum class Fault : uint8_t {
  kFailed = 1,       // nothing more specific
  kUsage = 2,        // a wrong option or argument
  kBadInput = 3,     // the user's data is at fault, so no retry helps
  kUnreachable = 4,  // no answer from a peer
  kMissing = 5,      // no such file, table or job
  kCorrupt = 6,      // our own bytes fail a checksum or do not parse
  kDisk = 7,         // a read, write or sync failed
  kStale = 8,        // not the leader, or fenced off by a newer one
  kCancelled = 9,
  kConflict = 10,   // the table is not at the version that the request expects
  kTaken = 11,      // the request id is that of a job which does not answer this request
  kForbidden = 12,  // the request's token is not for a table that it concerns
};

// An operational error. Its message names the file, node or option, and what to do next.
class Error : public std::runtime_error {
 public:
  Error(Fault fault, const std::string& message) : std::runtime_error(message), fault_(fault) {}
  Fault fault() const { return fault_; }

 private:
  Fault fault_;
};

inline Fault fault_of(const std::exception& error) {
  const auto* ours = dynamic_cast<const Error*>(&error);
  return ours != nullptr ? ours->fault() : Fault::kFailed;
}

template <typename... Args>
[[noreturn]] void fail(Fault fault, fmt::format_string<Args...> format, Args&&... args) {
  throw Error(fault, fmt::format(format, std::forward<Args>(args)...));
}

// The text of an errno value.
std::string describe_errno(int number);

[[noreturn]] void abort_on_bug(const char* claim, std::source_location where);

// An assertion that stays on. It is for bugs, never for bad input or a failed disk.
inline void invariant(bool holds, const char* claim,
                      std::source_location where = std::source_location::current()) {
  if (!holds) [[unlikely]]
    abort_on_bug(claim, where);
}

}  // namespace prefixsort
