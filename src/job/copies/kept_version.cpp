#include "job/copies/kept_version.h"

#include <algorithm>

#include "job/copies/reconciler.h"

namespace prefixsort {
namespace {

std::vector<NodeId> best_pair(const World& world, const std::vector<NodeId>& holders) {
  std::vector<NodeId> best;
  for (const NodeId one : holders) {
    if (!world.keeps(one)) continue;
    if (best.empty()) best = {one};
    for (const NodeId other : holders) {
      if (!world.keeps(other) || world.machine(one) == world.machine(other)) continue;
      if (world.copy_sets.apart(one, other)) return {one, other};
      if (best.size() < 2) best = {one, other};
    }
  }
  return best;
}

}  // namespace

std::vector<NodeId> best_holders(const World& world, const std::vector<NodeId>& holders, size_t copies) {
  std::vector<NodeId> best = best_pair(world, holders);
  for (const NodeId node : holders) {
    const auto is_beside = [&](NodeId other) { return world.machine(other) == world.machine(node); };
    if (best.size() < copies && world.keeps(node) && std::ranges::none_of(best, is_beside))
      best.push_back(node);
  }
  return best;
}

KeptVersion::KeptVersion(StoredVersion subject, const World& world, JobFiles& files, Reconciler& table)
    : subject_(std::move(subject)), world_(world), files_(files), table_(table) {
  subject_.files[job()] = &files;
  subject_.add_up();
}

Assessment KeptVersion::assess(size_t item) {
  if (!needs_file(item)) return {Safety::kMirrored};
  Assessment whole = assess_copies(world_, subject_.holders(item));
  // Only a segment that had two copies is shared with a later version, so its runs are gone.
  if (whole.safety == Safety::kMirrored || !subject_.is_table() || subject_.range(item).job() != 0)
    return whole;
  if (!judge_) judge_.emplace(world_, files_, true);
  return judge_->assess(subject_.range(item).attempt());
}

const KeptVersion::Health& KeptVersion::health() {
  table_.catch_up();
  return health_;
}

pb::DiskRefusal KeptVersion::refusal() {
  const Health& now = health();
  const bool is_due = now.at_risk > now.unreadable || now.short_of_copies > 0 ||
                      (now.unmirrored > now.at_risk && is_mirror_due());
  return is_due ? table_.refusal() : pb::DiskRefusal();
}

Grade KeptVersion::judge(size_t item, size_t copies) {
  if (!needs_file(item)) return {};
  const std::vector<NodeId>& holders = subject_.holders(item);
  if (copies == 2 && holders.size() == 2 && machines_keeping(world_, holders) == 2 &&
      world_.copy_sets.apart(holders[0], holders[1]))
    return {};
  Grade grade{.safety = assess(item).safety};
  const std::vector<NodeId> kept = best_holders(world_, holders, copies);
  const bool is_mirrored = grade.safety == Safety::kMirrored;
  grade.is_apart = is_mirrored && world_.copy_sets.apart(kept[0], kept[1]);
  grade.is_short = is_mirrored && kept.size() < copies;
  grade.has_surplus = grade.safety <= Safety::kSpread && !grade.is_short &&
                      std::ranges::count_if(holders, std::bind_front(&World::up, &world_)) > std::ssize(kept);
  return grade;
}

Grade KeptVersion::grade(uint32_t item) const {
  const auto found = flaws_.find(item);
  return found == flaws_.end() ? Grade() : found->second;
}

void KeptVersion::set_grade(uint32_t item, Grade grade) {
  const Grade before = this->grade(item);
  is_untidy |= grade.has_surplus || (has_leftovers && grade != before);
  if (grade == before) return;
  const auto count = [&](uint64_t& counter, const auto& counts) {
    counter = counter + (counts(grade) ? 1 : 0) - (counts(before) ? 1 : 0);
  };
  count(health_.unmirrored, [](Grade one) { return one.safety != Safety::kMirrored; });
  count(health_.not_apart, [](Grade one) { return !one.is_apart; });
  count(health_.short_of_copies, [](Grade one) { return one.is_short; });
  count(health_.at_risk, [](Grade one) { return one.safety >= Safety::kExposed; });
  count(health_.unreadable, [](Grade one) { return one.safety == Safety::kLost; });
  flaws_[item] = grade;
  if (grade == Grade()) flaws_.erase(item);
  if (flaws_.empty()) flaws_ = Flaws();
  surplus_.erase(item);
  if (grade.has_surplus) surplus_.insert(item);
  if (health_.unmirrored == 0) judge_.reset();
}

bool KeptVersion::is_mirror_due() const {
  return effort >= (subject_.record.spec().mirror() == pb::MIRROR_NEVER ? Effort::kWhole : Effort::kFull);
}

bool KeptVersion::needs_copy(const Grade& grade) const {
  switch (grade.safety) {
    case Safety::kRebuildable:
      return effort >= Effort::kReadable;
    case Safety::kExposed:
      return effort >= Effort::kSafe;
    case Safety::kSpread:
      return is_mirror_due();
    default:
      return grade.is_short && effort >= Effort::kFull;
  }
}

}  // namespace prefixsort
