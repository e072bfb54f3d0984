#include "leader/counting.h"

#include <set>

#include "base/clock.h"

namespace prefixsort {
namespace {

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
}

}  // namespace

void merge_counts(pb::Report& report, const std::vector<pb::Counts>& round) {
  std::map<Peer, pb::NodeCounts> lives;
  for (const pb::NodeCounts& counts : report.nodes()) lives[peer_of(counts)] = counts;
  std::map<Peer, pb::NodeCounts> heard;
  for (const pb::Counts& counts : round) {
    for (const pb::NodeCounts& sender : counts.senders()) {
      pb::NodeCounts& sum = heard.try_emplace(peer_of(sender)).first->second;
      sum.set_node(sender.node());
      sum.set_incarnation(sender.incarnation());
      combine(*sum.mutable_sent(), sender.sent(), std::plus());
    }
  }
  for (const auto& [peer, counts] : heard) {
    const bool known = lives.contains(peer);
    pb::NodeCounts& life = lives[peer];
    const Numbers before = life.sent();
    merge_life(life, counts);
    if (!known || !std::ranges::equal(before, life.sent())) life.set_lost(true);
  }
  for (const pb::Counts& counts : round) {
    merge_life(lives[peer_of(counts.own())], counts.own());
    lives[peer_of(counts.own())].set_lost(false);
  }
  report.clear_nodes();
  for (auto& [peer, counts] : lives) *report.add_nodes() = std::move(counts);
}

void merge_mirror_counts(pb::Report& report, std::vector<pb::Counts> round) {
  const auto keep_mirror = [](pb::NodeCounts& counts) {
    for (Numbers* numbers : {counts.mutable_sent(), counts.mutable_received()}) {
      for (int at = 0; at < numbers->size(); ++at) {
        if (at != static_cast<int>(Counter::kMirror)) numbers->Set(at, 0);
      }
    }
    counts.clear_peak_memory_bytes();
    counts.clear_cpu_ms();
    counts.clear_messages();
  };
  for (pb::Counts& counts : round) {
    keep_mirror(*counts.mutable_own());
    std::ranges::for_each(*counts.mutable_senders(), keep_mirror);
  }
  merge_counts(report, round);
}

void collect_counts(Office& office, const pb::JobRecord& job, Counter counter, bool job_over,
                    std::function<void(const std::vector<pb::Counts>&)> done) {
  struct Round {
    std::vector<pb::Counts> counts;
    size_t left = 0;
    std::function<void(const std::vector<pb::Counts>&)> done;
  };
  std::vector<NodeId> nodes = office.roster.nodes_up();
  if (nodes.empty()) nodes.push_back(office.host.self);
  const auto round = std::make_shared<Round>(Round{{}, nodes.size(), std::move(done)});
  pb::Request request;
  pb::GetCounts& get = *request.mutable_get_counts();
  get.set_job(job.id());
  get.set_job_over(job_over);
  *get.mutable_lost_nodes() = to_id_set(office.roster.lost_within(unix_ms() - job.submitted_unix_ms()));
  const Charge charge{counter == Counter::kUpkeep ? 0 : job.id(), counter};
  for (const NodeId node : nodes) {
    office.roster.call(node, request, charge, 0, [round](const Reply& reply) {
      if (!reply.error) round->counts.push_back(parse<pb::Counts>(reply.body));
      if (--round->left == 0) round->done(round->counts);
    });
  }
}

}  // namespace prefixsort
