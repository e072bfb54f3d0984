#include "job/copies/live_ranges.h"

#include <algorithm>
#include <numeric>

#include "base/checksum.h"

namespace prefixsort {
namespace {

std::pair<uint64_t, uint64_t> brief(const FileKey& file) { return {std::get<0>(file), std::get<2>(file)}; }

}  // namespace

std::shared_ptr<const LiveRanges::Layout> LiveRanges::lay_out(const StoredVersion& version) {
  auto layout = std::make_shared<Layout>();
  layout->ranges.reserve(version.items());
  const auto add = [&](RangeId range) {
    while (!layout->items.emplace(range, layout->ranges.size()).second) ++range;
    layout->ranges.push_back(range);
  };
  for (const pb::Chunk& chunk : version.dataset.chunks()) add(chunk.id());
  if (version.is_table()) add(0);
  for (KeyList::Cursor bound(version.splitters); bound.next();) add(checksum(bound.entry().key));
  return layout;
}

// Another version with the same splitters, which is as close in time as any.
const LiveRanges::Entry* LiveRanges::sibling_of(const KeptVersion& version) const {
  const auto distance = [&](const Entry& entry) {
    const auto [low, high] =
        std::minmax({entry.version->subject().record.version(), version.subject().record.version()});
    return high - low;
  };
  const Entry* best = nullptr;
  for (const Entry& entry : entries_) {
    if (entry.version.get() != &version &&
        entry.version->subject().shared_splitters == version.subject().shared_splitters &&
        (best == nullptr || distance(entry) < distance(*best)))
      best = &entry;
  }
  return best;
}

std::vector<uint32_t> LiveRanges::differences(const KeptVersion& version, const Entry* sibling) {
  if (sibling != nullptr) return version.subject().manifest.differences(sibling->version->subject().manifest);
  std::vector<uint32_t> all(version.items());
  std::iota(all.begin(), all.end(), 0);
  return all;
}

KeptVersion& LiveRanges::add(std::unique_ptr<KeptVersion> version) {
  const Entry* sibling = sibling_of(*version);
  const auto layout = sibling != nullptr ? sibling->layout : lay_out(version->subject());
  for (const uint32_t item : differences(*version, sibling)) {
    touch(layout->ranges[item]);
    if (!version->needs_file(item)) continue;
    auto& ranges = files_[brief(version->subject().key(item))];
    if (std::ranges::count(ranges, layout->ranges[item]) == 0) ranges.push_back(layout->ranges[item]);
  }
  if (sibling != nullptr) {
    for (const auto& [item, grade] : sibling->version->flaws()) {
      const uint64_t maker = std::get<0>(version->subject().key(item));
      // Only its maker counts on a segment's runs.
      if (maker == version->job() || maker == sibling->version->job()) touch(layout->ranges[item]);
      if (version->subject().key(item) == sibling->version->subject().key(item))
        version->set_grade(item, grade);
    }
  }
  return *entries_.emplace_back(std::move(version), layout).version;
}

std::vector<FileKey> LiveRanges::remove(const KeptVersion& version) {
  const auto place = std::ranges::find(entries_, &version, &Entry::get);
  const Entry gone = std::move(*place);
  entries_.erase(place);
  std::vector<FileKey> dead;
  for (const uint32_t item : differences(version, sibling_of(version))) {
    if (!version.needs_file(item)) continue;
    const RangeId range = gone.layout->ranges[item];
    const FileKey file = version.subject().key(item);
    const Items others = items_of(range);
    if (std::ranges::find(others, file, &Item::file) != others.end()) continue;
    touch(range);
    auto& ranges = files_.at(brief(file));
    ranges.erase(std::ranges::find(ranges, range));
    if (!ranges.empty()) continue;
    files_.erase(brief(file));
    dead.push_back(file);
  }
  return dead;
}

void LiveRanges::sort() {
  std::ranges::stable_sort(entries_, {}, [](const Entry& entry) { return entry.version->rank; });
}

LiveRanges::Items LiveRanges::items_of(RangeId range) const {
  Items items;
  for (const auto& [version, layout] : entries_) {
    const auto found = layout->items.find(range);
    if (found != layout->items.end() && version->needs_file(found->second))
      items.push_back({version.get(), found->second});
  }
  return items;
}

RangeId LiveRanges::range_of(const KeptVersion& version, uint32_t item) const {
  return std::ranges::find(entries_, &version, &Entry::get)->layout->ranges.at(item);
}

std::span<const RangeId> LiveRanges::ranges_of(const FileKey& file) const {
  const auto found = files_.find(brief(file));
  if (found == files_.end()) return {};
  return {found->second.data(), found->second.size()};
}

void LiveRanges::touch_flaws() {
  for (const auto& [version, layout] : entries_) {
    for (const auto& [item, grade] : version->flaws()) touch(layout->ranges[item]);
  }
}

void LiveRanges::touch_all() {
  for (const Entry& entry : entries_)
    touched_.insert(entry.layout->ranges.begin(), entry.layout->ranges.end());
}

std::vector<RangeId> LiveRanges::regrade(size_t copies) {
  if (touched_.empty()) return {};
  const auto touched = std::exchange(touched_, {});
  for (const RangeId range : touched) {
    for (const auto& [version, number] : items_of(range))
      version->set_grade(number, version->judge(number, copies));
  }
  return {touched.begin(), touched.end()};
}

}  // namespace prefixsort
