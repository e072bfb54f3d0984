#include "log/holder/follower.h"

#include <algorithm>
#include <utility>

namespace prefixsort {
namespace {

constexpr int64_t kTickUs = 20'000;
constexpr int64_t kLeaderLateUs = 40'000;    // then the keepers are asked too
constexpr int64_t kKeepersLateUs = 200'000;  // then they are asked again
constexpr int64_t kLeaderRestUs = 200'000;
constexpr int64_t kPatienceUs = 5'000'000;
constexpr int64_t kInTouchUs = 5'000'000;  // so that a new leader feeds it, though nobody reads
constexpr int64_t kMostAhead = 8;

}  // namespace

LogFollower::LogFollower(LogHost& host, Cluster cluster, uint64_t id, LogSpans spans, LogPosition floor,
                         size_t max_bytes)
    : calls_(host),
      cluster_(std::move(cluster)),
      id_(id),
      spans_(std::move(spans)),
      lines_(floor, max_bytes),
      heard_us_(host.now_us() - kInTouchUs) {
  invariant(!spans_.empty(), "a follower has spans");
  calls_.after(0, [this] { keep_in_touch(); });
}

// ---- Reads ----

void LogFollower::await_span(wal::Span span, Done done) {
  reads_ahead_ = std::min(reads_ahead_ + 1, kMostAhead);
  Waiting read{.span = std::move(span), .done = std::move(done)};
  if (has_lease()) {
    read.horizon = heard_;
    wants_news_ |= !leader_asked_us_ && wants_lease() && lease_end_us_ - calls_.now_us() < kLogLeaseUs / 2;
  }
  begin(std::move(read));
}

bool LogFollower::wants_lease() const { return reads_ahead_ > kMostAhead / 2; }

void LogFollower::await_end(Done done) { begin({.done = std::move(done)}); }

void LogFollower::await_position(LogPosition committed, Done done) {
  begin({.horizon = committed, .is_named = true, .done = std::move(done)});
}

void LogFollower::begin(Waiting read) {
  read.number = ++reads_;
  read.deadline_us = calls_.now_us() + kPatienceUs;
  if (const std::optional<Ready> ready = judge(read)) {
    if (wants_news_) advance();
    return read.done(*ready);
  }
  waiting_.push_back(std::move(read));
  advance();
}

// The position that must be committed here before the read can go on, or 0.
LogPosition LogFollower::lacking(const Waiting& read) const {
  const LogPosition horizon = *read.horizon;
  if (horizon <= lines_.committed()) return 0;
  return read.span && horizon <= lines_.held() ? lines_.last_doubt_in(*read.span, horizon) : horizon;
}

std::optional<LogFollower::Ready> LogFollower::judge(const Waiting& read) const {
  if (read.horizon && lacking(read) == 0) return Ready{read.is_named ? *read.horizon : lines_.committed()};
  if (read.horizon > lines_.held() && lines_.is_full())
    return Ready{
        .error = Error(Fault::kDisk, "the lines that were posted since the last merge do not fit in memory")};
  if (calls_.now_us() < read.deadline_us) return std::nullopt;
  const char* cause = !read.horizon ? "neither the leader nor enough keepers say where the log ends"
                      : *read.horizon > lines_.held()
                          ? "no copy of the log's latest posts is in reach"
                          : "only a new leader can say whether the last posts stand";
  return Ready{.error = Error(Fault::kUnreachable, cause)};
}

// Starts whatever the waiting reads need, and then answers those that need nothing.
void LogFollower::advance() {
  std::vector<std::pair<Done, Ready>> answers;
  uint64_t last_unsure = 0;  // of the reads that a question may help
  LogPosition awaited = 0;
  std::erase_if(waiting_, [&](Waiting& read) {
    if (!read.horizon && read.span && has_lease()) read.horizon = heard_;
    if (std::optional<Ready> ready = judge(read)) {
      answers.emplace_back(std::move(read.done), std::move(*ready));
      return true;
    }
    if (!read.horizon || !is_reading_) last_unsure = read.number;
    if (const LogPosition lack = read.horizon ? lacking(read) : 0;
        lack != 0 && (awaited == 0 || lack < awaited))
      awaited = lack;
    return false;
  });
  catch_up();
  const int64_t now_us = calls_.now_us();
  if (leader_ != cluster_.leader()) turn_to(cluster_.leader());
  // The answer to a read of the log is followed by a question anyway.
  const bool is_due = wants_news_ || (!is_reading_ && awaited != 0 && awaited != awaited_);
  if (!leader_asked_us_ && now_us >= leader_rests_until_us_ && (is_due || last_unsure > leader_asked_for_))
    ask_leader(awaited);
  const bool is_leader_late =
      has_leader_failed_ || (leader_asked_us_ && now_us - *leader_asked_us_ >= kLeaderLateUs);
  const bool awaits_keepers = keepers_asked_us_ && now_us - *keepers_asked_us_ < kKeepersLateUs;
  if (is_leader_late && !awaits_keepers && !waiting_.empty() && waiting_.back().number > keepers_asked_for_)
    ask_keepers();
  if (!waiting_.empty() && !std::exchange(is_ticking_, true)) calls_.after(kTickUs, [this] { tick(); });
  for (const auto& [done, ready] : answers) done(ready);
}

// A read that has waited since the last tick has its questions asked again.
void LogFollower::tick() {
  is_ticking_ = false;
  if (!waiting_.empty() && waiting_.front().deadline_us - kPatienceUs + kTickUs <= calls_.now_us()) {
    leader_asked_for_ = keepers_asked_for_ = 0;
    awaited_ = 0;
  }
  advance();
}

void LogFollower::keep_in_touch() {
  calls_.after(kInTouchUs, [this] { keep_in_touch(); });
  wants_news_ |= calls_.now_us() - heard_us_ >= kInTouchUs;
  advance();
}

void LogFollower::drop_through(LogPosition committed) {
  lines_.drop_through(committed);
  advance();
}

// ---- What it learns ----

// Returns whether what a leader of this epoch has said still counts.
bool LogFollower::enter(uint64_t epoch) {
  if (epoch <= epoch_) return epoch == epoch_;
  epoch_ = epoch;
  lines_.drop_doubtful();
  heard_ = awaited_ = 0;
  lease_end_us_ = INT64_MIN;
  head_.Clear();
  reader_.reset();
  is_reading_ = false;
  leader_asked_for_ = keepers_asked_for_ = 0;
  return true;
}

bool LogFollower::learn(const wal::News& news) {
  if (!enter(news.epoch())) return false;
  heard_us_ = calls_.now_us();
  heard_ = std::max(heard_, news.through());
  reads_ahead_ = std::max(reads_ahead_ - static_cast<int64_t>(news.groups()), -kMostAhead);
  lines_.note_committed(news.committed());
  lines_.drop_through(news.start());
  lines_.add(news.after(), news.through(), news.lines());
  if (news.has_head() && news.head().end() >= head_.end()) head_ = news.head();
  return true;
}

// Any answer to a question that followed a read's beginning will do, so the read keeps the least.
void LogFollower::set_horizons(uint64_t last_read, LogPosition horizon) {
  for (Waiting& read : waiting_)
    if (read.number <= last_read && !read.is_named)
      read.horizon = std::min(read.horizon.value_or(horizon), horizon);
}

wal::Progress LogFollower::progress() const {
  wal::Progress progress;
  progress.set_epoch(epoch_);
  progress.set_committed(lines_.committed());
  progress.set_held(lines_.held());
  progress.set_heard(heard_);
  progress.set_is_full(lines_.is_full());
  return progress;
}

wal::Reply LogFollower::take(const wal::News& news) {
  if (news.follower() != id_ || !learn(news))
    return failed_reply(
        Error(Fault::kStale, "this news is for an earlier follower, or of an earlier leader"));
  wal::Reply reply;
  *reply.mutable_progress() = progress();
  advance();
  return reply;
}

// ---- What it asks ----

// A question to one that has died stays open for seconds, in which this follower would read the whole log.
void LogFollower::turn_to(NodeId leader) {
  leader_ = leader;
  to_leader_.emplace(calls_.host());
  leader_asked_us_.reset();
  leader_asked_for_ = 0;
  leader_rests_until_us_ = INT64_MIN;
}

void LogFollower::ask_leader(LogPosition awaited) {
  const int64_t asked_us = calls_.now_us();
  const auto note_failure = [this] {
    has_leader_failed_ = true;
    leader_rests_until_us_ = calls_.now_us() + kLeaderRestUs;
  };
  wants_news_ = false;
  if (leader_ == kNoNode) return note_failure();
  wal::Request request;
  wal::Question& question = *request.mutable_question();
  question.set_follower(id_);
  *question.mutable_progress() = progress();
  if (!is_subscribed_) *question.mutable_spans() = spans_;
  question.set_wants_lease(wants_lease());
  question.set_awaited(awaited_ = awaited);
  leader_asked_us_ = asked_us;
  leader_asked_for_ = reads_;
  to_leader_->call(leader_, std::move(request), [=, this, last_read = reads_](const wal::Reply& reply) {
    leader_asked_us_.reset();
    if (error_in(reply).fault() == Fault::kMissing && std::exchange(is_subscribed_, false)) {
      wants_news_ = true;
    } else if (has_failed(reply) || !learn(reply.news())) {
      note_failure();
    } else {
      is_subscribed_ = true;
      has_leader_failed_ = false;
      if (reply.news().grants_lease()) lease_end_us_ = asked_us + kLogLeaseUs;
      set_horizons(last_read, reply.news().horizon());
    }
    advance();
  });
}

// Each further answer may narrow the doubt, so all are heard, also those to an earlier question.
void LogFollower::ask_keepers() {
  keepers_asked_us_ = calls_.now_us();
  keepers_asked_for_ = reads_;
  const auto answers = std::make_shared<KeeperAnswers>();
  const auto hear = [=, this, asked_us = keepers_asked_us_, last_read = reads_](NodeId keeper,
                                                                                const std::string& answer) {
    if (keepers_asked_us_ != asked_us && (waiting_.empty() || waiting_.front().number > last_read)) return;
    if (!(*answers)[keeper].ParseFromString(answer)) answers->erase(keeper);
    const std::optional<AgreedEnd> end = agree_on_end(*answers);
    if (!end) return;
    if (keepers_asked_us_ == asked_us) keepers_asked_us_.reset();
    if (enter(end->epoch)) {
      lines_.note_committed(end->committed);
      lines_.drop_through(end->head.start());
      if (end->head.end() >= head_.end()) head_ = end->head;
      set_horizons(last_read, end->head.end());
    }
    advance();
  };
  cluster_.ask_keepers(calls_.while_alive(hear));
}

// Reads one piece of the log, if the head goes further than the lines. A failure waits for a newer head.
void LogFollower::catch_up() {
  if (is_reading_) return;
  const LogPosition from = lines_.held();
  if (from >= head_.end() || lines_.is_full()) return reader_.reset();
  const auto file = std::ranges::upper_bound(head_.files(), from, {}, &wal::File::end);
  invariant(file != head_.files().end() && file->start() <= from,
            "lines before the head's start were dropped");
  if (!reader_ || id_of(reader_->file()) != id_of(*file) || reader_->file().end() <= from) {
    wal::Read read;
    *read.mutable_file() = *file;
    *read.mutable_spans() = spans_;
    reader_.emplace(calls_.host(), std::move(read), id_);
  }
  is_reading_ = true;
  reader_->read(from, [=, this](const wal::Reply& reply) {
    is_reading_ = false;
    if (has_failed(reply)) {
      head_.Clear();
    } else {
      lines_.add(from, reply.through(), reply.piece());
      wants_news_ |= lines_.held() >= head_.end();
    }
    advance();
  });
}

}  // namespace prefixsort
