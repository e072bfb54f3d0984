#include "exchange/owner/segment_writer.h"

#include "strings/lcp.h"

namespace prefixsort {

SegmentWriter::SegmentWriter(File file, Options options)
    : options_(std::move(options)),
      file_(std::move(file), {.codec = options_.codec, .start_sync = true}, options_.model),
      order_([this](std::string_view record) {
        file_.add_record(Section::kOrder, record);
        if (options_.recovery != nullptr) options_.recovery->add_order_record(record);
      }),
      summary_(file_, options_.bounds, options_.layout) {}

void SegmentWriter::add(uint32_t position, std::string_view key, uint64_t count) {
  given_key_.advance(0, key);
  add_suffix(position, {given_key_.view(), 0, count});
}

void SegmentWriter::add_suffix(uint32_t position, const Entry& entry) {
  if (entry.lcp > key_.view().size()) fail_on_order();
  const Padded key(entry.key);
  const Padded held = key_.view().from(entry.lcp);
  const size_t lcp = common_prefix(key, held);
  const bool is_new = !has_key_ || lcp < key.size() || lcp < held.size();
  if (is_new) {
    if (std::exchange(has_key_, true)) [[likely]] {
      if (byte_or_end(key, lcp) < byte_or_end(held, lcp)) fail_on_order();
      add_key(key_.view(), lcp_, std::exchange(count_, 0));
    }
    lcp_ = static_cast<uint32_t>(entry.lcp + lcp);
    key_.advance(entry.lcp, key);
  }
  add_source(position, is_new);
  count_ += entry.count;
}

pb::SegmentMetadata SegmentWriter::finish(pb::SegmentMetadata metadata) {
  if (has_key_) add_key(key_.view(), lcp_, count_);
  order_.finish();
  summary_.finish(metadata);
  if (options_.all_new) metadata.mutable_change()->set_added_keys(metadata.kept().keys());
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
