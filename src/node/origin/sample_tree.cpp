#include "node/origin/sample_tree.h"

#include <bit>

#include "base/log.h"
#include "exchange/planning/sampling.h"
#include "protocol/calls.h"

namespace prefixsort {
namespace {

constexpr size_t kChildren = 8;

// A parent waits longer than its children do.
int64_t timeout_ms(const pb::TakeSample& request, size_t nodes) {
  return static_cast<int64_t>((request.hop_ms() * (3 + std::bit_width(nodes))) + request.proof_ms());
}

SampleLimits limits_for(const pb::TakeSample& request, uint64_t memory_bytes, uint64_t weight,
                        uint64_t least_keys = 0) {
  const uint64_t keys = std::max(least_keys, 16 + (weight / std::max<uint64_t>(1, request.bytes_per_key())));
  const uint64_t scale = request.root() ? 4 : 1;  // the root's result is never sent
  return {std::min(keys, (request.root() ? kChildren : 1) * request.max_keys()),
          std::min(scale * request.max_bytes(), memory_bytes / 2), random_id(), request.max_bytes()};
}

// The samples of a node's own sources and of its children.
class Gathering {
 public:
  Gathering(const pb::TakeSample& request, uint64_t memory_bytes)
      : request_(request), memory_bytes_(memory_bytes) {}

  void add(const pb::Sample& sample) {
    result_.set_sources(result_.sources() + sample.sources());
    result_.set_prefix_credit(result_.prefix_credit() + sample.prefix_credit());
    result_.set_skew(std::max(result_.skew(), sample.skew()));
    lists_.emplace_back(sample.keys());
    uint64_t held_bytes = 0;
    // Each list holds its last key whole, and so does its cursor.
    for (const KeyList& list : lists_) held_bytes += list.bytes() + (2 * list.longest_key_bytes());
    if (held_bytes > memory_bytes_) merge();
  }

  pb::Sample finish() {
    if (lists_.size() != 1) merge();
    result_.set_keys(lists_[0].stored());
    return std::move(result_);
  }

 private:
  void merge() {
    uint64_t weight = 0;
    uint64_t keys = 0;
    for (const KeyList& list : lists_) {
      weight += list.total_count();
      keys += list.size();
    }
    KeyList merged = merge_samples(lists_, limits_for(request_, memory_bytes_, weight, keys));
    for (const KeyList& list : std::exchange(lists_, {}))
      result_.set_skew(std::max(result_.skew(), static_cast<float>(skew_of(list, merged))));
    lists_.push_back(std::move(merged));
  }

  const pb::TakeSample& request_;
  uint64_t memory_bytes_;
  std::vector<KeyList> lists_;
  pb::Sample result_;
};

pb::Sample sample_source(NodeContext& node, const pb::FileName& source, const pb::TakeSample& request,
                         int64_t deadline_ms) {
  const pb::SourceMetadata metadata = node.store.info(source).source();
  pb::Sample sample;
  sample.set_sources(1);
  if (request.proof_ms() > 0 && metadata.runs() > 1)
    sample.set_prefix_credit(
        prove_credit(node.store.open_runs(source), [&] { return steady_ms() < deadline_ms; }));
  sample.set_prefix_credit(std::max(sample.prefix_credit(), metadata.prefix_credit()));
  const uint64_t memory_bytes = node.limits.sample_bytes;
  std::vector<KeyList> kept;
  if (kept.emplace_back(node.store.sample_of(source)).size() == 0 && !metadata.open())
    kept[0] = sample_runs(node.store.open_runs(source), memory_bytes);
  sample.set_keys(
      merge_samples(kept, limits_for(request, memory_bytes, metadata.front_coded_bytes())).stored());
  return sample;
}

}  // namespace

pb::Sample take_sample(NodeContext& node, uint64_t job, const pb::TakeSample& request) {
  std::map<NodeId, Ids> by_origin;
  for (const uint64_t source : to_ids(request.sources())) by_origin[origin_of(source)].push_back(source);
  const Ids own = std::move(by_origin[node.self.node]);
  by_origin.erase(node.self.node);
  std::vector<std::vector<NodeId>> subtrees(std::min(kChildren, by_origin.size()));
  for (size_t at = 0; const auto& [origin, sources] : by_origin)
    subtrees[at++ * subtrees.size() / by_origin.size()].push_back(origin);

  const int64_t deadline_ms = steady_ms() + static_cast<int64_t>(request.proof_ms());
  Calls calls(node.network, [] {});
  const auto ask = [&](size_t child) {
    const std::vector<NodeId>& subtree = subtrees[child];
    Ids share;
    for (const NodeId origin : subtree) std::ranges::copy(by_origin[origin], std::back_inserter(share));
    std::ranges::sort(share);
    pb::Request forwarded;
    pb::TakeSample& take = *forwarded.mutable_take_sample() = request;
    *take.mutable_sources() = to_id_set(share);
    take.set_root(false);
    // The planner has priced one hop.
    const NodeId relay = node.network.relay_for(subtree.front());
    if (relay != kNoNode) take.set_max_bytes(request.max_bytes() / 2);
    calls.start(child, subtree.front(), forwarded,
                {{job, Counter::kSort}, timeout_ms(request, subtree.size()), Lane::kMain, relay});
  };
  for (size_t child = 0; child < subtrees.size(); ++child) ask(child);

  Gathering gathering(request, node.limits.sample_bytes);
  for (const uint64_t source : own) {
    const pb::FileName name = file_name(job, pb::KIND_SOURCE, source);
    gathering.add(
        node.store.check_on_failure(name, [&] { return sample_source(node, name, request, deadline_ms); }));
  }
  while (calls.in_flight() > 0) {
    const auto [child, reply] = calls.next();
    const bool never_left = reply.rerouted && reply.request_wire_bytes == 0;
    if (!reply.relayed && (never_left || reply.outage == Outage::kForgotten)) {
      ask(child);
    } else if (reply.error) {
      log("sample_missed", "{}", reply.error->what());
    } else {
      node.accounts.count_samples(job, reply.body.size());
      gathering.add(parse<pb::Sample>(reply.body));
    }
  }
  return gathering.finish();
}

}  // namespace prefixsort
