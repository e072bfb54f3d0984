#include "node/origin/stage.h"

#include "base/clock.h"

namespace prefixsort {

Stage::Stage(const pb::SortSplits& command, const Task& task, uint64_t all_bytes, unsigned threads)
    : task_(task),
      splits_(to_ids(command.splits())),
      step_(command.stage_splits() == 0 ? splits_.size() : command.stage_splits()),
      split_bytes_(static_cast<double>(all_bytes) / static_cast<double>(splits_.size())),
      threads_(threads) {}

size_t Stage::affordable_count(double read_ms_per_split) const {
  constexpr double kStageMs = 60'000;
  constexpr double kSortMsPerByte = 3e-6;
  const double split_ms = 1e-3 + read_ms_per_split + (kSortMsPerByte * expansion_ * split_bytes_ / threads_);
  const auto count = static_cast<size_t>(kStageMs / split_ms);
  return count >= splits_.size() ? splits_.size()
                                 : std::max(std::min(step_, splits_.size()), count / step_ * step_);
}

void Stage::note_pace() {
  constexpr double kGuessedMsPerByte = 5e-6;
  read_ms_per_split_ = began_ms_ == 0
                           ? kGuessedMsPerByte * split_bytes_
                           : static_cast<double>(steady_ms() - began_ms_) / static_cast<double>(count_);
  if (began_ms_ == 0) began_ms_ = steady_ms();
}

bool Stage::take_step() {
  if (count_ == splits_.size() || task_.has_sequel) return false;
  task_.has_sequel = affordable_count(read_ms_per_split_) <= count_;
  if (!task_.has_sequel) count_ = std::min(count_ + step_, splits_.size());
  return !task_.has_sequel;
}

bool Stage::has_split(size_t index) {
  note_pace();
  return index < count_ || take_step();
}

pb::IdSet Stage::splits() const {
  return to_id_set(Ids(splits_.begin(), splits_.begin() + static_cast<ptrdiff_t>(count_)));
}

uint64_t Stage::expected_bytes() const {
  return static_cast<uint64_t>(split_bytes_ * static_cast<double>(affordable_count(0)));
}

InputPieces Stage::pieces(const Listing& files, std::vector<uint32_t> shares, uint32_t of) {
  const auto from = [=, this, shares = std::move(shares)](size_t first) {
    const auto taken = std::span(shares).first(count_).subspan(first);
    return files.pieces({taken.begin(), taken.end()}, of);
  };
  auto next = [=, this, step = from(0)]() mutable {
    std::optional<ListedPiece> piece = step();
    for (size_t first = count_; !piece && take_step(); first = count_) piece = (step = from(first))();
    return piece;
  };
  return [=, this, ahead = std::optional<ListedPiece>()]() mutable -> std::optional<InputPiece> {
    note_pace();
    std::optional<ListedPiece> piece = ahead ? std::exchange(ahead, std::nullopt) : next();
    if (!piece) return std::nullopt;
    while (piece->end != UINT64_MAX) {
      ahead = next();
      if (!ahead || ahead->file.path != piece->file.path || ahead->begin != piece->end) break;
      piece->end = ahead->end;
      ahead.reset();
    }
    return files.open(*piece);
  };
}

}  // namespace prefixsort
