#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "job/copies/kept_version.h"
#include "job/file_index.h"

namespace prefixsort {

// The last check of files that are about to be deleted, whoever chose them: none that a version or dataset
// names may be left on under two machines. It reads the manifests and the file index, and none of the
// reconciler's lists, so it turns a wrong choice into a leak. Nor does a layer go that the last copy of a
// range rests on, since that copy's own may prove damaged.
class DeletionGuard {
 public:
  DeletionGuard(const World& world, const FileIndex& index, const std::vector<PlacedFile>& doomed);

  // For each version and dataset that is in use.
  void spare_for(KeptVersion& user);
  const std::set<FileKey>& spared() const { return spared_; }
  std::vector<PlacedFile> allowed() const;

 private:
  bool spare_item(KeptVersion& user, size_t item);
  void spare_layers_below(const FileKey& segment, const std::vector<NodeId>& holders);

  const FileIndex& index_;
  const std::vector<PlacedFile>& doomed_;
  boost::unordered_flat_map<FileKey, size_t> machines_left_;  // only where that is under two
  std::set<uint64_t> jobs_;                                   // of those files
  // Lines that versions share, and that name none of those files.
  boost::unordered_flat_set<const Manifest::Group*> cleared_;
  std::set<FileKey> spared_;
  std::set<std::pair<NodeId, FileKey>> spared_layers_;
};

}  // namespace prefixsort
