#pragma once

#include <functional>

#include "base/slots.h"
#include "base/spill_buffer.h"
#include "exchange/key_buffer.h"
#include "exchange/owner/range_summary.h"
#include "exchange/recovery/order.h"
#include "exchange/recovery/recovery_file.h"

namespace prefixsort {

// Writing a segment and its recovery file takes some ten copies of a key, so ranges with long keys take
// turns.
struct LongKeyTurns {
  size_t least_key_bytes = 0;
  Slots turn{1, Rank::kLongKeyTurn};
};

inline Codec segment_codec(const Packing& packing) {
  return packing.fast_network ? Codec::kFast : Codec::kLight;
}

// Writes a *segment*: a finished range's keys, its order and its parts, with metadata of what it adds up to.
// It takes the keys in a given order and never changes it: a key out of place is an error.
class SegmentWriter {
 public:
  struct Options {
    Bounds bounds;
    pb::Layout layout;
    std::shared_ptr<const KeyModel> model = KeyModel::none();
    Codec codec = Codec::kLight;                    // where the model does not help
    bool all_new = false;                           // in a job with a base, its keys count as added
    RecoveryWriter* recovery = nullptr;             // written in the same pass
    const pb::SegmentMetadata* original = nullptr;  // if it is rebuilt: it must come out with the same keys
    LongKeyTurns* turns = nullptr;
    std::function<void()> check = [] {};  // called often; may throw to stop
  };
  SegmentWriter(File file, Options options);

  uint64_t model_id() const { return options_.model->id(); }
  // For all sources in turn, or none: a sized text for each of its keys, which is the packed tail or empty.
  void take_over_tails(const SpillBuffer& tails) { packed_tails_.emplace_back(tails); }

  void add(uint32_t position, std::string_view key, uint64_t count);
  // The same for a key that is `entry.lcp` bytes of the one before it, and then `entry.key`, which is padded.
  void add_suffix(uint32_t position, const Entry& entry);
  // In place of those, for a caller that has seen to the order: each of a key's sources, and then the key,
  // padded, with its exact LCP and its whole count.
  [[gnu::always_inline]] void add_source(uint32_t position, bool is_first) {
    is_first ? order_.add_key(position) : order_.add_to_last_key(position);
    if (options_.recovery != nullptr) options_.recovery->note_source(position);
    if (packed_tails_.empty()) return;
    invariant(packed_tails_[position].more(), "each key has a record of its tail");
    packed_tail_ = Padded(packed_tails_[position].fields().sized());
  }
  [[gnu::always_inline]] void add_key(Padded key, uint32_t lcp, uint64_t count) {
    const Entry entry{key, lcp, options_.layout.unique() ? 1 : count};
    if (options_.turns != nullptr && key.size() >= options_.turns->least_key_bytes && !turn_) [[unlikely]]
      turn_ = options_.turns->turn.take(options_.check);
    file_.add<Padded>(entry, packed_tail_);
    if (options_.recovery != nullptr) options_.recovery->add(entry, packed_tail_);
    summary_.add({key, lcp, count});
    if (summary_.distinct_keys() % 4096 == 0) options_.check();
  }

  // Completes `metadata` with the totals, edges and parts, and stores it. Does not sync.
  pb::SegmentMetadata finish(pb::SegmentMetadata metadata);

 private:
  std::shared_ptr<void> turn_;  // from the first long key on
  Options options_;
  KeyFileWriter file_;
  OrderWriter order_;
  RangeSummary summary_;
  std::vector<SpillBuffer::Reader> packed_tails_;
  Padded packed_tail_;  // from the last source
  // The key that is held back until the next one shows whether it repeats.
  KeyBuffer key_;
  uint32_t lcp_ = 0;
  uint64_t count_ = 0;
  bool has_key_ = false;
  KeyBuffer given_key_;  // padded for `add`
};

}  // namespace prefixsort
