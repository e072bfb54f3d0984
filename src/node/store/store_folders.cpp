// How the store learns what its folders hold: at the start, and again while it runs.
#include <unistd.h>

#include "base/log.h"
#include "node/store/data_folder.h"
#include "node/store/store.h"

namespace prefixsort {
namespace {

namespace fs = std::filesystem;

// Changes whenever the file is written or replaced.
std::string stamp_of(const Path& path) {
  std::error_code ignored;
  return fmt::format("{} {}", fs::file_size(path, ignored),
                     fs::last_write_time(path, ignored).time_since_epoch().count());
}

// What cannot be listed counts as gone, which only has it checked.
std::set<std::string> try_to_list(const Path& folder) {
  std::set<std::string> names;
  std::error_code error;
  for (fs::directory_iterator at(folder, error); !error && at != fs::directory_iterator();
       at.increment(error))
    names.insert(at->path().filename());
  return names;
}

void note_stranger(const Path& path) {
  log("file_ignored", "{} has no name that a node gives, and is left as it is", path.string());
}

// Those beside the stored files, which say whose folder it is and what it has promised.
void sync_small_files(const Path& folder) {
  for (const Path& place : {folder, folder / "catalog", folder / "agreed"}) {
    if (!is_directory(place)) continue;
    for (const auto& entry : fs::directory_iterator(place)) {
      if (entry.is_regular_file() && ::access(entry.path().c_str(), R_OK) == 0) File::open(entry).sync();
    }
    sync_folder(place);
  }
}

}  // namespace

Store::Store(const Path& folder, const std::string& node_name)
    : lock_(claim_folder(folder, node_name)),
      data_(folder / "data"),
      scratch_(folder / "scratch"),
      disk_(folder / "identity"),
      checks_(folder / "checks") {
  sync_small_files(folder);
  // The folder stays, since a full disk may not give its block back. Behind a link may be others' files.
  if (fs::is_symlink(scratch_)) fs::remove(scratch_);
  make_folder(scratch_);
  for (const auto& entry : fs::directory_iterator(scratch_)) fs::remove_all(entry.path());
  make_folder(data_);
  std::vector<Path> strays;
  for (const auto& entry : fs::directory_iterator(data_)) {
    if (const auto job = parse_job(entry.path().filename().string()); job && entry.is_directory()) {
      load_job(*job, strays);
    } else {
      note_stranger(entry.path());
    }
  }
  for (const Path& path : strays) try_to_delete(path);
  // Only the leader knows whether the delta above a bare layer is lost, and may yet be put back.
  for (const auto& [key, stored] : files_) {
    if (!stored.is_removed || !deltas_on(key).empty() || needs_all_layers()) continue;
    Stored segment = stored;
    segment.is_removed = false;
    put(std::move(segment));
    rename_to_match(files_.at(key));
  }
  for (auto& [key, stored] : files_) {
    if (stored.is_damaged) rename_to_match(stored);
    if (!stored.parent()) continue;
    // Deletions are not synced, so a power cut can bring a delta back without its parent.
    if (const Stored* parent = find(stored.parent()); parent == nullptr) {
      log("parent_gone", "{} is a delta whose parent, {}, is gone", path_of(stored).string(),
          path_of(stored.info.segment().parent()).string());
    } else if (parent->is_readable && !stored.fits(parent->info)) {
      log("file_damaged", "{} was not made from {}", path_of(stored).string(), path_of(*parent).string());
    }
  }
}

std::optional<Store::Stored> Store::recognise(uint64_t job, const std::string& file) {
  const auto damaged =
      file.starts_with(kDamagedPrefix) ? parse_name(job, file.substr(kDamagedPrefix.size())) : std::nullopt;
  const std::optional<pb::FileName> name = damaged ? damaged : parse_name(job, file);
  if (!name) return std::nullopt;
  Stored stored;
  *stored.info.mutable_name() = published_name(*name);
  stored.file = file;
  stored.is_removed = name->kind() == pb::KIND_LAYER;
  stored.is_damaged = damaged || stored.is_nameless();
  return stored;
}

void Store::load_job(uint64_t job, std::vector<Path>& strays) {
  std::set<Path> runs;
  std::vector<Stored> others;
  for (const auto& entry : fs::directory_iterator(folder_of(job))) {
    const std::string file = entry.path().filename();
    std::optional<Stored> stored = recognise(job, file);
    if (entry.is_directory() || (!stored && !is_run_name(file))) {
      note_stranger(entry.path());
    } else if (stored) {
      others.push_back(*std::move(stored));
    } else {
      runs.insert(entry.path());
    }
  }
  // A crash can leave a file beside the one that it replaced. The one that replaced it comes first.
  std::ranges::sort(others, {}, [](const Stored& one) { return std::pair(one.is_damaged, one.is_removed); });
  for (Stored& stored : others) load_file(std::move(stored), runs);
  // Runs that no source vouches for may never have been synced.
  strays.insert(strays.end(), runs.begin(), runs.end());
  if (others.empty()) strays.push_back(folder_of(job));
}

void Store::load_file(Stored stored, std::set<Path>& unclaimed_runs) {
  // The one that was replaced is left to the leader, like a file that 0.4.0 set aside.
  if (files_.contains(stored.key())) {
    *stored.info.mutable_name() = file_name(stored.info.name().job(), pb::KIND_DAMAGED, random_id());
    stored.is_removed = false;
    stored.is_damaged = true;
  }
  stored.was_here_at_start = true;
  const pb::FileName name = stored.info.name();
  const auto note_damage = [&](std::string_view what) {
    if (!std::exchange(stored.is_damaged, true)) log("file_damaged", "{}", what);
  };
  try {
    stored.take(read_content(File::open(path_of(stored)), name));
    if (rests_on_itself(stored)) fail_on_other_keys(path_of(stored));
  } catch (const Error& error) {
    if (error.fault() != Fault::kCorrupt && !(stored.is_damaged && error.fault() == Fault::kDisk)) throw;
    note_damage(error.what());
    stored.has_unknown_parent = name.kind() == pb::KIND_SEGMENT;
    for (uint32_t run = 0; name.kind() == pb::KIND_SOURCE && unclaimed_runs.contains(run_path(name, run));)
      stored.info.mutable_source()->set_runs(++run);
  }
  for (uint32_t run = 0; run < stored.info.source().runs(); ++run) {
    if (unclaimed_runs.erase(run_path(name, run)) == 0)
      note_damage(run_path(name, run).string() + " is gone");
  }
  try {
    RunsMark found;
    for (uint32_t run = 0; !stored.is_damaged && run < stored.info.source().runs(); ++run)
      found.add(KeyFile(File::open(run_path(name, run))));
    if (found != stored.runs) fail_on_other_runs(path_of(stored));
  } catch (const Error& error) {
    if (error.fault() == Fault::kCorrupt) note_damage(error.what());
    // A disk's error may pass, so it is left to a check.
    if (error.fault() != Fault::kCorrupt && error.fault() != Fault::kDisk) throw;
  }
  // Someone may have copied it here a moment ago.
  if (!stored.is_damaged && !checks_.vouches_for(stored.key(), InodeStatus::of(paths_of(stored)))) {
    const std::vector<File> files = open_all(stored);
    const auto find_fault = [](const std::function<void()>& work) -> std::optional<Error> {
      try {
        work();
        return std::nullopt;
      } catch (const Error& error) {
        if (error.fault() != Fault::kCorrupt && error.fault() != Fault::kDisk) throw;
        return error;
      }
    };
    const auto sync = [&] { std::ranges::for_each(files, &File::sync); };
    // The kernel may have dropped the pages, so a second sync alone would prove nothing.
    const auto prove = [&] {
      sync();
      examine(stored, open_all(stored));
    };
    if (const auto fault = find_fault(sync) ? find_fault(prove) : std::nullopt) note_damage(fault->what());
  }
  put(std::move(stored));
}

void Store::rescan() {
  std::set<uint64_t> jobs;
  for (const std::string& folder : try_to_list(data_)) {
    if (const std::optional<uint64_t> job = parse_job(folder)) jobs.insert(*job);
  }
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [key, stored] : files_) jobs.insert(stored.info.name().job());
  }
  // First, since a file that was overwritten may now rest on one that has come back beside it.
  for (const uint64_t job : jobs) check_changed(job);
  std::map<Path, std::string> seen;
  for (const uint64_t job : jobs) rescan_job(job, seen);
  looked_at_ = std::move(seen);
}

void Store::check_changed(uint64_t job) {
  std::vector<std::tuple<FileKey, std::vector<Path>, uint64_t>> sound;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [key, stored] : files_of(job)) {
      if (!stored.is_damaged)
        sound.emplace_back(key, paths_of(stored), stored.info.bytes() + stored.others_bytes);
    }
  }
  for (const auto& [key, paths, listed_bytes] : sound) {
    std::error_code error;
    uint64_t bytes = 0;
    for (auto path = paths.begin(); !error && path != paths.end(); ++path)
      bytes += fs::file_size(*path, error);
    if (error || bytes != listed_bytes) scrub(key);
  }
}

void Store::rescan_job(uint64_t job, std::map<Path, std::string>& seen) {
  std::set<std::string> sound;
  std::map<std::string, FileKey> damaged;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [key, stored] : files_of(job)) {
      for (const Path& path : paths_of(stored)) {
        if (stored.is_damaged) {
          damaged[path.filename()] = key;
        } else {
          sound.insert(path.filename());
        }
      }
    }
  }
  std::set<FileKey> in_doubt;
  for (const std::string& file : try_to_list(folder_of(job))) {
    if (sound.contains(file)) continue;
    const Path path = folder_of(job) / file;
    const std::string& stamp = seen[path] = stamp_of(path);
    if (looked_at_[path] == stamp) continue;
    if (damaged.contains(file)) {
      in_doubt.insert(damaged.at(file));
    } else if (const std::optional<Stored> stored = recognise(job, file); stored && !take_put_back(*stored)) {
      seen.erase(path);
    }
  }
  for (const FileKey& key : in_doubt) scrub(key);
}

// Returns false if the file may be of use later, though it does not change.
bool Store::take_put_back(Stored stored) {
  const pb::FileName name = stored.info.name();
  const auto is_of_use = [&] {
    const Stored* known = find(stored.key());
    if (known == nullptr) return !stored.is_removed || !deltas_on(stored.key()).empty();
    stored.digest = known->digest;
    return !known->is_readable && known->file != stored.file;
  };
  if (const std::lock_guard lock(mutex_); !is_of_use()) return false;
  try {
    stored.take(read_content(File::open(path_of(stored)), name));
    std::vector<File> files = open_all(stored);
    for (const File& one : files) one.sync();
    stored.take(examine(stored, std::move(files)));
    sync_folder(folder_of(name.job()));
  } catch (const Error& error) {
    if (error.fault() == Fault::kMissing || error.fault() == Fault::kFailed) return false;
    log("file_not_taken", "{}", error.what());
    return name.kind() != pb::KIND_SOURCE;  // whose runs may be on their way
  }
  const std::lock_guard lock(changing_);
  // Or it was one that this node was just storing, renaming or deleting.
  if (std::error_code ignored; !is_of_use() || !fs::exists(path_of(stored), ignored)) return false;
  if (const Stored* old = find(stored.key()); old != nullptr && !old->file.empty()) {
    stored.is_removed = old->is_removed;
    stored.was_here_at_start = old->was_here_at_start;
    try_to_delete(path_of(*old));
  }
  stored.is_damaged = stored.is_nameless();
  if (!stored.is_damaged) log("file_taken_back", "{} passes its checks", path_of(stored).string());
  put_unasked(std::move(stored));
  return true;
}

}  // namespace prefixsort
