#include "format/block_iterator.h"

#include "base/cpu.h"
#include "format/codec.h"
#include "format/fixed_record.h"
#include "format/key_model_codes.h"
#include "strings/lcp.h"
#include "text/window.h"

namespace prefixsort {
namespace {

constexpr size_t kMostNumberBytes = 80 << 10;

void require(bool holds) {
  if (!holds) [[unlikely]]
    fail(Fault::kCorrupt, "a block of keys does not parse");
}

constexpr size_t kStretchBytes = 2 << 10;

// Returns how many it found. More than `most` are damage.
[[gnu::always_inline]] inline size_t find_line_ends(text::Vectors cpu, Padded text, size_t most,
                                                    uint32_t* ends) {
  uint32_t* out = ends;
  for (size_t first = 0, count = 0; first < text.size(); first += kStretchBytes) {
    std::array<uint64_t, kStretchBytes / 64> bits;
    const size_t words = (std::min(kStretchBytes, text.size() - first) + 63) / 64;
    for (size_t at = 0; at < words; ++at)
      count += std::popcount(bits[at] = text::Window<uint64_t>(&text[first + (64 * at)]).equal('\n'));
    require(count <= most);
    out = cpu.list_places<true>(bits.data(), words, out, first);
  }
  return out - ends;
}

// A string's terminator may be read.
[[gnu::always_inline]] inline uint64_t take_short_varint(ByteReader& numbers) {
  if (numbers.done()) return numbers.varint();
  const auto bytes = text::load_as<uint16_t>(numbers.rest().data());
  if ((bytes & 0x8080) == 0x8080) return numbers.varint();
  const uint64_t has_two = bytes >> 7 & 1;  // nothing foretells it
  numbers.bytes(1 + has_two);
  return (bytes & 127) | (bytes >> 8 << 7 & computed(-has_two));
}

}  // namespace

BlockIterator::BlockIterator(std::shared_ptr<const KeyModel> model, Gives gives)
    : model_(std::move(model)), gives_(gives) {
  if (const auto& code = model_->codes().tails) tails_.emplace(*code);
}

void BlockIterator::load(std::string_view stored_blocks, std::string_view base, text::FieldList* fields) {
  unload();
  ByteReader frame(stored_blocks);
  take_record<uint32_t>(frame);
  ByteReader body(frame.sized());
  const Padded tails = tails_ ? with_padding(body.sized(), tail_column_) : Padded();
  unpack_columns(body, fields);
  const Extent extent = list_rows(base.size());
  if (tails_) tails_->open(tails, tails.empty() && gives_ == Gives::kHeads ? 0 : extent.tails);

  const Row& first = rows()[0];
  base_ = base.substr(0, first.lcp);
  size_t lcp = common_prefix(entry_.key, base_);
  if (lcp == first.lcp) lcp += common_prefix(entry_.key.substr(lcp), suffix_of(first));
  // The LCP may go on into the tail, and the key before may have been stored as text.
  if (first.tail != kNoTail && lcp == first.lcp + first.suffix_bytes &&
      entry_.key.data() != key_.view().data())
    with_padding(entry_.key, key_);
  head_.resize(std::max(head_.size(), extent.head_bytes + kPaddingBytes));
  copy_text(suffix_of(first), std::ranges::copy(base_, head_.data()).out);
  entries_ = extent.entries;
  number_ = 0;
  show(first, lcp);
}

void BlockIterator::unpack_columns(ByteReader body, text::FieldList* fields) {
  if (ByteReader(body).varint() != 0) {
    require(model_->codes().words.has_value());
    text::unpack_text(model_->codes().word_model(), body.rest(), kMostBlockBytes, text_, numbers_, fields);
    return require(numbers_.size() <= kMostNumberBytes);
  }
  body.varint();
  unpack(body.sized(), kMostNumberBytes, numbers_);
  text_.reserve(std::min(unpacked_bytes_of(body.rest()), kMostBlockBytes) + kPaddingBytes);
  unpack(body.rest(), kMostBlockBytes, text_);
}

BlockIterator::Extent BlockIterator::list_rows(size_t base_bytes) {
  const size_t text_bytes = text_.size();
  text_.append(kPaddingBytes, '\0');
  uint32_t* const ends = line_ends_.make(numbers_.size() + text::kWidth);
  Extent extent{
      text::run_on_vectors<find_line_ends>(Padded({text_.data(), text_bytes}), numbers_.size(), ends)};
  Row* const rows = rows_.make(extent.entries);
  ByteReader numbers(numbers_);
  const bool has_tails = tails_.has_value();
  uint64_t lcp = 0;
  for (size_t at = 0, start = 0, last_bytes = base_bytes; at < extent.entries; start = ends[at++] + 1) {
    const uint64_t number = take_short_varint(numbers);
    lcp += (number >> 2) ^ (0 - (number >> 1 & 1));
    require(lcp <= last_bytes);
    bool has_tail = has_tails;
    uint64_t count = 1;
    if (number % 2 == 1) {
      count = numbers.varint();
      if (count == 1) has_tail = false, count = numbers.varint();
    }
    rows[at] = Row(lcp, start, ends[at] - start, has_tail ? extent.tails++ : kNoTail, count);
    last_bytes = lcp + ends[at] - start;
    extent.head_bytes = std::max(extent.head_bytes, last_bytes);
  }
  require(extent.entries > 0 && numbers.done() && extent.head_bytes <= kMaxKeyBytes);
  return extent;
}

Padded BlockIterator::unpack_key(const Row& row) {
  std::swap(key_, last_key_);
  key_.clear();
  tails_->unpack(row.tail, head_of(row), key_);
  require(key_.size() <= kMaxKeyBytes);
  return Padded(key_.view());
}

void BlockIterator::show_tail(const Row& row) {
  const bool is_tied = entry_.lcp == entry_.key.size();
  entry_.key = unpack_key(row);
  if (is_tied) entry_.lcp = common_prefix(last_key_.view(), entry_.key, entry_.lcp);
}

Padded BlockIterator::whole_key() {
  const Row& row = rows()[number_];
  return row.tail == kNoTail || gives_ == Gives::kKeys ? Padded(entry_.key) : unpack_key(row);
}

Padded BlockIterator::packed_tail() {
  packed_tail_.clear();
  if (const uint32_t tail = rows()[number_].tail; tail != kNoTail) tails_->get(tail, packed_tail_);
  return Padded(packed_tail_.view());
}

// Each byte comes from the last suffix that covers it, so none is copied twice.
void BlockIterator::build_head(size_t number) {
  size_t end = head_of(rows()[number]).size();
  size_t kept_bytes = end;  // of the head that is there now
  for (size_t at = std::min(number, number_); at < std::max(number, number_); ++at)
    kept_bytes = std::min<size_t>(kept_bytes, rows()[at + 1].lcp);
  for (size_t at = number + 1; end > kept_bytes && at-- > 0;) {
    const Row& row = rows()[at];
    if (row.lcp < end) std::memcpy(&head_[row.lcp], &text_[row.start], std::exchange(end, row.lcp) - row.lcp);
  }
  if (end > kept_bytes) base_.copy(head_.data(), end);
  number_ = number;
}

void BlockIterator::move_to(size_t number) {
  invariant(number < entries(), "the block has that entry");
  build_head(number);
  const Row& row = rows()[number];
  // Between equal heads, the LCP goes on into the tails.
  if (number > 0 && row.suffix_bytes == 0 && rows()[number - 1].tail != kNoTail)
    unpack_key(rows()[number - 1]);
  show(row, number == 0 ? 0 : row.lcp);
}

// `matched` is what the key shares with the last head, which is below it. LCPs settle most rows unread.
bool BlockIterator::seek(std::string_view key) {
  size_t matched = common_prefix(base_, key);
  const bool is_before_all =
      matched < base_.size() && byte_or_end(key, matched) < byte_or_end(base_, matched);
  size_t number = 0;
  for (; number < entries_ && !is_before_all; ++number) {
    const Row& row = rows()[number];
    if (row.lcp > matched) continue;
    if (row.lcp < matched) break;
    const Padded suffix = suffix_of(row);
    const size_t more = common_prefix(suffix, key.substr(matched));
    matched += more;
    if (byte_or_end(key, matched) <= byte_or_end(suffix, more)) break;
    if (more < suffix.size() || row.tail == kNoTail) continue;
    build_head(number);
    if (unpack_key(row) >= key) break;
  }
  move_to(std::min(number, entries_ - 1));
  return number < entries_;
}

uint64_t BlockIterator::keys_before(size_t number) const {
  uint64_t keys = 0;
  for (const Row& row : std::span(rows(), number)) keys += row.count;
  return keys;
}

}  // namespace prefixsort
