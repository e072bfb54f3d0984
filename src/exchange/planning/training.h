#pragma once

#include "exchange/origin/source_runs.h"
#include "protocol/messages.pb.h"

namespace prefixsort {

// Learns how a job's keys should travel from at most `sample_bytes` of them, taken from all over the runs:
// whether slices can pay for going whole, and the models for the pieces that will then be sent.
pb::Models train_models(const SourceRuns& runs, const pb::TrainModels& request, uint64_t sample_bytes);

}  // namespace prefixsort
