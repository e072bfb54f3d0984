#include "exchange/spill_merge.h"

namespace prefixsort {
namespace {

std::vector<PlacedBuffer> placed_by_index(const std::vector<const SpillBuffer*>& buffers) {
  std::vector<PlacedBuffer> placed;
  for (const SpillBuffer* buffer : buffers) placed.push_back({buffer, nullptr, placed.size()});
  return placed;
}

}  // namespace

SpillMerge::SpillMerge(const std::vector<const SpillBuffer*>& buffers, Scratch& scratch)
    : SpillMerge(placed_by_index(buffers), scratch) {}

SpillMerge::SpillMerge(std::vector<PlacedBuffer> inputs, Scratch& scratch) {
  std::erase_if(inputs, [](const PlacedBuffer& input) { return input.keys->empty(); });
  for (; fan_in(inputs, scratch.budget().merge_bytes) < inputs.size(); ++earlier_passes_)
    inputs = merge_groups(inputs, scratch);
  open(inputs);
}

void SpillMerge::write_rest(SpillBuffer& keys, SpillBuffer& positions) {
  while (next()) {
    KeyRecord{entry().lcp, entry().count, entry().key}.write(keys);
    positions.add_number(position());
  }
  keys.seal();
  positions.seal();
}

// As many of the first inputs as fit, but two at least.
size_t SpillMerge::fan_in(std::span<const PlacedBuffer> inputs, uint64_t budget_bytes) {
  uint64_t bytes = 0;
  for (size_t count = 0; count < inputs.size(); ++count) {
    bytes += inputs[count].keys->oversized_bytes();
    if (bytes > budget_bytes && count >= 2) return count;
  }
  return inputs.size();
}

void SpillMerge::open(std::span<const PlacedBuffer> inputs) {
  cursors_ = std::vector<PlacedCursor>(inputs.begin(), inputs.end());
  tree_.emplace(pointers_to(cursors_));
}

std::vector<PlacedBuffer> SpillMerge::merge_groups(std::span<const PlacedBuffer> inputs, Scratch& scratch) {
  std::deque<SpillBuffer> merged;
  std::vector<PlacedBuffer> outputs;
  while (!inputs.empty()) {
    const size_t count = fan_in(inputs, scratch.budget().merge_bytes);
    SpillBuffer& keys = merged.emplace_back(scratch);
    SpillBuffer& positions = merged.emplace_back(scratch);
    open(inputs.first(count));
    write_rest(keys, positions);
    outputs.push_back({&keys, &positions});
    inputs = inputs.subspan(count);
  }
  merged_ = std::move(merged);
  return outputs;
}

}  // namespace prefixsort
