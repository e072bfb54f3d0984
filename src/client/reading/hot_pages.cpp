#include "client/reading/hot_pages.h"

#include "base/checksum.h"
#include "delta/page.h"

namespace prefixsort {

// A page also answers for later keys up to its end, as for the missing URLs beside a popular one.
std::optional<std::string> HotPages::find(const pb::RangeView& range, std::optional<uint64_t> ordinal,
                                          const std::string& from, const std::optional<std::string>& to) {
  Name name(to_key(range.segment()), range.totals().digest(), ordinal, ordinal ? std::string_view() : from);
  const std::lock_guard lock(mutex_);
  const auto after = by_name_.upper_bound(name);
  if (after == by_name_.begin()) return std::nullopt;
  const auto kept = std::prev(after)->second;
  if (kept->name != name) {
    std::get<std::string_view>(name) = kept->from;
    if (kept->name != name) return std::nullopt;
    const Page page(kept->page);
    if (page.end < range.totals().keys() && !(to && *to <= page.end_key)) return std::nullopt;
  }
  kept_.splice(kept_.begin(), kept_, kept);
  return kept->page;
}

void HotPages::offer(const pb::RangeView& range, std::optional<uint64_t> ordinal, const std::string& from,
                     const std::string& page) {
  if (Page(page).model_id != 0 || page.size() + from.size() > most_bytes_ / 8) return;
  const uint64_t hash = checksum(std::string_view(page).substr(0, sizeof(uint64_t)));  // of the page's own
  const std::lock_guard lock(mutex_);
  if (const auto mark = static_cast<uint32_t>(hash >> 32);
      std::exchange(seen_[hash % seen_.size()], mark) != mark)
    return;
  Kept& kept = kept_.emplace_front(ordinal ? "" : from, page);
  kept.name = {to_key(range.segment()), range.totals().digest(), ordinal, kept.from};
  if (!by_name_.emplace(kept.name, kept_.begin()).second) return kept_.pop_front();
  for (bytes_ += kept.bytes(); bytes_ > most_bytes_; kept_.pop_back()) {
    bytes_ -= kept_.back().bytes();
    by_name_.erase(kept_.back().name);
  }
}

uint64_t HotPages::bytes() {
  const std::lock_guard lock(mutex_);
  return bytes_;
}

}  // namespace prefixsort
