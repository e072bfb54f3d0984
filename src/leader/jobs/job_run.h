#pragma once

#include <list>

#include "job/job_machine.h"
#include "leader/jobs/inheritance.h"
#include "leader/jobs/job_diary.h"
#include "leader/planning/base_doubts.h"
#include "leader/planning/file_list_builder.h"
#include "leader/planning/input_survey.h"
#include "leader/planning/planner.h"

namespace prefixsort {

// Drives one job's machine against the real nodes and the catalogue, from its start to its verdict.
class JobRun {
 public:
  // `inherited` says that an earlier leader may have started the job.
  JobRun(LeaderContext& context, TableManager& tables, const pb::JobRecord& record, bool inherited);

  void advance(int64_t now_ms);
  void cancel();
  // Answers once the job's budget can pay.
  void ask_funds(const pb::AskFunds& request, std::shared_ptr<Incoming> call);
  // The verdict is durable and the report complete.
  bool over() const { return phase_ == Phase::kOver; }
  bool waiting() const { return machine_.waiting(); }
  // Its nodes then hold memory for it, whether it waits or not.
  bool has_plan() const { return static_cast<bool>(job_.plan); }
  bool has_place() const { return job_.has_place; }
  void set_place(bool has_place) { job_.has_place = has_place; }
  bool uses_base() const { return job_.plan && job_.plan->uses_base(); }
  void describe_progress(pb::JobView& view) const;
  const JobMachine& machine() const { return machine_; }
  const pb::Report& report() const { return report_; }

 private:
  enum class Phase : uint8_t { kRunning, kConfirming, kConfirmed, kReporting, kOver };
  struct Asker {
    pb::AskFunds request;
    std::shared_ptr<Incoming> call;
  };

  void go_on();
  void note_lives();
  void record_late_lives();
  void record_crashes();
  bool doubts_an_absence() const;
  void name_crashed();
  Charge closing_charge() const { return {record_.id(), Counter::kSort, true}; }
  void count_finally(int64_t now_ms);
  void finish_report();
  void check_guards(std::optional<uint64_t> keys);
  void note_inputs();
  std::string why_no_base() const;
  void note_base(const pb::JobRecord& base);
  void confirm();
  void commit(const auto& scheduler);  // or a restorer
  void end(pb::JobState state, const std::string& error, Records::Change change);

  LeaderContext& context_;
  RunningJob job_;
  pb::JobRecord& record_ = job_.record;
  pb::Report& report_ = job_.report;
  InputSurvey survey_{job_};
  JobMachine machine_{job_};
  Planner planner_{job_};
  BaseDoubts doubts_{job_};
  FileListBuilder file_list_{job_};
  Heir heir_{job_};
  JobDiary diary_{job_, machine_};
  std::list<Asker> askers_;
  Phase phase_ = Phase::kRunning;
  int64_t begun_ms_ = INT64_MIN;       // if no earlier leader can have begun it
  int64_t next_count_ms_ = INT64_MAX;  // after the verdict
  int64_t last_count_ms_ = 0;
  int64_t verdict_stored_ms_ = 0;
  unsigned final_counts_ = 0;
  bool counted_ = false;
  int recounts_left_ = 4;    // for nodes that are up, but whose answers were lost
  std::set<NodeId> absent_;  // at the verdict, and those that had crashed before
  uint64_t cpu_at_start_ms_;
};

}  // namespace prefixsort
