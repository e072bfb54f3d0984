#pragma once

#include <optional>

#include "base/spill_buffer.h"
#include "exchange/origin/fingerprinted_slice.h"
#include "exchange/origin/source_runs.h"
#include "exchange/origin/stored_slice.h"
#include "exchange/origin/unsent.h"
#include "exchange/packets.h"
#include "exchange/planning/plan.h"
#include "exchange/slice_budget.h"
#include "protocol/messages.pb.h"

namespace prefixsort {

// The origin's end of one attempt's pull of one slice. The records of each step are:
//
//   HEADS  flag: the head is the whole key   number: LCP        text: the head after the LCP
//   MORE   flag: the head is now whole                          text: what the head grows by
//   TAILS  flag: the key repeats             number: its count, if so   text: the rest, if any
//   WHOLE  flag: the key repeats             numbers: LCP, then count if so   text: the key after the LCP
//
// With a tail code, the records of TAILS and WHOLE may also have a packed tail (packets.h).
// A slice whose budget pays for its whole keys answers HEADS with the records of WHOLE, and is then done.
// ALL_KEYS is answered likewise. For FINGERPRINTS see fingerprints.h.
// A stored slice answers HEADS with its blocks, if it can pay for them. Or else it tries them without their
// tails, whose columns then answer TAILS. Two of those heads may be equal, until they grow in the first
// round. The first LCP in reply to HEADS is with the range's lower bound, which both ends know. Not
// thread-safe.
class OriginSlice {
 public:
  // For an owner on this node, nothing crosses the network, so nothing is packed or paid for.
  OriginSlice(SpillBudget& budget, Packing packing, size_t packet_bytes, bool local = false);

  // Changes how later replies are packed. Packets describe themselves, so the owner need not know.
  void set_codec(Codec codec) { packing_.codec = codec; }
  const Packing& packing() const { return packing_; }

  // Prepares the reply to the request that opens the session. The `secret` is for fingerprints. `preface`
  // may write records before those of ALL_KEYS.
  using Preface = std::function<void(PacketWriter&)>;
  void open(const pb::SliceRequest& request, const SourceRuns& runs, const Bounds& bounds,
            std::string_view secret, const Preface& preface = {});
  // The same for HEADS. Blocks that go whole may have larger packets than records, as they are not packed
  // again.
  void open(const SlicePlace& place, const Bounds& bounds, size_t block_packet_bytes = 0);
  // Takes the step, and answers with the first or next packet of its reply.
  pb::SliceReply answer(const pb::SliceRequest& request);
  bool finished() const { return last_step_ && !reply_reader_; }

 private:
  const StoredSlice& stored();
  void drop_blocks();
  void open_stored(StoredSlice slice);
  void open_heads(auto new_cursor, std::string_view from, bool long_heads);
  bool try_whole_keys(SliceCursor cursor, std::string_view before, bool is_paid, const Preface& preface = {});
  bool try_blocks(const StoredSlice& slice, bool with_tails);
  void write_heads(auto cursor, std::string_view from, bool long_heads);
  void extend_heads();
  void extend_unsent_heads(uint64_t asks_left, PacketWriter& out);
  void extend_stored_heads(uint64_t asks_left, PacketWriter& out);
  void send_tails();
  void answer_about_fingerprints();
  PacketWriter start_reply(size_t least_packet_bytes = 0);

  Packing packing_;
  size_t packet_bytes_;
  size_t block_packet_bytes_ = 0;
  bool local_;
  Scratch scratch_;
  UnsentKeys unsent_{scratch_};
  SpillBuffer asks_{scratch_};
  SpillBuffer reply_{scratch_};
  std::optional<SpillBuffer::Reader> reply_reader_;
  std::optional<FingerprintedSlice> fingerprinted_;
  std::optional<StoredSlice> stored_;  // whose blocks have gone without their tails
  std::optional<SlicePlace> place_;    // from which those can be read again
  SpillBuffer grown_{scratch_};  // for each of its heads that has been tied: index, bytes sent, bytes proven
  SliceBudget slice_budget_;
  uint64_t spent_bytes_ = 0;
  bool whole_keys_ = false;
  bool last_step_ = false;
};

}  // namespace prefixsort
