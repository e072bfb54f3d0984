#pragma once

#include "leader/jobs/running_job.h"

namespace prefixsort {

// Draws keys from tonight's sources, and looks each up in the base. That costs at most `most_bytes`, which is
// kLeastBytes or more. Keys that are too long for that are known by their starts.
class BaseProbe {
 public:
  static constexpr uint64_t kLeastBytes = 96 << 10;

  BaseProbe(RunningJob& job, const Base& base, const SourceSet& source_set, const KeyList& sample,
            uint64_t most_bytes);

  bool done() const { return open_calls_ == 0; }
  // Of the keys that the base lacks. Calls that have failed are left out.
  double new_share() const { return drawn_ == 0 ? 0 : 1 - (found_ / drawn_); }

 private:
  using Key = std::optional<std::string>;
  void read_key(NodeId node, const pb::FileName& name, const std::string& from,
                const std::function<void(const Key&)>& take);
  void look_up(const Key& key);

  RunningJob& job_;
  const Base& base_;
  uint64_t most_bytes_;
  uint32_t most_key_bytes_;
  size_t open_calls_ = 0;
  double drawn_ = 0;
  double found_ = 0;
};

}  // namespace prefixsort
