#pragma once

#include "input/listing/listing.h"
#include "node/context.h"

// Lists a job's files for the first time, and finds the same ones again.
namespace prefixsort {

class FileLister {
 public:
  using Patterns = google::protobuf::RepeatedPtrField<std::string>;

  // {node} stands for the name of `owner`, if there is one.
  FileLister(NodeContext& node, const Patterns& patterns, std::optional<NodeId> owner);

  Listing list(const ListingCutoff& cutoff = {}) const;
  // The files of an earlier listing, without those that have arrived since. Nothing if any has changed.
  std::optional<Listing> find(const pb::FileListing& fixed) const;
  bool is_as_fixed(const Listing& files, const pb::FileListing& fixed) const;
  const std::vector<std::string>& patterns() const { return patterns_; }

 private:
  NodeContext& node_;
  std::vector<std::string> patterns_;
};

}  // namespace prefixsort
