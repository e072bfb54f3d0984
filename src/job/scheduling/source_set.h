#pragma once

#include <string>
#include <vector>

#include "protocol/ids.h"
#include "protocol/messages.pb.h"

namespace prefixsort {

// Sources that hold every split of the input at most once, and if it is complete, exactly once.
struct SourceSet {
  struct Extent {
    std::string first;  // no key is below this
    std::string last;   // no key, cut to this length, is above this
    uint64_t bytes = 0;
  };
  Ids sources;                  // without the empty ones
  std::vector<Extent> extents;  // of each
  pb::IdSet set;
  pb::InputSummary input;
  uint64_t front_coded_bytes = 0;
  uint64_t prefix_credit = 0;
  uint64_t split_list_bytes = 0;  // in the sources' metadata
  uint64_t base_keys = 0;         // that take part as one more source, if the plan joins the base's ranges
  bool is_open = false;           // some are, so the credit will grow
  Ids spare;                      // others that attempts may be using, and need not give up
  // How many more are expected. `front_coded_bytes` has a guess for them, and nothing else does.
  uint64_t missing = 0;
  bool is_complete() const { return missing == 0; }
  uint64_t count() const { return sources.size() + missing; }
  uint64_t bytes_on(NodeId origin) const {
    uint64_t bytes = 0;
    for (size_t at = 0; at < sources.size(); ++at)
      bytes += origin_of(sources[at]) == origin ? extents[at].bytes : 0;
    return bytes;
  }
  // See sifting.h.
  bool is_sifted() const { return !sieve_secret.empty(); }
  std::string sieve_secret;
  uint64_t dropped_list_bytes = 0;
};

}  // namespace prefixsort
