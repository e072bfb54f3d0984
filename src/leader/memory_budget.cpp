#include "leader/memory_budget.h"

#include "base/size.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

constexpr uint64_t kNodeBytes = 1000;
constexpr uint64_t kConnectionsBytes = 2000;  // of a node that is up
// In the file index: a file's place, and what all copies of a segment or source share.
constexpr uint64_t kFileBytes = 128;
constexpr uint64_t kSharedBytes = 900;
// At a job's peak. A node that is down has no tasks, sources or counts.
constexpr uint64_t kJobNodeBytes = 4000;
constexpr uint64_t kJobRangeBytes = 2300;
constexpr uint64_t kListedFileBytes = 400;
// Of a kept version: two copies, and its lines in the records.
constexpr uint64_t kStoredRangeBytes = (2 * kFileBytes) + kSharedBytes + 250;

uint64_t count_up(const World& world) { return std::ranges::count(world.nodes, true, &NodeView::up); }

}  // namespace

uint64_t MemoryBudget::stored_bytes() const {
  uint64_t bytes = (kNodeBytes * env_.cluster->nodes.size()) + (kConnectionsBytes * count_up(world_)) +
                   records_.memory_bytes();
  for (const auto& [job, files] : files_.jobs()) {
    bytes += 2 * kFileBytes * files.chunks.size();
    if (reserved_bytes_.contains(job)) continue;
    bytes += (kFileBytes * (files.count - files.chunks.size())) +
             (kSharedBytes * (files.attempts.size() + files.sources.size()));
  }
  return bytes;
}

uint64_t MemoryBudget::held_bytes() const {
  uint64_t bytes = stored_bytes();
  for (const auto& [job, reserved] : reserved_bytes_) bytes += reserved;
  return bytes;
}

uint64_t MemoryBudget::job_bytes(uint64_t ranges) const {
  return (kJobNodeBytes * count_up(world_)) + (kJobRangeBytes * ranges);
}

uint64_t MemoryBudget::file_list_bytes(uint64_t files) { return kListedFileBytes * files; }

uint64_t MemoryBudget::dataset_bytes(const pb::Dataset& dataset) {
  return Records::memory_bytes_of("chunks/", dataset.ByteSizeLong());
}

// A night runs beside two kept versions, and nodes leave up to eight layers under each copy of those.
uint64_t MemoryBudget::most_ranges() const {
  const uint64_t taken_bytes = stored_bytes() + job_bytes(0) + reports_bytes();
  const uint64_t range_bytes = kJobRangeBytes + (2 * (kStoredRangeBytes + (8 * kFileBytes)));
  return (limit_bytes() - std::min(limit_bytes(), taken_bytes)) / range_bytes;
}

unsigned MemoryBudget::jobs_at_once() const {
  // A node's peak while several jobs sort, sample and exchange the longest keys.
  constexpr uint64_t kWorkBytes = 58 << 20;
  if (limit_bytes() + kWorkBytes <= env_.cluster->memory_bytes) return kJobsAtOnce;
  return stored_bytes() + kWorkBytes <= env_.cluster->memory_bytes ? kJobsAtOnce : 1;
}

std::string MemoryBudget::describe_lack(uint64_t bytes) const {
  return fmt::format(
      "the leader would need {} of memory to keep track of this too, and may use {}, a quarter of --memory; "
      "remove tables or datasets, keep fewer versions, or raise memory_bytes in the cluster file and restart "
      "the "
      "nodes",
      format_size(held_bytes() + bytes), format_size(limit_bytes()));
}

bool MemoryBudget::admits(const pb::JobSpec& spec, uint64_t bytes) const {
  if (spec.keep() != 0 && std::cmp_less(spec.keep(), records_.table_or_empty(spec.table()).versions_size()))
    return reserved_bytes_.empty() || fits_now(bytes);
  check(bytes);
  return fits_now(bytes);
}

void MemoryBudget::check(uint64_t bytes) const {
  if (stored_bytes() + bytes > limit_bytes()) fail(Fault::kFailed, "{}", describe_lack(bytes));
}

}  // namespace prefixsort
