#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "job/job_files.h"

namespace prefixsort {

// What every node holds, by node and by job. The catalogue records no locations: they come from here.
class FileIndex {
 public:
  struct Entry {
    uint64_t bytes = 0;
    uint64_t parent_job = 0;  // if this copy is a delta
    uint64_t parent_id = 0;
    bool is_readable = true;  // neither it nor a layer below it is set aside or gone
  };
  using Files = std::map<FileKey, Entry>;

  void add(NodeId node, const pb::FileInfo& info, bool job_is_open = true);
  void remove(NodeId node, const pb::FileName& name);
  void clear(NodeId node);
  // It is told of each file that some node has listed or lost, and must not change the index.
  using Listener = std::function<void(const FileKey&, bool is_gone)>;
  void listen(Listener listener) { listener_ = std::move(listener); }

  // The reference stays valid until `forget_if_empty`.
  JobFiles& of_job(uint64_t job) { return jobs_[job]; }
  const std::map<uint64_t, JobFiles>& jobs() const { return jobs_; }
  void forget_if_empty(uint64_t job);
  const Files& files(NodeId node) const { return on(node).files; }
  uint64_t bytes_on(NodeId node) const { return on(node).bytes; }
  // Of a segment or a chunk, up or not.
  std::vector<NodeId> holders(const pb::FileName& name) const;
  // The segment or layer that a delta among one node's `files` rests on, or their end.
  static Files::const_iterator parent_of(const Files& files, const FileKey& file);
  // Of one node's copy of a segment, with the layers below it.
  uint64_t bytes_of_copy(NodeId node, const pb::FileName& name) const;
  // The whole file that one node's copy of a segment is, or rests on. Nothing if it has no copy, or while a
  // layer below it is unlisted, as between an order to delete a segment and the answer.
  std::optional<FileKey> bottom_of(NodeId node, const pb::FileName& name) const;
  // Whether the other node has any of those layers, so that a copy to it would be a small one.
  bool shares_layers(NodeId node, const pb::FileName& name, NodeId other) const;
  // Rises whenever a file comes or goes.
  uint64_t version() const { return version_; }

 private:
  struct OnNode {
    Files files;
    uint64_t bytes = 0;
  };
  const OnNode& on(NodeId node) const;

  Listener listener_;
  uint64_t version_ = 1;
  std::map<NodeId, OnNode> nodes_;
  std::map<uint64_t, JobFiles> jobs_;
};

}  // namespace prefixsort
