#pragma once

#include <map>
#include <set>

#include "protocol/ids.h"
#include "protocol/messages.pb.h"

namespace prefixsort {

// A node's store, of metadata alone. It keeps the rules of node/store/store.h.
class SimulatedDisk {
 public:
  using Files = std::map<FileKey, pb::FileInfo>;

  const Files& files() const { return files_; }
  const pb::FileInfo* find(const pb::FileName& name) const;
  // The segment or layer that a delta rests on.
  const pb::FileInfo* find_parent(const pb::FileInfo& delta) const;
  uint64_t version() const { return version_; }
  uint64_t fence() const { return fence_; }

  // Returns a receipt without its node.
  pb::Receipt store(const pb::FileName& name, pb::FileInfo info);
  // A segment that deltas rest on stays as a layer.
  void remove(const pb::FileName& name);
  pb::Inventory inventory(uint64_t since);
  // Runs that were never synced are gone.
  void cut_power();
  void replace(const Files& files);

 private:
  void release_parent(const pb::FileInfo& delta);

  Files files_;
  std::multiset<FileKey> parents_;  // once for each delta
  uint64_t version_ = 1;
  uint64_t fence_ = 0;
  std::map<FileKey, uint64_t> changed_;  // at which version
};

}  // namespace prefixsort
