#include "sorter/scratch_runs.h"

#include <fcntl.h>

#include <algorithm>
#include <cstring>
#include <optional>

#include "base/error.h"
#include "sorter/crew.h"
#include "sorter/pages.h"

namespace prefixsort {
namespace {

// Small blocks keep the cursors of a wide merge in the cache. Packing them saves disk, but costs time.
constexpr size_t kBlockBytes = 8 << 10;

}  // namespace

// A log whose start is in memory and whose rest is in a file. One thread appends, and any may read what
// was there before.
class ScratchRuns::Lane {
 public:
  Lane(Path folder, size_t memory_bytes) : folder_(std::move(folder)), memory_bytes_(memory_bytes) {
    if (memory_bytes > 0) pages_.emplace(memory_bytes);
  }

  const Path& folder() const { return folder_; }
  uint64_t size() const { return size_; }

  void append(std::string_view bytes) {
    const size_t held_bytes = in_memory(size_, bytes.size());
    if (held_bytes > 0) std::memcpy(pages_->data() + size_, bytes.data(), held_bytes);
    if (held_bytes < bytes.size()) spill(size_ + held_bytes - memory_bytes_, bytes.substr(held_bytes));
    size_ += bytes.size();
  }

  void read_at(uint64_t offset, char* out, size_t size) const {
    const size_t held_bytes = in_memory(offset, size);
    if (held_bytes > 0) std::memcpy(out, pages_->data() + offset, held_bytes);
    if (held_bytes < size)
      file_.read_at(offset + held_bytes - memory_bytes_, out + held_bytes, size - held_bytes);
  }

  // Gives disk space back early, where the file system can.
  void discard(uint64_t begin, uint64_t end) const {
    begin = std::max(begin, memory_bytes_);
    if (begin >= end) return;
    ::fallocate(file_.descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                static_cast<off_t>(begin - memory_bytes_), static_cast<off_t>(end - begin));
  }

 private:
  size_t in_memory(uint64_t offset, size_t size) const {
    return offset < memory_bytes_ ? std::min(size, memory_bytes_ - offset) : 0;
  }

  void spill(uint64_t offset, std::string_view bytes) {
    try {
      if (!file_.is_open()) file_ = File::temporary(folder_);
      file_.write_at(offset, bytes);
    } catch (const Error& error) {
      fail(error.fault(), "{} (-T names another scratch folder, and -S allows more memory)", error.what());
    }
  }

  Path folder_;
  uint64_t memory_bytes_;
  std::optional<Pages> pages_;
  File file_;
  uint64_t size_ = 0;
};

// One run's part of a lane.
class ScratchRuns::RunExtent : public Medium {
 public:
  explicit RunExtent(
      Place place, std::function<void()> at_end = [] {})
      : place_(place), at_end_(std::move(at_end)) {}
  ~RunExtent() override { at_end_(); }

  const Path& path() const override { return place_.lane->folder(); }
  uint64_t size() const override { return place_.end - place_.begin; }
  void read_at(uint64_t offset, char* out, size_t bytes) const override {
    if (offset > size() || bytes > size() - offset)
      fail(Fault::kCorrupt, "a scratch file in {} is damaged", path().string());
    place_.lane->read_at(place_.begin + offset, out, bytes);
  }
  void append(std::string_view bytes) override { place_.lane->append(bytes); }

 private:
  Place place_;
  std::function<void()> at_end_;
};

ScratchRuns::ScratchRuns(std::vector<Path> folders, uint64_t memory_bytes, size_t threads, bool compress)
    : RunStore({.codec = compress ? Codec::kFast : Codec::kNone, .block_bytes = kBlockBytes}),
      folders_(std::move(folders)),
      lane_memory_bytes_(memory_bytes / threads),
      most_memory_lanes_(threads) {}

ScratchRuns::~ScratchRuns() {
  // Freeing gigabytes of pages is slow enough to share out.
  uint64_t bytes = 0;
  for (const auto& lane : lanes_) bytes += lane->size();
  Crew().share(lanes_.size(), 1 + (bytes >> 25), [this](size_t i) { lanes_[i].reset(); });
}

std::unique_ptr<Medium> ScratchRuns::create(size_t& number) {
  const std::scoped_lock lock(mutex_);
  // A new lane comes first while it brings memory, so that all of that is used before any disk.
  const bool brings_memory = lanes_.size() < most_memory_lanes_;
  if (brings_memory || idle_lanes_.empty()) {
    const Path& folder = folders_[lanes_.size() % folders_.size()];
    lanes_.push_back(std::make_unique<Lane>(folder, brings_memory ? lane_memory_bytes_ : 0));
    idle_lanes_.push_back(lanes_.back().get());
  }
  const auto shortest = std::ranges::min_element(idle_lanes_, {}, &Lane::size);
  Lane* const lane = *shortest;
  idle_lanes_.erase(shortest);
  number = places_.size();
  places_.push_back({lane, lane->size(), lane->size()});
  return std::make_unique<RunExtent>(places_.back(), [this, number] { end_writing(number); });
}

void ScratchRuns::end_writing(size_t number) {
  const std::scoped_lock lock(mutex_);
  Place& place = places_[number];
  place.end = place.lane->size();
  idle_lanes_.push_back(place.lane);
}

ScratchRuns::Place ScratchRuns::place_of(const Run& run) {
  const std::scoped_lock lock(mutex_);
  return places_[run.number];
}

std::unique_ptr<Medium> ScratchRuns::open(const Run& run) {
  return std::make_unique<RunExtent>(place_of(run));
}

void ScratchRuns::remove(const Run& run) {
  const Place place = place_of(run);
  place.lane->discard(place.begin, place.end);
}

void ScratchRuns::discard_start(const Run& run, uint64_t bytes) {
  const Place place = place_of(run);
  place.lane->discard(place.begin, place.begin + bytes);
}

}  // namespace prefixsort
