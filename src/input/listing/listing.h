#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/file.h"
#include "input/line_reader.h"
#include "input/listing/file_list.h"

namespace prefixsort {

// As InputPiece.
struct ListedPiece {
  ListedFile file;
  uint64_t begin = 0;
  uint64_t end = UINT64_MAX;

  bool is_whole() const { return begin == 0 && end == UINT64_MAX; }
};
using ListedPieces = std::function<std::optional<ListedPiece>()>;

// The regular files and S3 objects that some patterns have matched under the input roots, by path, and the
// folders that were looked in for that. Copies are cheap.
class Listing {
 public:
  // Patterns are absolute paths, URLs, or lists (see path_list.h). A match that is unreadable or leads
  // outside the roots throws kBadInput; no match at all does not. A million files take a few megabytes of
  // memory at most: the rest goes to a nameless file in `scratch`. For `secrets`, see Roots::keep_secret.
  Listing(const std::vector<std::string>& patterns, const std::vector<Path>& roots, const Path& scratch,
          const std::vector<Path>& secrets = {});
  // From the `stored` form of one. If that was made on another node, this one may see copies of the files,
  // with other times of change. Those must not be after `copied_by_ns`.
  static Listing restore(const FileList& stored, const std::vector<Path>& roots, const Path& scratch,
                         uint64_t copied_by_ns = 0, const std::vector<Path>& secrets = {});

  uint64_t files() const;
  uint64_t bytes() const;         // on disk
  uint64_t fingerprint() const;   // of every name, size, and modification time or ETag
  uint64_t changes() const;       // of every inode's time of change
  uint64_t folder_times() const;  // of the folders that were read
  bool is_one_look() const;       // so nothing can have moved past it
  // Whether its walk would have given this file, or looked into this folder, whose path ends in a slash.
  bool could_have(std::string_view path) const;
  // Whether its walk has read a list of paths.
  bool has_path_list() const;
  uint64_t unchecked_lists() const;  // of those, the objects that had no checksum
  uint64_t newest_change_ns() const;
  std::string describe() const;          // the first few names, and how many more
  const std::string& unmatched() const;  // a pattern that matches no file, or nothing

  // These are valid while the listing lives.
  FileList::Reader reader() const;
  FileList::Reader folders() const;
  const FileList& stored() const;

  void for_each(const TakeFile& take) const;
  // Gives each path that either listing has, in order. The side that lacks it is null.
  using TakePair = std::function<void(const ListedFile* own, const ListedFile* others)>;
  void join(const Listing& other, const TakePair& take) const;
  // The files that `make` gives to its argument, in order of path.
  Listing derive(const std::function<void(const TakeFile&)>& make) const;
  // The files that `keeps` takes, which it sees in order. They keep their positions.
  Listing select(const std::function<bool(const ListedFile&)>& keeps) const;

  // The same files, but a border between shares moves to the nearer end of a file that is dear to cut: always
  // if it is named as compressed, and in an object if that changes the load of one of `readers` by little.
  Listing snapped(uint64_t readers) const;
  // The given shares (ascending) out of `count` of about equal size. All shares together hold each line
  // exactly once. A file that has changed since it was listed throws kBadInput. Thread-safe.
  InputPieces shares(const std::vector<uint32_t>& numbers, uint32_t count) const;
  // The same pieces, not yet opened.
  ListedPieces pieces(const std::vector<uint32_t>& numbers, uint32_t count) const;
  InputPiece open(const ListedPiece& piece) const;
  // For a caller that will not ask the open file whether it has changed. It is spared a `WriterWatch`, whose
  // end may keep it waiting for some 15 ms.
  InputFile open_unwatched(const ListedFile& file) const;
  // Throws kBadInput, naming the first few, if files in these shares have changed since they were listed.
  // Objects need no such check: each read names their version.
  void check_unchanged(const std::vector<uint32_t>& numbers, uint32_t count) const;

 private:
  struct State;
  class Cursor;
  explicit Listing(std::shared_ptr<const State> state) : state_(std::move(state)) {}
  std::shared_ptr<const State> state_;
  std::optional<uint64_t> snap_bytes_;  // how far a border in an object may move
};

}  // namespace prefixsort
