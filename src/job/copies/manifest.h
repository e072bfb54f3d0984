#pragma once

#include <memory>
#include <vector>

#include "protocol/ids.h"

namespace prefixsort {

// A version's line for each range. It is a stack of *layers*, which versions share: the first has all lines,
// and each of the others replaces some.
class Manifest {
 public:
  struct Layer {
    uint64_t job = 0;  // that wrote it
    std::shared_ptr<const pb::Manifest> lines;
  };

  void add(Layer layer) {
    const Ids numbers = to_ids(layer.lines->numbers());
    if (layers_.empty()) lines_.resize(layer.lines->ranges_size());
    for (int at = 0; at < layer.lines->ranges_size(); ++at)
      lines_.at(layers_.empty() ? at : numbers.at(at)) = &layer.lines->ranges(at);
    layers_.push_back(std::move(layer));
  }

  int ranges_size() const { return static_cast<int>(lines_.size()); }
  const pb::Manifest::Range& ranges(size_t number) const { return *lines_[number]; }
  const std::vector<Layer>& layers() const { return layers_; }

 private:
  std::vector<Layer> layers_;
  std::vector<const pb::Manifest::Range*> lines_;
};

}  // namespace prefixsort
