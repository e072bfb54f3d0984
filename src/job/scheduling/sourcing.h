#pragma once

#include <map>
#include <optional>
#include <set>

#include "job/planning/splits.h"
#include "job/scheduling/source_set.h"

namespace prefixsort {

// Has the input sorted, and sorted again wherever a source is lost or slow, so that there is a source set.
class Sourcing {
 public:
  explicit Sourcing(JobSetting& job) : job_(job), splits_(job) {}

  // `wanted` is whether any range still needs a source set.
  void advance(bool wanted);
  // For a change that no version shows.
  void look_again() { next_look_ms_ = 0; }
  // How many nodes may sort shared splits again, until there is a new source set.
  void set_most_stand_ins(size_t count) { most_stand_ins_ = count; }
  // Has the node's splits sorted elsewhere, and gives it no more.
  void retire(NodeId origin);
  const std::set<NodeId>& retired() const { return retired_; }

  const std::optional<SourceSet>& source_set() const { return source_set_; }
  // That, or else the sources that are ready, in a job whose attempts follow them. It may be null.
  const SourceSet* ready() const { return source_set_ ? &*source_set_ : ready_ ? &*ready_ : nullptr; }
  // Whether so much has been read, and the rest is so late, that the plan should not wait for it.
  bool is_mostly_read() const;
  const Ids& members() const { return members_; }
  // How many splits the node has sorted, if all of them could be sorted elsewhere.
  std::optional<size_t> splits_to_replace(NodeId node) const;
  // Whether the splits that are missing now could be.
  bool can_replace() const { return can_replace_; }
  // The nodes that are sorting, or only those that are taking far longer than others did.
  std::set<NodeId> sorters(bool late = false) const;
  size_t splits() const { return splits_.count(); }
  size_t splits_sorted() const { return splits_sorted_; }

 private:
  struct Sync {
    int64_t due_ms = INT64_MIN;  // INT64_MAX while one is under way
    unsigned failures = 0;
    int64_t failing_since_ms = 0;
  };
  struct Sort {
    Ids splits;
    double weight = 1;
    int64_t started_ms = 0;
    bool overdue = false;  // others have been given its splits too
    size_t stage_splits = 0;
    bool is_sequel = false;
  };
  struct Cover {
    Ids sources;
    std::vector<bool> covered;
    size_t splits = 0;
  };

  void look(bool wanted);
  bool readable(uint64_t source) const;
  std::optional<NodeId> other_holder(uint64_t split, NodeId node) const;
  Cover cover(bool newest_first) const;
  SourceSet line_up(Ids sources) const;
  SourceSet line_up_partly(const Cover& cover);
  void adopt(Ids sources);
  bool join_sources(const Ids& sources);
  std::vector<NodeId> deal(std::vector<NodeId> readers, size_t splits) const;
  void assign(std::vector<bool> covered);
  void start_sorts(std::map<NodeId, Ids> shares);
  void send_sort(uint64_t source, bool sifts);
  bool add_sequel(uint64_t source, Sort sort);
  void send_sequels();
  Ids late_sorts() const;
  void settle_sort(uint64_t source, const Outcome& outcome);
  double usual_ms_per_weight() const;
  void mark_overdue();
  void note_spare_sources(SourceSet& source_set) const;
  void hold_back_late_sorters();
  void sync_sources();
  void settle_sync(uint64_t source, const Outcome& outcome);

  JobSetting& job_;
  Splits splits_;
  Ids members_;  // of the source set, with the empty sources
  std::optional<SourceSet> source_set_;
  std::optional<SourceSet> ready_;
  std::optional<int64_t> mostly_read_ms_;  // since when it has been
  size_t splits_sorted_ = 0;
  bool can_replace_ = true;
  size_t most_stand_ins_ = SIZE_MAX;
  std::map<uint64_t, Sort> sorts_;   // by source
  Ids sequels_;                      // of those, the ones that wait for the model
  std::map<uint64_t, Sync> syncs_;   // by source
  std::set<uint64_t> late_sources_;  // that took far longer to read than most, and are still open
  std::set<NodeId> retired_;
  std::set<NodeId> sorters_;               // that have been given a sort
  std::map<uint64_t, unsigned> failures_;  // by split
  std::vector<double> ms_per_weight_;      // of finished sorts, ascending
  uint64_t generation_ = 0;
  int64_t began_ms_ = job_.now_ms();  // the first sorts
  // For naming chunks of blank lines. Such keys need little else of the nodes' allowances.
  uint64_t free_names_bytes_ = job_.record.nodes() * PlanBudget::kAllowanceBytes / 2;
  uint64_t first_joined_source_ = 0;  // sources are joined once at most
  std::tuple<uint64_t, uint64_t, uint64_t, int> seen_versions_;
  bool has_looked_ = false;  // in this turn
  int64_t next_look_ms_ = 0;
};

}  // namespace prefixsort
