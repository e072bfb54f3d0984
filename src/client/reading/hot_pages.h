#pragma once

#include <list>
#include <map>
#include <mutex>
#include <optional>

#include "protocol/ids.h"
#include "protocol/messages.pb.h"

namespace prefixsort {

// Holders' answers that this node has needed more than once lately. In a large cluster one popular key would
// otherwise take more than its two holders can give. A segment's keys never change, and takedowns are applied
// later, so no page can be stale. Thread-safe.
class HotPages {
 public:
  explicit HotPages(uint64_t most_bytes) : most_bytes_(most_bytes) {}

  // A page that has the ordinal, or else one that a read of these keys may start with.
  std::optional<std::string> find(const pb::RangeView& range, std::optional<uint64_t> ordinal,
                                  const std::string& from, const std::optional<std::string>& to);
  // A verified answer to such a request.
  void offer(const pb::RangeView& range, std::optional<uint64_t> ordinal, const std::string& from,
             const std::string& page);
  uint64_t bytes();

 private:
  // The segment, its digest, and the ordinal or else the key that was asked for.
  using Name = std::tuple<FileKey, uint64_t, std::optional<uint64_t>, std::string_view>;
  struct Kept {
    std::string from;
    std::string page;
    Name name{};

    uint64_t bytes() const { return from.size() + page.size() + 384; }
  };

  const uint64_t most_bytes_;
  std::mutex mutex_;
  std::list<Kept> kept_;  // the last one used is first
  std::map<Name, std::list<Kept>::iterator> by_name_;
  uint64_t bytes_ = 0;
  std::vector<uint32_t> seen_ = std::vector<uint32_t>(1 + (most_bytes_ >> 10));  // hashes of recent pages
};

}  // namespace prefixsort
