#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <string>

namespace prefixsort {

// Names one state of the catalogue. An epoch has one writer, so equal stamps mean equal records, and a
// later stamp includes every write confirmed under an earlier one. Epoch 0 is the empty catalogue.
struct Stamp {
  uint64_t epoch = 0;
  uint64_t sequence = 0;
  auto operator<=>(const Stamp&) const = default;
};

using RecordMap = std::map<std::string, std::string>;

// By job: how long ago a keeper opened its version for a reader, in the leader's place.
using OpenedVersions = std::map<uint64_t, int64_t>;

// Some of one keeper's records.
struct KeeperSnapshot {
  RecordMap records;
  std::string config;
  Stamp visible;  // to readers, all states from this one to `stamp` are the same
  Stamp stamp;
};

}  // namespace prefixsort
