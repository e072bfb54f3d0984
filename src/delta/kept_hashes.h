#pragma once

#include <deque>
#include <functional>
#include <span>
#include <vector>

#include "exchange/key_hasher.h"
#include "exchange/origin/source_runs.h"
#include "protocol/ids.h"

namespace prefixsort {

// What an origin keeps of the keys that it gave to a version, so that the next night can tell what has
// changed without sorting (sieve.h). It is a cache. A night appends a *layer* with the hashes that it has
// added and removed, and each layer is a key file with no blocks:
//
//   file      the first layer | for each later one: the layer | its offset:8 | "PSHLAYER"
//
//   order     records of  bucket | added hashes       buckets ascend, and lie between the header's splitters
//   parts     records of  bucket | removed hashes; and last, the leading words of a sample of the added ones
//   metadata  a KeptHeader in pieces, for all layers so far. Only the first layer has the splitters
//
//   hashes = number | hash:16 for each | position and count of each that repeats
//
// What a sieve did not find again is *dropped*. That list is the last of its source's runs, and has no blocks
// either:
//
//   order     records of  sized Bounds of a bucket | bucket | hashes
struct [[gnu::packed]] CountedHash {
  Hash128 hash = 0;
  uint64_t count = 0;
};
void append_hashes(std::span<const CountedHash> hashes, std::string& out);
// Replaces `hashes`. Throws kCorrupt.
void read_hashes(ByteReader fields, std::vector<CountedHash>& hashes);

// Finds hashes among a few, most often in vain. It sorts them, and they must outlive it.
class HashList {
 public:
  explicit HashList(std::span<CountedHash> hashes);
  std::span<CountedHash> find(Hash128 hash) const {
    if ((filter_[hash & (filter_.size() - 1)] & bit_of(hash)) == 0) [[likely]]
      return {};
    return search(hash);
  }

 private:
  static uint64_t bit_of(Hash128 hash) { return uint64_t{1} << (hash >> 122); }
  std::span<CountedHash> search(Hash128 hash) const;

  std::span<CountedHash> hashes_;
  std::vector<uint64_t> filter_;  // a bit for the end of each
};

// Damage throws kCorrupt.
class KeptHashes {
 public:
  explicit KeptHashes(const Path& path);

  const pb::KeptHeader& header() const { return header_; }
  const KeyList& splitters() const { return splitters_; }
  bool is_sampled(Hash128 hash) const { return static_cast<uint64_t>(hash) <= header_.sample_limit(); }
  std::vector<uint64_t> sample() const;  // ascending

  // Whether so much has been removed, or lies in so many small records, that it should be written anew.
  bool is_worn() const;

  // Gives the hashes that all layers add, or those that they remove, a record at a time and by bucket. A pass
  // leaves little in the page cache.
  class Cursor {
   public:
    enum Which : uint8_t { kAdded, kRemoved };
    Cursor(const KeptHashes& kept, Which which);

    // Returns false if none is left up to that bucket.
    bool next(uint64_t last_bucket = UINT64_MAX - 1);
    uint64_t bucket = 0;
    std::vector<CountedHash> hashes;

   private:
    struct Place {
      uint64_t record = 0;
      uint64_t bucket = 0;
      std::string stored;  // if it is held
    };
    void look_at(size_t layer);

    const KeptHashes& kept_;
    Section section_;
    std::vector<Place> places_;
    uint64_t cached_bytes_ = 0;
  };

 private:
  std::shared_ptr<const Medium> medium_;
  std::deque<KeyFile> layers_;
  pb::KeptHeader header_;
  KeyList splitters_;
};

// Writes the hashes of `runs`, and those of `earlier` that the runs do not list as dropped. `header` needs
// its secret, splitters and totals. `check` is called often, and may throw to stop.
void write_kept_hashes(const KeptHashes* earlier, const SourceRuns& runs, pb::KeptHeader header, File out,
                       const std::function<void()>& check, uint64_t memory_bytes = 1 << 20);
// The same, as a layer at the end of the earlier file.
void append_kept_hashes(const KeptHashes& earlier, const SourceRuns& runs, pb::KeptHeader header,
                        const Path& path, const std::function<void()>& check);

void write_dropped(const Bounds& bucket, uint64_t number, std::span<const CountedHash> hashes,
                   KeyFileWriter& out);
// Gives all dropped keys within the bounds, and perhaps some beside them.
void for_each_dropped(const KeyFile& dropped, const Bounds& bounds,
                      const std::function<void(const CountedHash&)>& take);

}  // namespace prefixsort
