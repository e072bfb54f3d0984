#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <memory>
#include <set>

#include "job/copies/balancer.h"
#include "job/copies/layer_salvage.h"
#include "leader/context.h"
#include "leader/tables/inherited_pins.h"
#include "leader/tables/manifests.h"
#include "leader/tables/pins.h"

namespace prefixsort {

// Keeps safe all that was confirmed: versions, datasets, and what open jobs were given. Keeps dropped ones
// for as long as someone reads them, and clears away everything else that the catalogue says is dead.
class TableManager {
 public:
  explicit TableManager(LeaderContext& context);

  struct Jobs {
    std::set<uint64_t> open;     // not ended, or not yet reported
    std::set<uint64_t> read;     // the datasets and versions that those read
    std::set<uint64_t> updated;  // the versions that they update in place
    std::set<uint64_t> checked;  // the datasets whose copies a load is having checked before its commit
    bool running = false;
    bool operator==(const Jobs&) const = default;
  };
  void advance(int64_t now_ms, Jobs jobs);

  void pin(uint64_t job, uint64_t reader = 0) {
    pins_.renew(job, reader);
    has_work_ |= inherited_pins_.note_reader(job);
  }
  void close(uint64_t reader) { has_work_ |= pins_.close(reader); }
  void pin_briefly(uint64_t job) { pins_.renew_briefly(job); }
  void unpin(uint64_t job) {
    pins_.release(job);
    has_work_ = true;
  }
  bool pinned(uint64_t job) const { return pins_.holds(job); }
  // Throws kMissing if the version is gone.
  KeptVersion& version(uint64_t job) { return kept(job).version; }
  // An append waits for a second copy of this range of the job's version.
  void hurry(uint64_t job, size_t range) { has_work_ |= version(job).table().hurry(version(job), range); }
  NodeId heir_of(NodeId holder, const pb::FileName& segment) const;
  // What the version can spare at once.
  void remove_garbage(uint64_t job, Charge charge);
  void check_version(uint64_t job) const;  // throws kMissing unless the job's is kept
  bool has(uint64_t job) const { return kept_.contains(job); }
  // What this open job was given, and will need: its upload and lists, its datasets and its base.
  std::vector<KeptVersion*> inputs_of(const pb::JobRecord& job);
  pb::MirrorState mirror_state(const pb::JobRecord& job);
  // The job whose version a job with this spec would build on now; 0 for none.
  uint64_t choose_base(const pb::JobSpec& spec);
  // The files that the dataset of this name holds, if a new load may add to it. Pins it.
  pb::BaseFiles offer_dataset(const std::string& name);
  // Adds to `change` that the job's output becomes its table's current version, and returns the number.
  uint64_t add_version(const pb::JobRecord& job, Records::Change& change);
  // Of the table's current version; 0 if there is none.
  uint64_t keys_of(const pb::Table& table);
  // Brings the report's mirror bytes up to date, then calls `done`.
  void recount(uint64_t job, bool mirrored, NodeRegistry::Done done);
  // Whether checks, deletions or counts are under way whose bytes the job's report has yet to get.
  bool is_tidying(uint64_t job) const;
  // Whether a repair or move has been ordered since the last count that is stored.
  bool has_uncounted_copies(uint64_t job) const {
    return kept_.contains(job) && (kept_.at(job).recount_due || open_counts_.contains(job));
  }

 private:
  struct Kept {
    KeptVersion& version;
    bool mirror_recorded = false;
    bool recount_due = false;
    uint64_t lost_items = 0;  // that the log has named
    int64_t since_ms = 0;
  };
  struct Wish {
    Effort effort = Effort::kNone;
    size_t rank = SIZE_MAX;
    bool is_named = false;
  };
  using Wishes = std::map<uint64_t, Wish>;  // for each job whose files are needed
  // The files of a dead job that have yet to be looked at.
  struct Unswept {
    bool is_all = true;
    boost::unordered_flat_set<uint64_t> segments;
  };
  Kept& kept(uint64_t job);
  bool is_stored(uint64_t job) const;
  Kept* upload(uint64_t job);  // null unless the job is waiting or running, and has one
  void remove(uint64_t job, const std::vector<PlacedFile>& files);
  std::vector<PlacedFile> allowed_of(const std::vector<PlacedFile>& files);
  void run(uint64_t job, NodeCommand command);
  void tidy(Kept& entry);
  void name_lost_files(Kept& entry);
  // The tables that have a range which cannot be read, each with the job of its latest such version.
  using Losses = std::map<std::string, const pb::JobRecord*>;
  Losses tables_with_losses();
  void salvage_layers();
  Wishes find_wishes(int64_t now_ms, bool settled);
  void find_users();
  void tend_all(int64_t now_ms, bool settled);
  void rebalance(int64_t now_ms, bool settled);
  void drop_old_versions();
  void clear_away(const Wishes& needed);
  std::set<uint64_t> jobs_shared_at_risk();
  void note_loose(const FileKey& file);
  std::vector<PlacedFile> take_dead_files(uint64_t job, bool is_at_risk);
  void delete_dead_files(const std::function<bool(uint64_t)>& is_dead);

  LeaderContext& context_;
  // For each dead job that has files. Only those are looked at again that something has happened to.
  std::unordered_map<uint64_t, Unswept> unswept_;
  Reconcilers reconcilers_;
  Balancer balancer_{context_.world, context_.files, reconcilers_};
  std::map<uint64_t, Kept> kept_;
  std::map<uint64_t, Kept> uploads_;
  SharedLayers layers_;
  Pins pins_;
  InheritedPins inherited_pins_{context_.records, pins_};
  std::map<uint64_t, bool> was_mirrored_;  // of replaced tables, so that listing jobs reads no reports
  bool may_drop_versions_ = true;          // a mirror has ended since the last look
  Jobs jobs_;
  // Tables are gone through only while they have work, or when something has changed.
  using Inputs = std::tuple<uint64_t, uint64_t, uint64_t, bool>;
  Inputs seen_;
  bool has_work_ = true;
  bool is_repairing_ = false;
  int64_t tended_ms_ = 0;
  int64_t rest_until_ms_ = 0;
  LayerSalvage salvage_{context_.world, context_.files};
  Scope scope_;
  int64_t disturbed_ms_ = 0;  // when a repair or a change of nodes last kept copies from moving
  int64_t last_job_ms_ = 0;
  int64_t last_without_jobs_ms_ = 0;
  int64_t next_clearing_ms_ = 0;
  std::multiset<uint64_t> open_counts_;  // their jobs
  bool recording_ = false;               // one table at a time, since each calls every node
};

}  // namespace prefixsort
