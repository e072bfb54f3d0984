#include "node/origin/sample_tree.h"

#include <bit>

#include "base/log.h"
#include "exchange/planning/sampling.h"
#include "protocol/calls.h"

namespace prefixsort {
namespace {

constexpr size_t kChildren = 8;

// A parent waits longer than its children do.
int64_t timeout_ms(size_t sources) { return 3000 + (1000 * static_cast<int64_t>(std::bit_width(sources))); }

SampleLimits limits_for(const pb::TakeSample& request, uint64_t memory_bytes, uint64_t weight,
                        uint64_t least_keys = 0) {
  const uint64_t keys = std::max(least_keys, 16 + (weight / std::max<uint64_t>(1, request.bytes_per_key())));
  const uint64_t scale = request.root() ? 4 : 1;  // the root's result is never sent
  return {std::min(keys, (request.root() ? kChildren : 1) * request.max_keys()),
          std::min(scale * request.max_bytes(), memory_bytes / 2), random_id(), request.max_bytes()};
}

// Merges the samples that a node has gathered into one, if they have outgrown its memory or are its last.
void condense(std::vector<KeyList>& samples, const pb::TakeSample& request, uint64_t memory_bytes,
              bool last) {
  uint64_t weight = 0;
  uint64_t keys = 0;
  uint64_t held_bytes = 0;
  for (const KeyList& sample : samples) {
    weight += sample.total_count();
    keys += sample.size();
    // Each list holds its last key whole, and so does its cursor.
    held_bytes += sample.bytes() + (2 * sample.longest_key_bytes());
  }
  if (last ? samples.size() == 1 : held_bytes <= memory_bytes) return;
  KeyList merged = merge_samples(samples, limits_for(request, memory_bytes, weight, keys));
  samples.clear();
  samples.push_back(std::move(merged));
}

}  // namespace

pb::Sample take_sample(NodeContext& node, uint64_t job, const pb::TakeSample& request) {
  Ids own;
  Ids others;
  for (const uint64_t source : to_ids(request.sources())) {
    (origin_of(source) == node.self.node ? own : others).push_back(source);
  }
  const auto proof_ms = static_cast<int64_t>(request.proof_ms());
  const int64_t deadline_ms = steady_ms() + proof_ms;
  Calls calls(node.network, [] {});
  const size_t children = std::min(kChildren, others.size());
  const auto ask = [&](size_t child) {
    const auto edge = [&](size_t at) {
      return others.begin() + static_cast<ptrdiff_t>(at * others.size() / children);
    };
    const Ids share(edge(child), edge(child + 1));
    pb::Request forwarded;
    pb::TakeSample& take = *forwarded.mutable_take_sample() = request;
    *take.mutable_sources() = to_id_set(share);
    take.set_root(false);
    // The planner has priced one hop.
    const NodeId relay = node.network.relay_for(origin_of(share.front()));
    if (relay != kNoNode) take.set_max_bytes(request.max_bytes() / 2);
    calls.start(child, origin_of(share.front()), forwarded,
                {{job, Counter::kSort}, timeout_ms(share.size()) + proof_ms, Lane::kMain, relay});
  };
  for (size_t child = 0; child < children; ++child) ask(child);

  const uint64_t memory_bytes = node.limits.sample_bytes;
  std::vector<KeyList> samples;
  pb::Sample result;
  const auto add = [&](KeyList sample, uint64_t added_credit) {
    result.set_added_credit(result.added_credit() + added_credit);
    samples.push_back(std::move(sample));
    condense(samples, request, memory_bytes, false);
  };
  for (const uint64_t source : own) {
    const pb::FileName name = file_name(job, pb::KIND_SOURCE, source);
    node.store.check_on_failure(name, [&] {
      const pb::SourceMetadata metadata = node.store.info(name).source();
      const SourceRuns runs = node.store.open_runs(name);
      const bool merges = proof_ms > 0 && runs.size() > 1;
      const uint64_t credit = merges ? prove_credit(runs, [&] { return steady_ms() < deadline_ms; }) : 0;
      add(sample_runs(runs, !request.optimize_cpu(),
                      limits_for(request, memory_bytes, metadata.front_coded_bytes())),
          credit - std::min(credit, metadata.prefix_credit()));
    });
  }
  while (calls.in_flight() > 0) {
    const auto [child, reply] = calls.next();
    const bool never_left = reply.rerouted && reply.request_wire_bytes == 0;
    if (!reply.relayed && (never_left || reply.outage == Outage::kForgotten)) {
      ask(child);
      continue;
    }
    if (reply.error) {
      log("sample_missed", "{}", reply.error->what());
      continue;
    }
    node.accounts.count_samples(job, reply.body.size());
    const auto sample = parse<pb::Sample>(reply.body);
    add(KeyList(sample.keys()), sample.added_credit());
  }
  condense(samples, request, memory_bytes, true);
  result.set_keys(samples[0].stored());
  return result;
}

}  // namespace prefixsort
