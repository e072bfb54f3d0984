#include "http/cdx/cdx_matches.h"

namespace prefixsort {
namespace {

std::optional<std::string> key_after_prefix(const std::string& prefix) {
  KeyBounds bounds;
  bounds.keep_prefix(prefix);
  return bounds.to;
}

}  // namespace

bool CdxMatches::is_worth_seeking() {
  constexpr size_t kFewBytes = 32 << 10;
  // What these do with a line may depend on all lines before it.
  if (page_ || query_.resolves_revisits() || !query_.window().start.from.empty()) return false;
  std::vector<std::pair<std::string, uint64_t>> lines;
  size_t bytes = 0;
  read(query_.bounds(), [&](const Entry& entry) {
    bytes += entry.key.size() + sizeof(lines[0]);
    if (bytes <= kFewBytes) lines.emplace_back(entry.key, entry.count);
    return bytes <= kFewBytes;
  });
  if (bytes <= kFewBytes) few_ = std::move(lines);
  return !few_;
}

std::optional<CdxMatches::Stretch> CdxMatches::stretch(KeyBounds bounds) {
  constexpr int64_t kCreditPerLine = 8;
  const KeyBounds& wanted = query_.bounds();
  bounds.from = std::max(bounds.from, wanted.from);
  if (!bounds.to || (wanted.to && wanted.to < bounds.to)) bounds.to = wanted.to;
  std::string lead_in = bounds.from;
  collapser_ = query_.collapser();
  bool has_lines = false;
  if (!collapser_.is_settled()) read(bounds, [&](const Entry&) { return std::exchange(has_lines, true); });
  for (int64_t lines = 16; !collapser_.is_settled() && lead_in > wanted.from && has_lines; lines *= 4) {
    lead_in_credit_ -= kCreditPerLine * lines;
    if (lead_in_credit_ < 0) return std::nullopt;
    lead_in = step(lead_in, -lines).value_or(wanted.from);
    scan({{bounds.from, bounds.from}, lead_in}, nullptr);
  }
  return Stretch{std::move(bounds), std::move(lead_in)};
}

std::optional<std::string> CdxMatches::step(std::string key, int64_t lines) {
  const KeyBounds& wanted = query_.bounds();
  const KeyList& prefixes = tables_.head().taken_down().prefixes;
  key = std::max(wanted.from, std::min(key, wanted.to.value_or(key)));
  for (std::optional<std::string> at = std::move(key); at;) {
    at = tables_.step(*at, lines);
    if (!at || *at <= wanted.from || (wanted.to && at >= wanted.to)) break;
    const size_t before = prefixes.count_while([&](std::string_view prefix) { return prefix <= at; });
    if (before == 0 || !at->starts_with(prefixes.key(before - 1))) return at;
    const std::string& prefix = *hidden_prefixes_.insert(prefixes.key(before - 1)).first;
    at = lines < 0 ? prefix : key_after_prefix(prefix);
  }
  return std::nullopt;
}

void CdxMatches::scan(const Stretch& stretch, const Take& take) {
  collapser_ = query_.collapser();
  RevisitResolver resolver;
  ResumeKey start = query_.window().start;
  bool wants_more = true;
  read({stretch.lead_in, stretch.bounds.to}, [&](const Entry& entry) {
    CdxLine line(entry.key);
    count_read_(line.text().size());
    const bool leads_in = entry.key < stretch.bounds.from;
    lead_in_credit_ += leads_in ? 0 : 1;
    resumed_copies_ = start.pass(line.text(), entry.count);
    const uint64_t count = entry.count - resumed_copies_;
    // First, as in pywb, so that filters see what the answer shows.
    if (query_.resolves_revisits()) resolver.resolve(line);
    if (count == 0 || !query_.matches(line)) return true;
    const uint64_t kept = collapser_.kept(line, count);
    return wants_more = kept == 0 || leads_in || take(line, kept);
  });
  if (wants_more) start.check_passed();
}

void CdxMatches::read(KeyBounds bounds, const std::function<bool(const Entry&)>& visit) {
  const auto visit_all = [&](auto&& cursor) {
    while (cursor.next())
      if (!visit(cursor.entry())) return false;
    return true;
  };
  if (few_) {
    for (const auto& [line, count] : *few_)
      if (!visit({line, 0, count})) return;
  } else if (page_) {
    page_->slices.empty() ? visit_all(TableSet::Cursor(tables_, page_->bounds))
                          : visit_all(TableCursor(tables_.head(), *page_));
  } else {
    for (const std::string& prefix : hidden_prefixes_) {
      if (bounds.to && prefix >= *bounds.to) break;
      if (prefix > bounds.from && !visit_all(TableSet::Cursor(tables_, {bounds.from, prefix}))) return;
      bounds.from = std::max(bounds.from, key_after_prefix(prefix).value_or(prefix));
    }
    visit_all(TableSet::Cursor(tables_, bounds));
  }
}

}  // namespace prefixsort
