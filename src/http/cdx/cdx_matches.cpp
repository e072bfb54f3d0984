#include "http/cdx/cdx_matches.h"

namespace prefixsort {
namespace {

std::optional<std::string> key_after_prefix(const std::string& prefix) {
  KeyBounds bounds;
  bounds.keep_prefix(prefix);
  return bounds.to;
}

bool visit_all(auto&& cursor, TakedownGuard& guard, const std::function<bool(const Entry&)>& visit) {
  while (cursor.next()) {
    guard.pass(cursor.entry().key);
    if (!visit(cursor.entry())) return false;
  }
  return true;
}

}  // namespace

CdxMatches::CdxMatches(TableSet& tables, const CdxQuery& query, std::function<void(uint64_t)> count_read)
    : tables_(tables),
      query_(query),
      count_read_(std::move(count_read)),
      skipped_prefixes_(query.foreign_prefixes()) {
  // Each jump costs a call, so of the other prefixes only those that a step ends in are skipped.
  constexpr size_t kMostJumps = 16;
  const KeyList& prefixes = tables_.head().taken_down().prefixes;
  const std::string& from = query_.bounds().from;
  const size_t first = prefixes.count_while(
      [&](std::string_view prefix) { return prefix < from && !from.starts_with(prefix); });
  for (size_t at = first; at < std::min(first + kMostJumps, prefixes.size()); ++at) {
    if (query_.bounds().to && prefixes.key(at) >= query_.bounds().to) break;
    skipped_prefixes_.insert(prefixes.key(at));
  }
}

void CdxMatches::keep_page(const CdxPages& pages, uint64_t number) {
  const bool collapses = !query_.collapser().is_settled();
  if (!collapses && !tables_.is_view()) {
    slices_ = pages.slices_of(number);
    return;
  }
  const KeyBounds bounds = pages.bounds_of(number);
  all_ = {bounds, bounds.from};
  if (!collapses) return;
  // Or each page in a long row without a match would look back through the others.
  bool has_match = false;
  scan(all_, [&](const CdxLine&, uint64_t) { return std::exchange(has_match, true); });
  lead_in_credit_ = INT64_MAX / 2;
  all_ = has_match ? stretch(bounds).value() : Stretch{{bounds.from, bounds.from}, bounds.from};
}

bool CdxMatches::is_worth_seeking() {
  constexpr size_t kFewBytes = 32 << 10;
  // What these do with a line may depend on all lines before it.
  if (query_.window().page || query_.resolves_revisits() || !query_.window().start.from.empty()) return false;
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
    const std::string& prefix = *skipped_prefixes_.insert(prefixes.key(before - 1)).first;
    at = lines < 0 ? prefix : key_after_prefix(prefix);
  }
  return std::nullopt;
}

void CdxMatches::scan(const Stretch& stretch, const Take& take) {
  collapser_ = query_.collapser();
  RevisitResolver resolver;
  if (query_.resolves_revisits()) catch_up(resolver, stretch.lead_in);
  ResumeKey start = query_.window().start;
  bool wants_more = true;
  RepeatFinder repeats(query_.variant().usual_form);
  std::string from = stretch.lead_in;
  if (query_.variant().usual_form)
    from = std::max(query_.bounds().from, from.substr(0, from.find(' ', from.find(' ') + 1)));
  read({from, stretch.bounds.to}, [&](const Entry& entry) {
    CdxLine line(entry.key);
    count_read_(line.text().size());
    if (query_.variant().usual_form && (repeats.is_repeat(line) || entry.key < stretch.lead_in)) return true;
    const bool leads_in = entry.key < stretch.bounds.from;
    lead_in_credit_ += leads_in ? 0 : 1;
    resumed_copies_ = start.pass(line.text(), entry.count);
    const uint64_t count = entry.count - resumed_copies_;
    // First, as in pywb, so that filters see what the answer shows.
    if (resolver.needs_search(line)) search_originals(resolver, std::string(entry.key));
    if (query_.resolves_revisits()) resolver.resolve(line);
    if (query_.variant().reword) query_.variant().reword(line);
    if (count == 0 || !query_.matches(line)) return true;
    const uint64_t kept = collapser_.kept(line, count);
    return wants_more = kept == 0 || leads_in || take(line, kept);
  });
  if (wants_more) start.check_passed();
}

void CdxMatches::catch_up(RevisitResolver& resolver, std::string end) {
  if (!slices_.empty()) {
    read({}, [&](const Entry& entry) {
      end = entry.key;
      return false;
    });
  }
  if (end <= query_.scope().from) return;
  // From the first capture of a URL, since its revisits keep an original in mind however far back it is.
  const std::string before = tables_.step(end, -RecentOriginals::kMostLines).value_or("");
  const std::string from = std::max(query_.scope().from, std::string(CdxLine(before).urlkey()));
  if (from > query_.scope().from) resolver.note_unseen_lines();
  read_tables({from, end}, [&](const Entry& entry) {
    const CdxLine line(entry.key);
    count_read_(line.text().size());
    resolver.remember(line);
    return true;
  });
}

void CdxMatches::search_originals(RevisitResolver& resolver, const std::string& revisit) {
  constexpr size_t kMostLinesAhead = 64 << 10;
  size_t lines = 0;
  resolver.begin_search([&](const RevisitResolver::Visit& visit) {
    read_tables({revisit, query_.bounds().to}, [&](const Entry& entry) {
      count_read_(entry.key.size());
      return visit(CdxLine(entry.key)) && ++lines < kMostLinesAhead;
    });
  });
  read_tables({query_.scope().from, revisit}, [&](const Entry& entry) {
    count_read_(entry.key.size());
    resolver.offer(CdxLine(entry.key));
    return true;
  });
}

void CdxMatches::read(KeyBounds bounds, const Visit& visit) {
  if (few_) {
    for (const auto& [line, count] : *few_) {
      guard_.pass(line);
      if (!visit({line, 0, count})) return;
    }
  } else if (!slices_.empty()) {
    visit_all(TableCursor(tables_.head(), {.slices = slices_}), guard_, visit);
  } else {
    read_tables(std::move(bounds), visit);
  }
}

void CdxMatches::read_tables(KeyBounds bounds, const Visit& visit) {
  for (const std::string& prefix : query_.several_prefixes()) {
    KeyBounds part = bounds;
    part.keep_prefix(prefix);
    if (!part.is_empty() && !visit_all(TableSet::Cursor(tables_, part), guard_, visit)) return;
  }
  if (!query_.several_prefixes().empty()) return;
  for (const std::string& prefix : skipped_prefixes_) {
    if (bounds.to && prefix >= *bounds.to) break;
    if (prefix > bounds.from && !visit_all(TableSet::Cursor(tables_, {bounds.from, prefix}), guard_, visit))
      return;
    bounds.from = std::max(bounds.from, key_after_prefix(prefix).value_or(prefix));
  }
  visit_all(TableSet::Cursor(tables_, bounds), guard_, visit);
}

}  // namespace prefixsort
