#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "gen/dice.h"

namespace prefixsort {

// What a key is made from.
struct KeyDraw {
  uint64_t seed;  // fixes what all keys share, such as the sites and stems
  Dice own;       // differs from block to block
  Dice paired;    // draws the same as in one other block, of the neighbouring shard if there is one
  uint64_t total_bytes = 0;  // of all shards
  bool one_host = false;
};

struct KeyKind {
  std::string_view name;
  std::string_view description;
  void (*append_key)(KeyDraw& draw, std::string& out);  // without LF
  bool has_hosts = false;
};

std::span<const KeyKind> key_kinds();
// Throws kUsage if there is none.
const KeyKind& find_key_kind(std::string_view name);

}  // namespace prefixsort
