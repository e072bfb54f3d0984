#pragma once

#include "job/planning/sizing.h"
#include "leader/jobs/fleeting.h"
#include "leader/planning/base_probe.h"
#include "leader/planning/base_proof.h"
#include "leader/planning/few_keys.h"
#include "leader/planning/home_survey.h"
#include "leader/planning/plan_check.h"

namespace prefixsort {

// Any leader would choose the same base for a merge, or fail it. For an upload, that saves a write.
inline bool stores_base_with_plan(const pb::JobSpec& spec) {
  return spec.merge() && spec.input_kind() == pb::INPUT_UPLOAD;
}

// Has a job's keys sampled and its text model trained, cuts its ranges, stores that plan, and shares it with
// the nodes. A failed call costs only balance or bytes, so after a few tries the plan is made without it.
class Planner {
 public:
  explicit Planner(RunningJob& job);

  // Does nothing if it has begun already. A plan of an incomplete set is checked by the complete one.
  void begin(const SourceSet& source_set);
  // Returns true if it has just shared the plan, or checked it. Throws if the leader has no memory for it.
  bool advance();
  bool waits_for_memory() const { return draft_ && draft_->plan && (!training_ || training_->models); }

 private:
  struct Draft {
    SourceSet source_set;
    bool with_base = false;  // as far as is known
    Sizing sizing;
    bool sampling = false;
    uint64_t listed_credit = 0;  // of the sources, before they were sampled
    KeyList sample;
    float skew = 0;
    std::optional<FewKeys> few_keys;
    std::optional<BaseProbe> probe;
    std::optional<BaseProof> proof;
    std::optional<pb::Plan> plan;  // until it is stored
  };

  struct Training {
    pb::TrainModels request;
    std::optional<pb::Models> models;  // once the call has ended
    bool failed = false;
    Scope scope;
  };

  void guess();
  void train(const pb::TrainModels& request);
  void watch_training();
  pb::SharedPlan with_model() const;
  void size_and_train(Draft& draft);
  void take_sample(Draft& draft, const Reply& reply);
  void try_base(Draft& draft, const Base& base);
  void find_funds(Draft& draft, const Base& base, uint64_t wanted_bytes);
  void store(Draft& draft);
  ClusterShape shape() const;
  uint64_t most_ranges() const;

  RunningJob& job_;
  std::optional<Draft> draft_;
  std::optional<Training> training_;
  std::optional<PlanCheck> check_;
  std::optional<HomeSurvey> homes_;
  bool is_ordered_ = false;  // so a plan needs all of the input
  unsigned failed_samples_ = 0;
  unsigned failed_trainings_ = 0;
};

}  // namespace prefixsort
