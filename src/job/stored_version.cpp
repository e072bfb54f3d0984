#include "job/stored_version.h"

#include <fmt/format.h>

namespace prefixsort {

Totals StoredVersion::totals() const {
  Totals sum;
  for (const pb::Manifest::Range& range : manifest.ranges()) sum += to_totals(range.kept());
  for (const pb::Chunk& chunk : dataset.chunks()) sum += to_totals(chunk.totals());
  return sum;
}

pb::FileName StoredVersion::file(size_t item) const {
  if (!record.has_spec())
    return file_name(record.id(), pb::KIND_CHUNK, dataset.chunks(static_cast<int>(item)).id());
  return file_name(range(item).job() != 0 ? range(item).job() : record.id(), pb::KIND_SEGMENT,
                   range(item).attempt());
}

const std::vector<NodeId>& StoredVersion::holders(size_t item) const {
  const pb::FileName name = file(item);
  return files.at(name.job())->holders(name.kind(), name.id());
}

uint64_t StoredVersion::files_version() const {
  uint64_t sum = 0;
  for (const auto& [job, held] : files) sum += held->version;
  return sum;
}

std::string describe(const pb::FileName& item) {
  return fmt::format("data/{}/{}-{:x}-0", job_name(item.job()),
                     item.kind() == pb::KIND_CHUNK ? "chunk" : "segment", item.id());
}

}  // namespace prefixsort
