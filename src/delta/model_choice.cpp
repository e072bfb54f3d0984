#include "delta/model_choice.h"

#include "format/block_builder.h"

namespace prefixsort {
namespace {

// Visits entries from so many places on, at each until `visit` returns false. `phase` is how far into its
// share of the keys a place lies.
void visit_places(const Segment& segment, uint64_t places, double phase,
                  const std::function<bool(const Entry&)>& visit) {
  const double share = static_cast<double>(segment.keys()) / static_cast<double>(places);
  SegmentCursor keys(segment);
  for (uint64_t place = 0; place < places; ++place) {
    const auto ordinal = static_cast<uint64_t>((static_cast<double>(place) + phase) * share);
    // The entry that a seek finds has no LCP, so it is left out.
    if (ordinal > keys.ordinal() && !keys.seek_ordinal(ordinal)) return;
    do {
      if (!keys.next()) return;
    } while (visit(keys.entry()));
  }
}

double estimate_file_bytes(const Segment& segment, const std::shared_ptr<const KeyModel>& model) {
  constexpr uint64_t kPlaces = 8;
  constexpr size_t kPlaceBytes = 16 << 10;
  BlockBuilder block(model);
  std::string stored;
  size_t stored_bytes = 0;
  size_t place_bytes = 0;
  uint64_t entries = 0;
  const auto finish_block = [&] {
    if (block.empty()) return;
    block.finish(stored.erase());
    stored_bytes += stored.size();
  };
  visit_places(segment, kPlaces, 0.37, [&](const Entry& entry) {
    if (block.ends_before(entry)) finish_block();
    block.add<Padded>(entry);
    ++entries;
    place_bytes += entry.key.size() - entry.lcp + 2;
    if (place_bytes < kPlaceBytes) return true;
    place_bytes = 0;
    finish_block();  // the next place's first LCP is not with this key
    return false;
  });
  finish_block();
  const double entry_bytes =
      static_cast<double>(stored_bytes) / static_cast<double>(std::max<uint64_t>(entries, 1));
  return (entry_bytes * static_cast<double>(segment.metadata().distinct_keys())) +
         static_cast<double>(model->stored().size());
}

}  // namespace

void sample_segment(const Segment& segment, uint64_t bytes, KeySample& sample) {
  constexpr uint64_t kPlaceBytes = 16 << 10;
  size_t place_bytes = 0;
  visit_places(segment, 1 + (bytes / kPlaceBytes), 0, [&](const Entry& entry) {
    place_bytes += sample.add_cut(entry, kPlaceBytes);
    if (place_bytes >= kPlaceBytes) place_bytes = 0;
    return place_bytes > 0;
  });
}

std::shared_ptr<const KeyModel> better_model(const Segment& segment,
                                             const std::shared_ptr<const KeyModel>& rival,
                                             bool prefers_rival) {
  const auto& own = segment.bottom().key_model();
  if (own->empty() && rival->empty()) return own;
  std::shared_ptr<const KeyModel> best = own;
  double least_bytes = estimate_file_bytes(segment, own) * (prefers_rival ? 18 : 15) / 16;
  for (const auto& model : {KeyModel::none(), rival}) {
    const double bytes = estimate_file_bytes(segment, model);
    if (bytes < least_bytes) best = model;
    least_bytes = std::min(bytes, least_bytes);
  }
  return best;
}

}  // namespace prefixsort
