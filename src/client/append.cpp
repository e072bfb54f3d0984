#include "client/append.h"

#include <deque>
#include <thread>

#include "base/checksum.h"
#include "base/clock.h"
#include "client/job_spec.h"
#include "client/jobs.h"

namespace prefixsort {
namespace {

pb::JobRecord await_verdict(ClusterClient& client, uint64_t job) {
  constexpr uint32_t kHoldMs = 1'000;
  pb::Request request;
  request.mutable_watch_job()->set_job(job);
  request.mutable_watch_job()->set_wait_ms(kHoldMs);
  request.mutable_watch_job()->set_verdict_only(true);
  for (;;) {
    if (const auto view = client.ask<pb::JobView>(request, {.hold_ms = kHoldMs}); has_ended(view))
      return view.record();
  }
}

pb::Post new_post(ClusterClient& client, const AppendRequest& request, const Totals& lines) {
  pb::Post post;
  post.set_id(request.request_id.empty() ? random_id()
                                         : checksum(request.request_id, checksum(request.table)));
  post.set_digest(lines.digest + lines.bytes);
  post.set_ticket(find_posts(client, {}).ticket());
  return post;
}

Appended post_small(ClusterClient& client, const AppendRequest& request, std::string lines) {
  using namespace std::chrono_literals;
  const Totals totals = totals_of(lines);
  pb::Request call;
  pb::Append& append = *call.mutable_append();
  append.set_table(request.table);
  append.set_unique(request.unique);
  append.set_lines(std::move(lines));
  *append.mutable_post() = new_post(client, request, totals);
  const int64_t end_ms = steady_ms() + request.patience_ms;
  for (auto pause = 50ms;; pause = std::min(2 * pause, 2000ms)) {
    const uint64_t version =
        client.ask<pb::AppendReply>(call, {.patience_ms = request.patience_ms}).version();
    if (version != 0) return {totals.keys, version};
    if (!request.waits_for_room || steady_ms() >= end_ms) {
      fail(Fault::kFailed, "too many appends are waiting, perhaps for a job on their table; try again later");
    }
    std::this_thread::sleep_for(pause);
  }
}

Appended post_large(ClusterClient& client, const AppendRequest& request, const LineBatches& batches,
                    const UploadOptions& options) {
  Upload upload(client, append_spec(request.table, request.unique), nullptr, options);
  upload.store_lines(batches, options);
  pb::Posts posts;
  *posts.add_posts() = new_post(client, request, upload.totals());
  try {
    return {upload.totals().keys, commit_append(client, upload, posts)};
  } catch (const Error&) {
    const uint64_t version = version_with(client, find_posts(client, posts).states(0));
    if (version == 0) throw;
    return {upload.totals().keys, version};
  }
}

}  // namespace

LineBatches read_batches(InputPieces pieces, const LineReaderOptions& options) {
  constexpr size_t kCapacity = kMaxKeyBytes + 1;
  return [reader = std::make_shared<LineReader>(std::move(pieces), options)] {
    const auto buffer = std::make_unique_for_overwrite<std::array<char, kCapacity>>();
    return std::string(buffer->data(), reader->read(buffer->data(), kCapacity));
  };
}

Appended append_lines(ClusterClient& client, const AppendRequest& request, const LineBatches& batches,
                      const UploadOptions& options) {
  JobRequest{.table = request.table, .request_id = request.request_id}.to_spec();  // checks both
  std::string start;
  bool has_ended = false;
  while (!has_ended && start.size() <= kMostSmallPostBytes) {
    const std::string lines = batches();
    has_ended = lines.empty();
    start += lines;
  }
  const LineBatches all = [&] { return start.empty() ? batches() : std::exchange(start, {}); };
  try {
    return has_ended ? post_small(client, request, std::move(start))
                     : post_large(client, request, all, options);
  } catch (const Error& error) {
    if (error.fault() != Fault::kUnreachable) throw;
    fail(
        Fault::kUnreachable,
        "the append is not confirmed, but may yet take effect, so repeat it with the same request id. It may "
        "be waiting for a job on table {}, or else {}",
        request.table, error.what());
  }
}

pb::JobSpec append_spec(const std::string& table, bool unique) {
  const JobRequest request{.table = table,
                           .mirror = "before-commit",
                           .patience = "1m",
                           .priority = "high",
                           .merge = true,
                           .unique = unique};
  pb::JobSpec spec = request.to_spec();
  spec.mutable_append();
  return spec;
}

uint64_t commit_append(ClusterClient& client, Upload& upload, const pb::Posts& posts) {
  upload.set_posts(posts);
  return await_commit(client, upload.submit());
}

uint64_t await_commit(ClusterClient& client, uint64_t job) {
  const pb::JobRecord record = await_verdict(client, job);
  if (record.state() != pb::JOB_COMMITTED) fail(Fault::kFailed, "its merge failed: {}", record.error());
  return record.version();
}

pb::PostStates find_posts(ClusterClient& client, const pb::Posts& posts) {
  pb::Request request;
  *request.mutable_find_posts() = posts;
  auto states = client.ask<pb::PostStates>(request);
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
  if (state.is_too_late()) {
    fail(Fault::kFailed, "this append was delayed for longer than ids are kept, and may have taken effect");
  }
  try {
    // Only a job's verdict says that every reader sees its version.
    if (state.job() != 0) await_verdict(client, state.job());
  } catch (const Error& error) {
    if (error.fault() != Fault::kMissing) throw;
  }
  return state.version();
}

}  // namespace prefixsort
