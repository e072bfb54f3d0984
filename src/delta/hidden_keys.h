#pragma once

#include <functional>
#include <set>

#include "exchange/planning/key_list.h"
#include "protocol/messages.pb.h"

namespace prefixsort {

// The keys that takedowns cover: whole ones, all that start with a prefix, and the captures of URLs.
struct HiddenKeys {
  HiddenKeys() = default;
  explicit HiddenKeys(const pb::HiddenKeys& message)
      : keys(message.keys()), prefixes(message.prefixes()), urls(message.urls()) {}
  static pb::HiddenKeys to_message(const std::set<std::string>& keys, const std::set<std::string>& prefixes,
                                   const std::set<std::string>& urls = {});

  bool empty() const { return keys.size() + prefixes.size() + urls.size() == 0; }
  // Their text, and what it takes to hold each.
  uint64_t listed_bytes() const { return listed_bytes(keys) + listed_bytes(prefixes) + listed_bytes(urls); }
  static uint64_t listed_bytes(const KeyList& list);
  static constexpr uint64_t kBytesPerKey = 32;

  KeyList keys;
  KeyList prefixes;
  KeyList urls;  // see hidden_urls.h
};

// For a HiddenList's `takedowns_hash`, from 0.
inline uint64_t hash_with(const pb::Takedown& takedown, uint64_t hash) {
  return checksum(std::to_string(takedown.request()), hash);
}

// `ask` makes a call to the leader.
pb::HiddenKeys fetch_hidden(const pb::Hiding& hiding,
                            const std::function<pb::HiddenPage(const pb::Request&)>& ask);

// Any reader and any node may have to hold all of a table's.
constexpr uint64_t kMemoryPerHiddenByte = 64;
uint64_t most_hidden_bytes(uint64_t node_memory_bytes);
// Throws kBadInput if those are too many.
void check_hidden_bytes(uint64_t listed_bytes, uint64_t node_memory_bytes);

}  // namespace prefixsort
