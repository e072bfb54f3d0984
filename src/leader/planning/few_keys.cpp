#include "leader/planning/few_keys.h"

#include "format/key_block.h"
#include "job/planning/listed_keys.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

// Its keys and prefixes.
Totals to_remove(const RunningJob& job) {
  Totals listed;
  for (const pb::Chunk& chunk : job.chunks.chunks()) {
    if (job.removes_from_base() && chunk.role() != pb::Chunk::INPUT) listed += to_totals(chunk.totals());
  }
  return listed;
}

uint64_t list_bytes(const Totals& listed) {
  return listed.keys == 0 ? 0 : listed.bytes + (12 * (listed.keys + 2));
}

// A key that starts a page crosses three times, and its numbers once.
uint64_t price_bytes(const RunningJob& job, const SourceSet& source_set) {
  const pb::Totals& input = source_set.input.totals();
  const uint64_t calls = source_set.sources.size() + (job.removes_from_base() ? 1 : 0);
  return (3 * input.bytes()) + (8 * input.keys()) + list_bytes(to_remove(job)) +
         (calls * PlanBudget::kTaskBytes);
}

}  // namespace

bool FewKeys::suit(const RunningJob& job, const SourceSet& source_set, uint64_t free_bytes) {
  if (!job.base || !job.extends_base()) return false;
  // A submit's removals may be takedowns, and it reads all of its base in any case.
  if (job.removes_from_base() && (!job.record.spec().merge() || job.record.has_takedowns())) return false;
  Totals input = to_totals(source_set.input.totals());
  input += to_remove(job);
  // Posts give too few samples to split a range by, however large it has grown.
  constexpr uint64_t kVersionsPerLook = 64;
  constexpr uint64_t kMostKeysToLookAt = 8192;
  const bool may_split = job.record.is_append() && job.base->version.record.version() % kVersionsPerLook == 0;
  return input.keys <= std::max<uint64_t>(job.base->version.items(), may_split ? kMostKeysToLookAt : 0) &&
         input.bytes <= job.memory_bytes / 256 && price_bytes(job, source_set) <= free_bytes / 4;
}

FewKeys::FewKeys(RunningJob& job, const SourceSet& source_set) : job_(job) {
  job.budget.charge(price_bytes(job, source_set));
  for (const uint64_t source : source_set.sources) read(source, "");
  if (job.removes_from_base()) read_removals();
}

// The lists are stored as they were given, so a node that has some of them sorts them.
void FewKeys::read_removals() {
  const pb::RemovalChunks placed = place_removals(job_.chunks, job_.files, job_.world, {});
  if (placed.chunks().empty()) return;
  has_all_ &= !placed.chunks(0).holders().empty();
  if (!has_all_) return;
  pb::Request request;
  request.set_list_removals(list_bytes(to_remove(job_)));
  ++open_calls_;
  job_.call(placed.chunks(0).holders(0), request, overdue_limit_ms(job_.nodes()), [this](const Reply& reply) {
    --open_calls_;
    const auto listed = reply.error ? pb::ListedRemovals() : parse<pb::ListedRemovals>(reply.body);
    has_all_ &= listed.is_whole();
    removed_ = {KeyList(listed.keys()), KeyList(listed.prefixes())};
  });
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
