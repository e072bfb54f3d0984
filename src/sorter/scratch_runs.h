#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "sorter/run_store.h"

namespace prefixsort {

// Runs that need no names: in memory while it lasts, then in nameless files, so that a crash leaves
// nothing behind. Each writing thread appends to a lane of its own, which takes at most one descriptor.
class ScratchRuns : public RunStore {
 public:
  ScratchRuns(std::vector<Path> folders, uint64_t memory_bytes, size_t threads, bool compress = false);
  ~ScratchRuns() override;

  std::unique_ptr<Medium> open(const Run& run) override;
  void remove(const Run& run) override;
  void discard_start(const Run& run, uint64_t bytes) override;

 private:
  class Lane;
  class RunExtent;
  struct Place {
    Lane* lane;
    uint64_t begin;
    uint64_t end;
  };

  std::unique_ptr<Medium> create(size_t& number) override;
  void end_writing(size_t number);
  Place place_of(const Run& run);

  std::vector<Path> folders_;
  uint64_t lane_memory_bytes_;
  size_t most_memory_lanes_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Lane>> lanes_;
  std::vector<Lane*> idle_lanes_;
  std::vector<Place> places_;
};

}  // namespace prefixsort
