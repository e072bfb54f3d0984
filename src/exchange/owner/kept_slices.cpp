#include "exchange/owner/kept_slices.h"

#include <algorithm>

#include "exchange/packets.h"

namespace prefixsort {

KeptSlices::KeptSlices(SpillBudget& budget)
    : no_memory_{.free_bytes = 0, .chunk_bytes = budget.chunk_bytes, .folder = budget.folder},
      in_memory_(budget, Scratch::Habit::kFrugal) {}

void KeptSlices::drop_if(const std::function<bool(uint64_t, const Slice&)>& is_dropped) {
  std::erase_if(slices_, [&](const auto& entry) {
    if (!is_dropped(entry.first, entry.second)) return false;
    complete_slices_ -= entry.second.complete ? 1 : 0;
    bytes_ -= entry.second.bytes;
    return true;
  });
}

void KeptSlices::set_sources(Ids sources) {
  sources_ = std::move(sources);
  drop_if([&](uint64_t source, const Slice&) { return !std::ranges::binary_search(sources_, source); });
}

void KeptSlices::keep_only_whole() {
  drop_if([](uint64_t, const Slice& slice) { return !slice.whole || !slice.complete; });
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
}

bool KeptSlices::are_all_whole() const {
  return std::ranges::all_of(slices_, [](const auto& entry) { return entry.second.whole; });
}

}  // namespace prefixsort
