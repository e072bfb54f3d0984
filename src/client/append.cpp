#include "client/append.h"

#include <thread>

#include "base/clock.h"
#include "base/disk_call.h"
#include "base/duration.h"
#include "base/haste.h"
#include "client/job_spec.h"
#include "client/jobs.h"

namespace prefixsort {
namespace {

constexpr int64_t kLeastAskMs = 1'000;

uint64_t version_of(const pb::JobRecord& ended) {
  if (ended.state() == pb::JOB_COMMITTED) return ended.version();
  if (static_cast<Fault>(ended.fault()) == Fault::kTaken) throw Error(Fault::kTaken, ended.error());
  fail(Fault::kFailed, "its merge failed: {}", ended.error());
}

// A post whose lines have been read, on its way to a verdict.
class Posting {
 public:
  Posting(ClusterClient& client, const AppendRequest& request, OpenPost& post, const Totals& lines)
      : client_(client), request_(request), post_(post) {
    post.set_lines(lines);
    if (request.unique && request.request_id.empty()) post.make_idempotent(request.table);
  }

  uint64_t look_up() {
    const uint64_t version = post_.look_up(asking());
    if (version == 0) request_.check_first();
    return version;
  }

  uint64_t send(std::string lines) try {
    using namespace std::chrono_literals;
    pb::Request call = message();
    call.mutable_append()->set_lines(std::move(lines));
    for (auto pause = 50ms;; pause = std::min(2 * pause, 2000ms)) {
      if (const uint64_t version = look_up(); version != 0) return version;
      const std::optional<pb::AppendReply> reply = offer(call);
      if (reply && reply->version() != 0) return reply->version();
      if (reply && (!request_.waits_for_room || is_late()))
        fail(Fault::kFailed,
             "too many appends are waiting, perhaps for a job on their table; try again later");
      std::this_thread::sleep_for(pause);
    }
  } catch (const Error& error) {
    explain(error);
  }

  uint64_t submit(Upload& upload) try {
    try {
      if (look_up() != 0) fail(Fault::kTaken, "another request has committed its lines");
      pb::Posts posts;
      *posts.add_posts() = post_.message();
      upload.set_posts(posts);
      unanswered_ = 1;
      return await_job(upload.submit());
    } catch (const Error& error) {
      if (error.fault() == Fault::kUnreachable) throw;
      unanswered_ = 0;
      fail_load(client_, upload.job(), error);
      const uint64_t version = look_up();
      if (version == 0 && error.fault() == Fault::kConflict) fail(Fault::kFailed, "{}", error.what());
      if (version == 0) throw;
      return version;
    }
  } catch (const Error& error) {
    explain(error);
  }

 private:
  bool is_late() const { return steady_ms() >= end_ms_; }
  AskOptions asking() const {
    return {.patience_ms = std::max(end_ms_ - steady_ms(), kLeastAskMs), .check = request_.check};
  }

  pb::Request message() const {
    pb::Request call;
    call.mutable_append()->set_table(request_.table);
    call.mutable_append()->set_unique(request_.unique);
    *call.mutable_append()->mutable_post() = post_.message();
    return call;
  }

  // Nothing if it is time for another look.
  std::optional<pb::AppendReply> offer(pb::Request& call) try {
    // The leader gathers messages on all connections at once, so it is sent a long one only if it has room.
    constexpr size_t kMostUnaskedBytes = 32 << 10;
    AskOptions options = asking();
    options.patience_ms = std::min(options.patience_ms, hastened(OpenPost::kLookEveryMs));
    if (const size_t bytes = call.append().lines().size(); bytes > kMostUnaskedBytes) {
      pb::Request wish = message();
      wish.mutable_append()->set_wanted_bytes(bytes);
      if (auto reply = client_.ask<pb::AppendReply>(wish, options); !reply.has_room()) return reply;
    }
    *call.mutable_append()->mutable_post() = post_.message();
    options.unanswered = &unanswered_;
    return client_.ask<pb::AppendReply>(call, options);
  } catch (const Error& error) {
    if (error.fault() == Fault::kConflict && is_late()) fail(Fault::kFailed, "{}", error.what());
    if ((error.fault() != Fault::kUnreachable && error.fault() != Fault::kConflict) || is_late()) throw;
    return std::nullopt;
  }

  // A merge that is at work may finish late, or one that takes longer than the patience could never commit.
  uint64_t await_job(uint64_t job) {
    for (;;) {
      const pb::JobView view =
          watch_verdict(client_, job, {.patience_ms = std::max(asking().patience_ms, kClientPatienceMs)});
      if (has_ended(view)) return version_of(view.record());
      try {
        request_.check();
        if (is_late() && view.phase().starts_with("waiting")) {
          fail(Fault::kFailed, "nothing was appended: after {} it was still {}; try again later",
               format_duration(request_.patience_ms), view.phase());
        }
      } catch (const std::exception&) {
        const pb::JobRecord ended = cancel_job(client_, job).record();
        if (ended.state() != pb::JOB_COMMITTED) throw;
        return ended.version();
      }
      if (const uint64_t version = post_.look_up({}); version != 0) return version;
    }
  }

  // A refusal by one leader says nothing of a copy that another has not answered.
  [[noreturn]] void explain(const Error& error) const {
    if (unanswered_ == 0 || error.fault() == Fault::kTaken) throw error;
    fail(
        Fault::kUnreachable,
        "the append is not confirmed, but may yet take effect, so repeat it with the same request id. It may "
        "be waiting for a job on table {}, or else {}",
        request_.table, error.what());
  }

  ClusterClient& client_;
  const AppendRequest& request_;
  OpenPost& post_;
  int64_t end_ms_ = steady_ms() + request_.patience_ms;
  int unanswered_ = 0;
};

Appended compare_repeat(ClusterClient& client, const AppendRequest& request, OpenPost& post,
                        const LineBatches& batches) {
  Totals totals;
  for (std::string lines; !(lines = batches()).empty();) totals += totals_of(lines);
  return {totals.keys, Posting(client, request, post, totals).look_up()};
}

Appended post_large(ClusterClient& client, const AppendRequest& request, OpenPost& post, LineBatches batches,
                    const UploadOptions& options) {
  if (options.runs_on_node && hang_watch().hangs(Storage::kOwn))
    fail(Fault::kDisk, "this node's disk hangs; send it to another node");
  find_posts(client, {}, {.patience_ms = request.patience_ms});  // waits for a leader
  pb::JobSpec spec = append_spec(request.table, request.unique);
  spec.set_patience_ms(std::max<uint64_t>(spec.patience_ms(), request.patience_ms));
  Upload upload(client, spec, nullptr, options);
  upload.store_lines(std::exchange(batches, {}), options);
  request.stored();
  return {upload.totals().keys, Posting(client, request, post, upload.totals()).submit(upload)};
}

}  // namespace

LineBatches read_batches(InputPieces pieces, const LineReaderOptions& options) {
  constexpr size_t kCapacity = kMaxKeyBytes + 1;
  return [reader = std::make_shared<LineReader>(std::move(pieces), options)] {
    const auto buffer = std::make_unique_for_overwrite<std::array<char, kCapacity>>();
    return std::string(buffer->data(), reader->read(buffer->data(), kCapacity));
  };
}

Appended append_lines(ClusterClient& client, const AppendRequest& request, OpenPost& post,
                      LineBatches batches, const UploadOptions& options) {
  if (post.is_repeat()) return compare_repeat(client, request, post, batches);
  std::string start;
  while (start.size() <= kMostSmallPostBytes) {
    const std::string lines = batches();
    if (lines.empty()) {
      const Totals totals = totals_of(start);
      return {totals.keys, Posting(client, request, post, totals).send(std::move(start))};
    }
    start += lines;
  }
  auto all = [start = std::move(start), rest = std::move(batches)]() mutable {
    return start.empty() ? rest() : std::exchange(start, {});
  };
  return post_large(client, request, post, std::move(all), options);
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

uint64_t await_commit(ClusterClient& client, uint64_t job) {
  for (;;)
    if (const pb::JobView view = watch_verdict(client, job); has_ended(view))
      return version_of(view.record());
}

}  // namespace prefixsort
