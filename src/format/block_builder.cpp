// A stored block. Numbers are varints, and `sized` is a length and that many bytes.
//
//   block    low half of the body's checksum:4 | sized body
//   body     sized tails (tail_column.cpp), only if the model packs tails | packed columns
//
//   by the model      the text and its numbers (text/pack.cpp), which do not start with 0
//   or in general     0 | sized numbers (codec.cpp) | text (codec.cpp)
//
// The columns have, for each entry:
//
//   text     what follows the LCP in the head, and an LF. A key without a tail is all head
//   numbers  2 x zigzag(the head's LCP less the one before) + is odd | if odd: [1] count
//
// An entry is odd if its count is not 1, or if it has no tail though the model packs tails, which the 1
// marks. In a block whose tails would pack badly, no entry has one. See journal/small-blocks.md for why.

#include "format/block_builder.h"

#include "base/cpu.h"
#include "format/block_iterator.h"
#include "format/fixed_record.h"
#include "format/key_model_codes.h"
#include "tails/fit.h"
#include "text/window.h"

namespace prefixsort {
namespace {

// Only a long key makes a block this heavy.
constexpr size_t kSwollenWeight = 256 << 10;

// A general codec sets up and stores tables for each block, so it needs larger ones. But a small file is
// often a delta, which every look-up reads.
size_t general_weight(size_t finished_weight) {
  return std::clamp<size_t>(finished_weight / 64, 6 << 10, 24 << 10);
}

[[gnu::always_inline]] inline size_t count_lines(Padded text) {
  size_t lines = 0;
  size_t at = 0;
  const auto line_ends = [&]() __attribute__((always_inline)) {
    return text::Window<uint64_t>(text.data() + at).equal('\n');
  };
  for (; at + 64 <= text.size(); at += 64) lines += std::popcount(line_ends());
  return lines + std::popcount(text::low_bits(line_ends(), text.size() - at));
}

// What the LCPs leave of a newly loaded block's keys, or nothing if one block could not hold that.
std::optional<size_t> bytes_as_text(BlockIterator& rows, size_t base_bytes) {
  constexpr size_t kMostWeight = 64 << 10;  // before the last entry
  constexpr size_t kEntryWeight = 16;
  size_t bytes = rows.entry().key.size() - base_bytes;
  for (; rows.next(); bytes += rows.entry().key.size() - rows.entry().lcp)
    if (bytes + (kEntryWeight * rows.number()) > kMostWeight) return std::nullopt;
  return bytes;
}

}  // namespace

BlockBuilder::BlockBuilder(std::shared_ptr<const KeyModel> model, BlockScale scale, Codec general)
    : model_(std::move(model)), scale_(scale), general_(general) {
  const KeyModel::Codes& codes = model_->codes();
  if (codes.tails) tails_.emplace(*codes.tails);
  if (codes.words) {
    general_share_ = 1.5 * static_cast<double>(codes.words->usual_thousandths()) / 1000;
  } else {
    general_blocks_left_ = SIZE_MAX;
  }
  start_block();
}

void BlockBuilder::start_block() {
  columns_.text.clear();
  columns_.numbers.clear();
  known_fields_.clear();
  finished_weight_ += weight_;
  columns_.last_lcp = entries_ = weight_ = 0;
  least_lcp_ = UINT32_MAX;
  holds_cdx_lines_ = false;
  full_weight_ = std::max(static_cast<size_t>(scale_) << 10,
                          general_blocks_left_ > 0 ? general_weight(finished_weight_) : 0);
}

void BlockBuilder::add_with_tail(const Entry& entry, Padded key, Padded packed_tail) {
  const auto add_row = [&](const Entry& row, Padded tail) __attribute__((always_inline)) {
    const Padded line(row.key);
    const std::optional<size_t> head_bytes = holds_cdx_lines_ ? std::nullopt : TailCode::split(line);
    const Padded head(line.substr(0, head_bytes.value_or(line.size())));
    const size_t lcp = std::min<size_t>(row.lcp, head.size());
    columns_.add(lcp, head.from(lcp), row.count, !head_bytes);
    if (head_bytes && tail.empty()) {
      packed_tail_.clear();
      model_->codes().tails->pack(line, head.size(), packed_tail_);
      tail = Padded(packed_tail_.view());
    }
    bool fits = true;
    if (head_bytes == line.size()) {  // whoever packed the tail has judged it
      tails_->add(tail);
    } else if (head_bytes) {
      fits = add_and_judge(*tails_, tail, line.size() - std::max<size_t>(row.lcp, head.size()));
    }
    weigh(tails_->size());
    return fits;
  };
  if (entries_ == 1) spare_ = key.substr(0, entry.lcp);  // the block's base
  if (holds_cdx_lines_ && !packed_tail.empty() && TailCode::has_tail(key)) {
    packed_tail_.clear();
    model_->codes().tails->unpack(key, packed_tail, packed_tail_);
    key = Padded(packed_tail_.view());
  }
  if (add_row({key, entry.lcp, entry.count}, packed_tail)) [[likely]]
    return;

  // The block is read back and built again: as text from now on, if it packs badly as a whole.
  const std::string base = std::exchange(spare_, {});
  const size_t packed_bytes = columns_.text.size() + tails_->size();
  std::string block;
  finish(block);
  BlockIterator rows(model_);
  rows.load(block, base);
  const std::optional<size_t> text_bytes = bytes_as_text(rows, base.size());
  holds_cdx_lines_ = text_bytes && packs_badly(packed_bytes, *text_bytes);
  if (holds_cdx_lines_) full_weight_ = std::max(full_weight_, general_weight(finished_weight_));
  entries_ = rows.entries();
  spare_ = base;
  rows.move_to(0);
  do {
    Entry row = rows.entry();
    if (rows.number() == 0) row.lcp = base.size();
    least_lcp_ = std::min(least_lcp_, row.lcp);
    add_row(row, rows.packed_tail());
  } while (rows.next());
}

void BlockBuilder::finish(std::string& out, uint64_t seed) {
  invariant(!empty(), "a block has an entry");
  if (run_fastest<count_lines>(Padded(columns_.text.view())) != entries_)
    fail(Fault::kCorrupt, "a key holds a line end");
  body_.clear();
  if (tails_) {
    spare_.clear();
    tails_->finish(spare_);
    append_varint(body_, spare_.size());
    body_ += spare_;
  }
  pack_columns();
  out += bytes_of(static_cast<uint32_t>(checksum(body_, seed)));
  append_varint(out, body_.size());
  out += body_;
  // A node has many builders at once, so none keeps the room that a long key took.
  if (weight_ > kSwollenWeight) {
    for (ByteBuffer* buffer : {&columns_.text, &key_, &packed_tail_}) *buffer = ByteBuffer();
    for (std::string* buffer : {&spare_, &body_}) std::string().swap(*buffer);
  }
  start_block();
}

// The general codec is tried whenever the model does worse than it did last time. That figure sinks a little
// with each block, so the closer the two are, the more often they are compared. A model that keeps losing is
// rested.
void BlockBuilder::pack_columns() {
  constexpr size_t kMostBlocksBetweenTries = 8;
  if (weight_ > kSwollenWeight) return pack_generally(body_);  // a contest would take two more copies
  if (tails_ && holds_cdx_lines_) return pack_generally(body_);
  if (general_blocks_left_ > 0) {
    --general_blocks_left_;
    return pack_generally(body_);
  }
  const size_t start = body_.size();
  const auto raw_bytes = static_cast<double>(columns_.text.size() + columns_.numbers.size());
  text::pack_text(model_->codes().word_model(), columns_.text.view(), Padded(columns_.numbers.view()), body_,
                  &known_fields_);
  const size_t model_bytes = body_.size() - start;
  const size_t losses = std::exchange(losses_, 0);
  general_share_ *= 0.999;
  if (static_cast<double>(model_bytes) <= general_share_ * raw_bytes) return;
  spare_.clear();
  pack_generally(spare_);
  const size_t general_bytes = spare_.size() + (spare_.size() / 32);  // it is slower to unpack
  general_share_ = static_cast<double>(general_bytes) / raw_bytes;
  if (model_bytes <= general_bytes) return;
  body_.replace(start, std::string::npos, spare_);
  losses_ = losses + 1;
  general_blocks_left_ = std::min(losses_ / 4, kMostBlocksBetweenTries);
}

void BlockBuilder::pack_generally(std::string& out) const {
  constexpr size_t kWorthPackingBytes = 256;
  out += '\0';
  pack_sized(columns_.numbers.view(), columns_.numbers.size() < kWorthPackingBytes ? Codec::kNone : general_,
             out);
  const bool has_fields = holds_cdx_lines_ && (general_ == Codec::kLight || general_ == Codec::kQuick);
  pack(columns_.text.view(), has_fields ? Codec::kFields : general_, out);
}

}  // namespace prefixsort
