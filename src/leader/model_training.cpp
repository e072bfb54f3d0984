#include "leader/model_training.h"

#include <algorithm>

#include "protocol/timing.h"

namespace prefixsort {

std::shared_ptr<ModelTraining::Call> ModelTraining::start(ModelRequest request, const Answered& answered) {
  pb::Request message;
  *message.mutable_train_models() = request.command;
  const NodeId origin = origin_of(request.command.source());
  auto call = std::make_shared<Call>(std::move(request));
  context_.registry.call(origin, message, {record_.id(), Counter::kSort}, silence_limit_ms(record_.nodes()),
                         [&host = context_.host, call, answered](const Reply& reply) {
                           if (reply.error) host.log("planning_degraded", "{}", reply.error->what());
                           call->failed = reply.error.has_value();
                           call->answer = reply.error ? pb::Models() : parse<pb::Models>(reply.body);
                           answered();
                         });
  return call;
}

void ModelTraining::guess(ClusterShape cluster, const Answered& answered) {
  // If none of the first few is large enough, the job is too small to gain.
  constexpr size_t kMostLookedAt = 32;
  const auto& sources = context_.registry.file_index().of_job(record_.id()).sources;
  if (sources.size() > kMostLookedAt) return;
  for (const auto& [source, metadata] : sources) {
    if (call_ || !context_.registry.world().up(origin_of(source))) continue;
    auto request = early_model_request(source, metadata, cluster, record_.spec().optimize_cpu());
    if (request) call_ = start(std::move(*request), answered);
  }
}

uint64_t ModelTraining::check_guess(const SourceSet& source_set, const std::optional<ModelRequest>& wanted) {
  if (!call_ || (wanted && call_->request.serves_as(*wanted) && !call_->failed &&
                 std::ranges::binary_search(source_set.sources, call_->request.command.source())))
    return 0;
  return std::exchange(call_, nullptr)->request.cost_bytes();
}

void ModelTraining::complete(const std::optional<ModelRequest>& wanted, const Answered& answered) {
  if (wanted && !call_) call_ = start(*wanted, answered);
}

std::optional<pb::Models> ModelTraining::models() const { return call_ ? call_->answer : pb::Models(); }

}  // namespace prefixsort
