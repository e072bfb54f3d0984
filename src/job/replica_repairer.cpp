#include "job/replica_repairer.h"

#include <algorithm>
#include <set>

namespace prefixsort {
namespace {

constexpr unsigned kTasksPerNode = 3;

size_t count_sources(const JobFiles::Attempt& attempt) {
  const auto& stretches = attempt.metadata.source_set().stretches();
  size_t count = 0;
  for (int length = 1; length < stretches.size(); length += 2) count += stretches[length];
  return count;
}

}  // namespace

ReplicaRepairer::ReplicaRepairer(Subject subject, const World& world, JobFiles& files)
    : subject_(std::move(subject)),
      world_(world),
      files_(files),
      judge_(std::in_place, world, files, true),
      in_work_(items()) {
  subject_.files[subject_.record.id()] = &files;
}

size_t ReplicaRepairer::items() const {
  return static_cast<size_t>(subject_.manifest.ranges_size()) +
         static_cast<size_t>(subject_.dataset.chunks_size());
}

pb::FileName ReplicaRepairer::name_of(size_t item) const {
  const int at = static_cast<int>(item);
  return subject_.record.has_spec()
             ? subject_.segment(item)
             : file_name(subject_.record.id(), pb::KIND_CHUNK, subject_.dataset.chunks(at).id());
}

const std::vector<NodeId>& ReplicaRepairer::holders(size_t item) const {
  static const std::vector<NodeId> none;
  if (subject_.record.has_spec()) return subject_.holders(item);
  const auto found = files_.chunks.find(name_of(item).id());
  return found == files_.chunks.end() ? none : found->second;
}

Assessment ReplicaRepairer::assess(size_t item) {
  const pb::FileName name = name_of(item);
  if (name.kind() == pb::KIND_SEGMENT) {
    if (subject_.range(item).parts() == 0) return {Safety::kMirrored};  // an empty range needs no file
    // Only a segment that had two copies is shared with a later version, so its runs are gone.
    return subject_.range(item).job() != 0 ? assess_copies(world_, subject_.holders(item))
                                           : judge_->assess(name.id());
  }
  return assess_copies(world_, holders(item));
}

const ReplicaRepairer::Health& ReplicaRepairer::health() {
  const Versions now(world_.version, subject_.files_version());
  if (std::exchange(judged_, now) == now) return health_;
  health_ = {};
  for (size_t item = 0; item < items(); ++item) {
    const Assessment state = assess(item);
    const Safety safety = state.safety;
    const bool is_empty = safety == Safety::kMirrored && state.node == kNoNode;
    const std::vector<NodeId> two = best_holders(world_, holders(item));
    health_.not_apart += is_empty || (two.size() == 2 && world_.copy_sets.apart(two[0], two[1])) ? 0 : 1;
    health_.mirrored += safety == Safety::kMirrored ? 1 : 0;
    health_.at_risk += safety >= Safety::kExposed ? 1 : 0;
    health_.unreadable += safety == Safety::kLost ? 1 : 0;
  }
  return health_;
}

bool ReplicaRepairer::needs_work(const Assessment& state) const {
  if (state.safety == Safety::kSpread) {
    return effort_ >=
           (subject_.record.spec().mirror() == pb::MIRROR_NEVER ? RepairLevel::kWhole : RepairLevel::kFull);
  }
  return state.safety == Safety::kRebuildable ||
         (state.safety == Safety::kExposed && effort_ >= RepairLevel::kSafe);
}

void ReplicaRepairer::enqueue(size_t item) {
  const Assessment state = assess(item);
  if (in_work_[item] || !needs_work(state)) return;
  std::deque<size_t>& queue = queues_[state.node];
  // A range without a segment needs every origin, so rebuilds go first, in key order. Then comes what has
  // only one copy.
  const auto place =
      state.safety == Safety::kSpread ? queue.end() : std::ranges::find_if(queue, [&](size_t other) {
        return assess(other).safety != Safety::kRebuildable;
      });
  queue.insert(place, item);
  to_visit_.insert(state.node);
}

// Copies that meet at one partner leave another's link idle. A partner with the recovery file needs fewer
// keys, which counts for more among few origins.
NodeId ReplicaRepairer::choose_partner(const pb::FileName& name, NodeId from) {
  constexpr int kDraws = 7;  // a machine has up to six partners, and the first draw should differ next time
  constexpr size_t kFewSources = 8;
  const auto cost = [&](NodeId node) {
    if (name.kind() != pb::KIND_SEGMENT || name.job() != subject_.record.id()) return 2 * incoming_[node];
    const JobFiles::Attempt& attempt = files_.attempts.at(name.id());
    if (std::ranges::count(attempt.recovery_files, node, &JobFiles::RecoveryFile::node) == 0)
      return 2 * incoming_[node];
    return (2 * incoming_[node]) - (count_sources(attempt) <= kFewSources ? 5 : 1);
  };
  NodeId best = picker_->mirror_target(from);
  for (int draw = 1; draw < kDraws && best != kNoNode; ++draw) {
    if (const NodeId next = picker_->mirror_target(from); cost(next) < cost(best)) best = next;
  }
  return best;
}

std::optional<NodeCommand> ReplicaRepairer::remedy(size_t item, const Assessment& state) {
  const pb::FileName name = name_of(item);
  if (state.safety == Safety::kRebuildable) {
    return rebuild_command(name.id(), state.node, subject_.splitters, static_cast<uint32_t>(item),
                           subject_.record.spec().layout(), Counter::kMirror);
  }
  // While most of the runs remain, a recovery file makes a range safe for a fraction of a whole copy's bytes.
  if (state.safety == Safety::kExposed && name.kind() == pb::KIND_SEGMENT && world_.keeps(state.node) &&
      name.job() == subject_.record.id() &&
      2 * state.needed.size() < count_sources(files_.attempts.at(name.id()))) {
    return protect_command(name.id(), state, *picker_, Counter::kMirror);
  }
  const NodeId target = choose_partner(name, state.node);
  if (target == kNoNode) return std::nullopt;
  NodeCommand copy = copy_command(name, state.node, target, copy_counter(name));
  copy.request.mutable_copy_file()->set_is_repair(state.safety == Safety::kExposed);
  return copy;
}

std::vector<NodeCommand> ReplicaRepairer::advance(int64_t now_ms, RepairLevel effort) {
  // Rebuilds get the links to themselves, since any second loss would be fatal to their ranges.
  if (rebuilds_ > 0) effort = RepairLevel::kReadable;
  const Versions now(world_.version, subject_.files_version());
  const bool new_effort = std::exchange(effort_, effort) != effort;
  if (new_effort || now.first != scanned_.first || (now != scanned_ && work_.empty())) {
    scanned_ = now;
    queues_.clear();
    for (size_t item = 0; item < items(); ++item) enqueue(item);
    files_.changed_ranges = std::vector<uint32_t>();
  }
  for (const uint32_t range : std::exchange(files_.changed_ranges, {})) {
    if (range < items()) enqueue(range);
  }
  if (!to_visit_.empty()) return start_work(now_ms);
  if (!work_.empty()) return {};
  // These grow with the cluster, and there may be thousands of tables.
  picker_.reset();
  load_.clear();
  incoming_.clear();
  if (files_.sources.empty()) judge_.emplace(world_, files_, true);
  return {};
}

std::vector<NodeCommand> ReplicaRepairer::start_work(int64_t now_ms) {
  if (!picker_) picker_.emplace(world_);
  picker_->update(now_ms);
  std::vector<NodeCommand> commands;
  for (const NodeId node : std::exchange(to_visit_, {})) {
    std::deque<size_t>& queue = queues_[node];
    for (; !queue.empty() && load_[node] < kTasksPerNode && picker_->rested(node); queue.pop_front()) {
      const size_t item = queue.front();
      const Assessment state = assess(item);
      if (in_work_[item] || !needs_work(state)) continue;
      std::optional<NodeCommand> command = remedy(item, state);
      if (!command) break;
      commands.push_back(std::move(*command));
      commands.back().task = ++last_task_;
      work_[last_task_] = {item, state.node, state.safety, commands.back().target};
      ++incoming_[commands.back().target];
      rebuilds_ += state.safety == Safety::kRebuildable ? 1 : 0;
      repairs_ += state.safety >= Safety::kExposed ? 1 : 0;
      in_work_[item] = true;
      ++load_[state.node];
    }
    if (!queue.empty() && load_[node] < kTasksPerNode) to_visit_.insert(node);
    if (queue.empty()) queues_.erase(node);
  }
  return commands;
}

void ReplicaRepairer::settle(const Outcome& outcome, int64_t now_ms) {
  const auto entry = work_.extract(outcome.task);
  if (!entry) return;
  const Work& work = entry.mapped();
  picker_->update(now_ms);
  --load_[work.node];
  --incoming_[work.target];
  rebuilds_ -= work.safety == Safety::kRebuildable ? 1 : 0;
  repairs_ -= work.safety >= Safety::kExposed ? 1 : 0;
  to_visit_.insert(work.node);
  in_work_[work.item] = false;
  if (outcome.error) {
    picker_->note_failure(outcome.culprit == kNoNode ? work.node : outcome.culprit);
  } else {
    picker_->note_success(work.node);
  }
  enqueue(work.item);
}

// Of a safe item, the copies on drained nodes, and all but one on each of two machines.
void ReplicaRepairer::collect_surplus(size_t item, std::vector<PlacedFile>& garbage) const {
  const std::vector<NodeId> kept = best_holders(world_, holders(item));
  for (const NodeId node : holders(item)) {
    if (std::ranges::count(kept, node) == 0) garbage.push_back({node, name_of(item)});
  }
}

std::vector<PlacedFile> ReplicaRepairer::take_garbage(const std::set<FileKey>& in_transit) {
  const Versions now(world_.version, subject_.files_version());
  if (!work_.empty()) return {};
  if (in_transit.empty() && std::exchange(spared_in_transit_, false)) swept_ = {};
  if (std::exchange(swept_, now) == now) return {};
  std::vector<PlacedFile> garbage;
  std::set<FileKey> wanted;
  std::set<uint64_t> unmirrored;
  std::set<uint64_t> spread;
  for (size_t item = 0; item < items(); ++item) {
    const Assessment state = assess(item);
    if (state.safety != Safety::kMirrored) {
      if (name_of(item).job() == subject_.record.id()) unmirrored.insert(name_of(item).id());
      if (state.safety == Safety::kSpread) spread.insert(name_of(item).id());
      if (state.safety == Safety::kSpread) collect_surplus(item, garbage);
    } else if (state.node == kNoNode) {
      continue;
    } else if (in_transit.contains(to_key(name_of(item)))) {
      spared_in_transit_ = true;
    } else {
      collect_surplus(item, garbage);
    }
    wanted.insert(to_key(name_of(item)));
  }
  for (PlacedFile& file : list_files(subject_.record.id(), files_)) {
    const pb::Kind kind = file.name.kind();
    // While any range rests on the runs they all stay, unless a drained node waits to be empty.
    const bool needed = (kind == pb::KIND_SOURCE && !unmirrored.empty() &&
                         (world_.keeps(file.node) || health().at_risk > 0)) ||
                        (kind == pb::KIND_RECOVERY && unmirrored.contains(file.name.id())) ||
                        (kind == pb::KIND_DAMAGED && health().at_risk > 0) ||
                        wanted.contains(to_key(file.name));
    // A spread range is judged without the recovery files on drained nodes, so it does not need them.
    const bool drained =
        kind == pb::KIND_RECOVERY && !world_.keeps(file.node) && spread.contains(file.name.id());
    if (!needed || drained) garbage.push_back(std::move(file));
  }
  std::erase_if(garbage, [&](const PlacedFile& file) { return !world_.up(file.node); });
  return garbage;
}

}  // namespace prefixsort
