#include "delta/part_seeker.h"

namespace prefixsort {

void PartSeeker::add(const EditSums& after, uint64_t line_bytes, uint64_t held, uint64_t kept) {
  constexpr size_t kMostStretches = 128;
  const Stretch last = stretches_.back();
  const uint64_t added = kept - std::min(held, kept);
  const uint64_t removed_bytes = (held + added - kept) * line_bytes;
  stretches_.push_back({after.ordinal() - added, after.parent_ordinal(),
                        last.grown_bytes + (last.added * last.line_bytes) - removed_bytes, added,
                        line_bytes});
  if (stretches_.size() < kMostStretches) return;
  cut_before(place_of(after.ordinal()));
  stretches_.erase(stretches_.begin(), stretches_.end() - 1);
}

uint64_t PartSeeker::finish(const pb::Totals& all) {
  cut_before({all.keys(), all.bytes()});
  if (start_.ordinal < all.keys())
    parts_.add_part(all.keys() - start_.ordinal, all.bytes() - start_.position);
  return parts_.finish();
}

PartSeeker::Place PartSeeker::place_of(uint64_t ordinal) {
  const Stretch& stretch = std::ranges::upper_bound(stretches_, ordinal, {}, &Stretch::ordinal)[-1];
  const uint64_t added = std::min(ordinal - stretch.ordinal, stretch.added);
  const uint64_t base_bytes = base_.position_of(stretch.base_ordinal + ordinal - stretch.ordinal - added);
  return {ordinal, base_bytes + stretch.grown_bytes + (added * stretch.line_bytes)};
}

// The secant method needs few steps where keys are of like length. If it is slow, every other step halves.
PartSeeker::Place PartSeeker::last_place_by(uint64_t position, Place low, Place high) {
  constexpr int kTrustedSteps = 12;
  const auto less = [](uint64_t a, uint64_t b) { return static_cast<double>(static_cast<int64_t>(a - b)); };
  Place last = low;
  Place earlier = high;
  for (int step = 0; low.ordinal + 1 < high.ordinal; ++step) {
    const double width = less(high.ordinal, low.ordinal);
    const double keys_per_byte = less(last.ordinal, earlier.ordinal) / less(last.position, earlier.position);
    double keys = less(last.ordinal, low.ordinal) + (less(position, last.position) * keys_per_byte);
    const bool is_between = keys >= 0 && keys <= width;
    if (!is_between || (step > kTrustedSteps && step % 2 == 0)) keys = width / 2;
    const uint64_t guess =
        std::clamp(low.ordinal + static_cast<uint64_t>(keys), low.ordinal + 1, high.ordinal - 1);
    earlier = std::exchange(last, place_of(guess));
    (last.position <= position ? low : high) = last;
  }
  return low;
}

void PartSeeker::cut_before(Place end) {
  while (end.position - start_.position > part_bytes_) {
    reached_ = last_place_by(start_.position + part_bytes_, reached_, end);
    if (reached_.ordinal == start_.ordinal)
      reached_ = place_of(start_.ordinal + 1);  // a key larger than a part
    parts_.add_part(reached_.ordinal - start_.ordinal, reached_.position - start_.position);
    start_ = reached_;
  }
  reached_ = end;
}

}  // namespace prefixsort
