#pragma once

#include <functional>

#include "base/slots.h"
#include "base/spill_buffer.h"
#include "exchange/key_record.h"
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

// Writes a *segment*: a finished range's keys, its order and its parts, with metadata of what it adds up to.
// It takes the keys in a given order and never changes it: a key out of place is an error.
// The metadata is taken from the packed blocks, decoded again. So a digest that adds up proves the stored
// bytes.
class SegmentWriter {
 public:
  struct Options {
    Bounds bounds;
    pb::Layout layout;
    std::shared_ptr<const KeyModel> model = KeyModel::none();
    Codec codec = Codec::kLight;                    // where the model does not help
    bool all_new = false;                           // in a job with a base, its keys count as added
    uint32_t first_base_position = UINT32_MAX;      // in a merge: the sources from there on are the base
    RecoveryWriter* recovery = nullptr;             // written in the same pass
    const pb::SegmentMetadata* original = nullptr;  // if it is rebuilt: it must come out with the same keys
    LongKeyTurns* turns = nullptr;
    std::function<void()> check = [] {};  // called often; may throw to stop
  };
  SegmentWriter(File file, Options options);
  SegmentWriter(SegmentWriter&&) = delete;

  // For all sources in turn, or none: a TailRecord for each of its keys, which `model` has packed.
  void take_over_tails(const SpillBuffer& tails, const KeyModel& model) {
    tails_.emplace_back(tails);
    tails_model_ = &model;
  }

  void add(uint32_t position, std::string_view key, uint64_t count);
  // The same for a key that is `entry.lcp` bytes of the one before it, and then `entry.key`, which is padded.
  void add_suffix(uint32_t position, const Entry& entry);
  // In place of those, for a caller that has seen to the order: each of a key's sources, and then the whole
  // key, padded, with its exact LCP and its whole count.
  [[gnu::always_inline]] void add_source(uint32_t position, bool is_first) {
    note_source(position, is_first);
    if (!tails_.empty()) packed_tail_ = TailRecord::read(tails_[position]).packed;
  }
  [[gnu::always_inline]] void add_key(Padded key, uint32_t lcp, uint64_t count) {
    if (options_.turns != nullptr &&
        key.size() + (2 * packed_tail_.size()) >= options_.turns->least_key_bytes && !turn_) [[unlikely]]
      turn_ = options_.turns->turn.take(options_.check);
    file_.add<Padded>({key, lcp, options_.layout.unique() ? 1 : count}, packed_tail_);
    unproven_.emplace_back(count, std::exchange(is_covered_, false));
  }
  text::FieldList& known_fields() { return file_.known_fields(); }
  const KeyModel& model() const { return *options_.model; }

  // Completes `metadata` with the totals, edges and parts, and stores it. Does not sync.
  pb::SegmentMetadata finish(pb::SegmentMetadata metadata);

 private:
  // What its block does not say of a key.
  struct Unproven {
    uint64_t count;  // before -u
    bool is_covered;
  };

  [[gnu::always_inline]] void note_source(uint32_t position, bool is_first) {
    is_first ? order_.add_key(position) : order_.add_to_last_key(position);
    if (options_.recovery != nullptr) is_covered_ |= options_.recovery->covers(position);
    is_in_base_ &= !is_first;
    if (position >= options_.first_base_position && !std::exchange(is_in_base_, true)) [[unlikely]]
      ++base_keys_;
  }
  void take_proven(const Entry& entry, BlockIterator& block);
  Padded unpack(Padded head, Padded packed_tail);

  std::shared_ptr<void> turn_;  // from the first long key on
  Options options_;
  KeyFileWriter file_;
  OrderWriter order_;
  RangeSummary summary_;
  std::vector<Unproven> unproven_;
  bool is_covered_ = false;  // the next key
  bool is_in_base_ = false;  // likewise
  uint64_t base_keys_ = 0;   // distinct ones
  std::vector<SpillBuffer::Reader> tails_;
  const KeyModel* tails_model_ = nullptr;
  Padded packed_tail_;  // of the next key
  // The key that is held back until the next one shows whether it repeats.
  KeyBuffer key_;
  ByteBuffer tail_;
  uint32_t lcp_ = 0;
  uint64_t count_ = 0;
  bool has_key_ = false;
  bool has_only_head_ = false;
  KeyBuffer given_key_;
  ByteBuffer unpacked_;
};

}  // namespace prefixsort
