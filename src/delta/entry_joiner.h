#pragma once

#include <functional>
#include <string>
#include <utility>

#include "base/error.h"
#include "strings/entry.h"
#include "strings/lcp.h"

namespace prefixsort {

// Makes entries of sorted keys that come from several layers, and so may repeat and have no LCPs.
class EntryJoiner {
 public:
  explicit EntryJoiner(std::function<void(const Entry&)> take) : take_(std::move(take)) {}

  void add(std::string_view key, uint64_t count) {
    const size_t lcp = common_prefix(key_, key);
    if (byte_or_end(key, lcp) < byte_or_end(key_, lcp))
      fail(Fault::kCorrupt, "a delta does not fit its parent");
    if (lcp < key.size()) {
      finish();
      key_.erase(lcp).append(key.substr(lcp));
      lcp_ = static_cast<uint32_t>(lcp);
    }
    count_ += count;
  }
  void finish() {
    if (count_ > 0) take_({key_, lcp_, std::exchange(count_, 0)});
  }

 private:
  std::function<void(const Entry&)> take_;
  std::string key_;
  uint32_t lcp_ = 0;
  uint64_t count_ = 0;
};

}  // namespace prefixsort
