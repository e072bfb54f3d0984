#pragma once

#include <thread>

#include "client/cluster_client.h"
#include "strings/entry.h"

namespace prefixsort {

// A post's id and ticket, for as long as its request lasts. The leader forgets ids after ten minutes, so a
// request id is looked up before any line is read, and again and again from then on. Each look that finds
// nothing renews the ticket. See leader/jobs/append_log.h.
class OpenPost {
 public:
  static constexpr int64_t kLookEveryMs = 60'000;

  // The request id may be empty. `began_ms` is no later than when its writer began it, by `steady_ms`.
  OpenPost(ClusterClient& client, const std::string& table, const std::string& request_id,
           int64_t patience_ms, int64_t began_ms);

  // Whether its id was taken from the start, so that its lines need only be compared.
  bool is_repeat() const { return is_repeat_; }
  // From then on, its owner does the looking.
  void set_lines(const Totals& lines);
  // Call it after that, if a second post of the same lines to this table would change nothing.
  void make_idempotent(const std::string& table);
  // As `version_with`.
  uint64_t look_up(const AskOptions& options);
  const pb::Post& message() const { return post_; }

 private:
  void look_first(int64_t patience_ms, int64_t began_ms);
  pb::PostStates find(const AskOptions& options) const;
  void refresh(const AskOptions& options);
  void keep_looking(const std::stop_token& stop);

  ClusterClient& client_;
  pb::Post post_;
  pb::PostStates::State state_;    // the first that was not empty
  pb::PostStates::State overdue_;  // of an id that may be used anew, but only for other lines
  bool is_repeat_ = false;
  std::jthread looking_;
};

pb::PostStates find_posts(ClusterClient& client, const pb::Posts& posts, const AskOptions& options = {});
// The version that has the post, or 0 if none has yet. Throws if it can never be committed.
uint64_t version_with(ClusterClient& client, const pb::PostStates::State& state);
// Waits a second at most.
pb::JobView watch_verdict(ClusterClient& client, uint64_t job, AskOptions options = {});

}  // namespace prefixsort
