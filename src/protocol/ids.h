#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "base/node_id.h"
#include "protocol/records.pb.h"
#include "strings/entry.h"

namespace prefixsort {

using Ids = std::vector<uint64_t>;  // ascending

pb::IdSet to_id_set(const Ids& ids);
Ids to_ids(const pb::IdSet& set);

// Ids of sources and attempts start with the leader's epoch, so no two leaders ever make the same one.
// A source's id ends with its origin, so a source set names its nodes and is a few stretches long.
constexpr unsigned kNodeBits = 20;
constexpr unsigned kEpochShift = 40;
constexpr uint64_t source_id(uint64_t epoch, uint64_t generation, NodeId origin) {
  return (epoch << kEpochShift) | (generation << kNodeBits) | origin;
}
// Stands for a holder of the base among a range's sources, and sorts after all real ones.
constexpr uint64_t base_source_id(uint64_t epoch, NodeId holder) {
  return source_id(epoch, (uint64_t{1} << (kEpochShift - kNodeBits - 1)) - 1, holder);
}
constexpr NodeId origin_of(uint64_t source) { return static_cast<NodeId>(source & ((1U << kNodeBits) - 1)); }
// The top bit below the epoch keeps attempts apart from sources.
constexpr uint64_t attempt_id(uint64_t epoch, uint64_t serial) {
  return (epoch << kEpochShift) | (uint64_t{1} << (kEpochShift - 1)) | serial;
}
constexpr uint64_t epoch_of(uint64_t source_or_attempt) { return source_or_attempt >> kEpochShift; }

// A chunk's id starts with the node that was first sent it.
constexpr uint64_t chunk_id(NodeId first_holder, uint64_t serial) {
  return (uint64_t{first_holder} << 32) | serial;
}
constexpr NodeId first_holder_of(uint64_t chunk) { return static_cast<NodeId>(chunk >> 32); }

uint64_t random_id();
std::string job_name(uint64_t job);

pb::FileName file_name(uint64_t job, pb::Kind kind, uint64_t id, uint64_t serial = 0);

// A file's name, in a form that sorts.
using FileKey = std::tuple<uint64_t, pb::Kind, uint64_t, uint64_t>;
inline FileKey to_key(const pb::FileName& name) {
  return {name.job(), name.kind(), name.id(), name.serial()};
}
inline pb::FileName to_name(const FileKey& key) { return std::apply(file_name, key); }

inline Totals to_totals(const pb::Totals& totals) { return {totals.keys(), totals.bytes(), totals.digest()}; }
pb::Totals to_message(const Totals& totals);
// Of the keys that the catalogue has for a segment, a recovery file or a chunk, as the file itself has it.
std::optional<uint64_t> digest_of(const pb::FileInfo& info);

}  // namespace prefixsort
