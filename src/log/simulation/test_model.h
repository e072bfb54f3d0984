#pragma once

#include <algorithm>

#include "log/holder/sorted_lines.h"
#include "log/leader/appender.h"

namespace prefixsort {

// What the log must hold, worked out from what writers sent and from the ids that the catalogue has
// committed.
class LogModel {
 public:
  using Line =
      std::tuple<std::string, LogPosition, bool>;  // the last is false for a tombstone, which acts first

  void require(bool holds, std::string_view claim) {
    if (!holds && broken.empty()) broken = claim;
  }

  void note_sent(uint64_t id, const PostContent& content) { sent_.emplace(id, content); }

  // Returns the positions of the posts that this state adds.
  std::vector<LogPosition> note_chosen(const RecordMap& records) {
    const LogPosition known = head.end();
    if (records.contains(kLogHeadKey)) head.ParseFromString(records.at(kLogHeadKey));
    require(head.end() >= known, "a commit stands");
    std::vector<LogPosition> added;
    for (const auto& [key, value] : records) {
      wal::Posts posts;
      if (!key.starts_with("log/posts/") || !posts.ParseFromString(value)) continue;
      for (int post = 0; post < posts.ids_size(); ++post) {
        if (posts.positions(post) <= known) continue;
        require(positions_.emplace(posts.ids(post), posts.positions(post)).second, "a post is stored once");
        require(!refused_.contains(posts.ids(post)), "a refused post never commits");
        history[posts.positions(post)] = &sent_.at(posts.ids(post));
        added.push_back(posts.positions(post));
      }
    }
    require(head.end() == (history.empty() ? 0 : history.rbegin()->first), "the log ends with a post");
    for (auto post = history.begin(); post != history.end() && post->first <= head.start(); ++post)
      require(post->first <= flushed[post->second->table], "only what is flushed is trimmed");
    return added;
  }

  void note_confirmed(uint64_t id, LogPosition position) {
    require(positions_.contains(id) && positions_.at(id) == position, "a confirmed post is committed");
  }
  void note_refused(uint64_t id) {
    require(!positions_.contains(id), "a refused post never commits");
    refused_.insert(id);
  }

  void check_sum(uint64_t table, const wal::Sum& sum) {
    Totals totals;
    uint64_t tombstones = 0;
    for (const auto& [line, position, is_line] : lines_of(whole(table), 0, sum.position()))
      is_line ? totals.add(line, 1) : void(++tombstones);
    require(totals == Totals{sum.keys(), sum.bytes(), sum.digest()} && tombstones == sum.tombstones(),
            "a table's totals are those of its posts");
  }

  // `begun` is where the log ended when the read began. Returns how many lines it has found.
  size_t check_read(const wal::Span& span, LogPosition begun, LogPosition through, LogCursor cursor) {
    require(through <= head.end(), "a read sees only what is committed");
    require(lines_of(span, std::max(through, flushed[span.table()]), begun).empty(), "no read is stale");
    const std::vector<Line> expected = lines_of(span, flushed[span.table()], through);
    std::vector<Line> found;
    while (const auto line = cursor.next())
      found.emplace_back(line->line, line->position, !line->is_tombstone);
    require(found == expected, "a read sees each post whole, and once");
    return found.size();
  }

  static wal::Span whole(uint64_t table) {
    wal::Span span;
    span.set_table(table);
    return span;
  }

  std::string broken;  // the first claim that did not hold
  wal::Head head;
  std::map<LogPosition, const PostContent*> history;
  std::map<uint64_t, LogPosition> flushed;  // by table

 private:
  std::vector<Line> lines_of(const wal::Span& span, LogPosition after, LogPosition through) const {
    std::vector<Line> lines;
    for (auto post = history.upper_bound(after); post != history.end() && post->first <= through; ++post) {
      if (post->second->table != span.table()) continue;
      for_each_line(*post->second, [&](std::string_view line, bool is_tombstone) {
        if (contains(span, line)) lines.emplace_back(line, post->first, !is_tombstone);
      });
    }
    std::ranges::sort(lines);
    return lines;
  }

  std::map<uint64_t, PostContent> sent_;
  std::map<uint64_t, LogPosition> positions_;
  std::set<uint64_t> refused_;
};

}  // namespace prefixsort
