#include "log/span_index.h"

#include <algorithm>

namespace prefixsort {

SpanIndex::Bounds::iterator SpanIndex::cut(Bounds& bounds, const std::string& at) {
  const auto next = bounds.upper_bound(at);
  return bounds.try_emplace(next, at,
                            next == bounds.begin() ? Bounds::mapped_type() : std::prev(next)->second);
}

void SpanIndex::add(uint64_t member, const LogSpans& spans) {
  for (const wal::Span& span : spans) {
    if (span.has_to() && span.to() <= span.from()) continue;
    Bounds& bounds = tables_[span.table()];
    const auto end = span.has_to() ? cut(bounds, span.to()) : bounds.end();
    for (auto bound = cut(bounds, span.from()); bound != end; ++bound) {
      std::vector<uint64_t>& members = bound->second;
      const auto place = std::ranges::lower_bound(members, member);
      if (place == members.end() || *place != member) members.insert(place, member);
    }
  }
}

void SpanIndex::remove(const std::set<uint64_t>& members) {
  for (auto& [table, bounds] : tables_) {
    for (auto bound = bounds.begin(); bound != bounds.end();) {
      std::erase_if(bound->second, [&](uint64_t member) { return members.contains(member); });
      const bool changes_nothing =
          bound == bounds.begin() ? bound->second.empty() : bound->second == std::prev(bound)->second;
      bound = changes_nothing ? bounds.erase(bound) : std::next(bound);
    }
  }
  std::erase_if(tables_, [](const auto& table) { return table.second.empty(); });
}

std::span<const uint64_t> SpanIndex::find(uint64_t table, std::string_view line) const {
  const auto bounds = tables_.find(table);
  if (bounds == tables_.end()) return {};
  const auto next = bounds->second.upper_bound(line);
  if (next == bounds->second.begin()) return {};
  return std::prev(next)->second;
}

}  // namespace prefixsort
