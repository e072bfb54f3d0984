#include "log/holder/sorted_lines.h"

#include <tuple>
#include <utility>

namespace prefixsort {
namespace {

constexpr size_t kGenerations = 8;
constexpr size_t kMostBlockBytes = size_t{256} << 10;

}  // namespace

// ---- LogCursor ----

bool LogCursor::is_below(const Node& node) const {
  return node.previous == nullptr || node.table < span_.table() || node.line() < span_.from();
}

bool LogCursor::is_above(const Node& node) const {
  return node.table != span_.table() ? node.table > span_.table()
                                     : span_.has_to() && node.line() >= span_.to();
}

void LogCursor::move_to(std::optional<std::string_view> line) {
  for (auto& [generation, before] : sources_) before = generation->find_before(span_.table(), line);
}

void LogCursor::seek(std::string_view line) {
  if (span_.has_to() && line >= span_.to()) return seek_end();
  move_to(std::max<std::string_view>(line, span_.from()));
}

void LogCursor::seek_end() {
  move_to(span_.has_to() ? std::optional<std::string_view>(span_.to()) : std::nullopt);
}

// A gap may move over lines that this cursor does not see. Those that are added later are all such.
std::optional<LoggedLine> LogCursor::next() {
  Source* least = nullptr;
  const Node* found = nullptr;
  for (Source& source : sources_) {
    for (const Node* node = source.before->next(); node != nullptr && !is_above(*node); node = node->next()) {
      if (is_seen(*node)) {
        if (found == nullptr || node->line() < found->line())
          std::tie(least, found) = std::pair(&source, node);
        break;
      }
      source.before = node;
    }
  }
  if (found == nullptr) return std::nullopt;
  least->before = found;
  return LoggedLine{found->line(), found->position, found->is_tombstone};
}

std::optional<LoggedLine> LogCursor::previous() {
  Source* greatest = nullptr;
  for (Source& source : sources_) {
    while (!is_below(*source.before) && !is_seen(*source.before)) source.before = source.before->previous;
    if (!is_below(*source.before) &&
        (greatest == nullptr || source.before->line() >= greatest->before->line()))
      greatest = &source;
  }
  if (greatest == nullptr) return std::nullopt;
  const Node* found = std::exchange(greatest->before, greatest->before->previous);
  return LoggedLine{found->line(), found->position, found->is_tombstone};
}

// ---- SortedLines ----

size_t SortedLines::block_bytes() const { return std::min(kMostBlockBytes, max_bytes_ / kGenerations / 8); }

size_t SortedLines::cost_of(const BatchPart& part) {
  size_t bytes = 0;
  for_each_line(part,
                [&](std::string_view line, bool) { bytes += LineList::kMostOverheadBytes + line.size(); });
  // Each block may leave an eighth of itself, and each generation a block.
  return bytes + (bytes / 3);
}

size_t SortedLines::bytes() const {
  size_t bytes = 0;
  for (const auto& generation : generations_) bytes += generation->bytes();
  return bytes;
}

void SortedLines::add(const BatchPart& part) {
  if (generations_.empty() || generations_.back()->bytes() >= max_bytes_ / kGenerations)
    generations_.push_back(std::make_shared<LineList>(block_bytes(), part.position));
  generations_.back()->add(part);
  invariant(bytes() <= max_bytes_, "room was kept for the lines");
}

void SortedLines::drop_through(LogPosition position) {
  while (!generations_.empty() && generations_.front()->last() <= position) generations_.pop_front();
}

LogCursor SortedLines::read(const wal::Span& span, LogPosition after, LogPosition through) const {
  LogCursor cursor;
  cursor.span_ = span;
  cursor.after_ = after;
  cursor.through_ = through;
  for (const auto& generation : generations_)
    if (generation->last() > after) cursor.sources_.push_back({generation});
  cursor.seek(span.from());
  return cursor;
}

}  // namespace prefixsort
