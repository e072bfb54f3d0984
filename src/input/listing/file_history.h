#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <span>

#include "input/line_reader.h"
#include "input/listing/file_list.h"

namespace prefixsort {

// What a node remembers, by name, of the input files of one *lineage*: versions that each have all the files
// of the one before. They share a secret, and count *generations* from 1.
//
// It says which of tonight's files are probably the base's. That is only a guess, which their digests must
// prove. It also keeps those digests, so that a file is not read again while its status is the same:
// journal/digest-cache.md has the argument.
//
//   file = 2^n pages, chosen by a hash of the name      page = up to 64 entries, then zeros
//
// A disk error or a damaged entry only costs time. Thread-safe.
class FileHistory {
 public:
  static constexpr uint64_t kUnknown = UINT64_MAX;

  struct Recalled {
    uint64_t generation = kUnknown;  // the first that had a file of this name
    uint64_t stored_bytes = 0;       // of that file
    uint64_t text_bytes = kUnknown;
    std::optional<Hash128> digest;  // if it cannot have changed since
  };

  // A file's status is not trusted within `least_age` of a change. That must exceed the tick of its times.
  FileHistory(Path path, std::string secret, std::chrono::milliseconds least_age = std::chrono::seconds(2));

  Recalled recall(const ListedFile& file);
  // The same for each of these files in turn, one a call. It reads ahead, so that they share reads of pages.
  std::function<Recalled()> recall_each(FileList::Reader files);
  // Makes room at once for a listing of so many files.
  void reserve(uint64_t files);
  void note_generation(const ListedFile& file, uint64_t generation);
  // Reads the piece for its share of its file's digest. `check` may throw to stop.
  Hash128 read_digest(const InputPiece& piece, const std::function<void()>& check);
  // Has the digests that a reader of these pieces takes with these options remembered. It must outlive both.
  void watch(InputPieces& pieces, LineReaderOptions& options);

 private:
  struct Entry {
    uint64_t name = 0;  // a hash, and never 0
    uint64_t generation = kUnknown;
    uint64_t stored_bytes = 0;
    uint64_t text_bytes = kUnknown;
    Hash128 status = 0;  // a hash of the one under which the digest holds, or 0
    Hash128 digest = 0;
  };
  using Page = std::array<Entry, 64>;

  Entry to_query(const ListedFile& file);
  void look_up(std::span<Entry> queries);
  static Recalled to_recalled(const Entry& found);
  std::optional<Entry> before_reading(const InputPiece& piece);
  void note_digest(const Entry& read, Hash128 digest, uint64_t text_bytes);
  void guarded(const std::function<void()>& step);
  // The rest is called under the lock.
  uint64_t name_of(const ListedFile& file) const;
  Hash128 status_of(const ListedFile& file);
  void read_page(uint64_t number);
  void update(uint64_t name, const std::function<void(Entry&)>& change);
  void grow(uint64_t pages);

  const Path path_;
  const std::string secret_;
  const KeyedHash hash_{secret_};
  const std::chrono::milliseconds least_age_;
  std::mutex mutex_;
  File file_;
  uint64_t pages_ = 0;
  bool failed_ = false;
  Page page_;
  std::map<uint64_t, uint64_t> mounts_;  // hashes of their names, or 0, by device
};

// A node's histories, one file each. Those that were used longest ago are deleted to make room. Thread-safe.
class FileHistories {
 public:
  explicit FileHistories(Path folder, uint64_t most_bytes = 512 << 20)
      : folder_(std::move(folder)), most_bytes_(most_bytes) {}

  // Hold it for one step of a job only: it does not notice a new mount.
  std::shared_ptr<FileHistory> open(const std::string& secret);

 private:
  void make_room() const;

  const Path folder_;
  const uint64_t most_bytes_;
  std::mutex mutex_;
  std::map<std::string, std::weak_ptr<FileHistory>> open_;
};

}  // namespace prefixsort
