#pragma once

#include <deque>
#include <list>
#include <map>
#include <set>

#include "job/copies/copy_checks.h"
#include "job/scheduling/coverage.h"
#include "job/scheduling/early_mirror.h"
#include "job/scheduling/owner_pace.h"
#include "job/scheduling/safety.h"

namespace prefixsort {

// Hands ranges to owners on demand, races the slow ones, and has each finished range made safe.
class Scheduler {
 public:
  Scheduler(JobSetting& job, const pb::Plan& plan);

  // Prices the ranges by these sources. Attempts that a new leader takes over need that too.
  void set_sources(const SourceSet& source_set);
  // Takes on the plan as it is now, with `JobSetting::pieces`.
  void split_ranges();
  // Without a source set, only what is finished already is seen to.
  void advance(const SourceSet* source_set);
  // Waits for an attempt that an earlier command has started.
  void resume(const OwnedAttempt& found);
  // Stops its own attempts if it may own none. Others go on without it, or if not `keeps`, stop if they need
  // it.
  void stop_waiting_for(NodeId origin, bool keeps);
  // An owner has run out of allowance. Returns how much more it gets.
  uint64_t extend(const pb::AskFunds& ask);
  // Why no range can move just now, or nothing if some can.
  std::string obstacle() const;
  // The last node whose disk has kept it from serving a slice, or kNoNode.
  NodeId full_origin() const { return full_origin_; }
  void stop_attempts();
  // Those that were finished, but cannot be had back without the nodes that are down, and these.
  Ids lost_ranges(const std::set<NodeId>& doubted) const;

  // Those that are under way on these nodes, or on nodes that are down.
  Ids open_ranges(const std::set<NodeId>& doubted) const;

  bool has_pending() const { return !pending_.empty() || !pending_updates_.empty(); }
  bool needs_source_set() const;
  bool all_safe() const { return safe_ranges_ == ranges_.size() && unchecked_.empty(); }
  // The sources that the commit waits for.
  size_t unsynced_sources() const;
  Ids winners() const;  // for each range of the plan; 0 for a gap
  // For each range whose keys have not changed, the base's segment, which the new version shares.
  std::map<uint32_t, pb::FileName> shared_segments() const;
  const KeyList& splitters() const { return splitters_; }
  bool busy(NodeId node) const { return node < load_.size() && load_[node] > 0; }
  uint32_t kept_ranges() const;  // whose winner an earlier leader started
  double share_done() const { return static_cast<double>(safe_weight_) / static_cast<double>(total_weight_); }
  uint32_t races() const { return races_; }
  const OwnerPace& pace() const { return pace_; }

 private:
  struct Work {
    uint32_t range = 0;
    uint64_t attempt = 0;
    NodeId node = kNoNode;
    int64_t started_ms = 0;
    bool is_attempt = false;  // so it holds a slot
    bool called_off = false;
    bool protects = false;
    bool updates = false;
    bool starved = false;       // it waits for more allowance
    bool follows = false;       // the sources
    uint64_t sources_mark = 0;  // of those that it has been given, if that is known
    uint64_t weight = 0;
  };
  struct Range {
    uint64_t weight = 1;
    uint32_t turn = 0;        // its place in the queue
    uint64_t winner = 0;      // an attempt that is safe now
    std::vector<Work*> work;  // the oldest first
    unsigned failures = 0;
    NodeId failed_on = kNoNode;  // of its base's holders, the other then goes first
    bool failed_on_disk = false;
    bool protects_by_copy =
        false;  // a disk has refused its recovery file, and a copy needs no room at the owner
    unsigned races = 0;
    NodeId home = kNoNode;  // has read most of its keys, and has room to own it
    bool updates = false;   // a holder of its base makes a delta; otherwise any owner sorts it anew
    bool by_heads = false;  // see scheduler_updates.cpp
    std::optional<Base::Overlap> base;
    bool is_gap = false;
    bool is_dropped = false;
    bool is_safe = false;
    unsigned failed_recoveries = 0;
    int64_t recovery_due_ms = 0;
    pb::Spending moved;  // the furthest that any of its attempts is known or likely to have got
  };

  void review(uint32_t number);
  void set_safe(Range& range, bool safe);
  void recover(bool has_source_set);
  bool secure(uint32_t number, uint64_t attempt, const Assessment& state);
  void call_off(Work& work);
  Work& start(NodeCommand command, uint32_t number, uint64_t attempt);
  bool is_blameless(const Work& work, const Error& error, NodeId culprit) const;
  void settle(const Work& work, const Outcome& outcome);
  // Returns false if the budget cannot pay.
  bool start_attempt(uint32_t number, NodeId owner, const SourceSet& source_set);
  unsigned update_slots(const SourceSet& source_set) const;
  std::vector<std::pair<double, uint32_t>> last_ranges() const;
  void race(const SourceSet& source_set);

  // See scheduler_owners.cpp.
  void order_ranges();
  void take_homes();
  bool waits_for_home(uint32_t number) const;
  void hand_out_at_home(const std::vector<NodeId>& nodes, const SourceSet& source_set, unsigned slots);
  double fair_share() const;
  void hand_out(const SourceSet& source_set);
  std::vector<NodeId> owners(unsigned slots) const;
  NodeId choose_recovery_target(uint32_t number, NodeId owner);
  bool may_own(NodeId node) const;
  bool holds_up_others(NodeId node) const;
  bool is_in_time(NodeId node, uint64_t weight) const;
  unsigned slots_taken(NodeId node) const;

  // See scheduler_sources.cpp.
  bool is_final(const SourceSet& source_set) const;
  bool may_begin_without_all() const;
  void tell_owners(const SourceSet& source_set);

  // See scheduler_updates.cpp.
  void hand_out_updates(const SourceSet& source_set);
  void list_updates();
  void update_by_heads(uint32_t number);
  const std::vector<NodeId>& base_holders(uint32_t number) const;
  NodeId heir_of(NodeId holder, uint32_t number) const;
  NodeId base_partner(uint32_t number, NodeId owner) const;
  bool is_leaving_partner(NodeId node, uint32_t number, NodeId owner) const;
  bool has_leaving_partner(uint32_t number, uint64_t attempt) const;
  bool is_unchanged(uint32_t number, uint64_t attempt) const;
  void check_base(uint32_t number);
  bool base_needs_review() const;
  void start_checks();
  void review_gap(uint32_t number);
  std::vector<uint32_t> ranges_kept_by(uint32_t gap) const;
  void fail_if_base_is_lost(uint32_t base_range);
  bool awaits_base_copy(const Range& range);
  NodeId delta_target(uint32_t number, NodeId owner);
  void fail_if_base_has_no_room();
  bool may_spend_on_update(uint64_t bytes) const;
  std::optional<pb::Funds> reserve_update(uint64_t attempt, uint32_t number, const SourceSet& source_set);
  void add_base(uint32_t number, NodeId owner, pb::RunRange& run) const;

  JobSetting& job_;
  const pb::Plan& plan_;
  SafetyJudge judge_;
  KeyList splitters_;
  uint64_t total_weight_;
  // The source set, as it was last priced.
  struct Priced {
    Ids sources;
    uint64_t missing = 0;
    uint64_t credit = 0;
  };
  std::optional<Priced> priced_;
  Coverage coverage_{{}, splitters_};
  std::optional<uint64_t> paid_slices_;  // the surplus has had room for so many
  uint64_t sources_mark_ = 0;            // tells one source set from another
  uint64_t set_mark_ = 0;                // the part of that which is for its members
  bool has_news_ = false;                // for some owner
  int64_t next_news_ms_ = 0;
  OwnerPace pace_{job_};
  bool mirror_first_;
  std::optional<EarlyMirror> early_mirror_;
  std::vector<Range> ranges_;
  bool unpaid_ = false;          // a pending range has had to wait for the budget in this turn
  std::vector<uint32_t> queue_;  // ranges, largest first
  int64_t within_share_ms_ = 0;  // when a range last went to a node that had room for it
  double fair_share_ = 0;
  int64_t next_share_ms_ = 0;                   // when that is worked out again
  std::set<uint32_t> pending_;                  // places in the queue
  std::set<uint32_t> pending_updates_;          // likewise
  std::vector<std::vector<uint32_t>> at_home_;  // by node, its ranges in the order of the queue
  struct Held {
    std::deque<uint32_t> first;  // places of the pending updates that this node is the best holder for
    std::deque<std::pair<uint32_t, NodeId>> second;  // and of those that it can take over from that node
  };
  std::vector<Held> held_;  // by node
  int64_t next_listing_ms_ = 0;
  uint64_t base_keys_ = 0;
  unsigned stalls_ = 0;        // of updates, for want of bytes
  bool base_is_away_ = false;  // a pending range has had to wait for a holder in this turn
  std::set<uint32_t> gaps_away_;
  NodeId full_origin_ = kNoNode;
  NodeId unable_holder_ = kNoNode;  // or for a copy, since this one's disk has failed it
  int64_t began_ms_ = job_.now_ms();
  CopyChecks checks_{job_.world, job_.record.spec().merge()};
  std::set<uint32_t> unchecked_;  // ranges that rest on copies of the base which have yet to be read
  std::set<uint32_t> to_review_;
  std::map<uint32_t, std::pair<uint64_t, Assessment>> rebuildable_;  // with the attempt; neither way started
  std::list<Work> work_;                                             // the oldest first
  std::vector<OwnedAttempt> unheard_;                                // attempts whose owners went down
  std::vector<uint64_t> received_;                                   // by node, in weights
  std::map<NodeId, uint64_t> from_homes_;  // the weight of such ranges' recovery files
  std::vector<unsigned> load_;             // by node
  std::tuple<uint64_t, uint64_t, bool, bool> reviewed_versions_;
  uint64_t reviewed_base_version_ = 0;
  int64_t next_base_review_ms_ = 0;
  int64_t unsafe_ms_ = job_.now_ms();  // when some range last was
  bool awaits_input_ = false;          // so the job cannot end before a node returns
  size_t safe_ranges_ = 0;
  uint64_t safe_weight_ = 0;
  uint64_t last_attempt_ = 0;

  uint32_t races_ = 0;
  int64_t next_race_ms_ = 0;
};

}  // namespace prefixsort
