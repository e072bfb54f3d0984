#include "leader/nodes/inventories.h"

#include <algorithm>

namespace prefixsort {

void Inventories::catch_up(NodeId node, uint64_t version, uint64_t news_version) {
  Node& state = nodes_[node];
  // A running task's changes are fetched when it ends, and charged to its job. Damage cannot wait for that.
  const bool job_will_ask =
      state.changes_due > 0 ||
      (!state.ahead.empty() && std::ranges::count(open_jobs_, std::get<0>(state.ahead.rbegin()->second)) > 0);
  const bool behind = news_version > state.version || (version > state.version && !job_will_ask);
  if (state.asking || (world_.up(node) && !behind)) return;
  state.next_charge = world_.up(node) && loading_job_ != 0 ? Charge{loading_job_, Counter::kLoad} : Charge();
  ask(node);
}

void Inventories::forget(NodeId node) {
  const Node old = std::exchange(nodes_[node], {.changes_due = nodes_[node].changes_due});
  for (const Done& done : old.asked) mailbox_.post(done);
  for (const Done& done : old.waiting) mailbox_.post(done);
}

void Inventories::expect_changes(NodeId node, int orders) {
  if (node != kNoNode) nodes_[node].changes_due += orders;
}

void Inventories::ask(NodeId node) {
  Node& state = nodes_[node];
  invariant(!state.asking && state.asked.empty(), "a node is asked for one inventory at a time");
  state.asking = true;
  state.asked = std::exchange(state.waiting, {});
  ask_for_page(node);
}

void Inventories::ask_for_page(NodeId node) {
  const Node& state = nodes_[node];
  pb::Request request;
  request.mutable_get_inventory()->set_since(state.version);
  if (state.version == 0) {
    request.mutable_get_inventory()->mutable_open_jobs()->Assign(open_jobs_.begin(), open_jobs_.end());
    request.mutable_get_inventory()->set_catalog_lineage(env_.catalog_lineage);
  }
  const auto answered = [this, node, generation = calls_.session(node).generation,
                         asked_ms = env_.steady_ms()](const Reply& reply) {
    if (calls_.session(node).generation != generation) return;
    if (reply.error || reply.from.incarnation != calls_.session(node).incarnation)
      return calls_.lose(node, reply.error ? reply.error->what() : "it has restarted");
    const auto inventory = parse<pb::Inventory>(reply.body);
    take(node, inventory);
    if (inventory.more()) return ask_for_page(node);
    if (const auto first = std::exchange(nodes_[node].reporting_in, std::nullopt))
      listed_(node, *first, asked_ms);
    nodes_[node].asking = false;
    close_gap(nodes_[node]);
    const std::vector<Done> served = std::exchange(nodes_[node].asked, {});
    if (!nodes_[node].waiting.empty()) ask(node);
    for (const Done& done : served) done();
  };
  if (state.version == 0) return calls_.call_with_retry(node, request, state.next_charge, answered);
  calls_.call_in_bundle(node, request, state.next_charge, answered);
}

void Inventories::take(NodeId node, const pb::Inventory& inventory) {
  Node& state = nodes_[node];
  if (state.version == 0) {
    index_.clear(node);
    state.fence = inventory.fence();
    *state.reporting_in.emplace().mutable_heartbeat() = inventory.heartbeat();
  }
  state.version = inventory.version();
  state.ahead.erase(state.ahead.begin(), state.ahead.upper_bound(state.version));
  // What it says of a file is older than a receipt that is still ahead, so that must be heard again.
  if (!state.ahead.empty()) {
    std::set<FileKey> named;
    for (const pb::FileName& name : inventory.removed()) named.insert(to_key(name));
    for (const pb::FileInfo& info : inventory.added()) named.insert(to_key(info.name()));
    std::erase_if(state.ahead, [&](const auto& entry) { return named.contains(entry.second); });
  }
  for (const pb::FileName& name : inventory.removed()) {
    state.relisted.erase(to_key(name));
    index_.remove(node, name);
  }
  for (const pb::FileInfo& info : inventory.added()) add_file(node, info);
}

std::optional<uint64_t> Inventories::digest_due(const pb::FileName& name) {
  if (const auto digest = digests_ != nullptr ? digests_->of(name) : std::nullopt) return digest;
  // Until a job commits, all files of an attempt must agree with the first.
  const auto job = index_.jobs().find(name.job());
  if (job == index_.jobs().end() || (name.kind() != pb::KIND_SEGMENT && name.kind() != pb::KIND_RECOVERY))
    return std::nullopt;
  const auto attempt = job->second.attempts.find(name.id());
  if (attempt == job->second.attempts.end() || !attempt->second.metadata().has_kept()) return std::nullopt;
  return attempt->second.metadata().kept().digest();
}

// Tells the node if it does not, or if a file without a name holds keys that have one.
bool Inventories::holds_what_is_due(NodeId node, const pb::FileInfo& info) {
  const std::optional<uint64_t> held = digest_of(info);
  if (!held) return true;
  const bool is_nameless = info.name().kind() == pb::KIND_DAMAGED;
  const pb::Kind kind = info.has_segment() ? pb::KIND_SEGMENT : pb::KIND_CHUNK;
  std::optional<pb::FileName> name = info.name();
  if (is_nameless)
    name = digests_ != nullptr ? digests_->name_for(info.name().job(), kind, *held) : std::nullopt;
  const std::optional<uint64_t> due = name ? digest_due(*name) : std::nullopt;
  if (!name || !due || (!is_nameless && due == held)) return true;
  pb::Request request;
  pb::ClaimFile& claim = *request.mutable_claim_file();
  *claim.mutable_name() = *name;
  claim.set_digest(*due);
  if (is_nameless) *claim.mutable_found_as() = info.name();
  calls_.call_with_retry(node, request, {}, [](const Reply&) {});
  return is_nameless;
}

void Inventories::add_file(NodeId node, const pb::FileInfo& info) {
  if (Node& state = nodes_[node]; state.doomed.contains(to_key(info.name()))) {
    state.relisted[to_key(info.name())] = info;
    return;
  }
  if (!holds_what_is_due(node, info)) return index_.remove(node, info.name());
  index_.add(node, info, std::ranges::count(open_jobs_, info.name().job()) > 0);
}

void Inventories::set_open_jobs(Ids jobs) {
  for (const uint64_t job : std::exchange(open_jobs_, std::move(jobs))) {
    if (std::ranges::count(open_jobs_, job) == 0) index_.of_job(job).abridge();
  }
}

void Inventories::close_gap(Node& state) {
  while (state.ahead.erase(state.version + 1) > 0) ++state.version;
}

// Several nodes store files on one, so its receipts come in any order. The version rises only as far as none
// is missing, so a receipt can never hide a removal or undo one. The last order to end has any gap listed.
bool Inventories::take_receipt(const pb::Receipt& receipt, bool lists_later) {
  if (!world_.up(receipt.node()) || receipt.incarnation() != calls_.session(receipt.node()).incarnation)
    return false;
  Node& state = nodes_[receipt.node()];
  if (receipt.version() <= state.version) return true;
  const bool may_leave_gap = lists_later || state.changes_due > 0;
  if ((state.asking || receipt.version() != state.version + 1) && !may_leave_gap) return false;
  state.ahead[receipt.version()] = to_key(receipt.info().name());
  if (!state.asking) close_gap(state);
  add_file(receipt.node(), receipt.info());
  return state.ahead.empty() || may_leave_gap;
}

std::vector<NodeId> Inventories::nodes_with_gaps() const {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    if (!nodes_[node].ahead.empty()) nodes.push_back(node);
  }
  return nodes;
}

void Inventories::refresh(const std::vector<NodeId>& nodes, Charge charge, Done done) {
  const Done count_down = [left = std::make_shared<size_t>(nodes.size() + 1),
                           done = std::make_shared<Done>(std::move(done))] {
    if (--*left == 0) (*done)();
  };
  mailbox_.post(count_down);
  for (const NodeId node : nodes) {
    if (!world_.up(node)) {
      mailbox_.post(count_down);
      continue;
    }
    Node& state = nodes_[node];
    state.waiting.push_back(count_down);
    state.next_charge = charge;
    if (!state.asking) ask(node);
  }
}

bool Inventories::is_current(const pb::Counts& counts) const {
  const NodeId node = counts.own().node();
  // A receipt may have come since, as for a copy that was under way.
  return counts.inventory_version() <= nodes_.at(node).version &&
         counts.own().incarnation() == calls_.session(node).incarnation;
}

void Inventories::remove(const std::vector<PlacedFile>& files, Charge charge) {
  std::map<NodeId, pb::Request> orders;
  for (const auto& [node, name] : files) {
    if (!world_.up(node)) continue;
    index_.remove(node, name);
    *orders[node].mutable_delete_files()->add_names() = name;
  }
  for (auto& [node, order] : orders) {
    const auto is_chunk = [](const pb::FileName& name) { return name.kind() == pb::KIND_CHUNK; };
    const bool ends_load = std::ranges::all_of(order.delete_files().names(), is_chunk);
    order_deletion(node, std::move(order), ends_load ? Charge{charge.job, Counter::kLoad, true} : charge);
  }
}

void Inventories::order_deletion(NodeId node, pb::Request order, Charge charge) {
  order.mutable_delete_files()->set_fence(nodes_[node].fence);
  order.mutable_delete_files()->set_since(nodes_[node].version);
  order.mutable_delete_files()->set_catalog_gaps(env_.catalog_lineage);
  expect_changes(node, 1);
  ++deletions_[charge.job].orders;
  std::vector<FileKey> files;
  for (const pb::FileName& name : order.delete_files().names())
    nodes_[node].doomed.insert(files.emplace_back(to_key(name)));
  const uint64_t generation = calls_.session(node).generation;
  const Done listed = [=, this, files = std::move(files), job = charge.job] {
    if (calls_.session(node).generation == generation) end_deletion(node, files);
    invariant(deletions_[job].orders > 0, "an order to delete ends once");
    if (--deletions_[job].orders > 0) return;
    const auto ended = deletions_.extract(job);
    for (const Done& done : ended.mapped().waiting) done();
  };
  calls_.call_in_bundle(node, std::move(order), charge, [=, this](const Reply& reply) {
    expect_changes(node, -1);
    const bool stands = calls_.session(node).generation == generation;
    if (reply.error && stands) calls_.lose(node, reply.error->what());
    // An inventory that is on its way could be older than this one.
    if (reply.error || !stands || nodes_[node].asking) return refresh({node}, charge, listed);
    const auto inventory = parse<pb::Inventory>(reply.body);
    if (inventory.version() > nodes_[node].version) take(node, inventory);
    if (inventory.more()) return refresh({node}, charge, listed);
    listed();
  });
}

// What is still listed has arrived again since, or could not be deleted.
void Inventories::end_deletion(NodeId node, const std::vector<FileKey>& files) {
  Node& state = nodes_[node];
  for (const FileKey& file : files) {
    invariant(!state.doomed.extract(file).empty(), "a file is doomed until its order has ended");
    if (const auto held = state.relisted.extract(file)) add_file(node, held.mapped());
  }
}

void Inventories::after_deletions(uint64_t job, Done done) {
  const auto found = deletions_.find(job);
  if (found == deletions_.end()) return done();
  found->second.waiting.push_back(std::move(done));
}

}  // namespace prefixsort
