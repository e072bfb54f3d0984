#pragma once

#include <deque>
#include <memory>

#include "job/job_machine.h"
#include "job/sizing.h"
#include "leader/context.h"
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
  // Answers once the job's budget can pay, or refuses if that takes too long.
  void ask_funds(uint64_t bytes, std::shared_ptr<Incoming> call);
  // An owner cannot reach the origin. Answers once no range waits for an owner: until then, the link may
  // return at no cost to the job.
  void note_cut(NodeId origin, std::shared_ptr<Incoming> call);
  // The verdict is durable and the report complete.
  bool over() const { return phase_ == Phase::kOver; }
  bool waiting() const;
  void describe_progress(pb::JobView& view) const;
  const pb::Report& report() const { return report_; }

 private:
  enum class Phase : uint8_t { kRunning, kConfirming, kConfirmed, kReporting, kOver };
  struct Planning {
    SourceSet source_set;
    Sizing sizing;
    KeyList sample;
    bool sampling = false;
    bool trained_early = false;
  };

  struct Asker {
    uint64_t bytes = 0;
    std::shared_ptr<Incoming> call;
    int64_t deadline_ms = 0;
  };

  bool advance_input(int64_t now_ms);
  void answer_askers(int64_t now_ms);
  void answer_cut_owners();
  void declare_lost(NodeId node);
  ModelTraining::Answered resume_planning();
  void start_planning(const SourceSet& source_set);
  void take_sample(const Reply& reply);
  void store_plan();
  void finish_planning();
  void check_guards(std::optional<uint64_t> keys);
  void note_inputs();
  void confirm();
  void commit(const Scheduler& scheduler);
  void end(pb::JobState state, const std::string& error, Records::Change change);
  int64_t age_ms() const;
  ClusterShape shape() const;
  Charge charge() const { return {record_.id(), Counter::kSort}; }

  LeaderContext& context_;
  TableManager& tables_;
  pb::JobRecord record_;
  JobMachine machine_;
  std::optional<pb::Plan> plan_;
  std::optional<Planning> planning_;
  InputSurvey survey_{context_, record_};
  ModelTraining training_{context_, record_};
  std::deque<Asker> askers_;
  std::vector<std::shared_ptr<Incoming>> cut_owners_;
  Phase phase_ = Phase::kRunning;
  pb::Report report_;
  uint64_t losses_at_start_;
  uint64_t cpu_at_start_ms_;
};

}  // namespace prefixsort
