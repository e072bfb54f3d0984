#include "log/holder/followed_lines.h"

#include <ranges>

namespace prefixsort {

void FollowedLines::add(LogPosition after, LogPosition through, std::string_view batch) {
  if (after > held_ || through <= held_) return;
  for (ByteReader reader(batch); !reader.done();) {
    const BatchPart part = take_batch_part(reader);
    if (part.position <= held_) continue;
    const size_t cost = SortedLines::cost_of(part);
    is_full_ = !sorted_.has_room(doubtful_cost_ + cost);
    if (is_full_) return;
    held_ = part.position;
    if (part.position <= known_) {
      invariant(doubtful_.empty(), "what precedes a committed post is not in doubt");
      sorted_.add(part);
    } else {
      doubtful_.push_back({part.position, part.table, std::string(part.lines), cost});
      doubtful_cost_ += cost;
    }
  }
  held_ = through;
}

void FollowedLines::note_committed(LogPosition position) {
  known_ = std::max(known_, position);
  for (; !doubtful_.empty() && doubtful_.front().position <= known_; doubtful_.pop_front()) {
    if (doubtful_.front().position > floor_) sorted_.add(doubtful_.front().part());
    doubtful_cost_ -= doubtful_.front().cost;
    is_full_ = false;  // it has taken less than was kept for it
  }
}

void FollowedLines::drop_doubtful() {
  doubtful_.clear();
  doubtful_cost_ = 0;
  held_ = committed();
  is_full_ = false;
}

void FollowedLines::drop_through(LogPosition position) {
  if (position <= floor_) return;
  floor_ = position;
  held_ = std::max(held_, position);
  sorted_.drop_through(position);
  note_committed(position);
  is_full_ = false;
}

LogPosition FollowedLines::last_doubt_in(const wal::Span& span, LogPosition through) const {
  for (const Doubtful& post : std::views::reverse(doubtful_)) {
    if (post.position > through || post.table != span.table()) continue;
    bool is_met = false;
    for_each_line(post.part(), [&](std::string_view line, bool) { is_met = is_met || contains(span, line); });
    if (is_met) return post.position;
  }
  return 0;
}

LogCursor FollowedLines::read(const wal::Span& span, LogPosition after, LogPosition through) const {
  invariant(after >= floor_ && through <= committed(), "only lines that are here, and committed, are read");
  return sorted_.read(span, after, through);
}

}  // namespace prefixsort
