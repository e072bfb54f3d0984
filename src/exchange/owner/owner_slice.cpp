#include "exchange/owner/owner_slice.h"

#include <utility>

namespace prefixsort {
namespace {

constexpr size_t kAskPacketBytes = 64 << 10;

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

[[gnu::always_inline]] inline uint64_t read_count(PacketReader& record) {
  return record.flag() ? record.number() : 1;
}

// A slice's first key is coded against the range's lower bound, and a spill buffer's is whole.
void write_first(const KeyRecord& record, std::string_view lower_bound, SpillBuffer& buffer) {
  KeyRecord{0, record.count, std::string(lower_bound.substr(0, record.lcp)).append(record.suffix)}.write(
      buffer);
}

}  // namespace

void OwnerSlice::take_heads(PacketReader heads, std::string_view lower_bound) {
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
  if (!std::exchange(any_tied_, false)) {
    reopen(nullptr);
    return false;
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
  for (SpillBuffer::Reader verdicts(unsettled_); verdicts.more();) {
    const uint64_t verdict = verdicts.fields().varint();
    // Growth never changes an LCP within a slice, because each head already differs from its neighbours.
    uint32_t lcp = UINT32_MAX;
    HeadTag tag{UINT64_MAX};
    while (tag.index != verdict >> 1) {
      invariant(heads.next(), "an unsettled head was open");
      lcp = std::min(lcp, heads.entry().lcp);
      tag = HeadTag::of(heads.entry().count);
    }
    suffix = heads.entry().key.substr(lcp);
    if ((verdict & 1) != 0 && growth != nullptr) {
      growth->expect_next();
      const std::string_view text = growth->text();
      if (text.empty()) fail(Fault::kCorrupt, "an origin did not extend a tied head");
      tag.whole = growth->flag();
      // Two records, so that a reader sees the next tag without loading a long text.
      growth_.back().add_number(tag.to_count());
      growth_.back().add_text(text);
      suffix += text;
    }
    KeyRecord{lcp, tag.to_count(), suffix}.write(still_open);
  }
  still_open.seal();
  open_ = std::move(still_open);
  unsettled_.clear();
  ++rounds_;
}

Padded OwnerSlice::complete(KeyBuffer& key, PacketReader& record) {
  constexpr size_t kMostKeptBytes = 1 << 10;  // a merge holds one of each slice
  const Padded tail = record.take_rest(key);
  if (keeps_tails_) packed_tails_.add_text(tail.size() <= kMostKeptBytes ? tail : Padded());
  return key.view();
}

void OwnerSlice::take_tails(PacketReader tails) {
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
      if (tag.whole && keeps_tails_) packed_tails_.add_text({});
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
  packed_tails_.seal();
  heads_.clear();
  growth_.clear();
}

void OwnerSlice::take_whole(PacketReader&& keys, std::string_view lower_bound) {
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
  packed_tails_.seal();
}

}  // namespace prefixsort
