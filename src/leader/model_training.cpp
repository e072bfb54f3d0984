#include "leader/model_training.h"

#include <algorithm>

#include "base/log.h"
#include "protocol/timing.h"

namespace prefixsort {

std::shared_ptr<ModelTraining::Call> ModelTraining::start(ModelRequest request, const Answered& answered) {
  pb::Request message;
  *message.mutable_train_models() = request.command;
  const NodeId origin = origin_of(request.command.source());
  auto call = std::make_shared<Call>(std::move(request));
  context_.registry.call(origin, message, {record_.id(), Counter::kSort}, silence_limit_ms(record_.nodes()),
                         [call, answered](const Reply& reply) {
                           if (reply.error) log("planning_degraded", "{}", reply.error->what());
                           call->failed = reply.error.has_value();
                           call->answer = reply.error ? pb::Models() : parse<pb::Models>(reply.body);
                           answered();
                         });
  return call;
}

bool ModelTraining::lacks_heads() const {
  return main_ && main_->request.command.share() == pb::TrainModels::ALL_BUT_HEADS &&
         !(main_->answer && main_->answer->whole_keys());
}

void ModelTraining::start_heads(uint64_t source, const Answered& answered) {
  ModelRequest request = main_->request;
  request.command.set_source(source);
  request.command.set_share(pb::TrainModels::HEADS);
  heads_ = start(std::move(request), answered);
}

void ModelTraining::guess(ClusterShape cluster, const Answered& answered) {
  // If none of the first few is large enough, the job is too small to gain.
  constexpr size_t kMostLookedAt = 32;
  const auto& sources = context_.registry.file_index().of_job(record_.id()).sources;
  if (sources.size() > kMostLookedAt) return;
  for (const auto& [source, metadata] : sources) {
    if (!context_.registry.world().up(origin_of(source))) continue;
    if (!main_) {
      auto request = early_model_request(source, metadata, cluster, record_.spec().optimize_cpu());
      if (request) main_ = start(std::move(*request), answered);
    } else if (lacks_heads() && !heads_ && source != main_->request.command.source() &&
               metadata.front_coded_bytes() >= main_->request.source_bytes / 2) {
      start_heads(source, answered);
    }
  }
}

uint64_t ModelTraining::check_guess(const SourceSet& source_set, const std::optional<ModelRequest>& wanted) {
  const auto is_sound = [&](const std::shared_ptr<Call>& call) {
    return !call ||
           (!call->failed && std::ranges::binary_search(source_set.sources, call->request.command.source()));
  };
  if (!main_ || (wanted && main_->request.serves_as(*wanted) && is_sound(main_) && is_sound(heads_)))
    return 0;
  heads_.reset();
  return std::exchange(main_, nullptr)->request.cost_bytes();
}

void ModelTraining::complete(const std::optional<ModelRequest>& wanted, const Answered& answered) {
  if (!wanted) return;
  if (!main_) main_ = start(*wanted, answered);
  if (lacks_heads() && !heads_) start_heads(wanted->command.source(), answered);
}

std::optional<pb::Models> ModelTraining::models() const {
  if (!main_) return pb::Models();
  std::optional<pb::Models> models = main_->answer;
  if (!models || !lacks_heads()) return models;
  if (!heads_->answer) return std::nullopt;
  models->set_heads(heads_->answer->heads());
  return models;
}

}  // namespace prefixsort
