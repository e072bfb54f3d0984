#include "leader/node_registry.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "exchange/slice_budget.h"
#include "protocol/timing.h"

namespace prefixsort {

NodeRegistry::NodeRegistry(LeaderEnv& env, std::shared_ptr<Mailbox> mailbox, uint64_t epoch)
    : env_(env), mailbox_(std::move(mailbox)), epoch_(epoch) {}

void NodeRegistry::follow(const ClusterFile& cluster) {
  world_.nodes.resize(cluster.nodes.size());
  members_.resize(cluster.nodes.size());
  std::map<std::string, uint32_t> machines;
  for (NodeId node = 0; node < cluster.nodes.size(); ++node) {
    const NodeConfig& config = cluster.nodes[node];
    NodeView& view = world_.nodes[node];
    view.name = config.name;
    view.machine = machines.try_emplace(config.machine, machines.size()).first->second;
    view.drained = config.drained;
  }
  world_.copy_sets = CopySets(cluster);
  ++world_.version;
}

void NodeRegistry::hear(Peer peer, const pb::Heartbeat& heartbeat, int64_t at_ms) {
  if (peer.node >= members_.size()) return;
  Member& member = members_[peer.node];
  if (const uint64_t before = std::exchange(member.incarnation, peer.incarnation);
      before != peer.incarnation) {
    if (before != 0) world_.nodes[peer.node].started_ms = member.heard_ms;
    member.suspected_ms.reset();
    lose(peer.node, "it has restarted");
  }
  if (member.suspected_ms && at_ms - *member.suspected_ms > kSummonsMs) note_late_answer(at_ms);
  member.heard_ms = at_ms;
  if (member.suspected_ms <= at_ms) member.suspected_ms.reset();
  member.heartbeat = heartbeat;
  world_.nodes[peer.node].waiting_on = heartbeat.waiting_on();
  world_.nodes[peer.node].cut_from =
      heartbeat.cut_from() < members_.size() && heartbeat.has_cut_from() ? heartbeat.cut_from() : kNoNode;
  world_.nodes[peer.node].sent_bytes = std::reduce(heartbeat.sent().begin(), heartbeat.sent().end());
  world_.nodes[peer.node].serving_wait_ms = heartbeat.serving_wait_ms();
  world_.nodes[peer.node].bottleneck = heartbeat.bottleneck();
  // A running task's changes are fetched when it ends, and charged to its job.
  const bool behind = heartbeat.inventory_version() > member.version && member.changes_due == 0;
  if (!member.asking && (!world_.up(peer.node) || behind)) {
    member.next_charge =
        world_.up(peer.node) && loading_job_ != 0 ? Charge{loading_job_, Counter::kLoad} : Charge();
    ask_inventory(peer.node);
  }
}

// Among many busy machines some answer late all the time, and each false loss costs a round of calls to all.
void NodeRegistry::note_late_answer(int64_t now_ms) {
  const int64_t memory_ms = late_answers_memory_ms(members_.size());
  if (late_answer_ms_ && now_ms - *late_answer_ms_ < memory_ms) lenient_until_ms_ = now_ms + memory_ms;
  late_answer_ms_ = now_ms;
}

void NodeRegistry::summon(NodeId node) {
  pb::Request request;
  request.mutable_summon();
  call(node, std::move(request), {}, kSummonsMs, [](const Reply&) {});
}

void NodeRegistry::suspect(NodeId node, int64_t now_ms) {
  if (!world_.up(node) || members_[node].suspected_ms) return;
  members_[node].suspected_ms = now_ms;
  summon(node);
}

// Calls the roll, and stands in for watchers that are down.
void NodeRegistry::watch(int64_t now_ms) {
  const size_t nodes = members_.size();
  size_t left = kSummonsPerTick;
  for (; left > 0 && next_in_roll_call_ < nodes; ++next_in_roll_call_, --left) {
    if (members_[next_in_roll_call_].incarnation == 0) summon(next_in_roll_call_);
    gathering_ms_ = now_ms;
  }
  for (NodeId node = 0; node < nodes; ++node) {
    const Member& member = members_[node];
    if (!world_.up(node) && member.asking) gathering_ms_ = now_ms;
    bool is_left_alone =
        world_.up(node) && !member.suspected_ms && now_ms - member.heard_ms > kUnwatchedGapMs;
    for (size_t at = 0; at < kWatchers && is_left_alone; ++at)
      is_left_alone = !world_.up(static_cast<NodeId>((node + nodes - watch_stride(nodes, at)) % nodes));
    if (!is_left_alone || left == 0 || !assembled_) continue;
    suspect(node, now_ms);
    --left;
  }
  assembled_ = assembled_ || now_ms - gathering_ms_ > kSummonsMs;
}

void NodeRegistry::expire(int64_t now_ms) {
  // While this thread was stalled it could not have heard anyone.
  const int64_t stalled_ms =
      std::max<int64_t>(0, now_ms - std::exchange(expired_ms_, now_ms) - kLeaderStallMs);
  const int64_t limit_ms = silence_limit_ms(members_.size());
  std::set<uint32_t> absent_machines;
  for (NodeId node = 0; node < members_.size(); ++node) {
    Member& member = members_[node];
    member.heard_ms = std::min(now_ms, member.heard_ms + stalled_ms);
    if (member.suspected_ms) member.suspected_ms = std::min(now_ms, *member.suspected_ms + stalled_ms);
    const int64_t summoned_ms =
        now_ms < lenient_until_ms_ ? 0 : now_ms - member.suspected_ms.value_or(now_ms);
    if (now_ms - member.heard_ms > limit_ms || summoned_ms > kSummonsMs) lose(node, "it is silent");
    const bool may_be_on_its_way = member.incarnation == 0 && node != env_.silent_leader &&
                                   now_ms - elected_ms_ <= assembly_ms(members_.size());
    const bool is_late = now_ms - member.heard_ms > overdue_limit_ms(members_.size());
    world_.nodes[node].overdue = (is_late && !may_be_on_its_way) || summoned_ms > kSummonsMs / 2;
    if (world_.up(node) && world_.nodes[node].overdue) member.overdue_ms = now_ms;
    if (!world_.up(node) && !world_.nodes[node].drained) absent_machines.insert(world_.machine(node));
  }
  if (is_watched(members_.size())) watch(now_ms);
  if (now_ms >= next_announcement_ms_) announce_losses();
  // One absent machine is to be expected: it is why there is a new leader.
  const int64_t wait_ms = absent_machines.size() == 1 ? 3 * heartbeat_ms(members_.size()) : limit_ms;
  complete_ = absent_machines.empty();
  const bool as_expected = absent_machines == std::set{world_.machine(env_.silent_leader)};
  assembled_ = assembled_ || complete_ || as_expected || now_ms - elected_ms_ > wait_ms;
}

bool NodeRegistry::knows_who_is_absent(int64_t now_ms) const {
  return complete_ || now_ms - last_loss_ms_ > silence_limit_ms(members_.size()) ||
         std::ranges::all_of(world_.nodes, [](const NodeView& node) { return node.up || node.overdue; });
}

bool NodeRegistry::hears_no_other_machine(int64_t now_ms) const {
  const int64_t since_ms = now_ms - (2 * silence_limit_ms(members_.size()));
  if (elected_ms_ > since_ms) return false;
  std::set<uint32_t> machines;
  for (NodeId node = 0; node < members_.size() && machines.size() < 2; ++node) {
    if (members_[node].heard_ms > since_ms) machines.insert(world_.machine(node));
  }
  return machines.size() < 2;
}

bool NodeRegistry::hears_most_late(int64_t now_ms) const {
  const int64_t since_ms = now_ms - (silence_limit_ms(members_.size()) / 2);
  const size_t late =
      std::ranges::count_if(members_, [&](const Member& one) { return one.overdue_ms > since_ms; });
  return 2 * late >= members_.size();
}

void NodeRegistry::lose(NodeId node, std::string_view why) {
  Member& member = members_[node];
  if (!world_.up(node) && !member.asking) return;
  ++member.generation;
  member.asking = false;
  member.version = 0;
  member.doomed.clear();
  member.relisted.clear();
  for (Done& done : std::exchange(member.asked, {})) mailbox_->post(std::move(done));
  for (Done& done : std::exchange(member.waiting, {})) mailbox_->post(std::move(done));
  env_.disconnect(node);
  if (!std::exchange(world_.nodes[node].up, false)) return;
  env_.log("node_lost", "{} is declared lost: {}", world_.nodes[node].name, why);
  ++world_.version;
  complete_ = false;
  last_loss_ms_ = env_.steady_ms();
  unannounced_.push_back(node);
  if (expired_ms_ >= next_announcement_ms_) announce_losses();
}

// Tasks that wait for a paused node would otherwise wait for ever. This calls every busy node, so losses
// that come close together share a round.
void NodeRegistry::announce_losses() {
  if (unannounced_.empty()) return;
  next_announcement_ms_ = expired_ms_ + static_cast<int64_t>(members_.size());
  pb::Request request;
  for (const NodeId node : std::exchange(unannounced_, {})) request.mutable_cancel()->add_down(node);
  for (const NodeId other : nodes_up()) {
    for (const auto& [payer, count] : members_[other].tasks)
      call_with_retry(other, request, {payer.first, payer.second}, [](const Reply&) {});
  }
}

std::vector<NodeId> NodeRegistry::nodes_up() const {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < members_.size(); ++node) {
    if (world_.up(node)) nodes.push_back(node);
  }
  return nodes;
}

std::vector<NodeId> NodeRegistry::nodes_in_doubt(const std::vector<pb::Counts>& round) const {
  std::set<NodeId> current;
  for (const pb::Counts& counts : round) {
    const Member& member = members_.at(counts.own().node());
    if (counts.own().incarnation() == member.incarnation && counts.inventory_version() == member.version)
      current.insert(counts.own().node());
  }
  std::vector<NodeId> nodes = nodes_up();
  std::erase_if(nodes, [&](NodeId node) { return current.contains(node); });
  return nodes;
}

Ids NodeRegistry::lost_within(int64_t age_ms) const {
  Ids nodes;
  for (NodeId node = 0; node < members_.size(); ++node) {
    if (!world_.up(node) || env_.steady_ms() - members_[node].started_ms < age_ms) nodes.push_back(node);
  }
  return nodes;
}

void NodeRegistry::call(NodeId node, pb::Request request, Charge charge, int64_t timeout_ms,
                        Network::Callback done) {
  request.set_epoch(epoch_);
  env_.call(node, request.SerializeAsString(), {charge, timeout_ms, Lane::kControl},
            [this, charge, mailbox = mailbox_, done = std::move(done)](Reply reply) {
              mailbox->post([=, this, reply = std::move(reply)]() mutable {
                // The second hop of a command is small, and an audit finds it if it cannot be paid now.
                if (reply.relayed) pay(charge, reply.request_wire_bytes + reply.reply_wire_bytes);
                done(std::move(reply));
              });
            });
}

void NodeRegistry::set_payer(uint64_t job, std::function<bool(uint64_t)> pay) {
  payers_.erase(job);
  if (pay) payers_[job] = std::move(pay);
}

bool NodeRegistry::pay(Charge charge, uint64_t bytes) {
  const auto payer = payers_.find(charge.job);
  return charge.counter != Counter::kSort || (payer != payers_.end() && payer->second(bytes));
}

void NodeRegistry::call_with_retry(NodeId node, pb::Request request, Charge charge, Network::Callback done,
                                   unsigned tries) {
  constexpr unsigned kMostTries = 16;
  constexpr uint64_t kUsualReplyBytes = 1000;
  const Member& member = members_[node];
  call(node, request, charge, 0,
       [=, this, generation = member.generation, life = member.incarnation,
        done = std::move(done)](Reply reply) mutable {
         const bool stands = world_.up(node) && members_[node].generation == generation;
         if (stands && tries > 0 && reply.body.size() > kUsualReplyBytes && !pay(charge, reply.body.size()))
           lose(node, "its connections keep failing");
         if (!stands || !reply.error || reply.outage == Outage::kNone) return done(std::move(reply));
         // A task is worth a second wait on a silent link.
         const bool hopeful =
             reply.outage == Outage::kBreak || reply.rerouted || (request.serial() != 0 && tries == 0);
         if (hopeful && tries < kMostTries &&
             pay(charge, kHandshakeBytes + call_cost_bytes(request.ByteSizeLong() + kUsualReplyBytes))) {
           if (request.serial() != 0) request.set_repeated_for(life);
           charge.repeated = true;
           return call_with_retry(node, std::move(request), charge, std::move(done), tries + 1);
         }
         // Nobody could tell what the task goes on to do, or to spend.
         if (request.serial() != 0) lose(node, reply.error->what());
         done(std::move(reply));
       });
}

void NodeRegistry::ask_inventory(NodeId node) {
  Member& member = members_[node];
  invariant(!member.asking && member.asked.empty(), "a node is asked for one inventory at a time");
  member.asking = true;
  member.asked_ms = env_.steady_ms();
  member.asked = std::exchange(member.waiting, {});
  pb::Request request;
  request.mutable_get_inventory()->set_since(member.version);
  if (member.version == 0)
    request.mutable_get_inventory()->mutable_open_jobs()->Assign(open_jobs_.begin(), open_jobs_.end());
  call_with_retry(node, request, member.next_charge,
                  [this, node, generation = member.generation](const Reply& reply) {
                    Member& answering = members_[node];
                    if (answering.generation != generation) return;
                    if (reply.error || reply.from.incarnation != answering.incarnation) {
                      lose(node, reply.error ? reply.error->what() : "it has restarted");
                      return;
                    }
                    take_inventory(node, parse<pb::Inventory>(reply.body));
                    answering.asking = false;
                    const std::vector<Done> answered = std::exchange(answering.asked, {});
                    if (!answering.waiting.empty()) ask_inventory(node);
                    for (const Done& done : answered) done();
                  });
}

void NodeRegistry::take_inventory(NodeId node, const pb::Inventory& inventory) {
  Member& member = members_[node];
  if (member.version == 0) {
    // Later, that would stop tasks which count on its return.
    if (std::ranges::count(unannounced_, node) > 0) announce_losses();
    file_index_.clear(node);
    member.fence = inventory.fence();
    member.started_ms = env_.steady_ms() - static_cast<int64_t>(inventory.uptime_ms());
    world_.nodes[node].started_ms = std::max(world_.nodes[node].started_ms,
                                             member.asked_ms - static_cast<int64_t>(inventory.uptime_ms()));
    world_.nodes[node].up = true;
    ++world_.version;
  }
  member.version = inventory.version();
  for (const pb::FileName& name : inventory.removed()) {
    member.relisted.erase(to_key(name));
    file_index_.remove(node, name);
  }
  for (const pb::FileInfo& info : inventory.added()) add_file(node, info);
}

void NodeRegistry::add_file(NodeId node, const pb::FileInfo& info) {
  if (Member& member = members_[node]; member.doomed.contains(to_key(info.name()))) {
    member.relisted[to_key(info.name())] = info;
    return;
  }
  file_index_.add(node, std::ranges::count(open_jobs_, info.name().job()) > 0 ? info : abridged(info));
}

void NodeRegistry::set_open_jobs(Ids jobs) {
  world_.running_jobs = jobs.size();
  for (const uint64_t job : std::exchange(open_jobs_, std::move(jobs))) {
    if (std::ranges::count(open_jobs_, job) > 0) continue;
    file_index_.of_job(job).abridge();
  }
}

// Only the very next change is taken, so a receipt can never hide a removal or undo one.
bool NodeRegistry::take_receipt(const pb::Receipt& receipt) {
  if (!world_.up(receipt.node())) return false;
  Member& member = members_[receipt.node()];
  if (receipt.incarnation() != member.incarnation) return false;
  if (receipt.version() <= member.version) return true;
  if (member.asking || receipt.version() != member.version + 1) return false;
  member.version = receipt.version();
  add_file(receipt.node(), receipt.info());
  return true;
}

void NodeRegistry::refresh(const std::vector<NodeId>& nodes, Charge charge, Done done) {
  const Done count_down = [left = std::make_shared<size_t>(nodes.size() + 1),
                           done = std::make_shared<Done>(std::move(done))] {
    if (--*left == 0) (*done)();
  };
  mailbox_->post(count_down);
  for (const NodeId node : nodes) {
    if (!world_.up(node)) {
      mailbox_->post(count_down);
      continue;
    }
    Member& member = members_[node];
    member.waiting.push_back(count_down);
    member.next_charge = charge;
    if (!member.asking) ask_inventory(node);
  }
}

void NodeRegistry::run(uint64_t job, NodeCommand command, Done returned,
                       std::function<void(const Outcome&)> settled) {
  const Charge charge{job, command.counter, false, command.repeated};
  const NodeId node = command.node;
  const pb::Request& order = command.request;
  const bool is_range = order.has_run_range() || order.has_await_range();
  const bool is_audit = order.has_audit();
  // Only the first round of an audit needs the inventory, for attempts that ended unheard.
  const bool changes_nothing = order.has_cancel() || order.audit().counts();
  const std::pair payer(job, command.counter);
  ++members_[node].tasks[payer];
  ++members_[node].changes_due;
  if (command.target != kNoNode) ++members_[command.target].changes_due;
  if (command.task != 0) command.request.set_serial(++last_serial_);
  call_with_retry(node, std::move(command.request), charge,
                  [=, this, task = command.task, target = command.target, returned = std::move(returned),
                   settled = std::move(settled)](const Reply& reply) {
                    if (--members_[node].tasks[payer] == 0) members_[node].tasks.erase(payer);
                    --members_[node].changes_due;
                    if (target != kNoNode) --members_[target].changes_due;
                    if (task == 0) return;
                    returned();
                    Outcome outcome{task, reply.error, is_range || !reply.error ? kNoNode : target};
                    auto range = parse<pb::RangeOutcome>(is_range ? reply.body : "");
                    if (is_audit) outcome.audit = parse<pb::AuditReply>(reply.body);
                    if (changes_nothing && !reply.error) return settled(outcome);
                    if (!is_range && !is_audit && !reply.error && !reply.body.empty())
                      *range.add_receipts() = parse<pb::Receipt>(reply.body);
                    if (!range.error().empty())
                      outcome.error.emplace(static_cast<Fault>(range.fault()), range.error());
                    if (range.has_culprit()) outcome.culprit = range.culprit();
                    if (range.has_spending()) outcome.spending = range.spending();
                    std::vector<NodeId> involved = {node};
                    if (target != kNoNode) involved.push_back(target);
                    if (outcome.culprit != kNoNode && outcome.culprit != target)
                      involved.push_back(outcome.culprit);
                    for (const pb::Receipt& receipt : range.receipts()) {
                      if (!take_receipt(receipt)) continue;
                      // The sender of a copy or a recovery file has changed nothing of its own.
                      std::erase_if(involved, [&](NodeId one) { return !is_range || one == receipt.node(); });
                    }
                    if (involved.empty()) return settled(outcome);
                    refresh(involved, {job, charge.counter}, [settled, outcome] { settled(outcome); });
                  });
}

void NodeRegistry::remove(const std::vector<PlacedFile>& files, Charge charge) {
  std::map<NodeId, pb::Request> orders;
  for (const auto& [node, name] : files) {
    if (!world_.up(node)) continue;
    file_index_.remove(node, name);
    *orders[node].mutable_delete_files()->add_names() = name;
  }
  for (auto& [node, order] : orders) {
    const auto is_chunk = [](const pb::FileName& name) { return name.kind() == pb::KIND_CHUNK; };
    const bool ends_load = std::ranges::all_of(order.delete_files().names(), is_chunk);
    order_deletion(node, std::move(order), ends_load ? Charge{charge.job, Counter::kLoad, true} : charge);
  }
}

void NodeRegistry::order_deletion(NodeId node, pb::Request order, Charge charge) {
  order.mutable_delete_files()->set_fence(members_[node].fence);
  ++members_[node].changes_due;
  ++deletions_[charge.job].orders;
  std::vector<FileKey> files;
  for (const pb::FileName& name : order.delete_files().names())
    members_[node].doomed.insert(files.emplace_back(to_key(name)));
  const uint64_t generation = members_[node].generation;
  const Done listed = [=, this, files = std::move(files), job = charge.job] {
    if (members_[node].generation == generation) end_deletion(node, files);
    invariant(deletions_[job].orders > 0, "an order to delete ends once");
    if (--deletions_[job].orders > 0) return;
    const auto ended = deletions_.extract(job);
    for (const Done& done : ended.mapped().waiting) done();
  };
  call_with_retry(node, std::move(order), charge, [=, this](const Reply& reply) {
    --members_[node].changes_due;
    if (reply.error && members_[node].generation == generation) lose(node, reply.error->what());
    refresh({node}, charge, listed);
  });
}

// What is still listed has arrived again since, or could not be deleted.
void NodeRegistry::end_deletion(NodeId node, const std::vector<FileKey>& files) {
  Member& member = members_[node];
  for (const FileKey& file : files) {
    invariant(!member.doomed.extract(file).empty(), "a file is doomed until its order has ended");
    if (const auto held = member.relisted.extract(file)) add_file(node, held.mapped());
  }
}

void NodeRegistry::after_deletions(uint64_t job, Done done) {
  const auto found = deletions_.find(job);
  if (found == deletions_.end()) return done();
  found->second.waiting.push_back(std::move(done));
}

pb::StatusReply NodeRegistry::status() {
  pb::StatusReply status;
  status.set_epoch(epoch_);
  for (NodeId node = 0; node < members_.size(); ++node) {
    pb::NodeStatus& entry = *status.add_nodes();
    entry.set_up(world_.up(node));
    entry.set_pid(members_[node].heartbeat.pid());
    entry.set_files(file_index_.files_on(node));
    entry.set_stored_bytes(file_index_.bytes_on(node));
    *entry.mutable_last() = members_[node].heartbeat;
  }
  return status;
}

}  // namespace prefixsort
