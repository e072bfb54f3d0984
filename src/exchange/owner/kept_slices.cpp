#include "exchange/owner/kept_slices.h"

#include <algorithm>

#include "exchange/packets.h"

namespace prefixsort {

KeptSlices::KeptSlices(SpillBudget& budget)
    : no_memory_{.free_bytes = 0, .chunk_bytes = budget.chunk_bytes, .folder = budget.folder},
      in_memory_(budget, Scratch::Habit::kFrugal) {}

void KeptSlices::set_sources(Ids sources) {
  sources_ = std::move(sources);
  std::erase_if(slices_, [&](const auto& entry) {
    if (std::ranges::binary_search(sources_, entry.first)) return false;
    const Slice& slice = entry.second;
    complete_slices_ -= slice.complete ? 1 : 0;
    slices_of_heads_ -= slice.goes_by_heads() ? 1 : 0;
    bytes_ -= slice.bytes;
    return true;
  });
}

void KeptSlices::ask(SliceChannel& channel, size_t position) {
  if (!slices_.try_emplace(sources_[position], in_memory_).second) return;
  pb::SliceRequest request;
  request.set_step(pb::SliceRequest::HEADS);
  channel.start(position, std::move(request), Counter::kSort);
}

void KeptSlices::add(const SliceChannel::Answer& answer) {
  Slice& slice = at(answer.position);
  invariant(!slice.complete, "no packet follows a reply's last");
  if (answer.voids_earlier) {
    bytes_ -= std::exchange(slice.bytes, 0);
    return slice.packets.clear();
  }
  const SpillBudget& budget = in_memory_.budget();
  // An eighth of the budget is for serving.
  if (slice.bytes == 0 && budget.free_bytes < 4 * budget.serving_bytes) slice.packets = SpillBuffer(on_disk_);
  const std::string& packet = answer.reply.packet();
  slice.has_pieces = slice.has_pieces || starts_pieces(packet);
  // A merge holds one record of each slice.
  if (!packet.empty())
    add_cut_at_blocks(packet, slice.has_pieces ? SIZE_MAX : budget.chunk_bytes, slice.packets);
  slice.packets.seal();
  slice.bytes += packet.size();
  bytes_ += packet.size();
  slice.whole = answer.reply.whole();
  slice.complete = !answer.reply.more();
  complete_slices_ += slice.complete ? 1 : 0;
  slices_of_heads_ += slice.goes_by_heads() ? 1 : 0;
}

}  // namespace prefixsort
