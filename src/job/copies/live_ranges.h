#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <memory>
#include <ranges>

#include "job/copies/kept_version.h"

namespace prefixsort {

// Stands for a range in all versions of its table: a hash of its lower bound. For a dataset it is a chunk's
// id. Two ranges that have the same one are only placed together.
using RangeId = uint64_t;

// The kept versions of one table, by range. A file is *live* while one of them names it. Adding or removing a
// version costs in proportion to the ranges in which it differs from its neighbour.
class LiveRanges {
  // Versions with the same splitters share one.
  struct Layout {
    std::vector<RangeId> ranges;  // by item
    boost::unordered_flat_map<RangeId, uint32_t> items;
  };
  struct Entry {
    std::unique_ptr<KeptVersion> version;
    std::shared_ptr<const Layout> layout;

    KeptVersion* get() const { return version.get(); }
  };

 public:
  struct Item {
    KeptVersion* version = nullptr;
    uint32_t number = 0;

    FileKey file() const { return version->subject().key(number); }
    const std::vector<NodeId>& holders() const { return version->subject().holders(number); }
  };
  using Items = boost::container::small_vector<Item, 4>;

  KeptVersion& add(std::unique_ptr<KeptVersion> version);
  // Returns the files that are no longer live.
  std::vector<FileKey> remove(const KeptVersion& version);
  // By their ranks, as of the last `sort`.
  auto versions() const { return entries_ | std::views::transform(&Entry::get); }
  void sort();

  // Those that need a file, in that order.
  Items items_of(RangeId range) const;
  RangeId range_of(const KeptVersion& version, uint32_t item) const;
  // Empty unless the segment or chunk is live.
  std::span<const RangeId> ranges_of(const FileKey& file) const;

  // The range's grades may be out of date.
  void touch(RangeId range) { touched_.insert(range); }
  void touch_flaws();
  void touch_all();
  // Grades those ranges anew, and returns them.
  std::vector<RangeId> regrade(size_t copies);

 private:
  static std::shared_ptr<const Layout> lay_out(const StoredVersion& version);
  static std::vector<uint32_t> differences(const KeptVersion& version, const Entry* sibling);
  const Entry* sibling_of(const KeptVersion& version) const;

  std::vector<Entry> entries_;
  // By job and id. Versions that share a file have it in one range, but no deletion rests on that.
  boost::unordered_flat_map<std::pair<uint64_t, uint64_t>, boost::container::small_vector<RangeId, 1>> files_;
  boost::unordered_flat_set<RangeId> touched_;
};

}  // namespace prefixsort
