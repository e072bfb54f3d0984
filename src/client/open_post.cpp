#include "client/open_post.h"

#include "base/checksum.h"
#include "base/clock.h"
#include "base/haste.h"
#include "base/pause.h"
#include "client/job_spec.h"
#include "client/jobs.h"
#include "protocol/ids.h"

namespace prefixsort {

OpenPost::OpenPost(ClusterClient& client, const std::string& table, const std::string& request_id,
                   int64_t patience_ms, int64_t began_ms)
    : client_(client) {
  JobRequest{.table = table, .request_id = request_id}.to_spec();  // checks both
  post_.set_id(request_id.empty() ? random_id() : checksum(request_id, checksum(table)));
  post_.set_ticket(UINT64_MAX);  // all records are from before its first look
  if (request_id.empty()) return;
  look_first(patience_ms, began_ms);
  is_repeat_ = state_.version() != 0;
  if (!is_repeat_) looking_ = std::jthread(std::bind_front(&OpenPost::keep_looking, this));
}

pb::PostStates OpenPost::find(const AskOptions& options) const {
  pb::Posts posts;
  *posts.add_posts() = post_;
  return find_posts(client_, posts, options);
}

// The ten minutes count back from when the request began, however long it took to reach the leader.
void OpenPost::look_first(int64_t patience_ms, int64_t began_ms) {
  const pb::PostStates found = find({.patience_ms = patience_ms});
  const int64_t waited_ms = steady_ms() - began_ms;
  state_ = found.states(0);
  if (state_.version() == 0) state_.set_is_too_late(waited_ms > found.spare_ms());
  if (state_.overdue_ms() > waited_ms) overdue_ = std::exchange(state_, {});
  if (state_.ByteSizeLong() == 0) post_.set_ticket(found.ticket());
}

void OpenPost::refresh(const AskOptions& options) {
  if (state_.ByteSizeLong() > 0) return;
  const pb::PostStates found = find(options);
  state_ = found.states(0);
  if (state_.ByteSizeLong() == 0) post_.set_ticket(found.ticket());
}

void OpenPost::keep_looking(const std::stop_token& stop) {
  const auto check = [&] {
    if (stop.stop_requested()) fail(Fault::kCancelled, "the lines have been read");
  };
  while (pause_unless_stopped(stop, hastened(kLookEveryMs))) {
    try {
      refresh({.check = check});
    } catch (const Error&) {
      // The ticket stays as it was, so a later look can tell whether it has missed anything.
    }
  }
}

void OpenPost::set_lines(const Totals& lines) {
  looking_ = {};
  post_.set_digest(lines.digest + lines.bytes);
  if (state_.ByteSizeLong() == 0 && overdue_.digest() == post_.digest()) state_ = overdue_;
}

void OpenPost::make_idempotent(const std::string& table) {
  post_.set_is_idempotent(true);
  post_.set_digest(checksum(table, post_.digest()));
}

uint64_t OpenPost::look_up(const AskOptions& options) {
  refresh(options);
  state_.set_had_other_lines(state_.version() != 0 && state_.digest() != post_.digest());
  return version_with(client_, state_);
}

pb::PostStates find_posts(ClusterClient& client, const pb::Posts& posts, const AskOptions& options) {
  pb::Request request;
  *request.mutable_find_posts() = posts;
  auto states = client.ask<pb::PostStates>(request, options);
  if (states.states_size() != posts.posts_size()) fail(Fault::kCorrupt, "the leader left out some posts");
  return states;
}

uint64_t version_with(ClusterClient& client, const pb::PostStates::State& state) {
  if (state.had_other_lines()) {
    fail(Fault::kTaken,
         "nothing was done: an append with this request id had other lines; use another id if these are new");
  }
  if (state.is_discarded()) {
    fail(Fault::kTaken,
         "nothing was done: the append with this request id was discarded; use another id to add it again");
  }
  if (state.is_replaced()) {
    fail(Fault::kTaken,
         "nothing was done: the append with this request id made version {}, but the table has been replaced "
         "since, so its lines may have been kept or discarded; look for them before you send them as new",
         state.version());
  }
  if (state.is_too_late()) {
    fail(Fault::kFailed, "this append was delayed for longer than ids are kept, and may have taken effect");
  }
  try {
    // Only a job's verdict says that every reader sees its version.
    while (state.job() != 0 && !has_ended(watch_verdict(client, state.job()))) {
    }
  } catch (const Error& error) {
    if (error.fault() != Fault::kMissing) throw;
  }
  return state.version();
}

pb::JobView watch_verdict(ClusterClient& client, uint64_t job, AskOptions options) {
  options.hold_ms = 1'000;
  pb::Request request;
  request.mutable_watch_job()->set_job(job);
  request.mutable_watch_job()->set_wait_ms(static_cast<uint32_t>(options.hold_ms));
  request.mutable_watch_job()->set_verdict_only(true);
  return client.ask<pb::JobView>(request, options);
}

}  // namespace prefixsort
