#pragma once

#include <list>
#include <map>

#include "leader/jobs/job_history.h"
#include "leader/jobs/job_run.h"
#include "leader/jobs/last_counts.h"
#include "leader/jobs/load_checks.h"
#include "leader/tables/table_manager.h"
#include "protocol/loader_contact.h"

namespace prefixsort {

// Takes in jobs and loads, runs a few at a time, and tells clients how they stand. The jobs of one table
// run one after another, in the order of their submission; an upload takes its place when it begins,
// and an append once its lines are stored.
// Requests throw to refuse. Those that take the call answer it themselves, perhaps later.
class JobQueue {
 public:
  using Call = std::shared_ptr<Incoming>;

  JobQueue(LeaderContext& context, TableManager& tables);

  void advance(int64_t now_ms);
  void answer_watchers(int64_t now_ms);
  TableManager::Jobs jobs_in_use() const;
  bool busy() const;
  const JobRun* find_run(uint64_t job) const;  // null unless it runs, or its report is being completed

  pb::Accepted begin_load(const pb::BeginLoad& request);
  // Any call of a loading client shows that it lives.
  void hear_loader(uint64_t job, const Call& call);
  // Keeps what is offered for as long as the load lasts, whose client may be paused. Returns the offer.
  pb::BaseFiles keep_base(uint64_t load, pb::BaseFiles offer);
  void commit_load(const pb::Request& whole, const Call& call);
  void fail_load(const pb::FailLoad& request);
  void fail_loads(const std::string& error);  // all that are under way
  void submit(const pb::Request& whole, const Call& call);
  void watch(const pb::WatchJob& request, const Call& call);
  // The running job that an owner's call is charged to.
  JobRun& run_of(const Call& call);
  void cancel(uint64_t job, const Call& call);
  pb::JobList list(const pb::ListJobs& request);

 private:
  struct Open {
    uint64_t job = 0;
    bool inherited = false;
    std::shared_ptr<JobRun> run;  // null while it is queued
  };
  struct Watcher {
    pb::WatchJob request;
    Call call;
    int64_t deadline_ms = 0;
    int64_t due_ms = INT64_MAX;  // when it could first have been answered
  };

  struct Loader {
    bool has_hung_up() const { return contact.has_hung_up || seen_hung_up; }

    LoaderContact contact;
    bool is_inherited = false;  // this leader has not heard it
    int64_t next_inquiry_ms = 0;
    bool seen_connected = false;
    bool seen_hung_up = false;
    bool holds_needed_room = false;  // another load has failed for lack of it
  };

  void inform_registry();
  pb::Accepted accept(const pb::Submit& request);
  void watch_loader(uint64_t load, int64_t now_ms);
  void inquire_after(uint64_t load);
  void record_connection(uint64_t load, int64_t now_ms);
  bool is_in_the_way(uint64_t load) const;
  bool is_abandoned(uint64_t load, int64_t now_ms) const;
  pb::JobRecord new_record(uint64_t job);
  uint64_t find_request(const pb::JobSpec& spec) const;
  uint64_t job_ahead_of(const pb::JobRecord& record) const;
  void check_expected_version(const pb::JobRecord& record, const pb::JobSpec& spec) const;
  void check_memory(const pb::Submit& request);
  Ids local_nodes(const pb::JobSpec& spec) const;
  void choose_input(pb::JobRecord& record, bool has_upload) const;
  void choose_nodes(pb::JobRecord& record) const;
  void start(Open& open);
  void start_jobs();
  void end_repeated_appends();
  Open* find_open(uint64_t job);
  pb::JobRecord loading_record(uint64_t job) const;
  void end_unstarted(uint64_t job, pb::JobState state, const std::string& error);
  void end_unstarted(pb::JobRecord record, pb::JobState state, const std::string& error);
  bool is_running(uint64_t job) const;
  pb::JobState shown_state(uint64_t job) const;
  pb::JobView view(uint64_t job, bool with_report);

  LeaderContext& context_;
  TableManager& tables_;
  JobHistory history_{context_.records, context_.files, context_.memory.limit_bytes()};
  LastCounts last_counts_{context_};
  std::list<Open> open_;
  std::set<uint64_t> loading_;
  Ids lost_;                            // the fleeting jobs of an earlier leader, until they are ended
  std::map<uint64_t, Loader> loaders_;  // their clients
  std::map<uint64_t, LoadChecks> load_checks_;
  std::list<Watcher> watchers_;
  uint64_t last_sequence_ = 0;
};

}  // namespace prefixsort
