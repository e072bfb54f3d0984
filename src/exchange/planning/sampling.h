#pragma once

#include <functional>
#include <vector>

#include "exchange/origin/source_runs.h"
#include "exchange/planning/key_list.h"

namespace prefixsort {

// A sample is a list of key prefixes, each counting about the bytes that cross the network for the keys that
// it stands for. So a key that repeats a million times weighs no more than any other.
struct SampleLimits {
  uint64_t keys = 0;
  uint64_t bytes = 0;
  uint64_t seed = 0;
  uint64_t key_bytes = kMaxKeyBytes;
};

// Draws from the first keys of the runs' blocks.
KeyList sample_runs(const SourceRuns& runs, bool wire_is_packed, SampleLimits limits);

// The prefix credit of the merged runs, or of their keys up to where `go_on` says no.
uint64_t prove_credit(const SourceRuns& runs, const std::function<bool()>& go_on);

KeyList merge_samples(const std::vector<KeyList>& samples, SampleLimits limits);

// Cuts the key space into at most `ranges` ranges, whose splitters take at most `max_bytes`. Unless they are
// to be `equal`, some ranges are made smaller than the rest, to even out the end of the job.
pb::Plan choose_splitters(const KeyList& sample, uint64_t ranges, uint64_t max_bytes, bool equal = false);

}  // namespace prefixsort
