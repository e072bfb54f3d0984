#pragma once

#include <map>
#include <vector>

#include "job/job_files.h"

namespace prefixsort {

// What every node holds, by node and by job. The catalogue records no locations: they come from here.
class FileIndex {
 public:
  void add(NodeId node, const pb::FileInfo& info);
  void remove(NodeId node, const pb::FileName& name);
  void clear(NodeId node);

  // The reference stays valid until `forget_if_empty`.
  JobFiles& of_job(uint64_t job) { return jobs_[job]; }
  const std::map<uint64_t, JobFiles>& jobs() const { return jobs_; }
  void forget_if_empty(uint64_t job);
  size_t files_on(NodeId node) { return nodes_[node].files.size(); }
  uint64_t bytes_on(NodeId node) { return nodes_[node].bytes; }

 private:
  struct OnNode {
    std::map<FileKey, uint64_t> files;  // to bytes
    uint64_t bytes = 0;
  };
  std::map<NodeId, OnNode> nodes_;
  std::map<uint64_t, JobFiles> jobs_;
};

}  // namespace prefixsort
