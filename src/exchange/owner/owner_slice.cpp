#include "exchange/owner/owner_slice.h"

#include <utility>

#include "format/block_iterator.h"
#include "format/key_model_codes.h"
#include "strings/lcp.h"

namespace prefixsort {
namespace {

constexpr size_t kAskPacketBytes = 64 << 10;
constexpr size_t kMostKeptTailBytes = 1 << 10;  // a merge holds one of each slice

// What one round added to some of the heads.
class GrowthReader {
 public:
  explicit GrowthReader(const SpillBuffer& buffer) : reader_(buffer) { advance(); }

  void apply(HeadTag& head, std::string& growth) {
    if (tag_.index != head.index) return;
    invariant(reader_.more(), "a text follows each tag");
    growth += reader_.fields().sized();
    head.whole = tag_.whole;
    advance();
  }

 private:
  void advance() { tag_ = reader_.more() ? HeadTag::of(reader_.fields().varint()) : HeadTag{UINT64_MAX}; }

  SpillBuffer::Reader reader_;
  HeadTag tag_;
};

[[gnu::always_inline]] inline uint64_t checked(uint64_t count) {
  if (count == 0) [[unlikely]]
    fail(Fault::kCorrupt, "an origin sent a key that does not occur");
  return count;
}

[[gnu::always_inline]] inline uint64_t read_count(PacketReader& record) {
  return record.flag() ? checked(record.number()) : 1;
}

// A slice's first key is coded against the range's lower bound, and a spill buffer's is whole.
void write_first(const KeyRecord& record, std::string_view lower_bound, SpillBuffer& buffer) {
  KeyRecord{0, record.count, std::string(lower_bound.substr(0, record.lcp)).append(record.suffix)}.write(
      buffer);
}

BlockIterator iterator_for(const PacketReader& blocks, BlockIterator::Gives gives) {
  return BlockIterator({std::shared_ptr<void>(), &blocks.model()}, gives);
}

}  // namespace

void OwnerSlice::take_blocks(PacketReader& blocks, std::string_view lower_bound) {
  const bool keeps_tails = keeps_tails_ && blocks.has_tail_code();
  BlockIterator keys = iterator_for(blocks, BlockIterator::Gives::kKeys);
  while (keys.next() || keys.load_next(blocks.next_block(), lower_bound)) {
    const Entry& key = keys.entry();
    KeyRecord{key.lcp, checked(key.count), key.key.substr(key.lcp)}.write<Padded>(keys_);
    if (keeps_tails) keep_tail(keys.packed_tail());
  }
  keys_.seal();
  tails_.seal();
}

bool OwnerSlice::take_block_heads(PacketReader& blocks, std::string_view lower_bound, bool with_tails) {
  BlockIterator heads = iterator_for(blocks, BlockIterator::Gives::kHeads);
  size_t last_bytes = SIZE_MAX;
  bool last_has_tail = false;
  for (uint64_t index = 0; heads.load_next(blocks.next_block(), lower_bound);) {
    uint32_t tails = 0;
    do {
      const Entry& head = heads.entry();
      const bool has_tail = heads.has_tail();
      KeyRecord{head.lcp, HeadTag{index++, !has_tail}.to_count(), head.key.substr(head.lcp)}.write<Padded>(
          heads_);
      tails += has_tail ? 1 : 0;
      if (!with_tails) {
        counts_.add_number((2 * head.count) + (has_tail ? 1 : 0));
        continue;
      }
      // A head is out of order beside a line that starts with it, but was stored as text.
      if (has_tail != last_has_tail && head.lcp == (has_tail ? head.key.size() : last_bytes)) return false;
      last_has_tail = has_tail;
      last_bytes = head.key.size();
      TailRecord{head.count, heads.packed_tail()}.write(tails_);
    } while (heads.next());
    if (tails > 0) column_sizes_.push_back(tails);
  }
  for (SpillBuffer* records : {&heads_, &counts_, &tails_}) records->seal();
  block_model_ = &blocks.model();
  return true;
}

bool OwnerSlice::take_heads_and_tails(PacketReader blocks, std::string_view lower_bound) {
  if (blocks.has_tail_code() && blocks.has_blocks() && take_block_heads(blocks, lower_bound, true))
    return true;
  heads_.clear();
  tails_.clear();
  return false;
}

// A tail comes whole, so what its head has grown by is not needed.
void OwnerSlice::take_block_tails(PacketReader& columns) {
  if (!columns.has_tail_code()) fail(Fault::kCorrupt, "an origin sent heads of keys that have no tails");
  TailColumnReader tails(*columns.model().codes().tails);
  ByteBuffer column;
  auto column_size = column_sizes_.begin();
  size_t row = 0;
  size_t rows = 0;
  ByteBuffer tail;
  for (SpillBuffer::Reader counts(counts_); counts.more(); tail.clear()) {
    const uint64_t number = counts.fields().varint();
    const bool has_tail = number % 2 == 1;
    if (has_tail && row == rows) {
      row = 0;
      tails.open(with_padding(columns.next_block().value_or(""), column), rows = *column_size++);
    }
    if (has_tail) tails.get(row++, tail);
    TailRecord{number / 2, Padded(tail.view())}.write(tails_);
  }
  tails_.seal();
  growth_.clear();
}

void OwnerSlice::take_heads(PacketReader heads, std::string_view lower_bound) {
  if (heads.has_blocks()) return static_cast<void>(take_block_heads(heads, lower_bound, false));
  for (uint64_t index = 0; heads.next(); ++index) {
    const KeyRecord record{heads.number(), HeadTag{index, heads.flag()}.to_count(), heads.text()};
    if (index == 0) {
      write_first(record, lower_bound, heads_);
    } else {
      record.write<Padded>(heads_);
    }
  }
  heads_.seal();
}

void OwnerSlice::keys_as_heads() {
  uint64_t index = 0;
  for (SpillBuffer::Reader keys(keys_); keys.more(); ++index) {
    const KeyRecord key = KeyRecord::read(keys.fields());
    KeyRecord{key.lcp, HeadTag{index, true}.to_count(), key.suffix}.write(heads_);
  }
  heads_.seal();
}

bool OwnerSlice::end_round() {
  unsettled_.seal();
  if (const bool any_tied = std::exchange(any_tied_, false); !any_tied || !incomplete()) {
    reopen(nullptr);
    return any_tied;
  }
  PacketWriter out(asks_, kAskPacketBytes, Codec::kBalanced, nullptr);
  uint64_t next_index = 0;
  for (SpillBuffer::Reader verdicts(unsettled_); verdicts.more();) {
    const uint64_t verdict = verdicts.fields().varint();
    if ((verdict & 1) == 0) continue;
    out.add_number((verdict >> 1) - next_index);
    out.end_record(false);
    next_index = (verdict >> 1) + 1;
  }
  out.finish();
  return true;
}

void OwnerSlice::take_growth(PacketReader growth) {
  asks_.clear();
  growth_.emplace_back(scratch_);
  reopen(&growth);
  growth_.back().seal();
}

void OwnerSlice::reopen(PacketReader* growth) {
  SpillBuffer still_open(scratch_);
  KeyRecordCursor heads(open_heads());
  std::string suffix;
  std::string last_growth;
  SpillBuffer::Reader tails(tails_);
  uint64_t tails_read = 0;
  ByteBuffer key;
  const auto grow = [&](HeadTag& tag) -> std::string_view {
    if (growth == nullptr) {
      while (tails_read++ < tag.index) TailRecord::read(tails);
      key.clear();
      block_model_->codes().tails->unpack(Padded(heads.entry().key), TailRecord::read(tails).packed, key);
      tag.whole = true;
      return key.view().substr(heads.entry().key.size());
    }
    growth->expect_next();
    const std::string_view text = growth->text();
    if (text.empty() && !growth->flag()) fail(Fault::kCorrupt, "an origin did not extend a tied head");
    tag.whole = growth->flag();
    // Two records, so that a reader sees the next tag without loading a long text.
    growth_.back().add_number(tag.to_count());
    growth_.back().add_text(text);
    return text;
  };
  for (SpillBuffer::Reader verdicts(unsettled_); verdicts.more();) {
    const uint64_t verdict = verdicts.fields().varint();
    uint32_t lcp = UINT32_MAX;
    HeadTag tag{UINT64_MAX};
    while (tag.index != verdict >> 1) {
      invariant(heads.next(), "an unsettled head was open");
      lcp = std::min(lcp, heads.entry().lcp);
      tag = HeadTag::of(heads.entry().count);
    }
    suffix = heads.entry().key.substr(lcp);
    if ((verdict & 1) != 0) {
      const std::string_view text = grow(tag);
      // Growth changes an LCP within a slice only between equal heads, which both grow until they differ.
      const size_t shared = suffix.empty() ? common_prefix(last_growth, text) : 0;
      lcp += shared;
      suffix += text.substr(shared);
      if (block_model_ != nullptr) last_growth = text;
    }
    KeyRecord{lcp, tag.to_count(), suffix}.write(still_open);
  }
  still_open.seal();
  open_ = std::move(still_open);
  unsettled_.clear();
  ++rounds_;
}

void OwnerSlice::keep_tail(Padded tail) {
  TailRecord{0, tail.size() <= kMostKeptTailBytes ? tail : Padded()}.write(tails_);
}

Padded OwnerSlice::complete(KeyBuffer& key, PacketReader& record) {
  const Padded tail = record.take_rest(key);
  if (keeps_tails_) keep_tail(tail);
  return key.view();
}

void OwnerSlice::take_tails(PacketReader tails) {
  if (block_model_ != nullptr) return take_block_tails(tails);
  const bool has_tail_code = tails.has_tail_code();
  KeyBuffer key;
  std::vector<GrowthReader> rounds(growth_.begin(), growth_.end());
  std::string growth;
  for (SpillBuffer::Reader heads(heads_); heads.more();) {
    const KeyRecord head = KeyRecord::read(heads.fields());
    HeadTag tag = HeadTag::of(head.count);
    growth.clear();
    for (GrowthReader& round : rounds) round.apply(tag, growth);
    tails.expect_next();
    if (has_tail_code) {
      key.advance(head.lcp, Padded(head.suffix));
      key.advance(key.view().size(), growth);
      if (tag.whole && keeps_tails_) keep_tail({});
      const Padded whole = tag.whole ? key.view() : complete(key, tails);
      KeyRecord{head.lcp, read_count(tails), whole.from(head.lcp)}.write<Padded>(keys_);
      continue;
    }
    const std::string_view tail = tag.whole ? std::string_view() : tails.text();
    char* out = KeyRecord::write_blank(head.lcp, read_count(tails),
                                       head.suffix.size() + growth.size() + tail.size(), keys_);
    copy_text(Padded(head.suffix), out);
    copy_text(growth, out += head.suffix.size());
    if (!tag.whole) copy_text(Padded(tail), out + growth.size());
  }
  keys_.seal();
  tails_.seal();
  heads_.clear();
  growth_.clear();
}

void OwnerSlice::take_whole(PacketReader&& keys, std::string_view lower_bound) {
  if (keys.has_blocks()) return take_blocks(keys, lower_bound);
  const bool has_tail_code = keys.has_tail_code();
  KeyBuffer last;
  if (has_tail_code) last.advance(0, lower_bound);
  const auto read = [&]() __attribute__((always_inline)) {
    KeyRecord key{keys.number(), read_count(keys)};
    if (has_tail_code) last.advance(key.lcp, std::string_view());
    key.suffix = has_tail_code ? complete(last, keys).from(key.lcp) : keys.text();
    return key;
  };
  if (keys.next()) write_first(read(), lower_bound, keys_);
  while (keys.next()) read().write<Padded>(keys_);
  keys_.seal();
  tails_.seal();
}

}  // namespace prefixsort
