#include "protocol/ids.h"

#include <random>

#include "base/error.h"
#include "protocol/id_source.h"

namespace prefixsort {

pb::IdSet to_id_set(const Ids& ids) {
  pb::IdSet set;
  uint64_t end = 0;
  for (size_t at = 0; at < ids.size();) {
    size_t length = 1;
    while (at + length < ids.size() && ids[at + length] == ids[at] + length) ++length;
    set.add_stretches(ids[at] - end);
    set.add_stretches(length);
    end = ids[at] + length;
    at += length;
  }
  return set;
}

Ids to_ids(const pb::IdSet& set) {
  constexpr uint64_t kMaxIds = uint64_t{1} << 22;
  Ids ids;
  uint64_t next = 0;
  for (int at = 0; at + 1 < set.stretches_size(); at += 2) {
    const uint64_t length = set.stretches(at + 1);
    if (length > kMaxIds - ids.size()) fail(Fault::kCorrupt, "a set of ids is too large");
    next += set.stretches(at);
    for (uint64_t step = 0; step < length; ++step) ids.push_back(next++);
  }
  return ids;
}

uint64_t random_id() {
  if (seeded_ids != nullptr) return (*seeded_ids)();
  thread_local std::random_device
      device;  // making one asks the processor, which is slow in a virtual machine
  return (uint64_t{device()} << 32) | device();
}

std::string job_name(uint64_t job) { return fmt::format("{:012x}", job); }

pb::FileName file_name(uint64_t job, pb::Kind kind, uint64_t id, uint64_t serial) {
  pb::FileName name;
  name.set_job(job);
  name.set_kind(kind);
  name.set_id(id);
  name.set_serial(serial);
  return name;
}

pb::Totals to_message(const Totals& totals) {
  pb::Totals message;
  message.set_keys(totals.keys);
  message.set_bytes(totals.bytes);
  message.set_digest(totals.digest);
  return message;
}

std::optional<uint64_t> digest_of(const pb::FileInfo& info) {
  if (info.segment().has_kept()) return info.segment().kept().digest();
  return info.has_chunk_digest() ? std::optional(info.chunk_digest()) : std::nullopt;
}

}  // namespace prefixsort
