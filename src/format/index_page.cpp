// An index entry, all in varints:
//
//   LCP with the separator before | sized rest of the separator | keys | bytes of text |
//   2 x stored bytes, plus 1 if a gap follows | gap since the end of the one before, unless it is 0

#include "format/index_page.h"

#include <utility>

#include "base/varint.h"
#include "strings/entry.h"
#include "strings/lcp.h"

namespace prefixsort {

namespace {

void take_measures(ByteReader fields, size_t coded_bytes, IndexEntry& entry) {
  entry.ordinal += std::exchange(entry.keys, fields.varint());
  entry.position += std::exchange(entry.text_bytes, fields.varint());
  const uint64_t tagged = fields.varint();
  entry.offset += std::exchange(entry.bytes, tagged / 2) + (tagged % 2 == 0 ? 0 : fields.varint());
  if (entry.ordinal + entry.keys <= entry.ordinal || entry.position + entry.text_bytes <= entry.position)
    fail(Fault::kCorrupt, "an index does not ascend");
  entry.next = coded_bytes - fields.rest().size();
}

}  // namespace

bool skim_entry(std::string_view coded, IndexEntry& entry, size_t& separator_bytes) {
  ByteReader fields(coded.substr(entry.next));
  if (fields.done()) return false;
  const uint64_t lcp = fields.varint();
  const size_t last_bytes = std::exchange(separator_bytes, lcp + fields.sized().size());
  if (lcp > last_bytes || separator_bytes > kMaxKeyBytes) fail(Fault::kCorrupt, "an index does not parse");
  take_measures(fields, coded.size(), entry);
  return true;
}

void append_separator(std::string_view before, std::string_view separator, std::string& page) {
  const size_t lcp = common_prefix(before, separator);
  append_varint(page, lcp);
  append_varint(page, separator.size() - lcp);
  page.append(separator, lcp);
}

void append_measures(uint64_t end_of_last, const IndexEntry& entry, std::string& page) {
  const uint64_t gap = entry.offset - end_of_last;
  append_varint(page, entry.keys);
  append_varint(page, entry.text_bytes);
  append_varint(page, (2 * entry.bytes) + (gap == 0 ? 0 : 1));
  if (gap != 0) append_varint(page, gap);
}

IndexPage::IndexPage(std::string coded, IndexEntry start)
    : coded_(std::move(coded)), memory_bytes_(sizeof(IndexPage) + coded_.capacity()) {
  constexpr size_t kRestartBytes = 384;
  for (IndexEntry entry = std::move(start); advance(entry);) {
    end_ordinal_ = entry.ordinal + entry.keys;
    end_position_ = entry.position + entry.text_bytes;
    // Long separators are copied more seldom, so that the copies stay smaller than the page.
    if (restarts_.empty() ||
        entry.next - restarts_.back().next >= kRestartBytes + (2 * entry.separator.size()))
      memory_bytes_ += sizeof entry + restarts_.emplace_back(entry).separator.capacity();
  }
  restarts_.shrink_to_fit();
}

bool IndexPage::advance(IndexEntry& entry) const {
  ByteReader fields(std::string_view(coded_).substr(entry.next));
  if (fields.done()) return false;
  const uint64_t lcp = fields.varint();
  const std::string_view rest = fields.sized();
  if (lcp > entry.separator.size() || lcp + rest.size() > kMaxKeyBytes)
    fail(Fault::kCorrupt, "an index does not parse");
  entry.separator.erase(lcp).append(rest);
  take_measures(fields, coded_.size(), entry);
  return true;
}

void IndexPage::find(std::string_view key, IndexEntry& entry) const {
  if (restarts_.empty()) fail(Fault::kCorrupt, "an index is empty");
  entry =
      std::ranges::upper_bound(restarts_.begin() + 1, restarts_.end(), key, {}, &IndexEntry::separator)[-1];
  walk_to(key, entry, SIZE_MAX);
}

bool IndexPage::walk_to(std::string_view key, IndexEntry& entry, size_t most_steps) const {
  size_t shared = common_prefix(entry.separator, key);
  if (byte_or_end(entry.separator, shared) > byte_or_end(key, shared)) return false;
  for (; entry.next < coded_.size() && most_steps-- > 0; advance(entry)) {
    ByteReader fields(std::string_view(coded_).substr(entry.next));
    const uint64_t lcp = fields.varint();
    if (lcp > shared) continue;  // it differs from the key where this one does
    const std::string_view rest = fields.sized();
    shared = lcp + common_prefix(rest, key.substr(lcp));
    if (byte_or_end(rest, shared - lcp) > byte_or_end(key, shared)) return true;
  }
  return false;
}

void IndexPage::find_ordinal(uint64_t goal, IndexEntry& entry) const {
  if (restarts_.empty()) fail(Fault::kCorrupt, "an index is empty");
  entry =
      std::ranges::upper_bound(restarts_.begin() + 1, restarts_.end(), goal, {}, &IndexEntry::ordinal)[-1];
  while (entry.ordinal + entry.keys <= goal && advance(entry)) continue;
}

}  // namespace prefixsort
