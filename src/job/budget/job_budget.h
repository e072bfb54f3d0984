#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "job/budget/plan_budget.h"
#include "protocol/messages.pb.h"

namespace prefixsort {

// Keeps a job's sorting bytes within 2 D + 256 KiB a node: they are reserved here before they are sent, and
// settled afterwards. journal/byte-bound-proof.md has the argument.
//
// An attempt at a range is of one of two kinds. A *self-funded* one is paid by the prefixes of its own keys,
// whatever it costs, and a range has one at a time. A *prepaid* one spends only its allowance.
class JobBudget {
 public:
  // A leader that `inherited` the job has nothing to spend until its first audit.
  JobBudget(uint64_t nodes, bool inherited);

  void set_plan(const pb::Plan& plan);
  // Whether so many more ranges can be paid for, with these other bytes, and the attempts at the `split`
  // ones.
  bool can_split(const Ids& split, uint64_t more_ranges, uint64_t other_bytes) const;
  // Each range of the earlier plan has become so many of this one.
  void split(const pb::Plan& plan, const std::vector<uint32_t>& pieces);
  // `slices` has, for each range, how many of the sources it asks. It is empty while some are missing.
  void set_sources(const SourceSet& source_set, ClusterShape cluster, const std::vector<uint32_t>& slices);
  // A segment shows the range's part of D. It is income once the range has no self-funded attempt open.
  void prove(const pb::SegmentMetadata& metadata);
  // Others can read a node's input, so the job should be able to pay for going on without one.
  void plan_for_a_loss() { plans_for_loss_ = true; }
  // After a crash, the bound no longer applies.
  void lift() { lifted_ = true; }

  // For bytes outside any attempt. `pay` takes all or nothing; `charge` is for what the planner has priced.
  bool pay(uint64_t bytes);
  void charge(uint64_t bytes) { spent_bytes_ += static_cast<int64_t>(bytes); }

  // Each of these opens the attempt, or takes nothing. The first prefers a self-funded one.
  std::optional<pb::Funds> reserve(uint64_t attempt, uint32_t range, bool moves_base = false);
  std::optional<pb::Funds> reserve_prepaid(uint64_t attempt, uint32_t range, uint64_t allowance_bytes);
  // Adds to an open attempt's allowance.
  bool extend(uint64_t attempt, uint64_t bytes);
  // Without `spending`, nothing was heard of the attempt, and it stays open until the next audit.
  void settle(uint64_t attempt, const std::optional<pb::Spending>& spending);

  // Its owner is back. Returns false if an audit has dealt with it, or will.
  bool regain(uint64_t attempt);

  // An audit replaces prices by the nodes' own counts. What is reserved or settled meanwhile stays so.
  void begin_audit();
  // Returns those of the `running` attempts that it had lost track of, and has opened again. Counts take
  // bytes in flight and fixed costs twice, so unless the prices are `stale`, the lower of the two stands.
  std::set<uint64_t> end_audit(uint64_t sent_bytes, const std::vector<pb::RunningAttempt>& running,
                               bool stale);
  // The surplus is negative, perhaps only by such bytes in flight, or much of that is lost replies that were
  // priced at their worst. An audit would now meet no bytes in flight.
  bool needs_recount() const;
  // What an audit has seen of unfinished attempts soon says little.
  void forget_begun() { begun_.reset(); }
  bool audited() const { return audited_; }
  // Whether the attempt is paid for, or was when the latest audit began.
  bool knows(uint64_t attempt) const {
    return attempts_.contains(attempt) || attempts_at_audit_.contains(attempt) ||
           opened_since_audit_.contains(attempt);
  }

  // What is left even if every open range costs its worst. No self-funded attempt starts while it is
  // negative.
  int64_t surplus_bytes() const;
  int64_t spendable_bytes() const;
  // Whether all that is proven could be spent, but for the claims of self-funded attempts.
  bool is_tied_up() const { return self_funded_ > 0 && proven_bound_bytes() > spent_bytes_; }
  // For work that may prove needless. It leaves as much again for work that must be done.
  bool can_spare(uint64_t bytes) const { return 2 * static_cast<int64_t>(bytes) <= free_bytes(); }
  // For an update, which may have to be given up. If that left the surplus a byte short, no range could fund
  // itself.
  bool can_stake(uint64_t bytes) const;
  // Whether the job is likely to finish if all open attempts are stopped, the `lost` ranges are done again,
  // and that many sources replace one. The surplus must cover that, unless `may_overdraw`.
  bool can_restart(const Ids& lost, uint64_t new_sources, bool may_overdraw) const;
  // The same if they go on and drop only that share of their slices, and those at the `stopped` ranges end.
  // Together they have cost `most_bytes` at most.
  bool can_drop(double share, const Ids& stopped, uint64_t most_bytes, const Ids& lost,
                uint64_t new_sources) const;
  // Estimates of what an attempt costs, and of what it would with whole keys.
  uint64_t usual_bytes(uint32_t range) const;
  uint64_t slices(uint32_t range) const { return static_cast<uint64_t>(ranges_.at(range).slices); }
  uint64_t whole_bytes(uint32_t range) const { return estimate_bytes(range, raw_); }
  uint64_t spent_bytes() const { return static_cast<uint64_t>(std::max<int64_t>(0, spent_bytes_)); }

 private:
  struct Range {
    int64_t weight = 0;
    int64_t slices = 0;
    std::optional<int64_t> prefix_sum;  // once proven
    int64_t wasted_bytes = 0;           // by its last self-funded attempt, which its own keys still cover
    int64_t unmoved_bytes = 0;          // see unmoved_base_bytes; gone once such an attempt moves the base
    bool self_funded = false;           // it has such an attempt open
  };
  struct Attempt {
    uint32_t range = 0;
    bool prepaid = false;
    int64_t granted_bytes = 0;
    bool moves_base = false;
    bool unheard = false;
    uint32_t pieces = 1;  // of its range, which has been split since; all of their keys pay for it
  };
  struct Rate {
    int64_t bytes = 0;
    int64_t weight = 0;
  };

  int64_t worth_bytes(const Range& range) const;
  int64_t price_bytes(const Range& range, bool moves_base) const;
  template <typename Change>
  void change(uint32_t range, Change change);
  uint64_t estimate_bytes(uint32_t range, Rate rate) const;
  int64_t free_bytes() const { return surplus_bytes() - wasted_bytes_; }
  int64_t proven_bound_bytes() const;
  bool in_doubt() const { return surplus_bytes() < 0 && surplus_bytes() + doubt_bytes_ >= 0; }

  bool may_risk_another();
  uint64_t open_bytes() const;
  bool can_waste(uint64_t waste_bytes, const Ids& lost, uint64_t new_sources, bool may_overdraw) const;
  bool resume(const pb::RunningAttempt& attempt, bool inherited);
  void open(uint64_t id, const Attempt& attempt);
  void close(uint64_t id, int64_t wasted_bytes);

  int64_t nodes_;
  bool audited_;
  bool lifted_ = false;
  bool plans_for_loss_ = false;
  bool has_short_prefixes_ = false;
  size_t most_at_risk_ = SIZE_MAX;  // attempts, until one of them ends
  bool overdrawn_ = false;          // it has spent beyond its surplus
  std::vector<Range> ranges_;
  std::map<uint64_t, Attempt> attempts_;
  size_t self_funded_ = 0;  // of those

  int64_t base_bytes_;         // the part of the bound that no range's keys pay for
  int64_t held_bytes_ = 0;     // of that, for handshakes and the debts of very short keys
  int64_t command_bytes_ = 0;  // the most that an attempt's command and metadata cost
  int64_t prefix_credit_ = 0;  // the sources show that D is at least this
  int64_t prefix_sum_ = 0;     // and the finished ranges, that it is at least this
  int64_t worth_bytes_ = 0;    // of all ranges
  int64_t wasted_bytes_ = 0;   // likewise
  int64_t spent_bytes_ = 0;    // with allowances, and without what open self-funded attempts have sent
  int64_t doubt_bytes_ = 0;    // what audits have added to that while attempts ran
  int64_t guessed_bytes_ = 0;  // of it, what attempts may have spent unseen since the last audit began
  // What ranges cost, by ever worse evidence.
  Rate finished_;
  std::optional<Rate> begun_;
  Rate raw_;

  std::map<uint64_t, Attempt> attempts_at_audit_;
  std::set<uint64_t> opened_since_audit_;
  int64_t spent_at_audit_bytes_ = 0;
  int64_t guessed_at_audit_bytes_ = 0;
};

}  // namespace prefixsort
