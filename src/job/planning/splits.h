#pragma once

#include <optional>
#include <vector>

#include "job/job_setting.h"

namespace prefixsort {

// So that a lost node's share of the files can be sorted again by this many others at once.
constexpr size_t kSharesPerNode = 64;

// A long first sort goes in *stages*, so that a restart loses only one. The node makes a source of the first
// few of its splits, and is then given the rest again. Sources cost bytes, so a stage has a tenth at least.
constexpr size_t kMostStages = 11;

// A job's input, as numbered splits: a node's own files or a share of them, a share of the shared files, or a
// chunk.
class Splits {
 public:
  explicit Splits(const JobSetting& job);

  size_t count() const { return count_ * local_shares(); }
  // Known once the input is fixed.
  bool has_stages() const;
  // The nodes that hold a split, up or not. Empty if any node can read it.
  std::vector<NodeId> holders(uint64_t split) const;
  // The files that a split is of. Null for a chunk, and until they are fixed.
  const pb::FileListing* listing(uint64_t split) const;
  bool fixed(uint64_t split) const { return !(shared() || local()) || listing(split) != nullptr; }
  bool shared() const { return kind_ == pb::INPUT_SHARED; }
  bool local() const { return kind_ == pb::INPUT_LOCAL; }
  uint64_t weight(uint64_t split) const {
    return chunks_.empty() ? 1 : chunks_[split].chunk->totals().bytes();
  }
  // Its share of the input, in some unit. Unlike the weight, it tells one node's own files from another's.
  double size(uint64_t split) const;
  // The node that was first sent the split, if that is a chunk of mostly blank lines. Such a chunk may have
  // no prefix to pay for its name, and one node's chunks of a load have consecutive ids, which are named at
  // once.
  std::optional<NodeId> wanted_reader(uint64_t split) const;
  // What it costs to name those of the splits to this node.
  uint64_t blank_names_bytes(NodeId node, const Ids& splits) const;
  pb::SortSplits sort_command(uint64_t source, const Ids& splits, size_t stage_splits = 0) const;
  // Names splits that no live node can read.
  std::string describe(const Ids& splits) const;
  // The header lines that were set apart when the input was loaded, if the job drops them.
  const Totals& dropped_headers() const { return dropped_headers_; }

 private:
  struct LoadedChunk {
    const LoadedInput* load;
    const pb::Chunk* chunk;
  };

  size_t local_shares() const { return local() && has_stages() ? kMostStages : 1; }

  const JobSetting& job_;
  mutable std::optional<bool> has_stages_;
  pb::InputKind kind_;
  size_t count_ = 0;
  Ids local_nodes_;
  std::vector<LoadedChunk> chunks_;  // by load, and then by ascending id
  uint64_t chunks_bytes_ = 0;
  Totals dropped_headers_;
};

}  // namespace prefixsort
