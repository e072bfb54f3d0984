#include "exchange/origin/origin_slice.h"

#include "strings/lcp.h"

namespace prefixsort {
namespace {

[[gnu::always_inline]] inline void end_with_count(PacketWriter& out, uint64_t count) {
  if (count > 1) out.add_number(count);
  out.end_record(count > 1);
}

template <typename Text = Padded>
[[gnu::always_inline]] inline void add_whole_key(PacketWriter& out, const Entry& entry, size_t known) {
  out.add_number(known);
  out.add_rest(Text(entry.key), known);
  end_with_count(out, entry.count);
}

[[noreturn]] void fail_on_ask() {
  fail(Fault::kCorrupt, "an owner asked for more of a key that has no more");
}

bool has_cdx_lines(const Packing& packing) { return packing.long_heads || packing.has_tail_code(); }

}  // namespace

OriginSlice::OriginSlice(SpillBudget& budget, Packing packing, size_t packet_bytes, bool local)
    : packing_(std::move(packing)),
      packet_bytes_(std::min(packet_bytes, kMaxPacketBytes)),
      local_(local),
      scratch_(budget) {
  if (local) packing_.codec = Codec::kNone;
}

void OriginSlice::open(const pb::SliceRequest& request, const SourceRuns& runs, const Bounds& bounds,
                       std::string_view secret, const Preface& preface) {
  if (request.step() == pb::SliceRequest::HEADS) {
    if (runs.size() == 1 && packing_.sends_blocks() && !packing_.model->empty() &&
        runs[0]->key_model()->id() == packing_.model->id())
      return open_stored({*runs[0], bounds, packing_.whole_keys, scratch_});
    if (!packing_.whole_keys || !try_whole_keys({runs, bounds}, bounds.from, local_))
      open_heads([&] { return SliceCursor(runs, bounds); }, bounds.from, packing_.long_heads);
    return;
  }
  if (request.step() == pb::SliceRequest::FINGERPRINTS &&
      fingerprinted_.emplace(scratch_).open({runs, bounds}, {secret, request.modulus(), request.most_keys()},
                                            reply_)) {
    reply_.seal();
    reply_reader_.emplace(reply_);
    return;
  }
  fingerprinted_.reset();
  const bool rebuilds = request.step() == pb::SliceRequest::WHOLE;
  if (rebuilds) packing_ = {packing_.codec};  // a rebuild may outlive the job's plan
  // Its keys are no sorting bytes, and the owner of an update has paid beforehand.
  try_whole_keys({runs, bounds}, rebuilds ? std::string_view() : bounds.from, true, preface);
}

void OriginSlice::open(const SlicePlace& place, const Bounds& bounds, size_t block_packet_bytes) {
  block_packet_bytes_ = block_packet_bytes;
  open_stored({place, packing_.model, bounds.from, scratch_});
  if (stored_) place_ = place;
  drop_blocks();
}

// Owners keep heads for many ranges ahead, so a session must not hold the tails meanwhile.
void OriginSlice::drop_blocks() {
  if (place_) stored_->blocks.clear();
}

const StoredSlice& OriginSlice::stored() {
  if (place_) stored_ = StoredSlice(*place_, packing_.model, std::move(stored_->lower_bound), scratch_);
  return *stored_;
}

void OriginSlice::open_stored(StoredSlice slice) {
  whole_keys_ = last_step_ = (packing_.whole_keys || slice.blocks.empty()) && try_blocks(slice, true);
  if (whole_keys_) return;
  const bool tries_heads = packing_.has_tail_code() && slice.notes.can_send_heads();
  if (tries_heads && try_blocks(slice, false)) {
    stored_ = std::move(slice);
    return;
  }
  slice_budget_ = {};
  open_heads([&] { return StoredSliceCursor(slice); }, slice.lower_bound,
             packing_.long_heads && !tries_heads);
}

bool OriginSlice::try_blocks(const StoredSlice& slice, bool with_tails) {
  PacketWriter out = start_reply(with_tails ? block_packet_bytes_ : 0);
  for (SpillBuffer::Reader blocks(slice.blocks); const auto block = next_block(blocks);)
    with_tails ? out.add_block(*block) : out.add_block(block_without_tails(*block));
  out.finish();
  spent_bytes_ = out.cost_bytes();
  slice_budget_ = {};
  slice_budget_.earn(with_tails ? slice.notes.earnings.for_keys : slice.notes.earnings.for_heads);
  return local_ || slice_budget_.covers(spent_bytes_);
}

PacketWriter OriginSlice::start_reply(size_t least_packet_bytes) {
  reply_.clear();
  reply_reader_.emplace(reply_);
  return {reply_, std::max(packet_bytes_, least_packet_bytes), packing_.codec,
          local_ ? nullptr : packing_.model.get()};
}

// What the keys cost is known only once they are packed, so this packs them and then looks at the budget.
bool OriginSlice::try_whole_keys(SliceCursor cursor, std::string_view before, bool is_paid,
                                 const Preface& preface) {
  if (!is_paid) packing_.codec = Codec::kSmall;  // or they would seldom be paid for
  PacketWriter out = start_reply();
  if (preface) preface(out);
  SliceBudget slice_budget;
  bool more = cursor.next();
  for (size_t known = more ? common_prefix(cursor.entry().key, before) : 0; more;) {
    const Entry entry = cursor.entry();
    add_whole_key(out, entry, known);
    more = cursor.next();
    known = more ? cursor.entry().lcp : 0;
    slice_budget.whole_key(entry.count, distinguishing_prefix(entry.key.size(), entry.count,
                                                              std::max<size_t>(entry.lcp, known)));
  }
  out.finish();
  return whole_keys_ = last_step_ = is_paid || slice_budget.covers(out.cost_bytes());
}

void OriginSlice::open_heads(auto new_cursor, std::string_view from, bool long_heads) {
  if (long_heads) {
    if (!local_) packing_.codec = Codec::kSmall;  // or they would not be paid for
    write_heads(new_cursor(), from, true);
    if (local_ || slice_budget_.covers(spent_bytes_)) return;
    slice_budget_ = {};
    unsent_.clear();
  }
  write_heads(new_cursor(), from, false);
}

// Long heads, like whole keys, are packed first and held to the budget afterwards.
void OriginSlice::write_heads(auto cursor, std::string_view from, bool long_heads) {
  PacketWriter out = start_reply();
  const bool keeps_all = has_cdx_lines(packing_);
  HeadWish wishes;
  bool more = cursor.next();
  last_step_ = !more;
  for (size_t known = more ? common_prefix(cursor.entry().key, from) : 0; more;) {
    const Entry entry = cursor.entry();
    // Only the whole key shows where its tail starts.
    Unsent key{.count = entry.count, .sent = known, .start = keeps_all ? 0 : known};
    const Padded text = Padded(entry.key).from(key.start);
    char* const kept = unsent_.texts.extend(text.size());
    copy_text(text, kept);
    key.text = {kept, text.size()};
    more = cursor.next();
    const size_t next_lcp = more ? cursor.entry().lcp : 0;
    key.proven = distinguishing_prefix(entry.key.size(), key.count, std::max<size_t>(entry.lcp, next_lcp));
    const size_t wish = wishes.next(key.proven - std::min(key.proven, known));
    size_t head_bytes =
        slice_budget_.first_head(key.rest(), known, key.count, key.proven, wish, out.cost_bytes());
    if (long_heads)
      head_bytes = std::max(known + head_bytes, TailCode::split(Padded(key.text)).value_or(0)) - known;
    const std::string_view head = key.rest().substr(0, head_bytes);
    key.sent += head.size();
    out.add_number(std::exchange(known, next_lcp));
    out.add_text(Padded(head));
    out.end_record(key.rest().empty());
    key.write(unsent_.numbers);
  }
  unsent_.seal();
  out.finish();
  spent_bytes_ = out.cost_bytes();
}

void OriginSlice::answer_about_fingerprints() {
  asks_.seal();
  PacketWriter out = start_reply();
  const auto add_word = [&](uint64_t word) {
    out.add_number(word);
    out.end_record(false);
  };
  fingerprinted_->answer(asks_, add_word,
                         [&](const Entry& key) { add_whole_key<std::string_view>(out, key, key.lcp); });
  out.finish();
  asks_.clear();
}

void OriginSlice::extend_heads() {
  asks_.seal();
  uint64_t asks_left = 0;
  for (PacketReader asks(asks_, nullptr); asks.next();) ++asks_left;
  PacketWriter out = start_reply();
  stored_ ? extend_stored_heads(asks_left, out) : extend_unsent_heads(asks_left, out);
  drop_blocks();
  asks_.clear();
  out.finish();
  spent_bytes_ += out.cost_bytes();
}

void OriginSlice::extend_unsent_heads(uint64_t asks_left, PacketWriter& out) {
  SpillBuffer numbers(scratch_);
  UnsentReader keys(unsent_);
  // Each ask is the number of keys to pass over before the one that is tied.
  for (PacketReader asks(asks_, nullptr); asks.next();) {
    for (uint64_t left = asks.number(); left > 0 && keys.more(); --left) keys.next().write(numbers);
    const Unsent key = keys.more() ? keys.next() : Unsent{};
    if (key.rest().empty()) fail_on_ask();
    // A CDX line's timestamp settles nearly all ties, and a head that went on would be sent again.
    const size_t name_bytes = has_cdx_lines(packing_) ? TailCode::split(Padded(key.text)).value_or(0) : 0;
    const size_t useful_bytes =
        name_bytes > key.sent ? std::max(name_bytes - key.sent, least_growth_bytes(key.sent)) : SIZE_MAX;
    const size_t growth = slice_budget_.next_head(key.rest().substr(0, useful_bytes), key.sent, key.proven,
                                                  asks_left--, spent_bytes_ + out.cost_bytes());
    out.add_text(key.rest().substr(0, growth));
    out.end_record(growth == key.rest().size());
    Unsent{key.count, key.sent + growth, key.sent + 1, key.start, key.text}.write(numbers);
  }
  while (keys.more()) keys.next().write(numbers);
  numbers.seal();
  unsent_.numbers = std::move(numbers);
}

// Few stored heads are ever tied, so each round decodes the heads anew, and only the tails that it needs.
void OriginSlice::extend_stored_heads(uint64_t asks_left, PacketWriter& out) {
  SpillBuffer grown(scratch_);
  SpillBuffer::Reader earlier(grown_);
  // Keeps the records before that index, and says whether the next is its own.
  const auto pass_to = [&](uint64_t index) {
    while (earlier.more()) {
      ByteReader& fields = earlier.fields();
      if (const uint64_t next = ByteReader(fields).varint(); next >= index) return next == index;
      const std::array numbers = {fields.varint(), fields.varint(), fields.varint()};
      grown.add_numbers(numbers[0], numbers[1], numbers[2]);
    }
    return false;
  };
  StoredSliceCursor heads(stored(), BlockIterator::Gives::kHeads);
  bool more = heads.next();
  uint64_t index = 0;
  std::string key;
  size_t lcp = 0;  // of the whole keys, if the one before was tied too, as a twin is
  for (PacketReader asks(asks_, nullptr); asks.next(); ++index) {
    for (uint64_t left = asks.number(); left > 0 && (more = more && heads.next()); --left, ++index)
      lcp = heads.entry().lcp;
    if (!more) fail_on_ask();
    size_t sent = heads.entry().key.size();
    if (heads.entry().count > 1) lcp = std::max(lcp, sent);  // its head has earned for all of itself
    key = heads.whole_key();
    more = heads.next();
    size_t next_lcp = more ? heads.entry().lcp : 0;
    if (more && next_lcp == sent) next_lcp = common_prefix(key, heads.whole_key(), sent);
    size_t proven = distinguishing_prefix(key.size(), 1, std::max(std::exchange(lcp, next_lcp), next_lcp));
    if (pass_to(index)) {
      earlier.fields().varint();
      sent = earlier.fields().varint();
      proven = earlier.fields().varint();
      if (sent == key.size()) fail_on_ask();
    }
    const std::string_view rest = std::string_view(key).substr(sent);
    const size_t growth =
        slice_budget_.next_head(rest, sent, proven, asks_left--, spent_bytes_ + out.cost_bytes());
    out.add_text(rest.substr(0, growth));
    out.end_record(growth == rest.size());
    grown.add_numbers(index, sent + growth, std::max(sent + 1, proven));
  }
  pass_to(UINT64_MAX);
  grown.seal();
  grown_ = std::move(grown);
}

void OriginSlice::send_tails() {
  PacketWriter out = start_reply();
  if (stored_) {
    for (SpillBuffer::Reader blocks(stored().blocks); const auto block = next_block(blocks);) {
      if (const std::string_view tails = tails_of_block(*block); !tails.empty()) out.add_block(tails);
    }
  }
  for (UnsentReader keys(unsent_); keys.more();) {
    const Unsent key = keys.next();
    if (!key.rest().empty()) out.add_rest(Padded(key.text), key.sent - key.start);
    end_with_count(out, key.count);
  }
  out.finish();
  unsent_.clear();
  stored_.reset();
  place_.reset();
  last_step_ = true;
}

pb::SliceReply OriginSlice::answer(const pb::SliceRequest& request) {
  const auto step = request.step();
  const bool asks = step == pb::SliceRequest::ASKS || step == pb::SliceRequest::MORE;
  if (last_step_ && (asks || step == pb::SliceRequest::TAILS)) {
    fail(Fault::kCorrupt, "an owner asked for more after the tails");
  }
  if (asks) {
    asks_.add_text(request.asks());
    spent_bytes_ +=
        step == pb::SliceRequest::ASKS ? call_cost_bytes(request.asks().size()) : request.asks().size();
  }
  if (step == pb::SliceRequest::MORE) fingerprinted_ ? answer_about_fingerprints() : extend_heads();
  if (step == pb::SliceRequest::TAILS) send_tails();

  pb::SliceReply reply;
  if (step == pb::SliceRequest::ASKS || !reply_reader_) return reply;
  if (reply_reader_->more()) reply.set_packet(std::string(reply_reader_->fields().sized()));
  reply.set_whole(whole_keys_);
  // An origin may be in mid-reply to every owner at once, so it holds nothing between their calls.
  reply_reader_->drop_used_chunk();
  reply.set_more(!reply_reader_->at_end());
  if (!reply.more()) {
    reply_reader_.reset();
    reply_.clear();
  }
  return reply;
}

}  // namespace prefixsort
