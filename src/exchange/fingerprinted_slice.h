#pragma once

#include <functional>

#include "exchange/fingerprints.h"
#include "exchange/source_runs.h"

namespace prefixsort {

// What an origin keeps of a slice whose fingerprints it has sent, to answer the owner's asks.
class FingerprintedSlice {
 public:
  struct Terms {
    std::string_view secret;
    uint64_t modulus = 0;
    uint64_t most_keys = 0;
  };
  explicit FingerprintedSlice(Scratch& scratch) : scratch_(scratch), keys_(scratch), places_(scratch) {}

  // Writes the packets of the first reply. Returns false, and writes none, if the slice has too many keys.
  bool open(SliceCursor keys, const Terms& terms, SpillBuffer& reply);
  // Gives all the asked words of hashes to `take_word`, and then the asked keys to `take_key`.
  void answer(const SpillBuffer& asks, const std::function<void(uint64_t)>& take_word,
              const std::function<void(const Entry&)>& take_key);

 private:
  Scratch& scratch_;
  SpillBuffer keys_;
  SpillBuffer places_;               // for each: the key's index, and the unused half of its hash
  std::vector<uint8_t> sent_words_;  // of that half, by place
};

}  // namespace prefixsort
