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

// A node's data folder, and the list of what it holds. Files are immutable and their names are never
// reused, so an old or empty disk can lack a file but never have a wrong one. Thread-safe.
//
//   data/JOB/source-ID-0     a key file with only metadata; written last, so it vouches for the runs
//   data/JOB/run-ID-N
//   data/JOB/segment-ID-0, chunk-ID-0, damaged-ID-0
//   data/JOB/spare-ID-SERIAL a recovery file
//   data/JOB/layer-ID-0      a segment that was removed, but is the parent of a delta here
//   scratch/                 emptied at each start
class Store {
 public:
  Store(const Path& folder, const std::string& node_name);

  const Path& scratch() const { return scratch_; }
  Path draft_path(uint64_t id = random_id()) const;
  Path path_of(const pb::FileName& name) const;

  // Makes a draft durable under its name. A delta throws kMissing unless its parent is here. So does one
  // that `replaces` a file that is gone.
  void publish(const Path& draft, const pb::FileName& name, bool replaces = false);
  // Takes runs that can be read at once. They count as a copy only after `sync_source`, which fails
  // if one of their `write_backs` has.
  using WriteBacks = std::vector<std::shared_future<void>>;
  void add_source(const pb::FileName& name, const pb::SourceMetadata& metadata, const std::vector<Path>& runs,
                  WriteBacks write_backs = {});
  void sync_source(const pb::FileName& name);

  // These throw kMissing.
  pb::Receipt receipt(const pb::FileName& name) const;  // without the node
  pb::FileInfo info(const pb::FileName& name) const;
  File open(const pb::FileName& name) const;
  Segment open_segment(const pb::FileName& name) const;
  // The file itself, and then each parent of a delta, under the name that it has here.
  std::vector<pb::FileInfo> layers_of(const pb::FileName& name) const;
  SourceRuns open_runs(const pb::FileName& source) const;
  std::vector<pb::FileName> names() const;
  std::vector<pb::FileName> names(uint64_t job, pb::Kind kind, uint64_t id) const;
  std::vector<pb::FileInfo> infos(uint64_t job, pb::Kind kind) const;

  // Runs `read`. If the file proves damaged or gone, it is set aside, which has the leader replace it.
  // The deltas that rest on it go with it.
  template <typename Read>
  auto guard(const pb::FileName& name, Read read) {
    try {
      return read();
    } catch (const Error& error) {
      if (error.fault() == Fault::kCorrupt || error.fault() == Fault::kMissing)
        set_aside(damaged_layer(name), error.what());
      throw;
    }
  }
  void set_aside(const pb::FileName& name, std::string_view reason);
  void remove(const pb::DeleteFiles& order);

  uint64_t version() const;
  pb::Inventory inventory(uint64_t since);

 private:
  struct Listed {
    pb::FileInfo info;
    uint64_t version = 0;
    WriteBacks write_backs;
  };

  Path folder_of(uint64_t job) const;
  Path run_path(const pb::FileName& source, uint32_t run) const;
  std::vector<Path> paths_of(const pb::FileInfo& info) const;
  pb::FileInfo read_info(const Path& path, const pb::FileName& name) const;
  void load_job(const Path& folder);
  pb::FileName damaged_layer(const pb::FileName& name) const;
  std::optional<pb::FileName> find_parent(const pb::FileInfo& delta) const;
  std::vector<pb::FileName> deltas_on(const pb::FileName& name) const;
  void set_aside_with_deltas(const pb::FileName& name, std::string_view reason);
  void change_layers(const std::function<void()>& change);
  void discard(const pb::FileInfo& info);  // an unlisted file, with the layers that only it needs
  void delete_files(const pb::FileInfo& info);
  void drop_unused_layer(pb::FileName name);
  void keep_as_damaged(uint64_t job, const Path& path);
  bool is_cache_crowded() const;
  WriteBacks write_backs_of(const pb::FileName& source) const;
  void list(pb::FileInfo info, WriteBacks write_backs = {});
  std::optional<pb::FileInfo> unlist(const pb::FileName& name, std::optional<uint64_t> fence = std::nullopt);

  File lock_;
  Path data_;
  Path scratch_;
  std::mutex folders_mutex_;                // held while names change on disk
  std::vector<pb::FileInfo> discarded_;     // until `change_layers` deletes them
  mutable std::shared_mutex layers_mutex_;  // held, after that one, while a parent moves or goes
  mutable std::mutex mutex_;                // never held across the disk
  std::map<FileKey, Listed> files_;
  std::set<std::pair<FileKey, FileKey>> deltas_;  // each after its parent, which is named as a segment
  std::map<uint64_t, FileKey> added_;             // by version
  std::map<uint64_t, FileKey> removed_;           // by version, until the leader has seen it
  uint64_t listed_bytes_ = 0;
  const uint64_t memory_bytes_ = usable_memory_bytes();
  uint64_t version_ = 1;
  uint64_t fence_ = random_id();
};

// Reads every byte of a file of the given kind against its checksums. Throws kCorrupt.
void check_file(File file, pb::Kind kind);

}  // namespace prefixsort
