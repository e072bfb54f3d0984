#include "leader/tables/kept_digests.h"

#include <algorithm>
#include <ranges>

#include "leader/tables/manifests.h"

namespace prefixsort {

auto KeptDigests::lists(uint64_t job, pb::Kind kind) {
  follow_records();
  return std::ranges::subrange(digests_.lower_bound({job, kind, 0}),
                               digests_.upper_bound({job, kind, UINT64_MAX})) |
         std::views::values;
}

std::optional<uint64_t> KeptDigests::of(const pb::FileName& name) {
  const pb::Kind kind = name.kind() == pb::KIND_RECOVERY ? pb::KIND_SEGMENT : name.kind();
  for (const Digests& list : lists(name.job(), kind)) {
    const auto found = std::ranges::lower_bound(list, name.id(), {}, &Digests::value_type::first);
    if (found != list.end() && found->first == name.id()) return found->second;
  }
  return std::nullopt;
}

std::optional<pb::FileName> KeptDigests::name_for(uint64_t job, pb::Kind kind, uint64_t digest) {
  for (const Digests& list : lists(job, kind)) {
    const auto found = std::ranges::find(list, digest, &Digests::value_type::second);
    if (found != list.end()) return file_name(job, kind, found->first);
  }
  return std::nullopt;
}

// These records come and go, but never change.
void KeptDigests::follow_records() {
  if (std::exchange(records_version_, records_.version()) == records_.version()) return;
  for (const pb::Kind kind : {pb::KIND_SEGMENT, pb::KIND_CHUNK}) {
    Ids jobs = records_.jobs_with(kind == pb::KIND_SEGMENT ? "manifest" : "chunks");
    if (kind == pb::KIND_SEGMENT) std::ranges::copy(records_.jobs_with("layer"), std::back_inserter(jobs));
    std::ranges::sort(jobs);
    for (const uint64_t job : jobs) {
      if (!std::ranges::binary_search(listing_jobs_[kind], job)) add_record(kind, job);
    }
    listing_jobs_[kind] = std::move(jobs);
  }
  std::erase_if(digests_, [&](const auto& list) {
    const auto& [maker, kind, lister] = list.first;
    return !std::ranges::binary_search(listing_jobs_[kind], lister);
  });
}

void KeptDigests::add_record(pb::Kind kind, uint64_t job) {
  std::map<Key, Digests> lists;
  if (kind == pb::KIND_CHUNK) {
    const auto dataset = records_.get<pb::Dataset>("chunks", job).value_or(pb::Dataset());
    for (const pb::Chunk& chunk : dataset.chunks())
      lists[{job, kind, job}].emplace_back(chunk.id(), chunk.totals().digest());
  } else {
    const auto manifest = find_layer(records_, job).value_or(pb::Manifest());
    for (const pb::Manifest::Range& range : manifest.ranges())
      lists[{range.job() != 0 ? range.job() : job, kind, job}].emplace_back(range.attempt(),
                                                                            range.kept().digest());
  }
  for (auto& [key, list] : lists) {
    std::ranges::sort(list);
    list.shrink_to_fit();
  }
  digests_.merge(lists);
}

}  // namespace prefixsort
