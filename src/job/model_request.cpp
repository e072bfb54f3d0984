#include "job/model_request.h"

#include <algorithm>

namespace prefixsort {

bool ModelRequest::serves_as(const ModelRequest& wanted) const {
  const uint64_t wanted_bytes = wanted.command.max_bytes();
  return command.for_changes() == wanted.command.for_changes() &&
         command.wants_whole_keys() == wanted.command.wants_whole_keys() &&
         command.max_bytes() <= wanted_bytes && 2 * command.max_bytes() >= wanted_bytes &&
         2 * source_bytes >= wanted.source_bytes;
}

std::optional<ModelRequest> model_request(const SourceSet& source_set, const Sizing& sizing) {
  ModelRequest request;
  request.command.set_max_bytes(sizing.model_bytes);
  request.command.set_wants_whole_keys(sizing.whole_keys);
  if (source_set.sources.empty() || (request.command.max_bytes() == 0 && !request.command.wants_whole_keys()))
    return std::nullopt;
  const auto largest = std::ranges::max_element(source_set.extents, {}, &SourceSet::Extent::bytes);
  request.command.set_source(source_set.sources[static_cast<size_t>(largest - source_set.extents.begin())]);
  request.source_bytes = largest->bytes;
  return request;
}

std::optional<ModelRequest> change_model_request(SourceSet source_set, ClusterShape cluster,
                                                 bool only_changes) {
  // A few percent change, and the model packs them twice.
  constexpr uint64_t kInputPerChangedByte = 16;
  if (!only_changes) source_set.front_coded_bytes /= kInputPerChangedByte;
  Sizing sizing = size_job(source_set, cluster);
  sizing.whole_keys = true;
  std::optional<ModelRequest> request = model_request(source_set, sizing);
  if (request) request->command.set_for_changes(true);
  return request;
}

std::optional<ModelRequest> early_model_request(uint64_t source, const pb::SourceMetadata& metadata,
                                                ClusterShape cluster, bool optimize_cpu) {
  SourceSet guess;
  guess.sources.assign(cluster.nodes, source);
  guess.extents.assign(cluster.nodes, {.bytes = metadata.front_coded_bytes()});
  guess.input.mutable_totals()->set_keys(cluster.nodes * metadata.input().totals().keys());
  // A little low, since a model that is larger than the job allows cannot be used.
  guess.front_coded_bytes = cluster.nodes * metadata.front_coded_bytes() / 10 * 9;
  guess.prefix_credit = cluster.nodes * metadata.prefix_credit() / 10 * 9;
  auto request = model_request(guess, size_job(guess, cluster, optimize_cpu));
  constexpr uint64_t kCallBytes = 1000;
  if (!request || metadata.prefix_credit() / 8 < 4 * (request->cost_bytes() + kCallBytes))
    return std::nullopt;
  return request;
}

}  // namespace prefixsort
