#pragma once

#include <deque>
#include <optional>
#include <unordered_map>

#include "leader/env.h"
#include "leader/records.h"

namespace prefixsort {

// The ids of the posts that were committed lately, so that none is committed twice. Each commit of an append
// writes the record appended/N, with N counted over all tables.
//
// A post's *ticket* is what N was when its writer last looked for it. If any record since then has been
// dropped, the post may have been in it, and is refused. So no clock decides whether a resent post is
// doubled. Once its job is accepted it needs no ticket, since the queue ends that job as soon as another
// commits the post.
//
// An *idempotent* post has no request id, so its writer's retry has another id. It counts as committed by any
// post of the same lines since its ticket. A retry may also have more lines or fewer, so such a post is
// *overtaken* if, since its ticket, its table has had an append and then the start of anything that can
// remove lines. It must then be sent anew, by a node that has seen after its new ticket that the writer still
// waits. So a first try that was delayed cannot undo a removal that followed its retry.
//
// The first look has no ticket, and may itself have been delayed. So it is told how long it may have taken,
// and ids are kept for up to twice their time.
//
// Records age by a clock that runs only while a node leads. Each leader sets it going from the latest record.
class AppendLog {
 public:
  static constexpr int64_t kKeptMs = 600'000;
  // How much longer they are kept however full the log is. It outlasts an election.
  static constexpr int64_t kLeastSpareMs = 20'000;

  AppendLog(LeaderEnv& host, Records& records);

  uint64_t ticket();
  pb::PostStates find(const pb::Posts& posts);
  bool has_any(const pb::Posts& posts);
  // Throws kTaken unless all of them may be committed.
  void check(const pb::Posts& posts);
  // Throws kConflict if one is overtaken.
  void check_order(const std::string& table, const pb::Posts& posts) const;
  void note_removal(const std::string& table);
  // Throws if more ids would take the memory that other work needs.
  void check_room();
  // Adds the record of these posts to their commit.
  void add(const pb::JobRecord& job, Records::Change& change);
  void drop_old();

 private:
  pb::AppendRecord record(uint64_t number) const;
  std::unordered_map<uint64_t, uint64_t> find_twins(const pb::Posts& posts);
  void catch_up();
  std::optional<uint64_t> number_of(const pb::Post& post) const;
  int64_t spare_ms() const;
  double fullness() const;
  int64_t now_ms() const { return host_.steady_ms() - zero_ms_; }

  LeaderEnv& host_;
  Records& records_;
  uint64_t first_ = 0;
  int64_t zero_ms_ = 0;                // of the log's clock, by the host's
  int64_t stored_ms_ = 0;              // the latest time that the records have
  std::optional<int64_t> dropped_ms_;  // when the last record with ids that is gone was committed
  std::deque<int64_t> committed_ms_;   // of each record from `first_` on
  std::unordered_map<uint64_t, uint64_t> numbers_;  // by post
  struct Tickets {
    uint64_t after_append = 0;
    uint64_t least = 0;  // of a post that is not overtaken
  };
  std::unordered_map<std::string, Tickets> tables_;  // those that the records name
};

}  // namespace prefixsort
