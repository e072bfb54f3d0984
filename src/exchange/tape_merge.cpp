#include "exchange/tape_merge.h"

namespace prefixsort {
namespace {

std::vector<PlacedTape> placed_by_index(const std::vector<const Tape*>& tapes) {
  std::vector<PlacedTape> placed;
  for (const Tape* tape : tapes) placed.push_back({tape, nullptr, placed.size()});
  return placed;
}

}  // namespace

TapeMerge::TapeMerge(const std::vector<const Tape*>& tapes, Scratch& scratch)
    : TapeMerge(placed_by_index(tapes), scratch) {}

TapeMerge::TapeMerge(std::vector<PlacedTape> inputs, Scratch& scratch) {
  std::erase_if(inputs, [](const PlacedTape& input) { return input.keys->empty(); });
  for (; fan_in(inputs, scratch.budget().merge_bytes) < inputs.size(); ++earlier_passes_)
    inputs = merge_groups(inputs, scratch);
  open(inputs);
}

void TapeMerge::write_rest(Tape& keys, Tape& positions) {
  while (next()) {
    KeyRecord{entry().lcp, entry().count, entry().key}.write(keys);
    positions.add_number(position());
  }
  keys.seal();
  positions.seal();
}

// As many of the first inputs as fit, but two at least.
size_t TapeMerge::fan_in(std::span<const PlacedTape> inputs, uint64_t budget_bytes) {
  uint64_t bytes = 0;
  for (size_t count = 0; count < inputs.size(); ++count) {
    bytes += inputs[count].keys->oversized_bytes();
    if (bytes > budget_bytes && count >= 2) return count;
  }
  return inputs.size();
}

void TapeMerge::open(std::span<const PlacedTape> inputs) {
  cursors_ = std::vector<PlacedCursor>(inputs.begin(), inputs.end());
  tree_.emplace(pointers_to(cursors_));
}

std::vector<PlacedTape> TapeMerge::merge_groups(std::span<const PlacedTape> inputs, Scratch& scratch) {
  std::deque<Tape> merged;
  std::vector<PlacedTape> outputs;
  while (!inputs.empty()) {
    const size_t count = fan_in(inputs, scratch.budget().merge_bytes);
    Tape& keys = merged.emplace_back(scratch);
    Tape& positions = merged.emplace_back(scratch);
    open(inputs.first(count));
    write_rest(keys, positions);
    outputs.push_back({&keys, &positions});
    inputs = inputs.subspan(count);
  }
  merged_ = std::move(merged);
  return outputs;
}

}  // namespace prefixsort
