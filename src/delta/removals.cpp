#include "delta/removals.h"

#include "input/decoding/foreign_formats.h"

namespace prefixsort {
namespace {

constexpr size_t kShownKeyBytes = 100;

std::string with_mark(std::string_view key) { return std::string(kByteOrderMark).append(key); }

bool goes_on_with_cr(std::optional<std::string_view> listed, std::string_view key) {
  return listed && listed->size() > key.size() && (*listed)[key.size()] == '\r' && listed->starts_with(key);
}

std::optional<std::string_view> first_of(std::optional<std::string_view> one,
                                         std::optional<std::string_view> other) {
  return one && other ? std::min(one, other) : std::max(one, other);
}

}  // namespace

std::optional<std::string_view> HiddenKeyMatcher::first_suspect(std::string_view least) {
  return first_of(listed_.first_suspect(least), urls_.first_suspect(least));
}

// A prefix that lies far below `from` can still match, so those are read from the start.
RemovalFilter::RemovalFilter(const Removals& removals, const std::string& from, const Marks* marks)
    : listed_({removals.keys, {from}}, {removals.prefixes, {}}),
      taken_down_(removals.taken_down),
      marks_(marks),
      hashes_matches_(removals.hashes_matches) {
  static const SourceRuns no_prefixes;
  const std::string least = with_mark(from);
  marked_.emplace(SliceCursor(removals.keys, {least}), SliceCursor(no_prefixes, {}));
  if (!marked_->seek(least).value_or("").starts_with(kByteOrderMark)) marked_.reset();
}

std::optional<std::string_view> RemovalFilter::first_suspect(std::string_view least) {
  invariant(marks_ == nullptr, "a hash may be of any key");
  const auto suspect = first_of(listed_.first_suspect(least), taken_down_.first_suspect(least));
  const auto marked = marked_ ? marked_->first_suspect(with_mark(least)) : std::nullopt;
  if (!marked || !marked->starts_with(kByteOrderMark)) return suspect;
  return first_of(suspect, std::optional(marked->substr(kByteOrderMark.size())));
}

bool RemovalFilter::removes(std::string_view key, uint64_t copies) {
  const std::optional<std::string_view> listed = listed_.seek(key);
  if (listed == key) {
    matches_.set_keys(matches_.keys() + 1);
    if (hashes_matches_) matches_.add_hashes(static_cast<uint32_t>(checksum(key)));
    if (key.find('\r') != std::string_view::npos) matches_.set_with_cr(true);
    if (key.starts_with(kByteOrderMark)) matches_.set_with_mark(true);
    return true;
  }
  if (listed_.has_prefix_of(key)) return true;
  if (taken_down_.matches(key)) {
    matches_.set_taken_down(matches_.taken_down() + copies);
    return true;
  }
  if (marks_ != nullptr && marks_->covers(key)) {
    matches_.set_marked(matches_.marked() + copies);
    return true;
  }
  // An empty line of a CRLF list is not held against a table that has the empty key.
  if (!key.empty() && goes_on_with_cr(listed, key) && !matches_.has_near_miss())
    matches_.set_near_miss(std::string(key.substr(0, kShownKeyBytes)));
  if (marked_ && !key.empty()) {
    const std::string line = with_mark(key);
    if (const auto marked = marked_->seek(line); marked == line || goes_on_with_cr(marked, line))
      matches_.set_near_miss(line.substr(0, kShownKeyBytes));
  }
  return false;
}

}  // namespace prefixsort
