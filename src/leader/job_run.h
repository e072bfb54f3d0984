#pragma once

#include <list>
#include <memory>

#include "job/job_machine.h"
#include "job/sizing.h"
#include "leader/context.h"
#include "leader/file_list_builder.h"
#include "leader/input_survey.h"
#include "leader/model_training.h"
#include "leader/table_manager.h"

namespace prefixsort {

// Drives one job's machine against the real nodes and the catalogue, from its start to its verdict.
class JobRun : public std::enable_shared_from_this<JobRun> {
 public:
  // `inherited` says that an earlier leader may have started the job.
  JobRun(LeaderContext& context, TableManager& tables, const pb::JobRecord& record, bool inherited);

  void advance(int64_t now_ms);
  void cancel();
  // Answers once the job's budget can pay.
  void ask_funds(const pb::AskFunds& request, std::shared_ptr<Incoming> call);
  // The verdict is durable and the report complete.
  bool over() const { return phase_ == Phase::kOver; }
  bool waiting() const;
  bool uses_base() const { return plan_ && plan_->uses_base(); }
  void describe_progress(pb::JobView& view) const;
  const JobMachine& machine() const { return machine_; }
  const pb::Report& report() const { return report_; }

 private:
  enum class Phase : uint8_t { kRunning, kConfirming, kConfirmed, kReporting, kOver };
  struct Planning {
    SourceSet source_set;
    Sizing sizing;
    KeyList sample;
    bool sampling = false;
    bool trained_early = false;
    bool with_base = false;  // as far as is known
    std::optional<double> new_share;
    std::optional<pb::Plan> update;
    std::optional<pb::Plan> made;  // and not yet stored
  };

  struct Asker {
    pb::AskFunds request;
    std::shared_ptr<Incoming> call;
  };

  bool advance_input(int64_t now_ms);
  void add_listed_keys(pb::RunRange& run) const;
  void record_crashes();
  bool doubts_an_absence() const;
  void name_crashed();
  void count_finally(int64_t now_ms);
  ModelTraining::Answered resume_planning();
  void start_planning(const SourceSet& source_set);
  void size_and_train();
  void take_sample(const Reply& reply);
  uint64_t most_ranges() const;
  void choose_plan();
  void store_plan();
  bool waits_for_memory() const { return planning_ && planning_->made; }
  void finish_planning();
  void check_guards(std::optional<uint64_t> keys);
  void note_inputs();
  std::string why_no_base() const;
  void note_base(const pb::JobRecord& base);
  void confirm();
  void commit(const Scheduler& scheduler);
  void end(pb::JobState state, const std::string& error, Records::Change change);
  int64_t age_ms() const;
  ClusterShape shape() const;
  Charge charge() const { return {record_.id(), Counter::kSort}; }

  LeaderContext& context_;
  TableManager& tables_;
  pb::JobRecord record_;
  pb::Dataset chunks_ = context_.records.get<pb::Dataset>("chunks", record_.id()).value_or(pb::Dataset());
  InputSurvey survey_;
  FileListBuilder file_list_{context_, tables_, record_, survey_.input()};
  JobMachine machine_;
  std::optional<pb::Plan> plan_;
  std::optional<Planning> planning_;

  ModelTraining training_{context_, record_};
  std::list<Asker> askers_;
  Phase phase_ = Phase::kRunning;
  pb::Report report_;
  int64_t next_count_ms_ = INT64_MAX;  // after the verdict
  int64_t last_count_ms_ = 0;
  bool counted_ = false;
  std::set<NodeId> absent_;  // at the verdict, and those that had crashed before
  uint64_t cpu_at_start_ms_;
};

}  // namespace prefixsort
