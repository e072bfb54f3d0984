#include "leader/nodes/node_registry.h"

#include <algorithm>
#include <set>

#include "protocol/timing.h"

namespace prefixsort {

NodeRegistry::NodeRegistry(LeaderEnv& env, std::shared_ptr<Mailbox> mailbox, uint64_t epoch,
                           KeptDigests* digests)
    : env_(env),
      mailbox_(std::move(mailbox)),
      calls_(env, mailbox_, epoch, world_,
             {[this](Peer peer, int64_t at_ms) { hear(peer, at_ms); },
              std::bind_front(&NodeRegistry::lose, this), std::bind_front(&Liveness::limit_ms, &liveness_)}),
      inventories_(env, *mailbox_, calls_, world_, digests, std::bind_front(&NodeRegistry::admit, this)) {}

void NodeRegistry::follow(const ClusterFile& cluster) {
  world_.nodes.resize(cluster.nodes.size());
  members_.resize(cluster.nodes.size());
  liveness_.add_nodes();
  calls_.add_nodes();
  inventories_.add_nodes();
  std::map<std::string, uint32_t> machines;
  for (NodeId node = 0; node < cluster.nodes.size(); ++node) {
    const NodeConfig& config = cluster.nodes[node];
    NodeView& view = world_.nodes[node];
    view.name = config.name;
    view.machine = machines.try_emplace(config.machine, machines.size()).first->second;
    view.drained = config.drained;
  }
  world_.copy_sets = CopySets(cluster);
  constexpr size_t kManyNodes = 64;
  world_.spared = cluster.nodes.size() >= kManyNodes ? env_.self : kNoNode;
  ++world_.version;
}

void NodeRegistry::set_incarnation(Peer peer) {
  // A dead process's heartbeat may come long after its successor's, and must not date it anew.
  if (NodeView& view = world_.nodes[peer.node]; view.incarnation != peer.incarnation) {
    const auto [other, born_ms] =
        std::exchange(members_[peer.node].other_life, {view.incarnation, view.born_ms});
    view.born_ms = other == peer.incarnation ? born_ms : INT64_MAX;
  }
  calls_.set_incarnation(peer);
  world_.nodes[peer.node].incarnation = peer.incarnation;
}

// A frame of an earlier life may come late, so only a heartbeat shows a restart.
void NodeRegistry::hear(Peer peer, int64_t at_ms) {
  if (peer.node >= members_.size()) return;
  if (incarnation(peer.node) == 0) set_incarnation(peer);
  if (incarnation(peer.node) == peer.incarnation) liveness_.hear(peer.node, at_ms);
}

void NodeRegistry::hear(Peer peer, const pb::Heartbeat& heartbeat, int64_t at_ms) {
  if (peer.node >= members_.size()) return;
  if (incarnation(peer.node) != 0 && incarnation(peer.node) != peer.incarnation) {
    liveness_.note_restart(peer.node);
    lose(peer.node, "it has restarted");
  }
  set_incarnation(peer);
  int64_t& born_ms = world_.nodes[peer.node].born_ms;
  born_ms = std::min(born_ms, at_ms - static_cast<int64_t>(heartbeat.uptime_ms()));
  world_.nodes[peer.node].oldest_check_age_s = heartbeat.oldest_check_age_s();
  liveness_.hear_heartbeat(peer.node, at_ms);
  if (heartbeat.has_own_sent_ms()) liveness_.note_backlog(at_ms - heartbeat.own_sent_ms());
  take_report(peer.node, heartbeat);
  if (const NodeView& view = world_.nodes[peer.node]; view.left_out && !view.up) return;
  inventories_.catch_up(peer.node, heartbeat.inventory_version(), heartbeat.news_version());
}

void NodeRegistry::take_report(NodeId node, const pb::Heartbeat& heartbeat) {
  members_[node].heartbeat = heartbeat;
  NodeView& view = world_.nodes[node];
  speeds_.hear(node, heartbeat, env_.steady_ms());
  view.waiting_ranges = heartbeat.waiting_ranges();
  view.cut_from =
      heartbeat.cut_from() < members_.size() && heartbeat.has_cut_from() ? heartbeat.cut_from() : kNoNode;
  view.bottleneck = heartbeat.bottleneck();
  if (heartbeat.connection_broke()) world_.broken_ms = env_.steady_ms();
  take_hangs(node, heartbeat.hangs());
  if (std::exchange(view.disk_failed, heartbeat.disk_failed()) == view.disk_failed) return;
  ++world_.version;
  if (view.disk_failed) env_.log("disk_failed", "the disk of {} has failed or is not mounted", view.name);
}

void NodeRegistry::take_hangs(NodeId node, const pb::Hangs& hangs) {
  NodeView& view = world_.nodes[node];
  if (!hangs.disk()) members_[node].disk_sound_ms = env_.steady_ms();
  const auto take = [&](bool& known, bool is_hung, std::string_view storage) {
    if (std::exchange(known, is_hung) == is_hung) return;
    ++world_.version;
    // This node's log may be on that disk.
    if (is_hung && node != env_.self) env_.log("storage_hangs", "{} hangs on {}", storage, view.name);
  };
  take(view.disk_hangs, hangs.disk(), "the disk");
  take(view.input_hangs, hangs.input(), "the reading of input");
  take(view.listing_hangs, hangs.listing(), "the listing of input");
}

bool NodeRegistry::leave_out_hung_nodes(const std::function<bool(NodeId)>& needs) {
  const auto hung = static_cast<size_t>(std::ranges::count(world_.nodes, true, &NodeView::disk_hangs));
  // By then the others have said whether theirs hang too.
  const int64_t heard_all_ms = env_.steady_ms() - (3 * overdue_limit_ms(members_.size()));
  for (NodeId node = 0; node < members_.size(); ++node) {
    NodeView& view = world_.nodes[node];
    const bool left_out =
        view.disk_hangs && 2 * hung < members_.size() && members_[node].disk_sound_ms <= heard_all_ms;
    if (std::exchange(view.left_out, left_out) != left_out) ++world_.version;
    if (left_out && view.up && node != env_.self && !needs(node)) lose(node, "its disk hangs");
  }
  return !world_.nodes[env_.self].left_out || needs(env_.self);
}

void NodeRegistry::admit(NodeId node, const pb::Inventory& inventory, int64_t asked_ms) {
  NodeView& view = world_.nodes[node];
  view.up = true;
  view.overdue = false;
  gathering_ms_ = liveness_.listened_ms();
  liveness_.note_delay(node, env_.steady_ms() - asked_ms, env_.steady_ms());
  view.admitted_version = ++world_.version;
  take_report(node, inventory.heartbeat());
}

// The request for its inventory also tells a node who leads, so no node waits for a heartbeat to fail.
void NodeRegistry::call_roll() {
  for (size_t calls = 0; calls < kRollCallsPerTick && next_in_roll_call_ < members_.size(); ++calls) {
    const NodeId node = next_in_roll_call_++;
    if (node != env_.silent_leader) inventories_.catch_up(node, 0, 0);
    gathering_ms_ = liveness_.listened_ms();
  }
}

void NodeRegistry::name_long_absent() {
  // A leader whose own link fails is out of office sooner.
  constexpr int64_t kLongMs = 5000;
  const int64_t listened_ms = liveness_.listened_ms();
  Ids nodes;
  for (NodeId node = 0; node < members_.size(); ++node) {
    std::optional<int64_t>& up_ms = members_[node].up_ms;
    if (world_.up(node)) up_ms = listened_ms;
    const bool was_before = !up_ms && std::ranges::binary_search(env_.long_absent, node);
    if (!world_.nodes[node].drained && (was_before || listened_ms - up_ms.value_or(0) >= kLongMs))
      nodes.push_back(node);
  }
  env_.set_heartbeat_answer(nodes.empty() ? "" : to_id_set(nodes).SerializeAsString());
}

void NodeRegistry::tick(int64_t now_ms) {
  liveness_.judge(now_ms, [this](NodeId node) { return world_.up(node) || inventories_.asking(node); });
  for (const NodeId node : speeds_.judge(now_ms)) {
    env_.log("node_behind", "owners wait for the keys of {}, which sends at {:.0f}% of the usual speed",
             world_.nodes[node].name, 100 * world_.nodes[node].speed);
  }
  call_roll();
  const int64_t listened_ms = liveness_.listened_ms();
  // Those that the last leader had given up get only the time of one roll call.
  const bool is_roll_called = listened_ms > heartbeat_ms(members_.size());
  std::set<uint32_t> absent_machines;
  complete_ = true;
  size_t unanswered = 0;
  for (NodeId node = 0; node < members_.size(); ++node) {
    NodeView& view = world_.nodes[node];
    if (liveness_.silent(node)) {
      lose(node, "it is silent");
      take_hangs(node, {});
      members_[node].heartbeat.clear_hangs();
    }
    // Its own calls prove only that it lives.
    if (view.up && env_.unreached_ms(node) > liveness_.limit_ms(node)) lose(node, "calls do not reach it");
    view.overdue = liveness_.overdue(node);
    view.erratic = liveness_.erratic(node);
    if (!view.up && !view.drained) {
      complete_ = false;
      if (!is_roll_called || !std::ranges::binary_search(env_.long_absent, node))
        absent_machines.insert(view.machine);
    }
    unanswered += !view.up && inventories_.asking(node) ? 1 : 0;
  }
  name_long_absent();
  // One absent machine is to be expected: it is why there is a new leader.
  const bool as_expected = absent_machines.empty() ||
                           absent_machines == std::set{world_.machine(env_.silent_leader)} ||
                           (absent_machines.size() == 1 && listened_ms > 3 * heartbeat_ms(members_.size()));
  // If many have yet to answer, this node is probably behind with their connections.
  const bool gathered = listened_ms - gathering_ms_ > kGatheringMs && 8 * unanswered <= members_.size();
  assembled_ =
      assembled_ || as_expected || gathered || listened_ms > silence_limit_ms(members_.size()) * 3 / 2;
}

void NodeRegistry::lose(NodeId node, std::string_view why) {
  if (!world_.up(node) && !inventories_.asking(node)) return;
  inventories_.forget(node);
  calls_.hang_up(node);
  if (!std::exchange(world_.nodes[node].up, false)) return;
  env_.log("node_lost", "{} is declared lost: {}", world_.nodes[node].name, why);
  ++world_.version;
  complete_ = false;
  last_loss_ms_ = env_.steady_ms();
  tell_dependents(node);
}

void NodeRegistry::tell_dependents(NodeId lost) {
  pb::Request request;
  request.mutable_cancel()->add_down(lost);
  std::set<std::tuple<NodeId, uint64_t, Counter>> told;
  for (const auto& [serial, task] : dependents_) {
    if ((task.needs == lost || task.needs == kNoNode) && world_.up(task.node) &&
        told.emplace(task.node, task.charge.job, task.charge.counter).second) {
      calls_.call_with_retry(task.node, request, {task.charge.job, task.charge.counter}, [](const Reply&) {});
    }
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
    if (inventories_.is_current(counts)) current.insert(counts.own().node());
  }
  std::vector<NodeId> nodes = nodes_up();
  std::erase_if(nodes, [&](NodeId node) { return current.contains(node); });
  return nodes;
}

void NodeRegistry::set_open_jobs(Ids jobs) {
  world_.running_jobs = jobs.size();
  inventories_.set_open_jobs(std::move(jobs));
}

void NodeRegistry::run(uint64_t job, NodeCommand command, const Scope& scope,
                       std::string_view failure_event) {
  const Charge charge{job, command.counter, false, command.repeated};
  const NodeId node = command.node;
  const pb::Request& order = command.request;
  const bool is_range = order.has_run_range() || order.has_await_range();
  const bool is_audit = order.has_audit();
  // A chunk that passes is listed anew, with a digest that may yet be wrong.
  const bool checks_segments =
      order.has_check_files() && order.check_files().names(0).kind() == pb::KIND_SEGMENT;
  // Only the first round of an audit needs the inventory, for attempts that ended unheard.
  const bool changes_nothing =
      order.has_cancel() || order.has_set_sources() || order.audit().counts() || checks_segments;
  const uint64_t serial = calls_.next_serial();
  // These pull from origins without waiting for them, or send to a node that an earlier leader chose.
  const bool needs_any = order.run_range().race() || order.has_rebuild() || order.has_await_range();
  if (needs_any || command.target != kNoNode)
    dependents_[serial] = {node, charge, needs_any ? kNoNode : command.target};
  for (const NodeId changed : {node, command.target}) inventories_.expect_changes(changed, 1);
  command.request.set_serial(serial);
  if (const pb::FileName& copied = order.copy_file().name(); copied.kind() == pb::KIND_CHUNK) {
    if (const auto digest = inventories_.digest_due(copied))
      command.request.mutable_copy_file()->set_digest(*digest);
  }
  const auto answered = [=, this, target = command.target,
                         settled = scope.bind(std::move(command.settled))](const Reply& reply) {
    dependents_.erase(serial);
    for (const NodeId changed : {node, target}) inventories_.expect_changes(changed, -1);
    Outcome outcome{reply.error, is_range || !reply.error ? kNoNode : target};
    if (is_audit) outcome.audit = parse<pb::AuditReply>(reply.body);
    std::set<NodeId> changed = {node, target};
    if (is_range) {
      take_outcome(node, parse<pb::RangeOutcome>(reply.body), outcome, changed);
    } else if (!reply.error &&
               (changes_nothing || (!is_audit && !reply.body.empty() &&
                                    inventories_.take_receipt(parse<pb::Receipt>(reply.body))))) {
      changed.clear();  // the sender of a copy or a recovery file has changed nothing of its own
    }
    if (outcome.error && outcome.error->fault() != Fault::kCancelled)
      env_.log(failure_event, "{}", outcome.error->what());
    // Its replies would keep it up, and the work that needs its calls would fail again and again.
    if (is_range && outcome.error && outcome.error->fault() == Fault::kUnreachable) {
      for (const NodeId one : {node, outcome.culprit})
        if (one != kNoNode && one != env_.self && liveness_.only_answers(one))
          lose(one, "its own calls do not get through");
    }
    changed.erase(kNoNode);
    if (changed.empty()) return settled(outcome);
    inventories_.refresh({changed.begin(), changed.end()}, {job, charge.counter},
                         [settled, outcome] { settled(outcome); });
  };
  // A holder's updates are many, and end at about the same time.
  if (checks_segments || (order.run_range().has_update() && !order.run_range().update().by_heads()))
    return calls_.call_in_bundle(node, std::move(command.request), charge, answered);
  calls_.call_with_retry(node, command.request, charge, answered);
}

// Leaves in `changed` the nodes whose files must be listed anew.
void NodeRegistry::take_outcome(NodeId owner, const pb::RangeOutcome& range, Outcome& outcome,
                                std::set<NodeId>& changed) {
  if (range.has_heartbeat() && world_.up(owner)) {
    liveness_.hear_carried_heartbeat(owner, env_.steady_ms());
    take_report(owner, range.heartbeat());
    inventories_.catch_up(owner, 0, range.heartbeat().news_version());
  }
  const auto fault = static_cast<Fault>(range.fault());
  if (!range.error().empty()) outcome.error.emplace(fault, range.error());
  if (range.has_spending()) outcome.spending = range.spending();
  outcome.free_bytes = uint64_t{range.free_megabytes()} << 20;
  // An attempt that was called off, such as the loser of a race, has stored nothing that the job needs.
  if (!range.error().empty() && fault == Fault::kCancelled && range.has_spending()) changed.clear();
  // An update that changes nothing sends its target no file.
  if (range.receipts_size() == 1 && range.receipts(0).info().segment().change().none()) changed = {owner};
  if (range.has_culprit()) changed.insert(outcome.culprit = range.culprit());
  for (const pb::Receipt& receipt : range.receipts()) {
    // Holders merge deltas as they store them, which always leaves gaps.
    if (inventories_.take_receipt(receipt, receipt.info().segment().has_parent()))
      changed.erase(receipt.node());
  }
}

pb::StatusReply NodeRegistry::status() {
  pb::StatusReply status;
  status.set_epoch(calls_.epoch());
  for (NodeId node = 0; node < members_.size(); ++node) {
    pb::NodeStatus& entry = *status.add_nodes();
    entry.set_up(world_.up(node));
    entry.set_pid(members_[node].heartbeat.pid());
    entry.set_files(inventories_.index().files(node).size());
    entry.set_oldest_check_age_s(world_.nodes[node].oldest_check_age_s);
    entry.set_stored_bytes(inventories_.index().bytes_on(node));
    *entry.mutable_last() = members_[node].heartbeat;
  }
  return status;
}

}  // namespace prefixsort
