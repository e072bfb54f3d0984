#include "job/copies/reconciler.h"

#include <algorithm>

#include "job/copies/spread_copy.h"

namespace prefixsort {
namespace {

// A node always has so many files to send. While they take less than a moment each, it gets more, since it
// would otherwise wait for the leader. The bytes keep a run of large files from queueing ahead of urgent
// ones.
constexpr unsigned kSlots = 3;
constexpr unsigned kMostExtraSlots = 29;
constexpr int64_t kMomentMs = 100;
constexpr uint64_t kMostBytesInExtraSlots = 16 << 20;

bool has(const std::vector<NodeId>& nodes, NodeId node) { return std::ranges::count(nodes, node) > 0; }

}  // namespace

Reconciler::Reconciler(Commons& commons, size_t copies) : commons_(commons), copies_(copies) {
  invariant(copies >= 2, "a commit is on two machines");
}

Reconciler::~Reconciler() {
  for (const auto& [sender, lane] : lanes_) commons_.repairs[sender] -= lane.repairs;
}

// ---- What there is ----

KeptVersion& Reconciler::add(StoredVersion subject, JobFiles& files) {
  has_stale_ranks_ = true;
  return ranges_.add(std::make_unique<KeptVersion>(std::move(subject), world_, files, *this));
}

std::vector<FileKey> Reconciler::remove(const KeptVersion& version) {
  std::vector<FileKey> dead = ranges_.remove(version);
  for (KeptVersion* other : versions()) other->is_untidy |= !other->surplus().empty();
  while (versions().empty() && !moving_.empty()) end_work(*moving_.begin());
  to_review_.insert(to_review_.end(), moving_.begin(), moving_.end());
  return dead;
}

void Reconciler::set_effort(KeptVersion& version, Effort effort, size_t rank, bool is_named) {
  has_stale_ranks_ |= std::exchange(version.rank, rank) != rank;
  version.is_named = is_named;
  // What is no longer due is dropped when its turn comes.
  if (std::exchange(version.effort, effort) >= effort) return;
  for (const auto& [item, grade] : version.flaws()) {
    if (version.needs_copy(grade)) to_review_.push_back(ranges_.range_of(version, item));
  }
  to_review_.insert(to_review_.end(), moving_.begin(), moving_.end());
}

void Reconciler::set_users(Users users) {
  if (users == users_) return;
  users_ = std::move(users);
  for (const NodeId sender : lanes_ | std::views::keys) to_visit_.insert(sender);
  to_review_.insert(to_review_.end(), moving_.begin(), moving_.end());
}

void Reconciler::note_change(const FileKey& file, bool is_gone) {
  const pb::Kind kind = std::get<pb::Kind>(file);
  const bool is_copy = kind == pb::KIND_SEGMENT || kind == pb::KIND_CHUNK;
  if (is_copy || kind == pb::KIND_RECOVERY) {
    for (const RangeId range : ranges_.ranges_of(file)) ranges_.touch(range);
  }
  if (is_copy && is_live(file)) return;
  KeptVersion* own = find_version(std::get<0>(file));
  if (own == nullptr || (own->subject().is_upload && kind != pb::KIND_CHUNK)) return;
  has_stale_flaws_ |= kind == pb::KIND_SOURCE && !own->flaws().empty();
  if (!is_gone) own->is_untidy = own->has_leftovers = true;
}

void Reconciler::note_nodes(bool has_new_layout) {
  if (has_new_layout) ranges_.touch_all();
  has_stale_flaws_ = true;
  to_review_.insert(to_review_.end(), moving_.begin(), moving_.end());
}

void Reconciler::catch_up() {
  commons_.follow_nodes();
  if (std::exchange(has_stale_ranks_, false)) ranges_.sort();
  if (std::exchange(has_stale_flaws_, false)) ranges_.touch_flaws();
  std::ranges::copy(ranges_.regrade(copies_), std::back_inserter(to_review_));
}

KeptVersion* Reconciler::find_version(uint64_t job) const {
  const auto all = versions();
  const auto found = std::ranges::find(all, job, &KeptVersion::job);
  return found == all.end() ? nullptr : *found;
}

KeptVersion* Reconciler::first_payer() const {
  const auto all = versions();
  const auto found = std::ranges::find_if(all, [](KeptVersion* one) { return one->effort != Effort::kNone; });
  return found == all.end() ? nullptr : *found;
}

// ---- What is wanted ----

// Those of one file's holders that keep it. They are too few if it needs a copy. All files of a range prefer
// the nodes of its latest, since there they share their layers.
std::vector<NodeId> Reconciler::wanted(RangeId range, const std::vector<NodeId>& holders) const {
  const auto work = work_.find(range);
  const NodeId giver = work != work_.end() && work->second.move ? work->second.move->giver : kNoNode;
  const auto best_of = [&](std::vector<NodeId> nodes, const std::vector<NodeId>& preferred) {
    std::ranges::stable_partition(nodes, [&](NodeId node) { return has(preferred, node); });
    std::vector<NodeId> others = nodes;
    if (std::erase(others, giver) > 0 && best_holders(world_, others, copies_).size() == copies_)
      nodes = others;
    return best_holders(world_, nodes, copies_);
  };
  return best_of(holders, best_of(ranges_.items_of(range).at(0).holders(), {}));
}

std::optional<Reconciler::Need> Reconciler::need_of(RangeId range) const {
  std::optional<Need> most;
  for (const Item& item : ranges_.items_of(range)) {
    const Grade grade = item.version->grade(item.number);
    if (!item.version->needs_copy(grade)) continue;
    Urgency urgency = grade.is_short ? Urgency::kShort : Urgency::kMirror;
    if (grade.safety == Safety::kExposed) urgency = Urgency::kExposed;
    if (!grade.is_short && work_.contains(range) && work_.at(range).is_hurried) urgency = Urgency::kHurried;
    // A range without a segment needs every origin, so rebuilds go first, in key order.
    if (grade.safety == Safety::kRebuildable) urgency = Urgency::kRebuild;
    if (!most || urgency < most->urgency) most = {item, urgency};
  }
  return most;
}

bool Reconciler::hurry(const KeptVersion& version, size_t item) {
  const RangeId range = ranges_.range_of(version, static_cast<uint32_t>(item));
  if (std::exchange(work_[range].is_hurried, true)) return false;
  to_review_.push_back(range);
  return true;
}

// ---- Copying ----

std::vector<Reconciler::Order> Reconciler::advance() {
  catch_up();
  std::vector<Order> orders;
  for (const RangeId range : std::exchange(to_review_, {})) review(range, orders);
  for (const NodeId sender : std::exchange(to_visit_, {})) visit(sender, orders);
  if (copying_ == 0 && to_visit_.empty()) {
    // These grow with the cluster, and there may be thousands of tables.
    picker_.reset();
    lanes_.clear();
    incoming_.clear();
    refusals_.forget();
  }
  const bool has_news = checks_.take_news();
  bool is_tidy = true;
  for (KeptVersion* version : versions()) {
    version->is_untidy |= has_news && (version->has_leftovers || !version->surplus().empty());
    is_tidy &= !version->is_untidy || version->effort == Effort::kNone;
  }
  if (is_tidy && copying_ == 0 && moving_.empty() && !checks_.are_due()) checks_.forget();
  KeptVersion* payer = find_version(checks_payer_);
  if (payer == nullptr) payer = first_payer();
  if (payer == nullptr || payer->effort == Effort::kNone) return orders;
  checks_payer_ = payer->job();
  std::vector<NodeCommand> checks;
  checks_.start(checks, payer->subject().is_table() ? Counter::kMirror : Counter::kLoad);
  for (NodeCommand& check : checks) orders.push_back({payer->job(), std::move(check)});
  return orders;
}

bool Reconciler::at_rest() const {
  const auto is_tidy = [](KeptVersion* one) { return !one->is_untidy || one->effort == Effort::kNone; };
  return copying_ == 0 && to_visit_.empty() && to_review_.empty() && moving_.empty() && !checks_.are_due() &&
         std::ranges::all_of(versions(), is_tidy);
}

// Puts the range in the right queue, or in none.
void Reconciler::review(RangeId range, std::vector<Order>& orders) {
  const std::optional<Need> need = need_of(range);
  if (!need && !work_.contains(range)) return;
  Work& work = work_[range];
  dequeue(work);
  if (work.move) advance_move(range, work, orders);
  if (work.is_running) return;
  if (need) {
    const auto [version, number] = need->item;
    work.sender = version->assess(number).node;
    work.place = {need->urgency, version->rank, number, range};
    lanes_[work.sender].queue.insert(work.place);
    to_visit_.insert(work.sender);
    return;
  }
  const auto is_pending = [&](const Item& item) {
    const Grade grade = item.version->grade(item.number);
    return work.move ? grade.has_surplus && item.version->is_named : grade.safety == Safety::kExposed;
  };
  const bool is_moving = work.move && work.move->giver == kNoNode;
  if (!is_moving && std::ranges::none_of(ranges_.items_of(range), is_pending)) end_work(range);
}

void Reconciler::dequeue(Work& work) {
  if (work.sender != kNoNode) lanes_.at(std::exchange(work.sender, kNoNode)).queue.erase(work.place);
}

void Reconciler::end_work(RangeId range) {
  Work work = std::move(work_.extract(range).mapped());
  dequeue(work);
  for (const FileKey& file : work.carried) carried_.extract(file);
  moving_.erase(range);
  if (work.move) work.move->ended(work.move->has_failed);
}

// The repairs of all tables share a node's slots, so that it has threads and link left for a table that a job
// is waiting for. Such a one has slots of its own.
bool Reconciler::has_room(NodeId sender, Urgency urgency, uint64_t bytes) const {
  const Lane& lane = lanes_.at(sender);
  const bool shares = users_ == Users() && urgency != Urgency::kRebuild;
  const unsigned taken = lane.running + (shares ? commons_.repairs[sender] - lane.repairs : 0);
  const unsigned extra_slots = lane.running_bytes + bytes <= kMostBytesInExtraSlots ? lane.extra_slots : 0;
  return taken < kSlots + extra_slots + (urgency == Urgency::kHurried ? 1 : 0);
}

void Reconciler::visit(NodeId sender, std::vector<Order>& orders) {
  if (!picker_) picker_.emplace(world_);
  picker_->update();
  Lane& lane = lanes_[sender];
  while (!lane.queue.empty()) {
    const auto [urgency, rank, number, range] = *lane.queue.begin();
    const std::optional<Need> need = need_of(range);
    const Assessment state = need ? need->item.version->assess(need->item.number) : Assessment();
    if (!need || need->urgency != urgency || state.node != sender) {
      review(range, orders);
      continue;
    }
    const uint64_t bytes = index_.bytes_of_copy(sender, to_name(need->item.file()));
    if (!has_room(sender, urgency, bytes)) break;
    // Rebuilds get the links to themselves, since any second loss would be fatal to their ranges.
    if (!picker_->rested(sender) || (rebuilding_ > 0 && urgency != Urgency::kRebuild)) break;
    std::optional<NodeCommand> command = remedy(range, *need, state);
    if (!command) break;
    start(range, *need, sender, bytes, *command);
    orders.push_back({need->item.version->job(), std::move(*command)});
  }
  // The end of a task of its own brings the next visit, unless slots are free before.
  if (!lane.queue.empty() && lane.running < kSlots) to_visit_.insert(sender);
}

std::optional<NodeCommand> Reconciler::remedy(RangeId range, const Need& need, const Assessment& state) {
  const auto [version, number] = need.item;
  const pb::FileName name = to_name(need.item.file());
  const bool detours = work_.at(range).detours;
  if (need.urgency == Urgency::kRebuild) return rebuild_step(*version, number, state.node, detours, *picker_);
  if (!detours && is_worth_protecting(*version, number, state, world_))
    return protect_command(name.id(), state, *picker_, Counter::kMirror);
  const NodeId target = choose_target(range, need, state.node);
  if (target == kNoNode) return std::nullopt;
  NodeId from = state.node;
  for (const NodeId node : need.item.holders()) {
    if (detours && world_.up(node) && node != state.node && node != target) from = node;
  }
  NodeCommand copy = copy_command(name, from, target, copy_counter(name));
  // A node has repairs take turns, and a copy that a job waits for should not queue with them.
  copy.request.mutable_copy_file()->set_is_repair(need.urgency == Urgency::kExposed);
  return copy;
}

// The node that joins the wanted set. It is chosen late, since copies that meet at one partner leave
// another's link idle.
NodeId Reconciler::choose_target(RangeId range, const Need& need, NodeId from) {
  constexpr double kSlow = 1e6;
  constexpr double kNever = 1e9;
  const std::vector<NodeId> keepers = best_holders(world_, need.item.holders(), copies_);
  const pb::FileName name = to_name(need.item.file());
  const LiveRanges::Items items = ranges_.items_of(range);
  const auto cost = [&](NodeId node) -> double {
    if (std::ranges::any_of(keepers, [&](NodeId one) { return world_.machine(one) == world_.machine(node); }))
      return kNever;
    const auto is_there = [&](const Item& item) { return has(item.holders(), node); };
    if (index_.shares_layers(from, name, node) ||
        (need.urgency != Urgency::kMirror && std::ranges::any_of(items, is_there)))
      return 0;
    return (world_.nodes[node].is_slow() ? kSlow : 1) + incoming_[node];
  };
  NodeId target = picker_->mirror_target(from, cost);
  if (target == kNoNode || cost(target) < kSlow) return target;
  // A stranger is better than a slow partner, or than none.
  const NodeId stranger = picker_->recovery_target(from, cost);
  if (stranger != kNoNode && cost(stranger) < kSlow) return stranger;
  for (NodeId node = 0; cost(target) == kNever && node < world_.nodes.size(); ++node) {
    if (picker_->usable(node)) target = node;  // a third copy need not be apart
  }
  return cost(target) == kNever ? kNoNode : target;
}

// Marks the range as running until the command has ended.
void Reconciler::carry(Work& work, NodeCommand& command) {
  dequeue(work);
  work.is_running = true;
  if (!command.request.has_copy_file()) return;
  const pb::FileName name = command.request.copy_file().name();
  if (name.kind() == pb::KIND_SEGMENT && std::ranges::count(work.carried, to_key(name)) == 0)
    carried_.insert(work.carried.emplace_back(to_key(name)));
  // The target reads its copy back from its disk, with the layers below, and a segment's sender checks its
  // own.
  command.settled = [=, this, sender = command.node, target = command.target, began = world_.version,
                     settled = std::move(command.settled)](const Outcome& outcome) {
    if (!outcome.error) checks_.note_sound(target, name, began);
    if (!outcome.error && name.kind() == pb::KIND_SEGMENT) checks_.note_sound(sender, name, began);
    settled(outcome);
  };
}

void Reconciler::start(RangeId range, const Need& need, NodeId sender, uint64_t bytes, NodeCommand& command) {
  const auto count = [=, this, job = need.item.version->job(), urgency = need.urgency,
                      target = command.target](int step) {
    copying_ += step;
    rebuilding_ += urgency == Urgency::kRebuild ? step : 0;
    incoming_[target] += step;
    Lane& lane = lanes_.at(sender);
    lane.running += step;
    lane.running_bytes += step * bytes;
    for (unsigned* repairs : {&lane.repairs, &commons_.repairs[sender]})
      *repairs += urgency <= Urgency::kExposed ? step : 0;
    if (KeptVersion* payer = find_version(job)) payer->copying = std::max<int>(0, payer->copying + step);
  };
  count(1);
  refusals_.note_start(world_.now_ms);
  command.settled = [=, this, node = command.node, target = command.target,
                     began_ms = world_.now_ms](const Outcome& outcome) {
    count(-1);
    refusals_.note_end(outcome, target, began_ms, world_.now_ms);
    if (outcome.error) picker_->note_failure(outcome.culprit == kNoNode ? node : outcome.culprit);
    if (!outcome.error) picker_->note_success(node);
    unsigned& extra_slots = lanes_.at(sender).extra_slots;
    const bool is_quick = !outcome.error && world_.now_ms - began_ms < kMomentMs;
    extra_slots = is_quick ? std::min(extra_slots + 1, kMostExtraSlots) : extra_slots / 2;
    Work& work = work_.at(range);
    work.is_running = false;
    if (outcome.error) work.detours = !work.detours && outcome.error->fault() == Fault::kDisk;
    to_review_.push_back(range);
    to_visit_.insert(sender);
  };
  carry(work_.at(range), command);
}

// ---- Deleting ----

std::vector<PlacedFile> Reconciler::take_garbage(KeptVersion& version) {
  catch_up();
  // Checks and deletions go to each node in a few calls, once the copies have ended.
  if (version.copying > 0 || !std::exchange(version.is_untidy, false)) return {};
  const auto are_sound = [&](const FileKey& file, const std::vector<NodeId>& nodes) {
    const bool have_passed =
        std::ranges::count_if(nodes, [&](NodeId node) { return !checks_.require(node, file); }) == 0;
    if (!have_passed) checks_payer_ = version.job();
    return have_passed;
  };
  std::vector<PlacedFile> garbage;
  for (const uint32_t number : version.surplus()) {
    const Item item{&version, number};
    const RangeId range = ranges_.range_of(version, number);
    if (moving_.contains(range) && work_.at(range).move->giver == kNoNode) continue;
    const std::vector<NodeId> kept = wanted(range, item.holders());
    // Only its maker counts on a segment's runs.
    if (kept.size() == 1 && std::ranges::count(ranges_.items_of(range), item.file(), &Item::file) > 1)
      continue;
    if (!are_sound(item.file(), kept)) continue;
    for (const NodeId node : item.holders()) {
      if (world_.up(node) && !has(kept, node)) garbage.push_back({node, to_name(item.file())});
    }
  }
  if (!version.has_leftovers) return garbage;
  // The chunks that were uploaded for a version's job are no items of the table's.
  const pb::Kind items_kind = version.subject().is_table() ? pb::KIND_SEGMENT : pb::KIND_CHUNK;
  Leftovers leftovers = find_leftovers(
      version, world_,
      [&](const FileKey& file) { return std::get<pb::Kind>(file) == items_kind && is_live(file); },
      [&](const FileKey& file) {
        return are_sound(file, wanted(ranges_.ranges_of(file).front(), index_.holders(to_name(file))));
      });
  version.has_leftovers = leftovers.has_needed;
  std::ranges::move(leftovers.garbage, std::back_inserter(garbage));
  return garbage;
}

}  // namespace prefixsort
