#include "job/copies/replica_repairer.h"

#include "job/live_edit.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <set>

namespace prefixsort {
namespace {

constexpr unsigned kTasksPerNode = 3;
// A refusal can take long on a busy machine, so its copy's time counts. But one refusal says nothing of other
// disks, so it counts for only a part of any wait for room.
constexpr int64_t kMostRefusalMs = 12'000;
// A slower one is progress, since a wait could run out before the next.
constexpr int64_t kMostLuckyCopyMs = 5'000;

size_t count_sources(const JobFiles::Attempt& attempt) {
  const auto& stretches = attempt.metadata.source_set().stretches();
  size_t count = 0;
  for (int length = 1; length < stretches.size(); length += 2) count += stretches[length];
  return count;
}

}  // namespace

ReplicaRepairer::ReplicaRepairer(StoredVersion subject, const World& world, JobFiles& files,
                                 const FileIndex* index)
    : subject_(std::move(subject)),
      world_(world),
      files_(files),
      index_(index),
      judge_(std::in_place, world, files, true) {
  subject_.files[subject_.record.id()] = &files;
  subject_.add_up();
}

Assessment ReplicaRepairer::assess(size_t item) {
  if (subject_.is_table()) {
    const pb::Manifest::Range& range = subject_.range(item);
    if (range.parts() == 0) return {Safety::kMirrored};  // an empty range needs no file
    // Only a segment that had two copies is shared with a later version, so its runs are gone.
    if (range.job() == 0) return judge_->assess(range.attempt());
  }
  return assess_copies(world_, subject_.holders(item));
}

// Leaves out the segments of earlier jobs that have just the two copies they should. After a small merge that
// is nearly all, and they are looked up again only when the nodes or those jobs' files change.
const std::vector<uint32_t>& ReplicaRepairer::items_to_judge() {
  Versions now(world_.version, 0);
  for (const auto& [job, held] : subject_.files) now.second += held == &files_ ? 0 : held->version;
  if (std::exchange(listed_, now) == now) return items_to_judge_;
  const auto is_settled = [&](uint32_t item) {
    if (std::get<0>(subject_.key(item)) == subject_.record.id()) return false;
    const std::vector<NodeId>& holders = subject_.holders(item);
    return holders.size() == 2 && machines_keeping(world_, holders) == 2 &&
           world_.copy_sets.apart(holders[0], holders[1]);
  };
  items_to_judge_.clear();
  for (uint32_t item = 0; item < items(); ++item) {
    if (!is_settled(item)) items_to_judge_.push_back(item);
  }
  return items_to_judge_;
}

const ReplicaRepairer::Health& ReplicaRepairer::health() {
  const Versions now(world_.version, subject_.files_version());
  if (std::exchange(judged_, now) == now) return health_;
  health_ = {.mirrored = items() - items_to_judge().size()};
  for (const size_t item : items_to_judge()) {
    const Assessment state = assess(item);
    const Safety safety = state.safety;
    const bool is_empty = safety == Safety::kMirrored && state.node == kNoNode;
    const auto are_apart = [&](const std::vector<NodeId>& two) {
      return two.size() == 2 && world_.copy_sets.apart(two[0], two[1]);
    };
    const std::vector<NodeId>& holders = subject_.holders(item);
    const bool is_apart = is_empty || (safety == Safety::kMirrored &&
                                       (are_apart(holders) || are_apart(best_holders(world_, holders))));
    health_.not_apart += is_apart ? 0 : 1;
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
  if (running_.contains(item) || !needs_work(state)) return;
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

// Copies that meet at one partner leave another's link idle.
NodeId ReplicaRepairer::choose_partner(const pb::FileName& name, NodeId from) {
  return picker_->mirror_target(from, [&](NodeId node) -> double {
    if (index_ != nullptr && index_->shares_layers(from, name, node)) return 0;
    return 1 + incoming_[node];
  });
}

NodeCommand ReplicaRepairer::rebuild_on(NodeId node, size_t item) const {
  return rebuild_command(subject_.file(item).id(), node, subject_.splitters, static_cast<uint32_t>(item),
                         subject_.record.spec().layout(), Counter::kMirror);
}

// The next step: another node gets the holder's recovery files one by one, and then rebuilds the range.
NodeCommand ReplicaRepairer::rebuild_away_from(NodeId holder, size_t item) {
  const pb::FileName name = subject_.file(item);
  const std::vector<JobFiles::RecoveryFile>& files = files_.attempts.at(name.id()).recovery_files;
  const auto begun = std::ranges::find_if(files, [&](const JobFiles::RecoveryFile& file) {
    return file.node != holder && picker_->usable(file.node);
  });
  const NodeId target = begun != files.end() ? begun->node : picker_->recovery_target(holder);
  if (target == kNoNode) return rebuild_on(holder, item);
  for (const JobFiles::RecoveryFile& file : files) {
    const auto is_there = [&](const auto& other) {
      return other.node == target && other.serial == file.serial;
    };
    if (file.node != holder || std::ranges::any_of(files, is_there)) continue;
    NodeCommand copy = copy_command(file_name(name.job(), pb::KIND_RECOVERY, name.id(), file.serial), holder,
                                    target, Counter::kMirror);
    copy.request.mutable_copy_file()->set_is_repair(true);
    return copy;
  }
  return rebuild_on(target, item);
}

std::optional<NodeCommand> ReplicaRepairer::remedy(size_t item, const Assessment& state) {
  const pb::FileName name = subject_.file(item);
  const bool detours = detoured_.contains(item);
  if (state.safety == Safety::kRebuildable)
    return detours ? rebuild_away_from(state.node, item) : rebuild_on(state.node, item);
  // While most of the runs remain, a recovery file makes a range safe for a fraction of a whole copy's bytes.
  if (state.safety == Safety::kExposed && name.kind() == pb::KIND_SEGMENT && world_.keeps(state.node) &&
      !detours && name.job() == subject_.record.id() &&
      2 * state.needed.size() < count_sources(files_.attempts.at(name.id()))) {
    return protect_command(name.id(), state, *picker_, Counter::kMirror);
  }
  const NodeId target = choose_partner(name, state.node);
  if (target == kNoNode) return std::nullopt;
  NodeId from = state.node;
  for (const NodeId node : subject_.holders(item)) {
    if (detours && world_.up(node) && node != state.node && node != target) from = node;
  }
  NodeCommand copy = copy_command(name, from, target, copy_counter(name));
  // A node has repairs take turns, and a copy that a job waits for should not queue with them.
  copy.request.mutable_copy_file()->set_is_repair(state.safety == Safety::kExposed &&
                                                  !hurried_.contains(item));
  return copy;
}

void ReplicaRepairer::add_shared_work(const StoredVersion& other, Underway& underway) const {
  if (!other.is_table() || other.record.spec().table() != subject_.record.spec().table() ||
      !(is_live_edit(other.record) || is_live_edit(subject_.record)))
    return;
  for (const auto& [item, work] : running_) {
    underway.ranges.insert(subject_.lower_bound(item));
    ++underway.load[work.queue];
  }
  underway.has_checks |= checks_.have_begun();
}

bool ReplicaRepairer::has_layers_for(ReplicaRepairer& later) const {
  return std::ranges::any_of(repaired_, [&](size_t item) {
    const std::string from = subject_.lower_bound(item);
    const size_t range = later.subject_.splitters.ranges_within(from, from).first;
    return later.subject_.key(range) != subject_.key(item) && later.assess(range).safety == Safety::kExposed;
  });
}

bool ReplicaRepairer::hurry(size_t item) {
  if (!hurried_.insert(item).second) return false;
  if (const NodeId node = assess(item).node; queues_.contains(node)) to_visit_.insert(node);
  return true;
}

std::vector<NodeCommand> ReplicaRepairer::advance(RepairLevel effort, const Underway& others) {
  std::vector<NodeCommand> commands = advance_repairs(effort, others);
  if (checks_.take_news()) swept_ = {};
  if (idle() && !others.has_checks)
    checks_.start(commands, subject_.is_table() ? Counter::kMirror : Counter::kLoad);
  return commands;
}

std::vector<NodeCommand> ReplicaRepairer::advance_repairs(RepairLevel effort, const Underway& others) {
  // Rebuilds get the links to themselves, since any second loss would be fatal to their ranges.
  if (work_.contains(Safety::kRebuildable)) effort = RepairLevel::kReadable;
  const Versions now(world_.version, subject_.files_version());
  const bool new_effort = std::exchange(effort_, effort) != effort;
  if (new_effort || now.first != scanned_.first || (now != scanned_ && work_.empty() && to_visit_.empty())) {
    scanned_ = now;
    queues_.clear();
    for (const size_t item : items_to_judge()) enqueue(item);
    if (subject_.is_table()) files_.changed_ranges = std::vector<uint32_t>();
  }
  // An upload's job follows its ranges itself.
  for (const uint32_t range :
       subject_.is_table() ? std::exchange(files_.changed_ranges, {}) : std::vector<uint32_t>()) {
    if (range < items()) enqueue(range);
  }
  if (!to_visit_.empty()) return start_work(others);
  if (!work_.empty()) return {};
  // These grow with the cluster, and there may be thousands of tables.
  picker_.reset();
  load_.clear();
  incoming_.clear();
  detoured_.clear();
  refusals_.reset();
  if (files_.sources.empty()) judge_.emplace(world_, files_, true);
  return {};
}

std::vector<NodeCommand> ReplicaRepairer::start_work(const Underway& others) {
  if (!picker_) picker_.emplace(world_);
  picker_->update();
  std::vector<NodeCommand> commands;
  for (const NodeId node : std::exchange(to_visit_, {})) {
    std::deque<size_t>& queue = queues_[node];
    if (!hurried_.empty())
      std::ranges::partition(queue, [&](size_t item) { return hurried_.contains(item); });
    const unsigned others_load = others.load.contains(node) ? others.load.at(node) : 0;
    for (auto next = queue.begin(); next != queue.end() && picker_->rested(node);) {
      const size_t item = *next;
      if (load_[node] + others_load >= kTasksPerNode + hurried_.count(item)) break;
      if (!others.ranges.empty() && others.ranges.contains(subject_.lower_bound(item))) {
        ++next;  // that copy may fail
        continue;
      }
      if (const Assessment state = assess(item); !running_.contains(item) && needs_work(state)) {
        std::optional<NodeCommand> command = remedy(item, state);
        if (!command) break;
        start(item, state.safety, node, commands.emplace_back(std::move(*command)));
      }
      next = queue.erase(next);
    }
    if (!queue.empty() && load_[node] < kTasksPerNode) to_visit_.insert(node);
    if (queue.empty()) queues_.erase(node);
  }
  return commands;
}

void ReplicaRepairer::start(size_t item, Safety safety, NodeId queue, NodeCommand& command) {
  ++load_[queue];
  ++incoming_[command.target];
  running_[item] = {world_.now_ms, queue};
  // The target of a mirror's copy reads it back from its disk. The sender may have read only its cache.
  const bool checks = safety == Safety::kSpread && subject_.record.base_job() == 0;
  command.settled = [this, item, safety, checks, queue, node = command.node, target = command.target,
                     began = world_.version, work = work_.insert(safety)](const Outcome& outcome) {
    --load_[queue];
    note_room(outcome, target, running_.extract(item).mapped().began_ms);
    if (outcome.error && detoured_.erase(item) == 0 && outcome.error->fault() == Fault::kDisk)
      detoured_.insert(item);
    --incoming_[target];
    work_.erase(work);
    if (outcome.error) picker_->note_failure(outcome.culprit == kNoNode ? node : outcome.culprit);
    if (!outcome.error) picker_->note_success(node);
    if (safety == Safety::kExposed && !outcome.error) repaired_.insert(item);
    if (checks && !outcome.error) checks_.note_sound(target, subject_.file(item), began);
    to_visit_.insert(queue);
    enqueue(item);
  };
}

void ReplicaRepairer::note_room(const Outcome& outcome, NodeId target, int64_t began_ms) {
  const int64_t now_ms = world_.now_ms;
  if (!outcome.error) {
    // Copies that race for a disk's last room mostly fail together, and one gets it at some random time. That
    // disk has room again only if it takes a second.
    if (refusals_ && refusals_->targets.erase(target) > 0 && now_ms - began_ms < kMostLuckyCopyMs) return;
    refusals_.reset();
    succeeded_ms_ = now_ms;
  } else if (outcome.error->fault() == Fault::kDisk) {
    const int64_t since_ms = std::max(began_ms, refusals_ ? refusals_->last_ms : succeeded_ms_);
    if (!refusals_) refusals_ = Refusals{since_ms};
    refusals_->first_ms += std::max<int64_t>(0, now_ms - since_ms - kMostRefusalMs);
    refusals_->last_ms = now_ms;
    refusals_->last = outcome.error->what();
    refusals_->targets.insert(target);
  }
}

pb::DiskRefusal ReplicaRepairer::refusal() const {
  pb::DiskRefusal refusal;
  if (!refusals_) return refusal;
  int64_t ended_ms = refusals_->last_ms;
  for (const auto& [item, work] : running_) ended_ms = std::min(ended_ms, work.began_ms);
  refusal.set_error(refusals_->last);
  refusal.set_lasted_ms(std::max<int64_t>(0, ended_ms - refusals_->first_ms));
  refusal.set_ended_ago_ms(world_.now_ms - ended_ms);
  return refusal;
}

bool ReplicaRepairer::are_checked(const pb::FileName& name, const std::vector<NodeId>& holders) {
  return std::ranges::count_if(holders, [&](NodeId node) { return !checks_.require(node, name); }) == 0;
}

std::vector<PlacedFile> ReplicaRepairer::take_garbage(const std::set<FileKey>& in_transit) {
  const Versions now(world_.version, subject_.files_version());
  if (!work_.empty()) return {};
  if (in_transit.empty() && std::exchange(spared_in_transit_, false)) swept_ = {};
  if (std::exchange(swept_, now) == now) return {};
  std::vector<PlacedFile> garbage;
  boost::unordered_flat_set<FileKey> wanted;  // of its own job
  std::map<uint64_t, Safety> unmirrored;      // by attempt
  checks_.drop_waiting();
  for (const size_t item : items_to_judge()) {
    const Assessment state = assess(item);
    if (state.safety == Safety::kMirrored && state.node == kNoNode) continue;
    const pb::FileName name = subject_.file(item);
    const bool is_own = name.job() == subject_.record.id();
    if (is_own) wanted.insert(to_key(name));
    if (state.safety != Safety::kMirrored && is_own) unmirrored[name.id()] = state.safety;
    const bool moves = state.safety == Safety::kMirrored && in_transit.contains(to_key(name));
    spared_in_transit_ |= moves;
    if (state.safety > Safety::kSpread) continue;
    const bool has_no_runs = !is_own || subject_.record.base_job() != 0;
    if (has_no_runs && state.safety == Safety::kMirrored && subject_.holders(item).size() == 2) continue;
    // A safe item can spare the copies on drained nodes, and all but one on each of two machines.
    const std::vector<NodeId> kept = best_holders(world_, subject_.holders(item));
    for (const NodeId node : subject_.holders(item)) {
      if (!moves && world_.up(node) && std::ranges::count(kept, node) == 0 && are_checked(name, kept))
        garbage.push_back({node, name});
    }
    // A mirrored range can spare its spread copy.
    if (state.safety == Safety::kMirrored && is_own && name.kind() == pb::KIND_SEGMENT &&
        std::ranges::any_of(files_.attempts.at(name.id()).recovery_files,
                            [&](const auto& file) { return world_.up(file.node); }) &&
        !are_checked(name, kept))
      unmirrored[name.id()] = Safety::kSpread;
  }
  if (!checks_.are_due()) checks_.forget();
  for (PlacedFile& file : list_files(subject_.record.id(), files_)) {
    const pb::Kind kind = file.name.kind();
    if (subject_.is_upload && kind != pb::KIND_CHUNK) continue;
    bool needed = wanted.contains(to_key(file.name)) || (kind == pb::KIND_DAMAGED && health().at_risk > 0);
    // While any range rests on the runs they all stay, unless a drained node waits to be empty.
    if (kind == pb::KIND_SOURCE)
      needed = !unmirrored.empty() && (world_.keeps(file.node) || health().at_risk > 0);
    // A spread range is judged without the recovery files on drained nodes, so it does not need them.
    if (kind == pb::KIND_RECOVERY && unmirrored.contains(file.name.id()))
      needed = world_.keeps(file.node) || unmirrored.at(file.name.id()) != Safety::kSpread;
    if (!needed) garbage.push_back(std::move(file));
  }
  std::erase_if(garbage, [&](const PlacedFile& file) { return !world_.up(file.node); });
  return garbage;
}

}  // namespace prefixsort
