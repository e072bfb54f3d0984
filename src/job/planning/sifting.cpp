#include "job/planning/sifting.h"

#include "job/planning/sizing.h"

namespace prefixsort {
namespace {

bool has_all_hashes(const JobSetting& job, const Base& base) {
  uint64_t keys = 0;
  for (const pb::FileListing& listing : job.input.listings()) keys += listing.kept_keys();
  return keys > 0 && keys == base.version.totals().keys;
}

// If new keys flooded a range last night, they are likely to again.
bool was_flooded(const Base& base) {
  const Ids updates = to_ids(base.plan().updates());
  for (int range = 0; range < base.plan().weights_size() && base.plan().uses_base(); ++range) {
    if (base.version.range(range).parts() > 0 && !std::ranges::binary_search(updates, range)) return true;
  }
  return false;
}

}  // namespace

uint64_t keeps_hashes_for(const pb::JobRecord& record) {
  const pb::JobSpec& spec = record.spec();
  if (spec.input_kind() != pb::INPUT_LOCAL || spec.layout().unique() || spec.mirror() == pb::MIRROR_NEVER)
    return 0;
  return checksum(spec.table()) | 1;
}

std::optional<uint64_t> most_removed_bytes(const JobSetting& job) {
  if (!job.base || !job.has_new_removals()) return 0;
  const pb::JobRecord& earlier = job.base->version.record;
  const pb::JobSpec& spec = job.record.spec();
  const bool has_new_list =
      !spec.removals_digest().empty() && spec.removals_digest() != earlier.spec().removals_digest();
  if (spec.merge() || has_new_list ||
      !std::ranges::includes(to_ids(earlier.base_takedowns()), to_ids(job.record.takedowns())))
    return std::nullopt;
  return earlier.merged_bytes();
}

void note_merged_bytes(pb::JobRecord& merge, const pb::JobRecord& base, uint64_t bytes) {
  const pb::IdSet& takedowns = base.spec().merge() ? base.base_takedowns() : base.takedowns();
  if (takedowns.stretches().empty()) return;
  *merge.mutable_base_takedowns() = takedowns;
  merge.set_merged_bytes(base.merged_bytes() + bytes);
}

// A key's loss takes its own prefix from D, and at most its length from each neighbour's.
uint64_t prefixes_left(const Base& base, uint64_t gone_bytes) {
  return base.prefix_sum - std::min(base.prefix_sum, 3 * gone_bytes);
}

bool can_sift(const JobSetting& job) {
  if (!job.base || !job.may_use_base() || job.extends_base() || job.needs_all_keys) return false;
  return has_all_hashes(job, *job.base) && most_removed_bytes(job) && !was_flooded(*job.base);
}

bool accept_sifted(const JobSetting& job, SourceSet& source_set) {
  const auto is_sifted = [&](uint64_t source) { return job.files.sources.at(source).has_sifted(); };
  if (std::ranges::none_of(source_set.sources, is_sifted)) return true;
  uint64_t kept_keys = 0;
  Totals dropped;
  for (const uint64_t source : source_set.sources) {
    const pb::Sifted& sifted = job.files.sources.at(source).sifted();
    if (source == source_set.sources.front()) source_set.sieve_secret = sifted.secret();
    if (sifted.secret().empty() || sifted.secret() != source_set.sieve_secret) return false;
    kept_keys += sifted.kept_keys();
    dropped += to_totals(sifted.dropped());
  }
  // A key that has moved costs as much as 16 fingerprints and more.
  if (!job.base || kept_keys != job.base->version.totals().keys || dropped.keys > kept_keys / 16)
    return false;
  const std::optional<uint64_t> removed_bytes = most_removed_bytes(job);
  if (!removed_bytes) return false;
  source_set.prefix_credit += prefixes_left(*job.base, dropped.bytes + *removed_bytes);
  source_set.dropped_list_bytes = dropped.keys * (sizeof(Hash128) + 4);
  // The job can do without a text model, but not without the base's ranges.
  Sizing sizing = size_job(source_set, job.shape());
  sizing.training.set_max_bytes(0);
  return source_set.front_coded_bytes + source_set.dropped_list_bytes <= source_set.prefix_credit &&
         plan_cost_bytes(source_set, job.shape(), job.base->plan()) <=
             bytes_for_ranges(source_set, job.shape(), sizing);
}

std::string why_not_sifted(const JobSetting& job, const Ids& sources) {
  if (!job.base || job.extends_base()) return {};
  if (keeps_hashes_for(job.record) == 0)
    return "nodes keep hashes only of --local input, without -u or --mirror never";
  if (!most_removed_bytes(job)) return "it has removals or takedowns that the version before had not";
  if (!has_all_hashes(job, *job.base)) return "not every node had the hashes of the version before";
  if (was_flooded(*job.base)) return "the version before had ranges of mostly new keys";
  const auto is_sifted = [&](uint64_t source) {
    return job.files.sources.contains(source) && job.files.sources.at(source).has_sifted();
  };
  if (std::ranges::any_of(sources, is_sifted)) return {};
  return "too many keys had changed or moved, or a node's hashes or a range's base could not be used";
}

}  // namespace prefixsort
