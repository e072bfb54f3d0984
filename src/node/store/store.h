#pragma once

#include <atomic>
#include <future>
#include <map>
#include <mutex>
#include <ranges>
#include <set>
#include <shared_mutex>
#include <vector>

#include "base/file.h"
#include "delta/segment.h"
#include "exchange/origin/source_runs.h"
#include "node/store/check_log.h"
#include "node/store/disk_health.h"
#include "node/store/folder_watch.h"
#include "node/store/scrub_pace.h"
#include "node/store/stored_file.h"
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

// One that stays is found again later.
inline void try_to_delete(const Path& path) { const Draft deleted(path); }

// A node's data folder (docs/formats.md), and the list of what it holds. Thread-safe.
//
// - A name always stands for the same keys, but a person or a file system can put any file under it. So each
//   is listed with the digest that it holds, which the leader and readers compare with the catalogue's.
// - What has no name that a node would write is never touched.
// - A reader opens a file with all that it rests on in one step, and its descriptors keep those bytes. No
//   later rename, replacement or deletion reaches it.
// - A file that the leader removes stays, as a *layer*, while a delta here rests on it.
// - Only `scrub` finds a file damaged. That file and the deltas on it are then *set aside*: they are listed
//   under random names of KIND_DAMAGED, so the leader replaces them and only then removes them. They come
//   back if the damaged file is replaced here, or passes a later check.
// - While the disk has failed, all files are *withheld*: the leader is told that they are gone, so it
// replaces
//   them and removes none. Each is listed again after a check.
class Store {
 public:
  // Throws if a file cannot be opened or has a newer format. It has then deleted no stored file.
  Store(const Path& folder, const std::string& node_name);

  const Path& scratch() const { return scratch_; }
  Path draft_path(uint64_t id = random_id()) const;
  bool is_cache_crowded() const;
  Path path_of(const pb::FileName& name) const;

  struct Publishing {
    bool replaces;    // another form of the same keys, which must still be here
    bool reads_back;  // from the disk, which counts as a check. Another copy may be given up for this one
  };
  // Makes a draft durable under its name. A delta throws kMissing unless its parent is here.
  void publish(const Path& draft, const pb::FileName& name, Publishing how = {});
  // The same for the members of a bundle, of one job. It leaves out those whose parents are not here, and
  // returns how many it has taken.
  size_t publish_all(const Path& draft, std::span<const pb::FileName> names, Publishing how);
  // A layer that is published waits for the delta that is to rest on it. This deletes those that still
  // do, unless one has come within that time.
  void delete_bare_layers(int64_t quiet_ms);
  // Takes runs that can be read at once. They count as a copy only after `sync_source`, which fails
  // if one of their `write_backs` has.
  using WriteBacks = std::vector<std::shared_future<void>>;
  void add_source(const pb::FileName& name, const pb::SourceMetadata& metadata, const std::vector<Path>& runs,
                  WriteBacks write_backs = {}, const KeyList& sample = {});
  // Takes a source off the list if it is still open, and so has no runs. See node/origin/open_source.h.
  void withdraw_source(const pb::FileName& name);
  void sync_source(const pb::FileName& name);
  void remove(const pb::DeleteFiles& order);

  // These throw kMissing. A layer's name also stands for a segment that is still listed.
  pb::Receipt receipt(const pb::FileName& name) const;  // without the node
  pb::FileInfo info(const pb::FileName& name) const;
  File open(const pb::FileName& name) const;
  std::unique_ptr<Medium> open_keys(const pb::FileName& name) const;  // of a key file
  Segment open_segment(const pb::FileName& name) const;
  SourceRuns open_runs(const pb::FileName& source) const;
  KeyList sample_of(const pb::FileName& source) const;  // empty up to release 0.7.0
  LayerStack stack_of(const FileKey& top) const;

  // The whole files that deltas rest on, and the stacks of the listed segments that need one, itself
  // included.
  std::vector<FileKey> bases() const;
  std::set<FileKey>
  take_changed_bases();  // those on which any layer has come, gone or changed since the last call
  std::vector<LayerStack> stacks_on(const FileKey& base) const;
  std::vector<FileKey> bundled() const;  // the readable deltas that share a file

  bool has_any(uint64_t job) const;
  std::vector<pb::FileName> names() const;
  std::vector<pb::FileName> names(uint64_t job, pb::Kind kind, uint64_t id) const;
  std::vector<pb::FileInfo> infos(uint64_t job, pb::Kind kind) const;

  // Reads one file against its checksums, and sets it aside or takes it back. An error that is not about its
  // bytes is thrown, and changes nothing.
  void scrub(const pb::FileName& name);
  // Scrubs the file and all that it rests on. Throws kCorrupt for damage, and kMissing if it is not listed.
  // With `by_age`, it skips those that have passed before, and are neither changed nor overdue.
  void check(const pb::FileName& name, bool by_age = false);
  // The listed segments for which that would read anything. It looks only at files that have come or changed.
  std::vector<pb::FileName> doubts();
  // For the scrubber: all files, under keys that outlast a change of their listed names.
  std::vector<AgedFile> survey_checks();
  bool passes_scrub(const FileKey& key);
  void save_checks() { checks_.save(Draft(draft_path()).path()); }
  // Of the files at the last survey.
  int64_t oldest_check_age_ms() const { return steady_ms() - oldest_check_ms_; }
  // Holds the name to this digest from now on, and sets aside a file that is known to have another.
  void claim(const pb::FileName& name, uint64_t digest);
  // Stores a file that 0.4.0 set aside without its name, if it is sound and has this digest.
  void restore_name(const pb::FileName& found_as, const pb::FileName& name, uint64_t digest);
  // Throws kCorrupt if the file is listed with another digest.
  void expect(const pb::FileName& name, uint64_t digest) const;
  // Up to release 0.6.0, a source had no digest of its runs, nor a delta of its layer. This adds up their
  // keys instead, once after each start. Throws kCorrupt.
  void prove(const pb::FileName& name);
  // Lists the folders. It checks the files that have gone or changed size, and takes those that someone has
  // put back.
  void rescan();
  // Runs `read`. An error that damage could cause is passed on after a `check` of the file.
  template <typename Read>
  auto check_on_failure(const pb::FileName& name, Read read) {
    try {
      return read();
    } catch (const Error& error) {
      const Fault fault = error.fault();
      if (fault == Fault::kCorrupt || fault == Fault::kMissing || fault == Fault::kDisk) check(name);
      throw;
    }
  }

  const DiskHealth& disk() const { return disk_; }
  // Probes the disk, and withholds all files if it has failed. It waits for no lock that is held across the
  // disk.
  void watch_disk();
  // Checks and lists them, for as long as the disk works.
  void return_withheld();

  uint64_t version() const;
  // The version after the last change that no order made, and which the leader would not ask about.
  uint64_t news_version() const;
  // The changes after that version, or the first page of them.
  pb::Inventory inventory(uint64_t since);

 private:
  // Its `info` has the name that it was published under, which is its key in `files_`.
  struct Stored : Content {
    std::string file;                // in its job's folder; none for a source that is not durable
    std::optional<uint64_t> digest;  // that its name stands for: as claimed, or else as first listed
    bool is_removed = false;
    bool is_damaged = false;
    bool is_readable = false;  // neither it nor any file that it rests on is damaged or gone
    // A segment that the start finds without its metadata may rest on any other that was here then.
    bool has_unknown_parent = false;
    bool was_here_at_start = false;
    FileKey listed_as;
    uint64_t version = 0;
    WriteBacks write_backs;
    std::shared_ptr<const std::string> sample;  // of a source, until its file has it

    FileKey key() const { return to_key(info.name()); }
    std::optional<FileKey> parent() const;
    pb::FileInfo listed_info() const;
    LayerFigures as_layer() const;
    bool is_nameless() const { return info.name().kind() == pb::KIND_DAMAGED; }
    const Content& content() const { return *this; }
    void take(Content content) { static_cast<Content&>(*this) = std::move(content); }
  };
  struct Finding {
    std::optional<Error> damage;
    Content content;  // if there is none
  };

  void load_job(uint64_t job, std::vector<Path>& strays);
  void load_file(Stored stored, std::set<Path>& unclaimed_runs);
  static std::optional<Stored> recognise(uint64_t job, const std::string& file);
  void check_changed(uint64_t job);
  void rescan_job(uint64_t job, std::map<Path, std::string>& seen);
  bool take_put_back(Stored stored);
  Path folder_of(uint64_t job) const;
  Path run_path(const pb::FileName& source, uint32_t run) const;
  Path path_of(const Stored& stored) const;
  std::vector<Path> paths_of(const Stored& stored) const;
  std::vector<File> open_all(const Stored& stored) const;
  Content examine(const Stored& stored, std::vector<File> files) const;  // throws kCorrupt
  Finding find_damage(const FileKey& key) const;
  std::optional<Error> scrub(const FileKey& key);  // returns its damage
  std::optional<Stored> lowest_unproven(const pb::FileName& name) const;
  void prove_layer(const Stored& delta);
  void gather_doubts();
  bool is_in_doubt(const FileKey& key);
  void give_up(const pb::FileName& source, std::string_view event, const Error& error);

  // These need any one of the three mutexes.
  const Stored* find(const std::optional<FileKey>& key) const;
  auto files_of(uint64_t job) const {
    return std::ranges::subrange(files_.lower_bound({job, pb::KIND_UNKNOWN, 0, 0}),
                                 files_.upper_bound({job, pb::Kind_MAX, UINT64_MAX, UINT64_MAX}));
  }
  const Stored* find_listed(const pb::FileName& name) const;
  const Stored& listed(const pb::FileName& name) const;  // throws kMissing
  std::vector<FileKey> deltas_on(const FileKey& key) const;
  bool rests_on_itself(const Content& content) const;
  bool is_wanted(const FileKey& key) const;
  bool needs_all_layers() const;

  // These need `changing_`.
  bool admits(Stored& stored, bool replaces) const;
  void put(Stored stored);
  void put_unasked(Stored stored);
  void set_aside(const FileKey& key);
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
  DiskHealth disk_;
  mutable CheckLog checks_;
  std::atomic<int64_t> oldest_check_ms_ = steady_ms();
  std::mutex doubting_;  // guards the next two
  FolderWatch watch_{data_};
  std::set<FileKey> doubted_;
  std::mutex proving_;
  std::mutex changing_;                // held through each change, with its syncs
  mutable std::shared_mutex opening_;  // keeps files from coming, going or moving while a reader opens them
  mutable std::mutex mutex_;           // never held across the disk
  std::map<FileKey, Stored> files_;
  std::set<std::pair<FileKey, FileKey>> deltas_;  // each after its parent
  std::map<FileKey, FileKey> set_aside_;          // by the name that the leader knows
  std::map<uint64_t, FileKey> added_;             // by version
  std::map<uint64_t, FileKey> removed_;           // by version, until the leader has seen it
  std::set<FileKey> withheld_;                    // needs `mutex_`
  std::set<FileKey> unknown_parents_;
  std::set<FileKey> stirred_;  // listed anew, or left by a delta; needs `mutex_`
  // The size and time of each file that is not a copy, when `rescan` last looked at it. Only that uses it.
  std::map<Path, std::string> looked_at_;
  bool holds_unused_layers_ = true;
  int64_t bare_layer_ms_ = INT64_MAX;  // when the last came, if one may be here
  uint64_t stored_bytes_ = 0;
  const uint64_t memory_bytes_ = usable_memory_bytes();
  uint64_t version_ = 1;
  uint64_t news_version_ = 0;
  uint64_t fence_ = random_id();
};

}  // namespace prefixsort
