#pragma once

#include "input/listing/listing.h"
#include "node/context.h"

namespace prefixsort {

// Makes, stores, fetches and serves the lists of one job's files. Shared files have one list, and `--local`
// files one for each node.
class JobLists {
 public:
  using Patterns = google::protobuf::RepeatedPtrField<std::string>;

  JobLists(NodeContext& node, uint64_t job, bool local) : node_(node), job_(job), local_(local) {}

  // For local files, {node} stands for this node's name.
  Listing walk(const Patterns& patterns) const;
  // It replaces the one that was kept.
  void keep(NodeId lister, const Listing& files) const;
  // From this node's memory or disk.
  std::optional<Listing> find(const pb::FileListing& fixed) const;
  // From its holders, and keeps it. Nothing if none of them has it. Throws kUnreachable if one
  // that does not answer may.
  std::optional<Listing> fetch(const pb::FileListing& fixed) const;
  // In either way, or else by a walk that finds just the same files. Throws if that finds others.
  Listing get(const pb::FileListing& fixed, const Patterns& patterns) const;
  pb::ListPage serve(const pb::ReadList& request) const;

 private:
  using ReadPage = std::function<std::string(uint64_t page)>;

  NodeId slot_of(NodeId lister) const { return local_ ? lister : node_.self.node; }
  uint64_t copied_by_ns(const pb::FileListing& fixed) const;
  bool is_as_fixed(const Listing& files, const pb::FileListing& fixed) const;
  std::optional<Listing> held(NodeId lister) const;
  std::optional<Listing> restore(const pb::FileListing& fixed, const ReadPage& read_page) const;
  std::string fetch_page(NodeId holder, const pb::FileListing& fixed, uint64_t page) const;

  NodeContext& node_;
  uint64_t job_;
  bool local_;
};

}  // namespace prefixsort
