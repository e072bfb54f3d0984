#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/file.h"
#include "input/line_reader.h"
#include "input/listing/file_list.h"
#include "input/listing/name_sketch.h"

namespace prefixsort {

// What was made or changed after these times is left out of a listing.
struct ListingCutoff {
  uint64_t files_ns = UINT64_MAX;    // by this node's clock
  uint64_t objects_ns = UINT64_MAX;  // by their server's
  // So is what lies behind a link that was made, or in a folder that was renamed, after `files_ns`.
  bool skips_moved = false;
  std::set<Path> late;  // and what lies at or under these
};

// Each word is the XOR of some files' hashes, of their names, sizes, and modification times or ETags.
using Members = std::array<uint64_t, 32>;
void toggle_member(Members& members, const ListedFile& file);

// As InputPiece.
struct ListedPiece {
  ListedFile file;
  uint64_t begin = 0;
  uint64_t end = UINT64_MAX;

  bool is_whole() const { return begin == 0 && end == UINT64_MAX; }
};
using ListedPieces = std::function<std::optional<ListedPiece>()>;

// The regular files and S3 objects that some patterns match under the input roots. Nodes that see the same
// files get the same listing, so a job's shares can be named by number and no file names cross the network.
class Listing {
 public:
  // Patterns are absolute paths, URLs, or lists (see path_list.h). A match that is unreadable or leads
  // outside the roots throws kBadInput; no match at all does not. A million files take a few megabytes of
  // memory at most: the rest goes to a nameless file in `scratch`.
  Listing(const std::vector<std::string>& patterns, const std::vector<Path>& roots, const Path& scratch,
          const ListingCutoff& cutoff = {});

  uint64_t files() const;
  uint64_t bytes() const;         // on disk
  uint64_t fingerprint() const;   // of every name, size, and modification time or ETag
  uint64_t changes() const;       // of every inode's time of change
  uint64_t folder_times() const;  // of the folders that were read
  bool is_one_look() const;       // so nothing can have moved past it
  uint64_t newest_change_ns() const;
  uint64_t newest_object_ns() const;
  const Members& members() const;
  const NameSketch& sketch() const;
  const std::vector<ListedFile>& oldest_by_pattern() const;  // of the files that have any bytes
  std::string describe() const;                              // the first few names, and how many more
  const std::string& unmatched() const;                      // a pattern that matches no file, or nothing

  FileList::Reader reader() const;  // valid while the listing lives
  void for_each(const std::function<void(const ListedFile&)>& take) const;
  // The files that `keeps` takes, which it sees in order. They keep their positions.
  Listing select(const std::function<bool(const ListedFile&)>& keeps) const;

  // The given shares (ascending) out of `count` of about equal size. All shares together hold each line
  // exactly once. A file that has changed since it was listed throws kBadInput. Thread-safe.
  InputPieces shares(const std::vector<uint32_t>& numbers, uint32_t count) const;
  // The same pieces, not yet opened.
  ListedPieces pieces(const std::vector<uint32_t>& numbers, uint32_t count) const;
  InputPiece open(const ListedPiece& piece) const;
  // Throws kBadInput, naming the file, if one in these shares has changed since it was listed. Objects need
  // no such check: each read names their version.
  void check_unchanged(const std::vector<uint32_t>& numbers, uint32_t count) const;

 private:
  struct State;
  class Cursor;
  explicit Listing(std::shared_ptr<const State> state) : state_(std::move(state)) {}
  std::shared_ptr<const State> state_;
};

}  // namespace prefixsort
