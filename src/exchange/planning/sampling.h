#pragma once

#include <functional>
#include <mutex>
#include <vector>

#include "exchange/origin/source_runs.h"
#include "exchange/planning/key_list.h"
#include "protocol/ids.h"
#include "sorter/sample_spacer.h"

namespace prefixsort {

// A sample is a list of key prefixes, each counting about the bytes that cross the network for the keys that
// it stands for. So a key that repeats a million times weighs no more than any other.
struct SampleLimits {
  uint64_t keys = 0;
  uint64_t bytes = 0;
  uint64_t seed = 0;
  uint64_t key_bytes = kMaxKeyBytes;
};

// Gathers a source's sample while its keys pass, so that planning reads no runs. Thread-safe.
class KeySampler {
 public:
  explicit KeySampler(uint64_t memory_bytes, uint64_t seed = random_id());

  // The key stands for so many front-coded bytes around it. Keys may come in any order.
  void add(std::string_view key, uint64_t weight_bytes);
  // For `write_runs` and `SampleSpacer`.
  TakeSampleKey taker() { return std::bind_front(&KeySampler::add, this); }
  KeyList finish();

 private:
  void condense();

  SampleLimits limits_;
  std::mutex mutex_;
  uint64_t weight_ = 0;
  uint64_t passed_weight_ = 0;  // since the last key that was taken
  std::vector<std::pair<std::string, uint64_t>> taken_;
  uint64_t taken_bytes_ = 0;
  KeyList sample_;  // of the keys before those
};

// Reads all keys. It is for a source that was stored without its sample.
KeyList sample_runs(const SourceRuns& runs, uint64_t memory_bytes);

// The prefix credit of the merged runs, or of their keys up to where `go_on` says no.
uint64_t prove_credit(const SourceRuns& runs, const std::function<bool()>& go_on);

KeyList merge_samples(const std::vector<KeyList>& samples, SampleLimits limits);
// How unlike the whole a part of a sample is: the largest gap between their shares below any key, less what
// chance explains. It is near 0 for shuffled input, and near 1 for input that is in order across nodes.
double skew_of(const KeyList& part, const KeyList& whole);

// Cuts the key space into at most `ranges` ranges, whose splitters take at most `max_bytes`. Unless they are
// to be `equal`, some ranges are made smaller than the rest, to even out the end of the job.
pb::Plan choose_splitters(const KeyList& sample, uint64_t ranges, uint64_t max_bytes, bool equal = false);

}  // namespace prefixsort
