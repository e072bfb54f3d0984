#pragma once

#include <optional>

#include "job/sizing.h"

namespace prefixsort {

// Asks one origin how the job's keys should travel, and for a text model.
struct ModelRequest {
  pb::TrainModels command;
  uint64_t source_bytes = 0;  // front-coded

  // The most that the model costs on its way to the leader.
  uint64_t cost_bytes() const { return command.max_bytes(); }
  // Whether the answer to this will do for `wanted`, and fits what the plan sets aside for that.
  bool serves_as(const ModelRequest& wanted) const;
};

// The request for a whole source set, which goes to its largest source. Nothing if there is nothing to ask.
std::optional<ModelRequest> model_request(const SourceSet& source_set, const Sizing& sizing);

// The request of a job with a base, whose changes go as whole keys.
std::optional<ModelRequest> change_model_request(SourceSet source_set, ClusterShape cluster,
                                                 bool only_changes);

// An origin that finishes its sort before the others can train while it waits. This is the request for a job
// whose nodes all turn out like that one. Nothing unless the source's own credit could pay for a wrong guess.
std::optional<ModelRequest> early_model_request(uint64_t source, const pb::SourceMetadata& metadata,
                                                ClusterShape cluster, bool optimize_cpu);

}  // namespace prefixsort
