#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "job/model_request.h"
#include "leader/context.h"

namespace prefixsort {

// Has a job's text model trained, if possible by an origin that waits for the others to finish sorting.
// A failed call costs only bytes: the job then goes without a model.
class ModelTraining {
 public:
  ModelTraining(LeaderContext& context, const pb::JobRecord& record) : context_(context), record_(record) {}

  using Answered = std::function<void()>;
  // While the sort runs: starts on a guess of what the job will want.
  void guess(ClusterShape cluster, const Answered& answered);
  // Once it has ended: drops a guess that does not serve, and returns the bytes that it has wasted.
  uint64_t check_guess(const SourceSet& source_set, const std::optional<ModelRequest>& wanted);
  bool has_guess() const { return call_ != nullptr; }
  // Asks now, unless a guess serves.
  void complete(const std::optional<ModelRequest>& wanted, const Answered& answered);
  // Nothing while the call is open.
  std::optional<pb::Models> models() const;

 private:
  struct Call {
    ModelRequest request;
    std::optional<pb::Models> answer;  // once it has ended
    bool failed = false;
  };
  std::shared_ptr<Call> start(ModelRequest request, const Answered& answered);

  LeaderContext& context_;
  const pb::JobRecord& record_;
  std::shared_ptr<Call> call_;
};

}  // namespace prefixsort
