#pragma once

#include <chrono>
#include <mutex>

#include "input/line_reader.h"

namespace prefixsort {

// The digests of the whole files that a node has read, so that it need not read them again while their inode,
// size and times are the same. A file is entered only if any later change must show in those:
// journal/digest-cache.md has the argument. Entries outlive the process, but not the machine's boot.
//
//   file = up to 4,096 buckets of 8 entries, newest first      entry = keyed hash of the status | digest
//
// A disk error only costs a read. Thread-safe.
class DigestCache {
 public:
  // Files that changed within `least_age` are not entered. It must exceed the tick of their times.
  explicit DigestCache(Path path, std::chrono::milliseconds least_age = std::chrono::seconds(2))
      : path_(std::move(path)), least_age_(least_age) {}

  // The piece's share of its file's digest, which is read unless it is known. `check` may throw to stop.
  Hash128 digest(const InputPiece& piece, std::string_view secret, const std::function<void()>& check);
  // Has the digests that a reader of these pieces takes with these options entered.
  void watch(InputPieces& pieces, LineReaderOptions& options);

 private:
  std::optional<Hash128> identify(const InputPiece& piece, std::string_view secret) const;
  std::optional<Hash128> find(Hash128 identity);
  void enter(Hash128 identity, Hash128 digest);

  Path path_;
  std::chrono::milliseconds least_age_;
  std::mutex mutex_;
};

}  // namespace prefixsort
