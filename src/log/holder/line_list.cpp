#include "log/holder/line_list.h"

#include <bit>
#include <boost/container/static_vector.hpp>
#include <cstring>
#include <utility>

namespace prefixsort {
namespace {

// A new line goes after its equals.
bool precedes(const LineList::Node& node, uint64_t table, std::string_view line) {
  return node.table != table ? node.table < table : node.line() <= line;
}

}  // namespace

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

// Takes one comparison further, and returns whether it has more to make.
bool LineList::Search::step(const auto& is_before) {
  const Node* node = path[level];
  if (const Node* next = node->next(level); next != stop && is_before(*next)) {
    path[level] = next;
  } else {
    stop = next;
    if (level == 0) return false;
    path[--level] = node;
  }
  if (const Node* next = path[level]->next(level)) {
    __builtin_prefetch(&next->link(level));
    __builtin_prefetch(next + 1);
    __builtin_prefetch(reinterpret_cast<const char*>(next + 1) + 63);
  }
  return true;
}

// Most of a search's time goes in waiting for memory, so several take their steps in turn (Kocberber, Falsafi
// and Grot, 2015).
void LineList::add(const BatchPart& part) {
  invariant(part.position > last_, "posts are added in order, and once");
  last_ = part.position;
  boost::container::static_vector<Addition, 16> additions;
  const auto add_all = [&] {
    for (bool has_more = true; std::exchange(has_more, false);) {
      for (Addition& one : additions) {
        one.is_placed = one.is_placed || !one.search.step([&](const Node& node) {
          return precedes(node, part.table, one.line);
        });
        has_more |= !one.is_placed;
      }
    }
    for (const Addition& one : additions) insert(part, one);
    additions.clear();
  };
  for_each_line(part, [&](std::string_view line, bool is_tombstone) {
    additions.push_back({line, is_tombstone, begin_search()});
    if (additions.size() == additions.capacity()) add_all();
  });
  add_all();
}

void LineList::insert(const BatchPart& part, const Addition& addition) {
  const int levels = std::min(kLevels, 1 + (std::countr_zero(dice_.next()) / 2));
  Node* node = make_node(levels, addition.line);
  node->table = part.table;
  node->position = part.position;
  node->is_tombstone = addition.is_tombstone;
  for (int level = 0; level < levels; ++level) {
    const Node* before = addition.search.path[level];
    const Node* after = before->next(level);
    // Others of its post may have come between since the search.
    for (; after != nullptr && precedes(*after, part.table, addition.line); after = before->next(level))
      before = after;
    if (level == 0) node->previous.store(before, std::memory_order_relaxed);
    node->link(level).store(after, std::memory_order_relaxed);
    before->link(level).store(node, std::memory_order_release);
  }
  if (const Node* next = node->next())
    const_cast<Node*>(next)->previous.store(node, std::memory_order_release);
}

LineList::Search LineList::begin_search() const {
  Search search;
  search.path.back() = &head_.node;
  return search;
}

const LineList::Node* LineList::find_before(uint64_t table, std::optional<std::string_view> line) const {
  const auto is_before = [&](const Node& node) {
    return node.table != table ? node.table < table : !line || node.line() < *line;
  };
  Search search = begin_search();
  while (search.step(is_before)) {
  }
  return search.path.front();
}

}  // namespace prefixsort
