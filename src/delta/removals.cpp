#include "delta/removals.h"

#include "input/decoding/foreign_formats.h"

namespace prefixsort {
namespace {

constexpr size_t kShownKeyBytes = 100;

}  // namespace

// A prefix that lies far below `from` can still match, so those are read from the start.
RemovalFilter::RemovalFilter(const Removals& removals, const std::string& from)
    : listed_({removals.keys, {from}}, {removals.prefixes, {}}),
      taken_down_(removals.taken_down),
      hashes_matches_(removals.hashes_matches) {}

std::optional<std::string_view> RemovalFilter::first_suspect(std::string_view least) {
  const auto listed = listed_.first_suspect(least);
  const auto hidden = taken_down_.first_suspect(least);
  return listed && hidden ? std::min(listed, hidden) : std::max(listed, hidden);
}

bool RemovalFilter::removes(std::string_view key) {
  const std::optional<std::string_view> listed = listed_.seek(key);
  if (listed == key) {
    matches_.set_keys(matches_.keys() + 1);
    if (hashes_matches_) matches_.add_hashes(static_cast<uint32_t>(checksum(key)));
    if (key.find('\r') != std::string_view::npos) matches_.set_with_cr(true);
    if (key.starts_with(kByteOrderMark)) matches_.set_with_mark(true);
    return true;
  }
  if (listed_.has_prefix_of(key) || taken_down_.matches(key)) return true;
  // An empty line of a CRLF list is not held against a table that has the empty key.
  if (listed && !key.empty() && listed->size() > key.size() && (*listed)[key.size()] == '\r' &&
      listed->starts_with(key) && !matches_.has_near_miss())
    matches_.set_near_miss(std::string(key.substr(0, kShownKeyBytes)));
  return false;
}

}  // namespace prefixsort
