#pragma once

#include <string>
#include <utility>

#include "strings/entry.h"
#include "strings/lcp.h"

namespace prefixsort {

// Finds where a sorted sequence reaches a key, mostly from LCPs alone.
class KeyBound {
 public:
  explicit KeyBound(std::string key) : key_(std::move(key)) {}

  const std::string& key() const { return key_; }

  // With the last entry seen, as long as none has reached the bound.
  size_t shared_bytes() const { return shared_bytes_; }

  // Whether the entry is at or above the bound. Must see every entry of a cursor, up to the first yes.
  bool is_reached_by(const Entry& entry) {
    if (entry.lcp != shared_bytes_) return entry.lcp < shared_bytes_;
    shared_bytes_ = common_prefix(entry.key, key_, shared_bytes_);
    return byte_or_end(entry.key, shared_bytes_) >= byte_or_end(key_, shared_bytes_);
  }
  // For a cursor that has been moved.
  void restart() { shared_bytes_ = 0; }

 private:
  std::string key_;
  size_t shared_bytes_ = 0;  // with the last entry seen
};

}  // namespace prefixsort
