#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "gen/dice.h"
#include "log/line_batch.h"

namespace prefixsort {

// The lines of some posts in a row, by table and line, and equal ones in the order in which they were added.
// It is a skip list (Pugh, 1990) in a few large blocks. Nothing is taken out, so one thread adds while any
// others read, with no lock: under one, a scan held up the adding for 100 ms at a time.
class LineList {
 public:
  // Its line follows it, and its links precede it, the lowest last.
  struct Node {
    std::atomic<const Node*> previous = nullptr;  // none for the head. It may skip one that is being added
    uint64_t table = 0;
    LogPosition position = 0;
    uint32_t size = 0;
    bool is_tombstone = false;

    std::string_view line() const { return {reinterpret_cast<const char*>(this + 1), size}; }
    const Node* next(int level = 0) const { return link(level).load(std::memory_order_acquire); }
    std::atomic<const Node*>& link(int level) const {
      return *(reinterpret_cast<std::atomic<const Node*>*>(const_cast<Node*>(this)) - 1 - level);
    }
  };
  static constexpr int kLevels = 12;
  static constexpr size_t kMostOverheadBytes = sizeof(Node) + (kLevels * sizeof(void*)) + alignof(Node);
  static constexpr size_t kWastedShare = 8;  // no more than this share of a block is left over

  LineList(size_t block_bytes, uint64_t seed);

  void add(const BatchPart& part);
  // For the thread that adds.
  size_t bytes() const { return bytes_; }
  LogPosition last() const { return last_; }

  // The last node before this line of the table, or with no line, the table's last. That may be the head.
  const Node* find_before(uint64_t table, std::optional<std::string_view> line) const;

 private:
  struct Search {
    std::array<const Node*, kLevels> path{};  // on each level, the last node before the place
    int level = kLevels - 1;
    const Node* stop = nullptr;  // which is known not to be before it
    bool step(const auto& is_before);
  };
  struct Addition {
    std::string_view line;
    bool is_tombstone = false;
    Search search;
    bool is_placed = false;
  };

  Search begin_search() const;
  void insert(const BatchPart& part, const Addition& addition);
  Node* make_node(int levels, std::string_view line);

  const size_t block_bytes_;
  std::vector<std::unique_ptr<char[]>> blocks_;
  std::span<char> free_;
  size_t bytes_ = 0;
  LogPosition last_ = 0;
  Dice dice_;
  struct {
    std::array<std::atomic<const Node*>, kLevels> links{};
    Node node;
  } head_;
};

}  // namespace prefixsort
