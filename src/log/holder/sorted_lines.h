#pragma once

#include <boost/intrusive/set.hpp>
#include <deque>
#include <memory>
#include <optional>
#include <shared_mutex>
#include <span>
#include <vector>

#include "log/line_batch.h"

namespace prefixsort {

struct LoggedLine {
  std::string_view line;
  LogPosition position = 0;  // of its post
  bool is_tombstone = false;
};

// The lines of some posts in a row, in a tree whose nodes lie in a few large blocks. Nothing is taken out, so
// it is freed all at once.
class LineGeneration {
 public:
  explicit LineGeneration(size_t block_bytes) : block_bytes_(block_bytes) {}

 private:
  friend class SortedLines;
  friend class LogCursor;

  using Key = std::pair<uint64_t, std::string_view>;  // the table, and the line
  struct Node : boost::intrusive::set_base_hook<boost::intrusive::optimize_size<true>,
                                                boost::intrusive::link_mode<boost::intrusive::normal_link>> {
    uint64_t table = 0;
    LogPosition position = 0;
    uint32_t size = 0;  // of the line, which follows this
    bool is_tombstone = false;
    std::string_view line() const { return {reinterpret_cast<const char*>(this + 1), size}; }
  };
  struct KeyOf {
    using type = Key;
    Key operator()(const Node& node) const { return {node.table, node.line()}; }
  };
  using Tree = boost::intrusive::multiset<Node, boost::intrusive::key_of_value<KeyOf>>;

  void add(const BatchPart& part);
  char* allocate(size_t bytes);

  const size_t block_bytes_;
  std::vector<std::unique_ptr<char[]>> blocks_;
  std::span<char> free_;
  size_t bytes_ = 0;
  LogPosition last_ = 0;
  mutable std::shared_mutex mutex_;  // for the tree, and held for one step
  Tree tree_;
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
  using Node = LineGeneration::Node;
  using Iterator = LineGeneration::Tree::const_iterator;
  struct Source {
    std::shared_ptr<const LineGeneration> generation;
    Iterator gap{};  // the node after it
  };

  // To the first line of the table that is not below this one, or else to its end.
  void move_to(std::optional<std::string_view> line);
  bool is_in_span(const Node& node) const {
    return node.table == span_.table() && contains(span_, node.line());
  }
  bool is_seen(const Node& node) const { return node.position > after_ && node.position <= through_; }

  wal::Span span_;
  LogPosition after_ = 0;
  LogPosition through_ = 0;
  std::vector<Source> sources_;  // oldest first
};

// The committed lines that a holder's files do not have yet. For one thread, but for its cursors.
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
  std::deque<std::shared_ptr<LineGeneration>> generations_;
};

}  // namespace prefixsort
