#pragma once

#include "job/job_machine.h"
#include "job/model_request.h"
#include "leader/base_probe.h"

namespace prefixsort {

// Has a job's keys sampled and its text model trained, cuts its ranges, stores that plan, and shares it with
// the nodes. A failed call costs only balance or bytes, so the plan is made from whatever comes back.
class Planner {
 public:
  Planner(RunningJob& job, JobMachine& machine);

  // Returns true if it has just shared the plan. Throws if the leader has no memory for it.
  bool advance();
  bool waits_for_memory() const { return draft_ && draft_->plan && !is_training(); }

 private:
  struct Draft {
    SourceSet source_set;
    bool with_base = false;  // as far as is known
    Sizing sizing;
    KeyList sample;
    bool sampling = false;
    std::optional<BaseProbe> probe;
    std::optional<pb::Plan> plan;  // until it is stored
  };
  struct Training {
    ModelRequest request;
    std::optional<pb::Models> models;  // once the call has ended
    bool failed = false;
  };

  bool is_training() const { return training_ && !training_->models; }
  void guess_model();
  void train(const ModelRequest& request);
  void begin(Draft& draft);
  void size_and_train(Draft& draft);
  void take_sample(Draft& draft, const Reply& reply);
  void try_base(Draft& draft, const Base& base);
  void store(Draft& draft);
  void adopt(const pb::Plan& plan);
  ClusterShape shape() const;
  uint64_t most_ranges() const;

  RunningJob& job_;
  JobMachine& machine_;
  std::optional<pb::Plan> plan_;  // once it is stored
  std::optional<Draft> draft_;
  std::shared_ptr<Training> training_;
};

}  // namespace prefixsort
