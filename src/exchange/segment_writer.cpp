#include "exchange/segment_writer.h"

#include "strings/lcp.h"

namespace prefixsort {
namespace {

pb::EdgeKey edge_key(std::string_view key, size_t prefix, std::string_view splitter) {
  pb::EdgeKey edge;
  edge.set_length(key.size());
  edge.set_prefix(prefix);
  edge.set_splitter_lcp(common_prefix(key, splitter));
  return edge;
}

[[noreturn]] void fail_on_order() { fail(Fault::kCorrupt, "a key came out of order or outside its range"); }

}  // namespace

SegmentWriter::SegmentWriter(File file, Options options)
    : options_(std::move(options)),
      file_(std::move(file), {.codec = options_.codec, .start_sync = true}),
      order_([this](std::string_view record) {
        file_.add_record(Section::kOrder, record);
        if (options_.recovery != nullptr) options_.recovery->add_order_record(record);
      }),
      parts_(file_, options_.layout.part_bytes()) {}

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
      write_key(entry.lcp + lcp);
    }
    lcp_ = static_cast<uint32_t>(entry.lcp + lcp);
    key_.advance(lcp_, key.substr(lcp));
  }
  count_ += entry.count;
  positions_.push_back(position);
}

[[gnu::always_inline]] inline void SegmentWriter::write_key(size_t next_lcp) {
  const Entry entry{key_.view(), lcp_, options_.layout.unique() ? 1 : count_};
  if (options_.turns != nullptr && entry.key.size() >= options_.turns->least_key_bytes && !turn_) [[unlikely]]
    turn_ = std::unique_lock(options_.turns->mutex);
  file_.add(entry);
  order_.add(positions_);
  parts_.add(entry.key.size() + 1, entry.count);
  if (options_.recovery != nullptr) options_.recovery->add(entry, positions_);
  read_.add(entry.key, count_);
  if (options_.layout.unique()) kept_.add(entry.key, 1);

  last_prefix_ = distinguishing_prefix(entry.key.size(), count_, std::max<size_t>(lcp_, next_lcp));
  prefix_sum_ += last_prefix_ * count_;
  if (distinct_keys_ == 0) {
    if (entry.key < options_.bounds.from) fail_on_order();
    first_ = edge_key(entry.key, last_prefix_, options_.bounds.from);
  }
  if (++distinct_keys_ % 4096 == 0 && options_.check) options_.check();
  count_ = 0;
  positions_.clear();
}

pb::SegmentMetadata SegmentWriter::finish(pb::SegmentMetadata metadata) {
  if (!positions_.empty()) {
    write_key(0);
    const std::optional<std::string>& to = options_.bounds.to;
    if (to && key_.view() >= *to) fail_on_order();
    *metadata.mutable_first() = first_;
    *metadata.mutable_last() = edge_key(key_.view(), last_prefix_, to.value_or(""));
  }
  order_.finish();
  metadata.set_parts(parts_.finish());
  *metadata.mutable_read() = to_message(read_);
  *metadata.mutable_kept() = to_message(options_.layout.unique() ? kept_ : read_);
  metadata.set_distinct_keys(distinct_keys_);
  metadata.set_prefix_sum(prefix_sum_);
  if (options_.original != nullptr) {
    if (to_totals(metadata.kept()) != to_totals(options_.original->kept())) {
      fail(Fault::kCorrupt, "a rebuilt range differs from the original");
    }
    metadata = *options_.original;  // under -u, recovery files do not have the counts that D was taken from
  }

  pb::FileInfo info;
  *info.mutable_segment() = metadata;
  file_.add_record(Section::kMetadata, info.SerializeAsString());
  file_.finish();
  if (options_.recovery != nullptr) options_.recovery->finish(metadata);
  return metadata;
}

}  // namespace prefixsort
