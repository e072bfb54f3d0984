#pragma once

#include "exchange/key_list.h"
#include "protocol/records.pb.h"

namespace prefixsort {

// The keys that takedowns cover: whole ones, and all that start with a prefix.
struct HiddenKeys {
  HiddenKeys() = default;
  explicit HiddenKeys(const pb::HiddenKeys& message) : keys(message.keys()), prefixes(message.prefixes()) {}

  bool empty() const { return keys.size() + prefixes.size() == 0; }

  KeyList keys;
  KeyList prefixes;
};

}  // namespace prefixsort
