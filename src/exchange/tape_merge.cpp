#include "exchange/tape_merge.h"

namespace prefixsort {

TapeMerge::TapeMerge(const std::vector<const Tape*>& tapes, Scratch& scratch) {
  std::vector<Input> inputs;
  for (size_t position = 0; position < tapes.size(); ++position) {
    if (!tapes[position]->empty()) inputs.push_back({tapes[position], nullptr, position});
  }
  for (; fan_in(inputs, scratch.budget().merge_bytes) < inputs.size(); ++earlier_passes_)
    inputs = merge_groups(inputs, scratch);
  open(inputs);
}

// As many of the first inputs as fit, but two at least.
size_t TapeMerge::fan_in(std::span<const Input> inputs, uint64_t budget_bytes) {
  uint64_t bytes = 0;
  for (size_t count = 0; count < inputs.size(); ++count) {
    bytes += inputs[count].keys->oversized_bytes();
    if (bytes > budget_bytes && count >= 2) return count;
  }
  return inputs.size();
}

void TapeMerge::open(std::span<const Input> inputs) {
  cursors_ = std::vector<Cursor>(inputs.begin(), inputs.end());
  tree_.emplace(pointers_to(cursors_));
}

std::vector<TapeMerge::Input> TapeMerge::merge_groups(std::span<const Input> inputs, Scratch& scratch) {
  std::deque<Tape> merged;
  std::vector<Input> outputs;
  while (!inputs.empty()) {
    const size_t count = fan_in(inputs, scratch.budget().merge_bytes);
    Tape& keys = merged.emplace_back(scratch);
    Tape& positions = merged.emplace_back(scratch);
    for (open(inputs.first(count)); next();) {
      KeyRecord{entry().lcp, entry().count, entry().key}.write(keys);
      positions.add_number(position());
    }
    keys.seal();
    positions.seal();
    outputs.push_back({&keys, &positions});
    inputs = inputs.subspan(count);
  }
  merged_ = std::move(merged);
  return outputs;
}

}  // namespace prefixsort
