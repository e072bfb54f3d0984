#include "leader/jobs/counting.h"

#include <set>

#include "leader/jobs/closing.h"
#include "leader/jobs/fleeting.h"
#include "net/second_hop.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

// Bookkeeping is entered as one more life of each node, which no round of counts ever names.
constexpr uint64_t kBookkeeping = UINT64_MAX;

using Numbers = google::protobuf::RepeatedField<uint64_t>;

template <typename Combine>
void combine(Numbers& into, const Numbers& from, Combine operation) {
  into.Resize(kCounters, 0);
  for (int at = 0; at < std::min(into.size(), from.size()); ++at) into[at] = operation(into[at], from[at]);
}

uint64_t larger(uint64_t a, uint64_t b) { return std::max(a, b); }

Peer peer_of(const pb::NodeCounts& counts) { return {counts.node(), counts.incarnation()}; }

void merge_life(pb::NodeCounts& into, const pb::NodeCounts& from) {
  into.set_node(from.node());
  into.set_incarnation(from.incarnation());
  combine(*into.mutable_sent(), from.sent(), larger);
  combine(*into.mutable_received(), from.received(), larger);
  into.set_peak_memory_bytes(larger(into.peak_memory_bytes(), from.peak_memory_bytes()));
  into.set_cpu_ms(larger(into.cpu_ms(), from.cpu_ms()));
  into.set_messages(larger(into.messages(), from.messages()));
  into.set_sample_bytes(larger(into.sample_bytes(), from.sample_bytes()));
  into.set_repeated_bytes(larger(into.repeated_bytes(), from.repeated_bytes()));
  into.set_etcd_bytes(larger(into.etcd_bytes(), from.etcd_bytes()));
}

void add_answer(Round& round, pb::Counts counts) {
  for (const pb::NodeCounts& sender : counts.senders()) {
    pb::NodeCounts& sum = round.heard[peer_of(sender)];
    sum.set_node(sender.node());
    sum.set_incarnation(sender.incarnation());
    combine(*sum.mutable_sent(), sender.sent(), std::plus());
  }
  counts.clear_senders();
  round.answers.push_back(counts);  // a copy, since a cleared list keeps its memory
}

// Those that are down, or have had another life during the job. Once that is over, its report has the lives.
Ids lost_nodes(const LeaderContext& context, const pb::JobRecord& job) {
  const World& world = context.world;
  std::set<NodeId> lost;
  for (NodeId node = 0; node < world.nodes.size(); ++node) {
    if (!world.up(node) || world.has_restarted(node, job)) lost.insert(node);
  }
  const pb::Report report = context.records.get<pb::Report>("report", job.id()).value_or(pb::Report());
  for (const pb::NodeCounts& life : report.nodes()) {
    if (world.up(life.node()) && life.incarnation() != kBookkeeping &&
        life.incarnation() != world.nodes[life.node()].incarnation)
      lost.insert(life.node());
  }
  return {lost.begin(), lost.end()};
}

void add_bookkeeping(pb::Report& report, NodeId leader, const std::map<NodeId, Traffic>& by_peer) {
  std::map<NodeId, pb::NodeCounts*> entries;
  for (pb::NodeCounts& counts : *report.mutable_nodes()) {
    if (counts.incarnation() == kBookkeeping) entries[counts.node()] = &counts;
  }
  const auto add = [&](NodeId node, const ByteCounts& sent, const ByteCounts& received) {
    pb::NodeCounts*& entry = entries[node];
    if (entry == nullptr) entry = report.add_nodes();
    entry->set_node(node);
    entry->set_incarnation(kBookkeeping);
    combine(*entry->mutable_sent(), {sent.begin(), sent.end()}, std::plus());
    combine(*entry->mutable_received(), {received.begin(), received.end()}, std::plus());
  };
  for (const auto& [peer, traffic] : by_peer) {
    if (is_second_hop(peer)) {
      add(peer & ~kSecondHop, traffic.sent, traffic.received);
      continue;
    }
    add(leader, traffic.sent, traffic.received);
    if (peer != kNoNode) add(peer, traffic.received, traffic.sent);
    report.set_etcd_bytes(report.etcd_bytes() + traffic.to_etcd);
  }
}

void add_closing(const LeaderContext& context, pb::Report& report, uint64_t job) {
  if (const auto closing = context.records.get<pb::Closing>("closing", job))
    add_bookkeeping(report, closing->leader(), traffic_of(*closing));
}

}  // namespace

void merge_counts(pb::Report& report, const Round& round) {
  std::map<Peer, pb::NodeCounts> lives;
  for (const pb::NodeCounts& counts : report.nodes()) lives[peer_of(counts)] = counts;
  for (const auto& [peer, counts] : round.heard) {
    const bool known = lives.contains(peer);
    pb::NodeCounts& life = lives[peer];
    const Numbers before = life.sent();
    merge_life(life, counts);
    if (!known || !std::ranges::equal(before, life.sent())) life.set_lost(true);
  }
  for (const pb::Counts& counts : round.answers) {
    merge_life(lives[peer_of(counts.own())], counts.own());
    lives[peer_of(counts.own())].set_lost(counts.own().lost());
    for (const pb::NodeCounts& earlier : counts.earlier()) {
      const bool known = lives.contains(peer_of(earlier));
      merge_life(lives[peer_of(earlier)], earlier);
      if (!known) lives[peer_of(earlier)].set_lost(true);
    }
  }
  uint64_t etcd_bytes = report.etcd_bytes();  // with those of the bookkeeping, which are in no life's
  for (const auto& [peer, counts] : lives) etcd_bytes += counts.etcd_bytes();
  for (const pb::NodeCounts& before : report.nodes()) etcd_bytes -= before.etcd_bytes();
  report.set_etcd_bytes(etcd_bytes);
  report.clear_nodes();
  for (auto& [peer, counts] : lives) *report.add_nodes() = std::move(counts);
}

void name_unknown(const LeaderContext& context, pb::Report& report, const Round& round,
                  const pb::JobRecord& job) {
  std::set<NodeId> sure;
  for (const pb::Counts& counts : round.answers) sure.insert(counts.own().node());
  for (NodeId node = 0; node < job.nodes(); ++node) {
    const NodeView& view = context.world.nodes[node];
    if ((sure.contains(node) && !context.world.has_restarted(node, job)) || (view.drained && !view.up))
      continue;
    name_unknown(report, node);
  }
}

bool misses_a_node(const LeaderContext& context, const Round& round) {
  const auto is_up = [&](const pb::Counts& counts) { return context.world.up(counts.own().node()); };
  return std::cmp_less(std::ranges::count_if(round.answers, is_up), context.registry.nodes_up().size());
}

void name_unknown(pb::Report& report, NodeId node) {
  pb::NodeCounts& unseen = *report.add_nodes();
  unseen.set_node(node);
  unseen.set_lost(true);
}

bool has_restarted(const pb::Report& report, NodeId node) {
  return std::ranges::count(report.nodes(), node, &pb::NodeCounts::node) > 1;
}

uint64_t exchanged_bytes(const pb::Report& report) {
  uint64_t bytes = 0;
  for (const pb::NodeCounts& life : report.nodes()) {
    for (const Counter counter : {Counter::kSort, Counter::kReplication}) {
      const int at = static_cast<int>(counter);
      bytes +=
          (at < life.sent_size() ? life.sent(at) : 0) + (at < life.received_size() ? life.received(at) : 0);
    }
  }
  return bytes;
}

void merge_later_counts(pb::Report& report, Round round) {
  for (pb::Counts& counts : round.answers) {
    pb::NodeCounts& own = *counts.mutable_own();
    for (Numbers* numbers : {own.mutable_sent(), own.mutable_received()}) {
      numbers->Resize(kCounters, 0);
      numbers->Set(static_cast<int>(Counter::kUpkeep), 0);
    }
    own.clear_peak_memory_bytes();
    own.clear_cpu_ms();
    own.clear_messages();
  }
  merge_counts(report, round);
}

void collect_counts(LeaderContext& context, const pb::JobRecord& job, Charge charge, bool job_over,
                    std::function<void(const Round&)> done, const std::vector<NodeId>& absent) {
  pb::Request request;
  pb::GetCounts& get = *request.mutable_get_counts();
  get.set_job(job.id());
  get.set_job_over(job_over);
  get.set_committed(job.state() == pb::JOB_COMMITTED);
  *get.mutable_lost_nodes() = to_id_set(lost_nodes(context, job));
  std::vector<NodeId> nodes = context.registry.nodes_up();
  if (nodes.empty()) nodes.push_back(context.host.self);
  std::vector<NodeId> others;
  for (NodeId node = 0; node < context.world.nodes.size(); ++node) {
    // One whose disk hangs has its counts in memory.
    const bool may_answer = context.world.nodes[node].disk_hangs || std::ranges::binary_search(absent, node);
    if (may_answer && !std::ranges::binary_search(nodes, node)) others.push_back(node);
  }
  const auto take = [&context, job = job.id(), done = std::move(done), round = std::make_shared<Round>(),
                     left = std::make_shared<size_t>(nodes.size() + others.size())](const Reply& reply) {
    if (!reply.error) add_answer(*round, parse<pb::Counts>(reply.body));
    if (--*left == 0) context.inventories.after_deletions(job, [done, round] { done(*round); });
  };
  for (const NodeId node : nodes) context.calls.call_in_bundle(node, request, charge, take);
  for (const NodeId node : others)
    context.calls.call(node, request, charge, heartbeat_ms(context.world.nodes.size()), take);
}

Charge clearing_charge(const pb::JobRecord& job) {
  const bool mirrors = job.state() == pb::JOB_COMMITTED && job.spec().mirror() != pb::MIRROR_NEVER;
  const Counter of_table = mirrors ? Counter::kMirror : Counter::kSort;
  return {job.id(), job.has_spec() ? of_table : Counter::kLoad, true};
}

void store_report(LeaderContext& context, pb::Report report, Charge charge) {
  add_closing(context, report, charge.job);
  add_bookkeeping(report, context.host.self, context.host.meter().take_bookkeeping(charge.job));
  store_progress(context.records, context.records.job(charge.job),
                 Records::Change().put_report(charge.job, report).drop("closing", charge.job), charge);
  if (!is_fleeting(context.records.job(charge.job))) store_closing(context, charge);
}

void store_bookkeeping(LeaderContext& context, Charge charge) {
  std::optional<pb::Report> report = context.records.get<pb::Report>("report", charge.job);
  if (!report) {
    context.host.meter().take_bookkeeping(charge.job);
  } else if (!report->provisional()) {
    store_report(context, std::move(*report), charge);
  }
}

void store_deletions(LeaderContext& context, uint64_t job, const std::vector<PlacedFile>& files) {
  Charge charge = clearing_charge(context.records.job(job));
  if (std::ranges::all_of(files, [](const PlacedFile& file) { return file.name.kind() == pb::KIND_CHUNK; }))
    charge.counter = Counter::kLoad;
  context.inventories.after_deletions(job, [&context, charge] { store_bookkeeping(context, charge); });
}

void store_late_bookkeeping(LeaderContext& context, uint64_t job) {
  // A keeper that is always late would make each reading cost another, and those count towards the bound.
  constexpr uint32_t kMostLateStores = 2;
  if (context.host.meter().bookkeeping(job).empty()) return;
  std::optional<pb::Report> report = context.records.get<pb::Report>("report", job);
  if (!report || report->late_stores() >= kMostLateStores) return;
  report->set_late_stores(report->late_stores() + 1);
  store_report(context, std::move(*report), clearing_charge(context.records.job(job)));
}

pb::Report read_report(LeaderContext& context, uint64_t job) {
  std::optional<pb::Report> report = context.records.get<pb::Report>("report", job);
  if (!report) return {};
  add_closing(context, *report, job);
  return *report;
}

}  // namespace prefixsort
