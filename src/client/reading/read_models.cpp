#include "client/reading/read_models.h"

namespace prefixsort {

std::vector<ReadModels::Model> ReadModels::offer(pb::ReadBlocks& request) {
  constexpr uint64_t kSmallReadBytes = 96 << 10;
  const std::lock_guard lock(mutex_);
  request.set_takes_model(most_models_ > 0 && read_bytes_ > kSmallReadBytes);
  for (const Model& model : latest_) request.add_models(model->id());
  return latest_;
}

ReadModels::Model ReadModels::take(const Page& page, const std::vector<Model>& offered) {
  const auto found = std::ranges::find(offered, page.model_id, &KeyModel::id);
  Model model = found != offered.end() ? *found : KeyModel::cached(page.model);
  if (model->id() != page.model_id) fail(Fault::kCorrupt, "it sent keys without their model");
  const std::lock_guard lock(mutex_);
  read_bytes_ += page.layers.size();
  if (model->empty()) return model;
  std::erase(latest_, model);
  latest_.push_back(model);
  if (latest_.size() > most_models_) latest_.erase(latest_.begin());
  return model;
}

}  // namespace prefixsort
