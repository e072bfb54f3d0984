#pragma once

#include <functional>
#include <span>
#include <vector>

#include "exchange/key_hasher.h"
#include "exchange/origin/source_runs.h"
#include "protocol/ids.h"

namespace prefixsort {

// What an origin keeps of the keys that it gave to a version, so that the next night can tell what has
// changed without sorting (sieve.h). It is a cache, and a key file with no blocks:
//
//   order     records of  bucket | hashes       buckets ascend, and lie between the header's splitters
//   parts     one record: the leading words of a sample of the hashes
//   metadata  a KeptHeader
//
//   hashes = number | hash:16 for each | position and count of each that repeats
//
// What a sieve did not find again is *dropped*. That list is the last of its source's runs, and has no blocks
// either:
//
//   order     records of  sized Bounds of a bucket | number of the kept record | hashes
struct [[gnu::packed]] CountedHash {
  Hash128 hash = 0;
  uint64_t count = 0;
};
void append_hashes(std::span<const CountedHash> hashes, std::string& out);
// Replaces `hashes`. Throws kCorrupt.
void read_hashes(ByteReader fields, std::vector<CountedHash>& hashes);

// Damage throws kCorrupt.
class KeptHashes {
 public:
  explicit KeptHashes(const Path& path);

  const pb::KeptHeader& header() const { return header_; }
  const KeyList& splitters() const { return splitters_; }
  bool is_sampled(Hash128 hash) const { return static_cast<uint64_t>(hash) <= header_.sample_limit(); }
  std::vector<uint64_t> sample() const;  // ascending

  uint64_t records() const { return file_.records(Section::kOrder); }
  // Returns the record's bucket. A pass over all records leaves little in the page cache.
  uint64_t read(uint64_t record, std::vector<CountedHash>& hashes) const;

 private:
  File cached_;
  KeyFile file_;
  pb::KeptHeader header_;
  KeyList splitters_;
};

// Writes the hashes of `runs`, and those of `earlier` that the runs do not list as dropped. `header` needs
// its secret, splitters and totals. `check` is called often, and may throw to stop.
void write_kept_hashes(const KeptHashes* earlier, const SourceRuns& runs, pb::KeptHeader header, File out,
                       const std::function<void()>& check);

void write_dropped(const Bounds& bucket, uint64_t kept_record, std::span<const CountedHash> hashes,
                   KeyFileWriter& out);
// Gives all dropped keys within the bounds, and perhaps some beside them.
void for_each_dropped(const KeyFile& dropped, const Bounds& bounds,
                      const std::function<void(const CountedHash&)>& take);

}  // namespace prefixsort
