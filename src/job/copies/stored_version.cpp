#include "job/copies/stored_version.h"

#include <fmt/format.h>

namespace prefixsort {

Totals StoredVersion::totals() const {
  Totals all = manifest.sums().kept;
  for (const pb::Chunk& chunk : dataset.chunks()) all += to_totals(chunk.totals());
  return all;
}

FileKey StoredVersion::key(size_t item) const {
  if (!is_table()) return {record.id(), pb::KIND_CHUNK, dataset.chunks(static_cast<int>(item)).id(), 0};
  return {range(item).job() != 0 ? range(item).job() : record.id(), pb::KIND_SEGMENT, range(item).attempt(),
          0};
}

const std::vector<NodeId>& StoredVersion::holders(size_t item) const {
  const auto [job, kind, id, serial] = key(item);
  return files.at(job)->holders(kind, id);
}

uint64_t StoredVersion::files_version() const {
  uint64_t version = 0;
  for (const auto& [job, held] : files) version += is_upload ? held->inputs_version : held->version;
  return version;
}

std::string describe(const pb::FileName& item) {
  return fmt::format("data/{}/{}-{:x}-0", job_name(item.job()),
                     item.kind() == pb::KIND_CHUNK ? "chunk" : "segment", item.id());
}

}  // namespace prefixsort
