#include "node/sample_tree.h"

#include <bit>

#include "base/log.h"
#include "exchange/sampling.h"
#include "protocol/calls.h"

namespace prefixsort {
namespace {

constexpr size_t kChildren = 8;

// A parent waits longer than its children do.
int64_t timeout_ms(size_t sources) { return 3000 + (1000 * static_cast<int64_t>(std::bit_width(sources))); }

}  // namespace

pb::Sample take_sample(NodeContext& node, uint64_t job, const pb::TakeSample& request) {
  Ids own;
  Ids others;
  for (const uint64_t source : to_ids(request.sources())) {
    (origin_of(source) == node.self.node ? own : others).push_back(source);
  }
  Calls calls(node.network, [] {});
  const size_t children = std::min(kChildren, others.size());
  for (size_t child = 0; child < children; ++child) {
    const auto edge = [&](size_t at) {
      return others.begin() + static_cast<ptrdiff_t>(at * others.size() / children);
    };
    const Ids share(edge(child), edge(child + 1));
    pb::Request forwarded;
    pb::TakeSample& take = *forwarded.mutable_take_sample() = request;
    *take.mutable_sources() = to_id_set(share);
    take.set_root(false);
    calls.start(child, origin_of(share.front()), forwarded,
                {{job, Counter::kSort}, timeout_ms(share.size())});
  }

  const auto limits_for = [&](uint64_t weight) {
    const uint64_t keys = 16 + (weight / std::max<uint64_t>(1, request.bytes_per_key()));
    const uint64_t scale = request.root() ? 4 : 1;  // the root's result is never sent
    return SampleLimits{std::min(keys, scale * request.max_keys()), scale * request.max_bytes(), random_id()};
  };
  std::vector<KeyList> samples;
  for (const uint64_t source : own) {
    const pb::FileName name = file_name(job, pb::KIND_SOURCE, source);
    node.store.guard(name, [&] {
      const uint64_t weight = node.store.holding(name).source().front_coded_bytes();
      samples.push_back(sample_runs(node.store.open_runs(name), weight, limits_for(weight)));
    });
  }
  while (calls.in_flight() > 0) {
    const Reply reply = calls.next().reply;
    if (reply.error) {
      log("sample_missed", "{}", reply.error->what());
      continue;
    }
    node.accounts.count_samples(job, reply.body.size());
    samples.emplace_back(parse<pb::Sample>(reply.body).keys());
  }
  uint64_t weight = 0;
  for (const KeyList& sample : samples) weight += sample.total_count();
  pb::Sample result;
  result.set_keys(samples.size() == 1 ? samples[0].stored()
                                      : merge_samples(samples, limits_for(weight)).stored());
  return result;
}

}  // namespace prefixsort
