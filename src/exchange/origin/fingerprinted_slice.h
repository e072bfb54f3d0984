#pragma once

#include <functional>

#include "exchange/fingerprints.h"
#include "exchange/origin/source_runs.h"

namespace prefixsort {

// The origin's end of fingerprints.h. Hashes need no order, so it never merges the runs but for the few keys
// that are asked for. Between calls it keeps eight bytes a key, on a spill buffer.
class FingerprintedSlice {
 public:
  struct Keys {
    const SourceRuns& runs;  // must outlive the slice
    const Bounds& bounds;
  };
  struct Terms {
    std::string_view secret;
    uint64_t modulus = 0;
    uint64_t most_keys = 0;
  };
  explicit FingerprintedSlice(Scratch& scratch) : scratch_(scratch), places_(scratch), repeats_(scratch) {}

  // Writes the packets of the first reply. Returns false if the slice has too many keys.
  bool open(const Keys& keys, const Terms& terms, SpillBuffer& reply);
  // Gives all the asked words of hashes to `take_word`, and then the asked keys to `take_key`.
  void answer(const SpillBuffer& asks, const std::function<void(uint64_t)>& take_word,
              const std::function<void(const Entry&)>& take_key) const;

  // A key of one run. Its *number* says which of all the runs' blocks has it, and where.
  struct RunKey {
    uint64_t number = 0;
    uint64_t count = 0;
  };

 private:
  void add_packets(std::span<const Hash128> hashes, std::span<const RunKey> keys, uint64_t modulus,
                   SpillBuffer& reply);

  Scratch& scratch_;
  std::span<const SourceRuns::value_type> runs_;
  uint64_t place_count_ = 0;
  std::vector<uint64_t> list_ends_;  // places
  SpillBuffer places_;               // arrays that have, for each place, its key's number and word
  SpillBuffer repeats_;              // place and count, for each key that repeats
};

}  // namespace prefixsort
