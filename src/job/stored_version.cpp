#include "job/stored_version.h"

namespace prefixsort {

Totals StoredVersion::totals() const {
  Totals sum;
  for (const pb::Manifest::Range& range : manifest.ranges()) sum += to_totals(range.kept());
  for (const pb::Chunk& chunk : dataset.chunks()) sum += to_totals(chunk.totals());
  return sum;
}

pb::FileName StoredVersion::segment(size_t number) const {
  const uint64_t job = range(number).job();
  return file_name(job != 0 ? job : record.id(), pb::KIND_SEGMENT, range(number).attempt());
}

const std::vector<NodeId>& StoredVersion::holders(size_t number) const {
  static const std::vector<NodeId> none;
  const pb::Manifest::Range& entry = range(number);
  const auto& attempts = files.at(entry.job() != 0 ? entry.job() : record.id())->attempts;
  const auto found = attempts.find(entry.attempt());
  return found == attempts.end() ? none : found->second.copies;
}

uint64_t StoredVersion::files_version() const {
  uint64_t sum = 0;
  for (const auto& [job, held] : files) sum += held->version;
  return sum;
}

}  // namespace prefixsort
