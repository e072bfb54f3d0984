#include "log/holder/line_list.h"

#include <bit>
#include <cstring>
#include <utility>

namespace prefixsort {

LineList::LineList(size_t block_bytes, uint64_t seed) : block_bytes_(block_bytes), dice_(seed, 0) {}

LineList::Node* LineList::make_node(int levels, std::string_view line) {
  const size_t link_bytes = levels * sizeof(void*);
  const size_t bytes =
      (link_bytes + sizeof(Node) + line.size() + alignof(Node) - 1) / alignof(Node) * alignof(Node);
  const auto new_block = [&](size_t size) {
    bytes_ += size;
    return blocks_.emplace_back(std::make_unique_for_overwrite<char[]>(size)).get();
  };
  const bool has_own_block = bytes > block_bytes_ / kWastedShare;
  if (!has_own_block && bytes > free_.size()) free_ = {new_block(block_bytes_), block_bytes_};
  char* place = has_own_block ? new_block(bytes) : std::exchange(free_, free_.subspan(bytes)).data();
  std::uninitialized_value_construct_n(reinterpret_cast<std::atomic<const Node*>*>(place), levels);
  std::memcpy(place + link_bytes + sizeof(Node), line.data(), line.size());
  return new (place + link_bytes) Node{.size = static_cast<uint32_t>(line.size())};
}

// On each level, the last node that `is_before`.
LineList::Path LineList::descend(const auto& is_before) const {
  Path path{};
  const Node* node = &head_.node;
  const Node* stop = nullptr;
  for (int level = kLevels - 1; level >= 0; --level) {
    const Node* next = node->next(level);
    for (; next != stop; next = node->next(level)) {
      // Most of the time goes in waiting for memory, and one of these two is read next.
      __builtin_prefetch(next->next(level));
      if (level > 0) __builtin_prefetch(node->next(level - 1));
      if (!is_before(*next)) break;
      node = next;
    }
    stop = next;
    path[level] = node;
  }
  return path;
}

void LineList::add(const BatchPart& part) {
  invariant(part.position > last_, "posts are added in order, and once");
  last_ = part.position;
  for_each_line(part, [&](std::string_view line, bool is_tombstone) {
    const Path path = descend([&](const Node& node) {
      return node.table != part.table ? node.table < part.table : node.line() <= line;
    });
    const int levels = std::min(kLevels, 1 + (std::countr_zero(dice_.next()) / 2));
    Node* node = make_node(levels, line);
    node->table = part.table;
    node->position = part.position;
    node->is_tombstone = is_tombstone;
    node->previous.store(path[0], std::memory_order_relaxed);
    for (int level = 0; level < levels; ++level) {
      node->link(level).store(path[level]->next(level), std::memory_order_relaxed);
      path[level]->link(level).store(node, std::memory_order_release);
    }
    if (const Node* next = node->next())
      const_cast<Node*>(next)->previous.store(node, std::memory_order_release);
  });
}

const LineList::Node* LineList::find_before(uint64_t table, std::optional<std::string_view> line) const {
  return descend([&](const Node& node) {
    return node.table != table ? node.table < table : !line || node.line() < *line;
  })[0];
}

}  // namespace prefixsort
