#include "exchange/planning/plan.h"

#include "format/key_model_codes.h"

namespace prefixsort {

Bounds Bounds::of_range(const KeyList& splitters, size_t range) {
  if (range > splitters.size()) fail(Fault::kCorrupt, "the plan has no range {}", range);
  Bounds bounds;
  if (range > 0) bounds.from = splitters.key(range - 1);
  if (range < splitters.size()) bounds.to = splitters.key(range);
  return bounds;
}

Bounds Bounds::of_message(const pb::Bounds& message) {
  return {message.from(), message.has_to() ? std::optional(message.to()) : std::nullopt};
}

pb::Bounds Bounds::to_message() const {
  pb::Bounds message;
  message.set_from(from);
  if (to) message.set_to(*to);
  return message;
}

Plan::Plan(const pb::SharedPlan& message) : splitters(message.splitters()), secret(message.secret()) {
  packing.fast_network = message.optimize_cpu();
  packing.whole_keys = message.models().whole_keys();
  packing.fold_cdx = message.models().fold_cdx();
  packing.long_heads = message.models().long_heads();
  packing.key_model = KeyModel::cached(message.models().key_model());
  if (const auto& words = packing.key_model->codes().words) packing.model = {packing.key_model, &*words};
  if (const std::string& stored = message.models().text_model(); !stored.empty())
    packing.model = std::make_shared<const TextModel>(stored);
}

}  // namespace prefixsort
