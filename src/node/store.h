#pragma once

#include <future>
#include <map>
#include <mutex>
#include <set>
#include <shared_mutex>
#include <vector>

#include "base/file.h"
#include "delta/segment.h"
#include "exchange/source_runs.h"
#include "protocol/ids.h"
#include "protocol/messages.pb.h"
#include "sorter/machine.h"

namespace prefixsort {

// A file that is being written, and is removed unless the store takes it.
class Draft {
 public:
  explicit Draft(Path path) : path_(std::move(path)) {}
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;
  ~Draft() {
    std::error_code ignored;
    std::filesystem::remove(path_, ignored);
  }
  const Path& path() const { return path_; }

 private:
  Path path_;
};

// A node's data folder (docs/formats.md), and the list of what it holds. A name always stands for the same
// keys, so an old or empty disk can lack a file but never have a wrong one. Thread-safe.
//
// - A reader opens a file with all that it rests on in one step, and its descriptors keep those bytes. No
//   later rename, replacement or deletion reaches it.
// - A file that the leader removes stays, as a *layer*, while a delta here rests on it.
// - Only `scrub` finds a file damaged. That file and the deltas on it are then *set aside*: they are listed
//   under random names of KIND_DAMAGED, so the leader replaces them and only then removes them. They come
//   back if the damaged file is replaced here, or passes a later check.
class Store {
 public:
  // Throws if a file cannot be opened or has a newer format. It has then deleted no stored file.
  Store(const Path& folder, const std::string& node_name);

  const Path& scratch() const { return scratch_; }
  Path draft_path(uint64_t id = random_id()) const;
  bool is_cache_crowded() const;
  Path path_of(const pb::FileName& name) const;

  // Makes a draft durable under its name. A delta throws kMissing unless its parent is here. So does a draft
  // that `replaces` a file that is gone.
  void publish(const Path& draft, const pb::FileName& name, bool replaces = false);
  // Takes runs that can be read at once. They count as a copy only after `sync_source`, which fails
  // if one of their `write_backs` has.
  using WriteBacks = std::vector<std::shared_future<void>>;
  void add_source(const pb::FileName& name, const pb::SourceMetadata& metadata, const std::vector<Path>& runs,
                  WriteBacks write_backs = {});
  void sync_source(const pb::FileName& name);
  void remove(const pb::DeleteFiles& order);

  // These throw kMissing.
  pb::Receipt receipt(const pb::FileName& name) const;  // without the node
  pb::FileInfo info(const pb::FileName& name) const;
  File open(const pb::FileName& name) const;
  Segment open_segment(const pb::FileName& name) const;
  SourceRuns open_runs(const pb::FileName& source) const;
  // The file itself, and then each parent of a delta, under the name that it has here.
  std::vector<pb::FileInfo> layers_of(const pb::FileName& name) const;

  bool has_any(uint64_t job) const;
  std::vector<pb::FileName> names() const;
  std::vector<pb::FileName> names(uint64_t job, pb::Kind kind, uint64_t id) const;
  std::vector<pb::FileInfo> infos(uint64_t job, pb::Kind kind) const;

  // Reads one file against its checksums, and sets it aside or takes it back. An error that is not about its
  // bytes is thrown, and changes nothing.
  void scrub(const pb::FileName& name);
  // Scrubs the file and all that it rests on. Throws kCorrupt for damage, and kMissing if it is not listed.
  void check(const pb::FileName& name);
  // Runs `read`. An error that damage could cause is passed on after a `check` of the file.
  template <typename Read>
  auto check_on_failure(const pb::FileName& name, Read read) {
    try {
      return read();
    } catch (const Error& error) {
      if (error.fault() == Fault::kCorrupt || error.fault() == Fault::kMissing) check(name);
      throw;
    }
  }

  uint64_t version() const;
  pb::Inventory inventory(uint64_t since);

 private:
  struct Stored {
    pb::FileInfo info;  // with the name that it was published under, which is its key in `files_`
    std::string file;   // in its job's folder; none for a source that is not durable
    bool is_removed = false;
    bool is_damaged = false;
    bool is_readable = false;  // neither it nor any file that it rests on is damaged or gone
    // A segment that the start finds without its metadata may rest on any other that was here then.
    bool has_unknown_parent = false;
    bool was_here_at_start = false;
    FileKey listed_as;
    uint64_t version = 0;
    WriteBacks write_backs;

    FileKey key() const { return to_key(info.name()); }
    std::optional<FileKey> parent() const;
    pb::FileInfo listed_info() const;
  };

  void load_job(const Path& folder, std::vector<Path>& strays);
  void load_file(uint64_t job, const std::string& file, std::set<Path>& unclaimed_runs);
  Path folder_of(uint64_t job) const;
  Path run_path(const pb::FileName& source, uint32_t run) const;
  Path path_of(const Stored& stored) const;
  std::vector<Path> paths_of(const Stored& stored) const;
  std::optional<Error> find_damage(const FileKey& key, bool from_disk) const;
  std::optional<Error> scrub(const FileKey& key);  // returns its damage
  void give_up(const pb::FileName& source, std::string_view event, const Error& error);

  // These need any one of the three mutexes.
  const Stored* find(const std::optional<FileKey>& key) const;
  const Stored* find_listed(const pb::FileName& name) const;
  const Stored& listed(const pb::FileName& name) const;  // throws kMissing
  std::vector<FileKey> deltas_on(const FileKey& key) const;

  // These need `changing_`.
  void put(Stored stored);
  void mark(const FileKey& key, bool is_damaged);
  void rename_to_match(Stored& stored);
  void delete_unused(std::optional<FileKey> key);
  void delete_unused_layers();
  void delete_folder_if_unused(uint64_t job);
  // These need all three.
  void list(Stored& stored);
  void unlist(const Stored& stored);
  void subtract(const Stored& stored);

  File lock_;
  Path data_;
  Path scratch_;
  std::mutex changing_;                // held through each change, with its syncs
  mutable std::shared_mutex opening_;  // keeps files from coming, going or moving while a reader opens them
  mutable std::mutex mutex_;           // never held across the disk
  std::map<FileKey, Stored> files_;
  std::set<std::pair<FileKey, FileKey>> deltas_;  // each after its parent
  std::map<FileKey, FileKey> set_aside_;          // by the name that the leader knows
  std::map<uint64_t, FileKey> added_;             // by version
  std::map<uint64_t, FileKey> removed_;           // by version, until the leader has seen it
  size_t unknown_parents_ = 0;
  bool holds_unused_layers_ = true;
  uint64_t stored_bytes_ = 0;
  const uint64_t memory_bytes_ = usable_memory_bytes();
  uint64_t version_ = 1;
  uint64_t fence_ = random_id();
};

// Reads every byte of a file of the given kind against its checksums. Throws kCorrupt.
void check_file(File file, pb::Kind kind);

}  // namespace prefixsort
