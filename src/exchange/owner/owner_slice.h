#pragma once

#include <vector>

#include "exchange/key_record.h"
#include "exchange/packets.h"

namespace prefixsort {

// A head on a key buffer has, in place of a count, its position in its slice and whether it is a whole key.
struct HeadTag {
  uint64_t index = 0;
  bool whole = false;

  static HeadTag of(uint64_t count) { return {count >> 1, (count & 1) != 0}; }
  uint64_t to_count() const { return (index << 1) | static_cast<uint64_t>(whole); }
};

// The owner's end of one slice: the heads as they grow, and at last the whole keys.
class OwnerSlice {
 public:
  explicit OwnerSlice(Scratch& scratch, bool keeps_tails = false)
      : scratch_(scratch), keeps_tails_(keeps_tails) {}

  void take_heads(PacketReader heads, std::string_view lower_bound);
  // Takes whole blocks as heads whose tails are here already, and stay packed unless the heads tie. Returns
  // false, and takes nothing, if they are no such blocks or their heads are out of order.
  bool take_heads_and_tails(PacketReader blocks, std::string_view lower_bound);
  bool has_heads() const { return !heads_.empty(); }
  // Whether the origin still has parts of these keys.
  bool incomplete() const { return has_heads() && keys_.empty() && tails_.empty(); }
  // Lets a slice that came whole take part in the rounds of those that did not.
  void keys_as_heads();

  // The heads whose place was not final after the last round, as a key buffer.
  const SpillBuffer& open_heads() const { return rounds_ == 0 ? heads_ : open_; }
  // This round's verdict on an open head, in order: it is tied, or stands among heads that are.
  void unsettle(uint64_t index, bool tied) {
    unsettled_.add_number((index << 1) | static_cast<uint64_t>(tied));
    any_tied_ = any_tied_ || tied;
  }
  // Ends the verdicts, and says whether any head is tied. If so and the slice is incomplete, `asks` names
  // them and `take_growth` must get the answer. Otherwise this slice is ready for the next round.
  bool end_round();
  const SpillBuffer& asks() const { return asks_; }
  void take_growth(PacketReader growth);

  void take_tails(PacketReader tails);
  void take_whole(PacketReader&& keys, std::string_view lower_bound = {});
  const SpillBuffer& keys() const { return block_model_ != nullptr ? heads_ : keys_; }
  const SpillBuffer& tails() const { return tails_; }  // if it keeps them: a TailRecord for each key

 private:
  bool take_block_heads(PacketReader& blocks, std::string_view lower_bound, bool with_tails);
  void take_block_tails(PacketReader& columns);
  void take_blocks(PacketReader& blocks, std::string_view lower_bound);
  void keep_tail(Padded tail);
  void reopen(PacketReader* growth);
  Padded complete(KeyBuffer& key, PacketReader& record);

  Scratch& scratch_;
  bool keeps_tails_;
  SpillBuffer heads_{scratch_};
  SpillBuffer open_{scratch_};
  SpillBuffer unsettled_{scratch_};
  SpillBuffer asks_{scratch_};
  std::vector<SpillBuffer> growth_;  // of each round: tag, text
  SpillBuffer keys_{scratch_};
  SpillBuffer tails_{scratch_};
  // If the heads came as blocks: their model, 2 x count + has a tail for each key, and each column's tails.
  const KeyModel* block_model_ = nullptr;
  SpillBuffer counts_{scratch_};
  std::vector<uint32_t> column_sizes_;
  unsigned rounds_ = 0;
  bool any_tied_ = false;
};

}  // namespace prefixsort
