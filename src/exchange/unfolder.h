#pragma once

#include <string>

#include "base/error.h"
#include "format/cdx_fold.h"

namespace prefixsort {

// Unfolding needs all of a key that comes before the text, so this keeps the last one whole.
class Unfolder {
 public:
  explicit Unfolder(std::string_view lower_bound = {}) : key_(lower_bound) {}

  // Returns the key after its LCP.
  std::string_view next(uint64_t lcp, std::string_view head, std::string_view growth,
                        std::string_view folded) {
    if (lcp > key_.size()) fail(Fault::kCorrupt, "an origin sent an LCP longer than the key before");
    key_.resize(lcp);
    append_unfolded(folded, key_.append(head).append(growth));
    key_.reserve(key_.size() + kPaddingBytes);
    return std::string_view(key_).substr(lcp);
  }

 private:
  std::string key_;
};

}  // namespace prefixsort
