#pragma once

#include "input/listing/listing.h"
#include "node/context.h"
#include "protocol/file_digests.h"

namespace prefixsort {

// Names count as sorting bytes. The cut falls between two characters.
std::string shortened(std::string names);

// The files that a job fixed as its input, but for the known ones. Throws kBadInput, naming them, if they are
// no longer as they were.
Listing list_new_files(NodeContext& node, uint64_t job, const pb::SortSplits& command);
// For a node that has read its share. Throws kBadInput if a shared file on tmpfs has other bytes than it had.
void check_tmpfs_contents(NodeContext& node, uint64_t job, const pb::SortSplits& command, const Task& task);

// Those of a listing that a command names. The splits of all nodes' own files are numbered through.
struct Shares {
  explicit Shares(const pb::SortSplits& command);

  std::vector<uint32_t> numbers;
  uint32_t count;
};

// Of the known files, in the command's splits.
pb::FileDigests digest_splits(NodeContext& node, uint64_t job, const pb::SortSplits& command,
                              const Task& task);

// Takes the digests of the files that a sort reads, if its command asks for them. It must outlive the reader.
class SourceDigester {
 public:
  SourceDigester(NodeContext& node, const pb::SortSplits& command, InputPieces& pieces,
                 LineReaderOptions& options);
  // Keeps them for `digests_of_source`.
  void keep(uint64_t job);

 private:
  NodeContext& node_;
  uint64_t source_;
  DigestList digests_;
  std::shared_ptr<FileHistory> history_;
};

pb::FileDigests digests_of_source(NodeContext& node, uint64_t job, uint64_t source);

}  // namespace prefixsort
