#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/file.h"
#include "input/line_reader.h"

namespace prefixsort {

// The regular files that a pattern matches under the input roots. Nodes that see the same files get the
// same listing, so a job's shares can be named by number and no file names cross the network.
class Listing {
 public:
  // `pattern` is absolute. A match that is unreadable or leads outside the roots throws kBadInput;
  // no match at all does not. A million files take a few megabytes of memory at most: the rest goes to
  // a nameless file in `scratch`.
  Listing(const std::string& pattern, const std::vector<Path>& roots, const Path& scratch);

  uint64_t files() const;
  uint64_t bytes() const;        // on disk
  uint64_t fingerprint() const;  // of every name, size and modification time
  std::string describe() const;  // the first few names, and how many more

  // The given shares (ascending) out of `count` of about equal size. All shares together hold each line
  // exactly once. A file that has changed since it was listed throws kBadInput. Thread-safe.
  InputPieces shares(const std::vector<uint32_t>& numbers, uint32_t count) const;
  // Throws kBadInput, naming the file, if one in these shares has changed since it was listed.
  void check_unchanged(const std::vector<uint32_t>& numbers, uint32_t count) const;

 private:
  struct State;
  class Cursor;
  std::shared_ptr<const State> state_;
};

}  // namespace prefixsort
