#include "log/holder/sorted_lines.h"

#include <cstring>
#include <mutex>

namespace prefixsort {
namespace {

constexpr size_t kGenerations = 8;
constexpr size_t kMostBlockBytes = size_t{256} << 10;
constexpr size_t kWastedShare = 8;  // a line above this share of a block has its own, so no more is left over

}  // namespace

// ---- LineGeneration ----

char* LineGeneration::allocate(size_t bytes) {
  bytes = (bytes + alignof(Node) - 1) / alignof(Node) * alignof(Node);
  const auto new_block = [&](size_t size) {
    bytes_ += size;
    return blocks_.emplace_back(std::make_unique_for_overwrite<char[]>(size)).get();
  };
  if (bytes > block_bytes_ / kWastedShare) return new_block(bytes);
  if (bytes > free_.size()) free_ = {new_block(block_bytes_), block_bytes_};
  return std::exchange(free_, free_.subspan(bytes)).data();
}

void LineGeneration::add(const BatchPart& part) {
  invariant(part.position > last_, "posts are added in order, and once");
  last_ = part.position;
  for_each_line(part, [&](std::string_view line, bool is_tombstone) {
    char* place = allocate(sizeof(Node) + line.size());
    std::memcpy(place + sizeof(Node), line.data(), line.size());
    Node* node =
        new (place) Node{{}, part.table, part.position, static_cast<uint32_t>(line.size()), is_tombstone};
    const std::scoped_lock lock(mutex_);
    tree_.insert(*node);  // after its equals
  });
}

// ---- LogCursor ----

void LogCursor::move_to(std::optional<std::string_view> line) {
  const auto is_before = [&](const LineGeneration::Key& key, uint64_t table) {
    return key.first < table || (key.first == table && (!line || key.second < *line));
  };
  for (auto& [generation, gap] : sources_) {
    const std::shared_lock lock(generation->mutex_);
    gap = generation->tree_.lower_bound(span_.table(), is_before);
  }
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
  for (Source& source : sources_) {
    const std::shared_lock lock(source.generation->mutex_);
    const auto is_inside = [&] {
      return source.gap != source.generation->tree_.end() && is_in_span(*source.gap);
    };
    while (is_inside() && !is_seen(*source.gap)) ++source.gap;
    if (is_inside() && (least == nullptr || source.gap->line() < least->gap->line())) least = &source;
  }
  if (least == nullptr) return std::nullopt;
  const std::shared_lock lock(least->generation->mutex_);
  const Node& node = *least->gap++;
  return LoggedLine{node.line(), node.position, node.is_tombstone};
}

std::optional<LoggedLine> LogCursor::previous() {
  Source* greatest = nullptr;
  Iterator found;
  for (Source& source : sources_) {
    const std::shared_lock lock(source.generation->mutex_);
    for (Iterator node = source.gap; node != source.generation->tree_.begin();) {
      // A later line may lie between the span's end and the gap.
      if (--node; node->position <= through_ && !is_in_span(*node)) break;
      if (!is_seen(*node)) continue;
      if (greatest == nullptr || node->line() >= found->line()) {
        greatest = &source;
        found = node;
      }
      break;
    }
  }
  if (greatest == nullptr) return std::nullopt;
  greatest->gap = found;
  return LoggedLine{found->line(), found->position, found->is_tombstone};
}

// ---- SortedLines ----

size_t SortedLines::block_bytes() const { return std::min(kMostBlockBytes, max_bytes_ / kGenerations / 8); }

size_t SortedLines::cost_of(const BatchPart& part) {
  using Node = LineGeneration::Node;
  size_t bytes = 0;
  for_each_line(part,
                [&](std::string_view line, bool) { bytes += sizeof(Node) + line.size() + alignof(Node); });
  // Each block may leave an eighth of itself, and each generation a block.
  return bytes + (bytes / 3);
}

size_t SortedLines::bytes() const {
  size_t bytes = 0;
  for (const auto& generation : generations_) bytes += generation->bytes_;
  return bytes;
}

void SortedLines::add(const BatchPart& part) {
  if (generations_.empty() || generations_.back()->bytes_ >= max_bytes_ / kGenerations)
    generations_.push_back(std::make_shared<LineGeneration>(block_bytes()));
  generations_.back()->add(part);
  invariant(bytes() <= max_bytes_, "room was kept for the lines");
}

void SortedLines::drop_through(LogPosition position) {
  while (!generations_.empty() && generations_.front()->last_ <= position) generations_.pop_front();
}

LogCursor SortedLines::read(const wal::Span& span, LogPosition after, LogPosition through) const {
  LogCursor cursor;
  cursor.span_ = span;
  cursor.after_ = after;
  cursor.through_ = through;
  for (const auto& generation : generations_)
    if (generation->last_ > after) cursor.sources_.push_back({generation});
  cursor.seek(span.from());
  return cursor;
}

}  // namespace prefixsort
