#pragma once

#include <map>
#include <vector>

#include "exchange/planning/key_list.h"
#include "job/scheduling/source_set.h"

namespace prefixsort {

// Which sources of a source set can have keys in which ranges, going by their first and last keys.
// With shuffled input that is all in all. With sorted input, a range has one source or two.
class Coverage {
 public:
  Coverage(const SourceSet& source_set, const KeyList& splitters);

  // The source set of one range's attempts. It may leave out sources that have no keys there.
  pb::IdSet sources_to_ask(uint32_t range) const;
  // Those of a range that has few. Otherwise none.
  Ids listed(uint32_t range) const { return few_.contains(range) ? few_.at(range) : Ids(); }
  bool has_few(uint32_t range) const { return has_few_[range]; }
  // How many are asked, if every source that is missing turns out to have keys there.
  uint32_t slices(uint32_t range) const;
  uint64_t slices() const { return slices_; }
  // The share of its own ranges that a source sorts before this one, for the source where that is largest.
  float place(uint32_t range) const;

 private:
  pb::IdSet all_;
  size_t sources_;
  size_t missing_;
  std::vector<bool> has_few_;       // by range
  std::map<size_t, Ids> few_;       // the sources of those that have any
  std::map<size_t, float> places_;  // of those
  size_t ranges_;
  uint64_t slices_ = 0;
};

}  // namespace prefixsort
