#include "leader/planning/few_keys.h"

#include "format/key_block.h"
#include "job/planning/sifting.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

// A key that starts a page crosses three times, and its numbers once.
uint64_t price_bytes(const SourceSet& source_set) {
  const pb::Totals& input = source_set.input.totals();
  return (3 * input.bytes()) + (8 * input.keys()) + (source_set.sources.size() * PlanBudget::kTaskBytes);
}

}  // namespace

// Nodes group the hashes that they keep by the plan's ranges, so such a plan must have all.
bool FewKeys::suit(const RunningJob& job, const SourceSet& source_set, uint64_t free_bytes) {
  if (!job.base || !job.extends_base() || job.has_removals() || keeps_hashes_for(job.record) != 0)
    return false;
  const pb::Totals& input = source_set.input.totals();
  // Posts give too few samples to split a range by, however large it has grown.
  constexpr uint64_t kVersionsPerLook = 64;
  constexpr uint64_t kMostKeysToLookAt = 8192;
  const bool may_split = job.record.is_append() && job.base->version.record.version() % kVersionsPerLook == 0;
  return input.keys() <= std::max<uint64_t>(job.base->version.items(), may_split ? kMostKeysToLookAt : 0) &&
         input.bytes() <= job.memory_bytes / 256 && price_bytes(source_set) <= free_bytes / 4;
}

FewKeys::FewKeys(RunningJob& job, const SourceSet& source_set) : job_(job) {
  job.budget.charge(price_bytes(source_set));
  for (const uint64_t source : source_set.sources) read(source, "");
}

void FewKeys::read(uint64_t source, const std::string& from) {
  pb::Request request;
  pb::ReadKeys& keys = *request.mutable_read_keys();
  *keys.mutable_name() = file_name(job_.record.id(), pb::KIND_SOURCE, source);
  keys.mutable_bounds()->set_from(from);
  keys.set_max_bytes(UINT32_MAX);
  keys.set_max_key_bytes(kMaxKeyBytes);
  ++open_calls_;
  job_.call(origin_of(source), request, overdue_limit_ms(job_.nodes()), [=, this](const Reply& reply) {
    --open_calls_;
    has_all_ &= !reply.error;
    if (reply.error) return;
    const auto page = parse<pb::KeyPage>(reply.body);
    for (BlockCursor key(page.block()); key.next();)
      weights_.emplace(key.entry().key, 1 + key.entry().key.size());
    if (page.has_next()) read(source, page.next());
  });
}

KeyList FewKeys::keys() const {
  KeyList keys;
  for (const auto& [key, weight] : weights_) keys.add(key, weight);
  return keys;
}

}  // namespace prefixsort
