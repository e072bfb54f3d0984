#include "log/leader/appender.h"

#include <algorithm>
#include <utility>

namespace prefixsort {
namespace {

constexpr int64_t kLookGapUs = 200'000;
constexpr size_t kPendingOverheadBytes = 512;

PostVerdict refusal(Fault fault, const std::string& message, bool may_be_stored = false) {
  return {.error = Error(fault, message), .may_be_stored = may_be_stored};
}

PostVerdict refusal_of_twin() {
  return refusal(Fault::kTaken, "this request id is that of a post with other lines");
}

}  // namespace

LogAppender::LogAppender(LogHost& host, Term term, const RecordMap& records, const LogLimits& limits)
    : calls_(host),
      term_(std::move(term)),
      limits_(limits),
      ledger_(records, limits.ids_kept_ms, host.now_us() / 1000),
      placement_(term_.epoch),
      writer_(host, placement_, term_.epoch, head(), limits.file_bytes),
      repairer_(host, writer_, placement_, term_.epoch,
                [this] {
                  has_new_copies_ = true;
                  commit_next();
                }),
      feed_(host,
            {term_.epoch, term_.leads,
             [this](LogPosition end) { return head_between(head().start(), end, writer_.files()); },
             [this] { commit_next(); }},
            head(), limits.feed_bytes) {
  calls_.after(0, [this] { look(); });
}

void LogAppender::look() {
  if (has_ended_) return;
  writer_.drop_before(head().start());
  repairer_.look();
  feed_.look();
  commit_next();
  calls_.after(kLookGapUs, [this] { look(); });
}

void LogAppender::post(LogPost post, Done done) {
  PostContent content;
  try {
    content = decode_post(post.body);
  } catch (const Error& error) {
    return done({.error = error, .may_be_stored = true});
  }
  const size_t bytes = post.body.size() + content.lines.size() + content.tombstones.size();
  const PostSummary summary = PostSummary::of(post.id, content);
  if (const std::optional<PostVerdict> verdict = judge_at_once(post, summary, bytes)) return done(*verdict);
  Pending*& pending = pending_by_id_[post.id];
  if (pending == nullptr) {
    pending = &pending_.emplace_back(summary, std::move(post.body), std::move(content),
                                     bytes + kPendingOverheadBytes);
    pending_bytes_ += pending->bytes;
  }
  pending->callers.push_back(std::move(done));
  write_next();
}

// Its id is looked for before anything else can refuse it, so a refusal speaks for earlier leaders too.
std::optional<PostVerdict> LogAppender::judge_at_once(const LogPost& post, const PostSummary& summary,
                                                      size_t bytes) const {
  if (const auto known = ledger_.find(post.id))
    return known->digest == summary.digest ? PostVerdict{known->position} : refusal_of_twin();
  if (has_ended_ || post.epoch != term_.epoch) return refusal(Fault::kStale, "the leader has changed", true);
  if (const auto pending = pending_by_id_.find(post.id); pending != pending_by_id_.end())
    return pending->second->summary.digest == summary.digest ? std::nullopt
                                                             : std::optional(refusal_of_twin());
  if (post.ticket < head().forgotten())
    return refusal(Fault::kFailed, "this post was delayed for so long that it may be a repeat", true);
  if (!pending_.empty() && pending_bytes_ + bytes > limits_.waiting_bytes)
    return refusal(Fault::kUnreachable, "too many posts are waiting: try again later");
  if (ledger_.ids() + pending_.size() >= limits_.ids)
    return refusal(Fault::kUnreachable, "the ids of recent posts fill their room: post more lines at a time");
  if (writer_.end() - head().start() >= limits_.log_bytes || writer_.files().size() >= limits_.files)
    return refusal(Fault::kUnreachable,
                   "the log is full until earlier posts have been merged into their tables");
  return std::nullopt;
}

void LogAppender::write_next() {
  if (has_ended_ || writer_.is_busy() || written_ == pending_.size()) return;
  std::string frames;
  LogPosition position = writer_.end();
  size_t posts = 0;
  for (size_t bytes = 0; written_ + posts < pending_.size() && bytes < limits_.group_bytes; ++posts) {
    Pending& post = pending_[written_ + posts];
    post.summary.start = position;
    post.summary.position = position = append_frame(frames, term_.epoch, position, post.body);
    bytes += post.bytes;
  }
  writer_.write(std::move(frames),
                [=, this](const std::optional<Error>& error) { on_written(posts, error); });
}

void LogAppender::on_written(size_t posts, const std::optional<Error>& error) {
  if (has_ended_) return;
  if (error) {
    // What lies in the file is beyond every end that can be committed. Later posts would fare no better.
    for (const Pending& post : take(written_, pending_.size() - written_))
      for (const Done& done : post.callers) done({.error = error});
    return;
  }
  std::vector<LogFeed::Published> group;
  for (; posts > 0; --posts, ++written_)
    group.push_back({pending_[written_].summary.position, &pending_[written_].content});
  invariant(group.back().position == writer_.end(), "a group is written whole");
  feed_.publish(group);
  commit_next();
  write_next();
}

void LogAppender::commit_next() {
  if (has_ended_ || is_committing_) return;
  const int64_t now_ms = calls_.now_us() / 1000;
  std::vector<PostSummary> posts;
  while (posts.size() < written_ && pending_[posts.size()].summary.position <= feed_.cleared())
    posts.push_back(pending_[posts.size()].summary);
  if (posts.empty() && trims_.empty() && !has_new_copies_ && !ledger_.has_old_ids(now_ms)) return;
  is_committing_ = true;
  committing_ = posts.size();
  has_new_copies_ = false;
  const RecordMap changes = ledger_.propose(posts, std::exchange(trims_, {}), writer_.files(), now_ms);
  term_.write(changes, calls_.while_alive([this, changes](bool is_confirmed) {
    if (has_ended_) return;
    is_confirmed ? on_committed(changes, committing_) : end_term();
  }));
}

void LogAppender::on_committed(const RecordMap& changes, size_t posts) {
  ledger_.apply(changes);
  const std::vector<Pending> committed = take(0, posts);
  written_ -= posts;
  committing_ = 0;
  is_committing_ = false;
  feed_.note_commit(head());
  commit_next();
  for (const Pending& post : committed) {
    invariant(post.summary.position <= head().end(), "only what is committed is confirmed");
    for (const Done& done : post.callers) done({post.summary.position});
  }
}

// From either end, so that the others stay where they are. Callers may then post again from their callbacks.
std::vector<LogAppender::Pending> LogAppender::take(size_t first, size_t count) {
  invariant(first == 0 || first + count == pending_.size(), "posts leave at an end");
  const auto begin = pending_.begin() + static_cast<ptrdiff_t>(first);
  const auto end = begin + static_cast<ptrdiff_t>(count);
  std::vector<Pending> taken(std::make_move_iterator(begin), std::make_move_iterator(end));
  pending_.erase(begin, end);
  for (const Pending& post : taken) {
    pending_by_id_.erase(post.summary.id);
    pending_bytes_ -= post.bytes;
  }
  return taken;
}

wal::Reply LogAppender::answer(NodeId node, const wal::Question& question) {
  if (has_ended_) return failed_reply(Error(Fault::kStale, "this node no longer leads"));
  return feed_.answer(node, question);
}

void LogAppender::trim(uint64_t table, const wal::Sum& through, bool forgets_table) {
  LogLedger::Trim& trim = trims_[table];
  if (through.position() >= trim.through.position()) trim = {through, forgets_table};
  commit_next();
}

void LogAppender::end_term() {
  has_ended_ = true;
  size_t in_doubt = std::exchange(committing_, 0);
  written_ = 0;
  for (const Pending& post : take(0, pending_.size())) {
    const PostVerdict verdict = refusal(Fault::kStale, "the leader has changed", in_doubt > 0);
    in_doubt -= in_doubt > 0 ? 1 : 0;
    for (const Done& done : post.callers) done(verdict);
  }
}

}  // namespace prefixsort
