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

// A version that a keeper has opened in the leader's place.
struct Opening {
  uint64_t job = 0;
  uint64_t reader = 0;  // who may close it early; 0 for nobody
  auto operator<=>(const Opening&) const = default;
};
// With how long ago that was.
using OpenedVersions = std::map<Opening, int64_t>;

// Some of one keeper's records.
struct KeeperSnapshot {
  RecordMap records;
  std::string config;
  Stamp visible;  // to readers, all states from this one to `stamp` are the same
  Stamp stamp;
};

}  // namespace prefixsort
