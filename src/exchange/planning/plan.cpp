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

bool Packing::has_tail_code() const { return model->codes().tails.has_value(); }

Plan::Plan(const pb::SharedPlan& message) : splitters(message.splitters()), secret(message.secret()) {
  packing.fast_network = message.optimize_cpu();
  packing.whole_keys = message.models().whole_keys();
  packing.long_heads = message.models().long_heads();
  packing.model = KeyModel::cached(message.models().key_model());
  id = checksum(message.splitters(), packing.model->id());
}

}  // namespace prefixsort
