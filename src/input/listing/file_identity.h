#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/node_id.h"
#include "input/listing/listing.h"

// Tells whether two nodes have listed one file, under any names.
//
// A file's *place* is the device of one host, or the network, or FUSE. In one place, or across the network,
// an inode with its size and times is one file. FUSE may make up inodes and times of change, so there it also
// takes the file's *ends*, a hash of its first and last bytes, and its real path.
namespace prefixsort {

class FileIdentifier {
 public:
  FileIdentifier(Listing files, bool with_ends) : files_(std::move(files)), with_ends_(with_ends) {}

  // One of the listing's files, with its identity.
  ListedFile identify(ListedFile file);
  bool has_seen_fuse() const;

 private:
  Listing files_;
  bool with_ends_;
  std::map<uint64_t, uint64_t> places_;  // by device
};

// Compares all files of all nodes, in a few megabytes of memory.
class CommonFiles {
 public:
  struct Overlap {
    NodeId first = 0;
    NodeId second = 0;
    std::string path;
  };
  struct Result {
    std::set<NodeId> needless;       // earlier nodes read all their files, arrivals aside
    std::optional<Overlap> overlap;  // a file that would still be read twice
  };

  explicit CommonFiles(const Path& scratch);

  void add(NodeId node, const Listing& identified);
  Result finish();

 private:
  void compare(std::vector<ListedFile>& alike);

  FileSort by_inode_;
  FileSort by_path_;
  FileSort by_real_path_;
  FileSort repeats_;  // the files that an earlier node has too
  std::map<NodeId, uint64_t> old_files_;
  Result result_;
};

}  // namespace prefixsort
