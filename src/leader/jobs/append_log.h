#pragma once

#include <deque>
#include <unordered_map>

#include "leader/env.h"
#include "leader/records.h"

namespace prefixsort {

// The ids of the posts that were committed lately, so that none is committed twice. Each commit of an append
// writes the record appended/N, with N counted over all tables.
//
// A post's *ticket* is what N was when it was first sent. If any record since then has been dropped, the post
// may have been in it, and is refused. So no clock decides whether a resent post is doubled.
class AppendLog {
 public:
  static constexpr int64_t kKeptMs = 600'000;

  AppendLog(LeaderEnv& host, Records& records);

  uint64_t ticket();
  pb::PostStates find(const pb::Posts& posts);
  // Throws kTaken unless all of them may be committed.
  void check(const pb::Posts& posts);
  // Throws if more ids would take the memory that other work needs.
  void check_room();
  // Adds the record of these posts to their commit.
  void add(const pb::JobRecord& job, Records::Change& change);
  void drop_old();

 private:
  pb::AppendRecord record(uint64_t number) const;
  void catch_up();

  LeaderEnv& host_;
  Records& records_;
  uint64_t first_ = 0;
  std::deque<int64_t> seen_ms_;                     // by this leader, for each record from `first_` on
  std::unordered_map<uint64_t, uint64_t> numbers_;  // by post
};

}  // namespace prefixsort
