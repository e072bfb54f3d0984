#include "exchange/owner/segment_writer.h"

#include "format/key_model_codes.h"
#include "strings/lcp.h"

namespace prefixsort {

SegmentWriter::SegmentWriter(File file, Options options)
    : options_(std::move(options)),
      file_(std::move(file), {.codec = options_.codec, .start_sync = true}, options_.model),
      order_([this](std::string_view record) {
        file_.add_record(Section::kOrder, record);
        if (options_.recovery != nullptr) options_.recovery->add_order_record(record);
      }),
      summary_(file_, options_.bounds, options_.layout) {
  file_.show_proven([this](const Entry& entry, BlockIterator& block) { take_proven(entry, block); });
}

[[gnu::always_inline]] inline void SegmentWriter::take_proven(const Entry& entry, BlockIterator& block) {
  const auto [count, is_covered] = unproven_.at(block.number());
  if (block.number() + 1 == block.entries()) unproven_.clear();
  summary_.add({entry.key, entry.lcp, options_.layout.unique() ? count : entry.count});
  if (is_covered) {
    options_.recovery->add(entry, block.packed_tail());
  } else if (options_.recovery != nullptr) {
    options_.recovery->pass(entry);
  }
  if (summary_.distinct_keys() % 4096 == 0) options_.check();
}

Padded SegmentWriter::unpack(Padded head, Padded packed_tail) {
  unpacked_.clear();
  tails_model_->codes().tails->unpack(head, packed_tail, unpacked_);
  return Padded(unpacked_.view());
}

void SegmentWriter::add(uint32_t position, std::string_view key, uint64_t count) {
  given_key_.advance(0, key);
  add_suffix(position, {given_key_.view(), 0, count});
}

void SegmentWriter::add_suffix(uint32_t position, const Entry& entry) {
  if (entry.lcp > key_.view().size()) fail_on_order();
  const TailRecord tail = tails_.empty() ? TailRecord() : TailRecord::read(tails_[position]);
  bool is_head = tail.count > 0 && !tail.packed.empty();
  Padded key(entry.key);
  Padded held = key_.view().from(entry.lcp);
  size_t lcp = common_prefix(key, held);
  // Tails stay packed unless the heads are tied, or the file has another model.
  const bool needs_tail = is_head && (lcp == key.size() || tails_model_->id() != options_.model->id());
  if (needs_tail || (has_only_head_ && lcp == held.size())) [[unlikely]] {
    if (std::exchange(has_only_head_, false)) key_.advance(0, unpack(key_.view(), packed_tail_));
    if (std::exchange(is_head, false)) {
      given_key_.advance(0, key_.view());
      given_key_.advance(entry.lcp, key);
      key = unpack(given_key_.view(), tail.packed).from(entry.lcp);
    }
    held = key_.view().from(entry.lcp);
    lcp = common_prefix(key, held);
  }
  const bool is_new = !has_key_ || lcp < key.size() || lcp < held.size();
  if (is_new) {
    if (std::exchange(has_key_, true)) [[likely]] {
      if (byte_or_end(key, lcp) < byte_or_end(held, lcp)) fail_on_order();
      add_key(key_.view(), lcp_, std::exchange(count_, 0));
    }
    lcp_ = static_cast<uint32_t>(entry.lcp + lcp);
    key_.advance(entry.lcp, key);
    has_only_head_ = is_head;
    packed_tail_ = with_padding(std::string_view(tail.packed), tail_);
  }
  if (!tails_.empty()) tails_[position].drop_used_chunk();  // it may be long
  note_source(position, is_new);
  count_ += tail.count > 0 ? tail.count : entry.count;
}

pb::SegmentMetadata SegmentWriter::finish(pb::SegmentMetadata metadata) {
  if (has_key_) add_key(key_.view(), lcp_, count_);
  file_.end_block();
  order_.finish();
  summary_.finish(metadata);
  if (options_.all_new) metadata.mutable_change()->set_added_keys(metadata.kept().keys());
  if (base_keys_ > 0) metadata.mutable_change()->set_base_keys(base_keys_);
  if (options_.original != nullptr) {
    if (to_totals(metadata.kept()) != to_totals(options_.original->kept())) {
      fail(Fault::kCorrupt, "a rebuilt range differs from the original");
    }
    metadata = *options_.original;  // under -u, recovery files do not have the counts that D was taken from
  }

  finish_segment(file_, metadata);
  if (options_.recovery != nullptr) options_.recovery->finish(metadata);
  return metadata;
}

}  // namespace prefixsort
