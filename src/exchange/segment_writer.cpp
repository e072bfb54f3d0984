#include "exchange/segment_writer.h"

#include "strings/lcp.h"

namespace prefixsort {

SegmentWriter::SegmentWriter(File file, Options options)
    : options_(std::move(options)),
      file_(std::move(file), {.codec = options_.codec, .start_sync = true}),
      order_([this](std::string_view record) {
        file_.add_record(Section::kOrder, record);
        if (options_.recovery != nullptr) options_.recovery->add_order_record(record);
      }),
      summary_(file_, options_.bounds, options_.layout) {}

void SegmentWriter::add_suffix(uint32_t position, const Entry& entry) {
  if (entry.lcp > key_.view().size()) fail_on_order();
  const std::string_view key = entry.key;
  const std::string_view held = key_.view().substr(entry.lcp);
  const size_t lcp = common_prefix(key, held);
  if (positions_.empty() || lcp < key.size() || lcp < held.size()) {
    if (!positions_.empty()) {
      const bool ascends = lcp < key.size() && (lcp == held.size() || static_cast<uint8_t>(key[lcp]) >
                                                                          static_cast<uint8_t>(held[lcp]));
      if (!ascends) fail_on_order();
      write_key();
    }
    lcp_ = static_cast<uint32_t>(entry.lcp + lcp);
    key_.advance(lcp_, key.substr(lcp));
  }
  count_ += entry.count;
  positions_.push_back(position);
}

[[gnu::always_inline]] inline void SegmentWriter::write_key() {
  const Entry entry{key_.view(), lcp_, options_.layout.unique() ? 1 : count_};
  if (options_.turns != nullptr && entry.key.size() >= options_.turns->least_key_bytes && !turn_) [[unlikely]]
    turn_ = std::unique_lock(options_.turns->mutex);
  file_.add(entry);
  order_.add(positions_);

  if (options_.recovery != nullptr) options_.recovery->add(entry, positions_);
  summary_.add({entry.key, lcp_, count_});
  if (summary_.distinct_keys() % 4096 == 0 && options_.check) options_.check();
  count_ = 0;
  positions_.clear();
}

pb::SegmentMetadata SegmentWriter::finish(pb::SegmentMetadata metadata) {
  if (!positions_.empty()) write_key();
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
