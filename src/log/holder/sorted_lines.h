#pragma once

#include <deque>

#include "log/holder/line_list.h"

namespace prefixsort {

struct LoggedLine {
  std::string_view line;
  LogPosition position = 0;  // of its post
  bool is_tombstone = false;
};

// One span's lines of the posts between two positions, by line, and equal ones in the order in which they
// act. It stands *between* two lines, at first before all. It may be used on any thread, and whatever is
// added or dropped meanwhile, it and its lines stay as they are. A seek costs one search in each generation.
class LogCursor {
 public:
  // Goes before the first line that is not below this one.
  void seek(std::string_view line);
  void seek_end();
  // Each passes over one line, and returns it.
  std::optional<LoggedLine> next();
  std::optional<LoggedLine> previous();

 private:
  friend class SortedLines;
  using Node = LineList::Node;
  struct Source {
    std::shared_ptr<const LineList> generation;
    const Node* before = nullptr;  // the gap, but for lines that this cursor does not see
  };

  // To the first line of the table that is not below this one, or else to its end.
  void move_to(std::optional<std::string_view> line);
  bool is_below(const Node& node) const;
  bool is_above(const Node& node) const;
  bool is_seen(const Node& node) const { return node.position > after_ && node.position <= through_; }

  wal::Span span_;
  LogPosition after_ = 0;
  LogPosition through_ = 0;
  std::vector<Source> sources_;  // oldest first
};

// The committed lines that a holder's files do not have yet, in a few *generations* of posts. For one thread,
// but for its cursors.
class SortedLines {
 public:
  explicit SortedLines(size_t max_bytes) : max_bytes_(max_bytes) {}

  // The most that `add` can take for this.
  static size_t cost_of(const BatchPart& part);
  // Whether parts of this cost fit.
  bool has_room(size_t cost) const { return bytes() + cost + (2 * block_bytes()) <= max_bytes_; }
  // Without what only cursors keep.
  size_t bytes() const;

  // In the order of their positions.
  void add(const BatchPart& part);
  // Frees whole generations, each of which is about an eighth of the memory.
  void drop_through(LogPosition position);
  LogCursor read(const wal::Span& span, LogPosition after, LogPosition through) const;

 private:
  size_t block_bytes() const;

  const size_t max_bytes_;
  std::deque<std::shared_ptr<LineList>> generations_;
};

}  // namespace prefixsort
