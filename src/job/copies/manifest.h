#pragma once

#include <array>
#include <memory>
#include <vector>

#include "exchange/planning/key_list.h"
#include "job/copies/prefix_sum.h"
#include "protocol/ids.h"

namespace prefixsort {

// The ranges from `begin` up to, but without, `end`.
struct RangeSpan {
  uint32_t begin = 0;
  uint32_t end = 0;
};

// What some lines of a manifest add up to.
struct LineSums {
  Totals kept;
  uint64_t parts = 0;
  uint64_t distinct_keys = 0;
  uint64_t front_coded_bytes = 0;
  uint64_t empty_ranges = 0;
  uint64_t lacking_prefixes = 0;  // ranges that have keys, but whose lines do not say what D needs
  uint64_t prefix_sum = 0;        // of the others, each by itself

  static LineSums of(const pb::Manifest::Range& line);
  LineSums& operator+=(const LineSums& other);
};

// A version's line for each range. It is a stack of *layers*, which versions share: the first has all lines,
// and each of the others replaces some.
//
// In memory, the lines lie in *groups* that know their sums. A layer copies only the groups that it changes,
// so a small commit costs its own lines, and one step for each group.
class Manifest {
 public:
  static constexpr uint32_t kGroupRanges = 64;
  struct Layer {
    uint64_t job = 0;  // that wrote it
    std::shared_ptr<const pb::Manifest> lines;
  };
  struct Group {
    std::array<const pb::Manifest::Range*, kGroupRanges> lines{};
    std::array<uint64_t, kGroupRanges> parts_before{};
    LineSums sums;
    PrefixSum prefixes;  // if no range is empty or lacks its prefixes
    Ids jobs;            // that its lines name
  };

  Manifest() = default;
  Manifest(std::shared_ptr<const Manifest> below, Layer layer);  // `below` is null for a first layer
  void add(Layer layer);

  int ranges_size() const { return static_cast<int>(ranges_); }
  const pb::Manifest::Range& ranges(size_t number) const {
    return *groups_[number / kGroupRanges]->lines[number % kGroupRanges];
  }
  const std::vector<Layer>& layers() const { return layers_; }
  const Manifest* below() const { return below_.get(); }  // without the top layer, or null
  // Versions that have the same pointer have the same lines there.
  const std::vector<std::shared_ptr<const Group>>& groups() const { return groups_; }

  const LineSums& sums() const { return sums_; }
  LineSums sums(RangeSpan span) const;
  // No range of the span may lack its prefixes.
  PrefixSum prefixes(RangeSpan span, const KeyList& splitters) const;
  uint64_t first_part(size_t range) const;
  // The range that has the part, or the number of ranges if none does.
  uint32_t range_with_part(uint64_t part) const;
  // The earlier jobs whose segments it shares, in order.
  Ids jobs() const;
  // The ranges whose lines pass a test which, if it holds for a line's sums, holds for those of its group
  // too.
  Ids ranges_where(const std::function<bool(const LineSums&)>& test) const;
  // The ranges in which another version, with the same splitters, has another segment.
  std::vector<uint32_t> differences(const Manifest& other) const;

 private:
  RangeSpan span_of_group(size_t number) const;
  void add_up(size_t number, Group& group) const;
  // Goes through the span by whole groups where `take_group` returns true, and by lines elsewhere.
  void walk(RangeSpan span, const auto& take_group, const auto& take_line) const;

  std::shared_ptr<const Manifest> below_;
  std::vector<Layer> layers_;
  uint32_t ranges_ = 0;
  std::vector<std::shared_ptr<const Group>> groups_;
  std::vector<uint64_t> first_parts_;  // of each group
  LineSums sums_;
};

// What lies between two neighbouring keys, if the range is empty.
PrefixSum prefixes_of_empty_range(const KeyList& splitters, size_t range);

}  // namespace prefixsort
