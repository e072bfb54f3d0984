#include "node/store.h"

#include <array>
#include <charconv>

#include "base/log.h"
#include "exchange/recovery_file.h"
#include "load/chunk_file.h"
#include "node/data_folder.h"

namespace prefixsort {
namespace {

namespace fs = std::filesystem;

constexpr std::array<std::string_view, 7> kKindNames = {"unknown", "source",  "segment", "spare",
                                                        "chunk",   "damaged", "layer"};
constexpr std::string_view kDamagedPrefix = "damaged-";

uint64_t parse_hex(std::string_view text) {
  uint64_t value = 0;
  std::from_chars(text.begin(), text.end(), value, 16);
  return value;
}

std::string to_text(const pb::FileName& name) {
  if (!pb::Kind_IsValid(name.kind())) fail(Fault::kUsage, "there is no such kind of file");
  return fmt::format("{}-{:x}-{:x}", kKindNames.at(name.kind()), name.id(), name.serial());
}

std::optional<pb::FileName> parse_name(uint64_t job, std::string_view text) {
  const size_t dash = text.find('-');
  const auto* kind = std::ranges::find(kKindNames, text.substr(0, dash));
  if (kind == kKindNames.end()) return std::nullopt;
  pb::FileName name =
      file_name(job, static_cast<pb::Kind>(kind - kKindNames.begin()), parse_hex(text.substr(dash + 1)),
                parse_hex(text.substr(text.rfind('-') + 1)));
  return to_text(name) == text ? std::optional(std::move(name)) : std::nullopt;
}

pb::FileName as_kind(pb::FileName name, pb::Kind kind) {
  name.set_kind(kind);
  return name;
}

pb::FileName published_name(const pb::FileName& name) {
  return name.kind() == pb::KIND_LAYER ? as_kind(name, pb::KIND_SEGMENT) : name;
}

pb::FileInfo read_info(const Path& path, const pb::FileName& name) {
  File file = File::open(path);
  const uint64_t bytes = file.size();
  pb::FileInfo info;
  if (name.kind() != pb::KIND_CHUNK && name.kind() != pb::KIND_DAMAGED) {
    const KeyFile keys(std::move(file));
    info = read_metadata(keys);
    info.set_tight(keys.is_tight());
  }
  *info.mutable_name() = name;
  info.set_bytes(info.bytes() + bytes);  // a source's metadata has the size of its runs
  return info;
}

void move_file(const Path& from, const Path& to) {
  std::error_code error;
  fs::rename(from, to, error);
  if (error) fail(Fault::kDisk, "cannot create {}: {}", to.string(), error.message());
}

// One that stays is found again at the next start.
void try_to_delete(const Path& path) { const Draft deleted(path); }

}  // namespace

std::optional<FileKey> Store::Stored::parent() const {
  if (!info.segment().has_parent()) return std::nullopt;
  return to_key(info.segment().parent());
}

pb::FileInfo Store::Stored::listed_info() const {
  pb::FileInfo listed = info;
  *listed.mutable_name() = to_name(listed_as);
  return listed;
}

// ---- Starting ----

Store::Store(const Path& folder, const std::string& node_name)
    : lock_(claim_folder(folder, node_name)), data_(folder / "data"), scratch_(folder / "scratch") {
  fs::remove_all(scratch_);
  make_folder(scratch_);
  make_folder(data_);
  std::vector<Path> strays;
  for (const auto& job : fs::directory_iterator(data_)) {
    if (job.is_directory()) load_job(job.path(), strays);
  }
  for (const Path& path : strays) try_to_delete(path);
  delete_unused_layers();
  for (auto& [key, stored] : files_) {
    if (stored.is_damaged) rename_to_match(stored);
    // Deletions are not synced, so a power cut can bring a delta back without its parent.
    if (stored.parent() && find(stored.parent()) == nullptr)
      log("parent_gone", "{} is a delta whose parent is gone", path_of(stored).string());
  }
}

void Store::load_job(const Path& folder, std::vector<Path>& strays) {
  std::set<Path> runs;
  std::vector<std::string> others;
  for (const auto& entry : fs::directory_iterator(folder)) {
    std::string file = entry.path().filename();
    if (file.starts_with("run-")) {
      runs.insert(entry.path());
    } else {
      others.push_back(std::move(file));
    }
  }
  // A crash can leave a file beside the one that it replaced. The one that replaced it comes first.
  std::ranges::sort(others, {}, [](const std::string& file) {
    return std::pair(file.starts_with(kDamagedPrefix), file.starts_with(kKindNames[pb::KIND_LAYER]));
  });
  for (const std::string& file : others) load_file(parse_hex(folder.filename().string()), file, runs);
  // Runs that no source vouches for may never have been synced.
  strays.insert(strays.end(), runs.begin(), runs.end());
  if (others.empty()) strays.push_back(folder);
}

void Store::load_file(uint64_t job, const std::string& file, std::set<Path>& unclaimed_runs) {
  const auto damaged =
      file.starts_with(kDamagedPrefix) ? parse_name(job, file.substr(kDamagedPrefix.size())) : std::nullopt;
  std::optional<pb::FileName> name = damaged ? damaged : parse_name(job, file);
  if (!name) return;
  // The one that was replaced is left to the leader, like a file that 0.4.0 set aside.
  if (files_.contains(to_key(published_name(*name)))) name = file_name(job, pb::KIND_DAMAGED, random_id());
  Stored stored{.file = file,
                .is_removed = name->kind() == pb::KIND_LAYER,
                .is_damaged = damaged || name->kind() == pb::KIND_DAMAGED,
                .was_here_at_start = true};
  *stored.info.mutable_name() = published_name(*name);
  const auto note_damage = [&](std::string_view what) {
    if (!std::exchange(stored.is_damaged, true)) log("file_damaged", "{}", what);
  };
  try {
    stored.info = read_info(path_of(stored), stored.info.name());
  } catch (const Error& error) {
    if (error.fault() != Fault::kCorrupt && !(stored.is_damaged && error.fault() == Fault::kDisk)) throw;
    note_damage(error.what());
    stored.has_unknown_parent = stored.info.name().kind() == pb::KIND_SEGMENT;
    for (uint32_t run = 0; name->kind() == pb::KIND_SOURCE && unclaimed_runs.contains(run_path(*name, run));)
      stored.info.mutable_source()->set_runs(++run);
  }
  for (uint32_t run = 0; run < stored.info.source().runs(); ++run) {
    if (unclaimed_runs.erase(run_path(*name, run)) == 0)
      note_damage(run_path(*name, run).string() + " is gone");
  }
  put(std::move(stored));
}

// ---- Paths ----

Path Store::draft_path(uint64_t id) const { return scratch_ / fmt::format("{:x}", id); }

Path Store::folder_of(uint64_t job) const { return data_ / job_name(job); }

Path Store::path_of(const pb::FileName& name) const { return folder_of(name.job()) / to_text(name); }

Path Store::path_of(const Stored& stored) const { return folder_of(stored.info.name().job()) / stored.file; }

Path Store::run_path(const pb::FileName& source, uint32_t run) const {
  return folder_of(source.job()) / fmt::format("run-{:x}-{:x}", source.id(), run);
}

std::vector<Path> Store::paths_of(const Stored& stored) const {
  std::vector<Path> paths;
  if (!stored.file.empty()) paths.push_back(path_of(stored));
  for (uint32_t run = 0; run < stored.info.source().runs(); ++run)
    paths.push_back(run_path(stored.info.name(), run));
  return paths;
}

// ---- Adding ----

bool Store::is_cache_crowded() const {
  const std::lock_guard lock(mutex_);
  return crowds_cache(stored_bytes_, memory_bytes_);
}

void Store::publish(const Path& draft, const pb::FileName& name, bool replaces) {
  if (name.kind() == pb::KIND_LAYER || name.kind() == pb::KIND_DAMAGED)
    fail(Fault::kUsage, "that kind of file cannot be stored");
  Stored stored{.info = read_info(draft, name), .file = to_text(name)};
  const File file = File::open(draft);
  file.sync();
  // A chunk is about to be sorted. The mirror reads a segment too, but has time to fetch it.
  if (name.kind() != pb::KIND_CHUNK && is_cache_crowded()) file.drop_cache();

  const std::lock_guard lock(changing_);
  if (replaces) listed(name);
  const Stored* parent = find(stored.parent());
  if (stored.parent() && (parent == nullptr || !parent->is_readable))
    fail(Fault::kMissing, "a delta's parent is not here");
  const Stored old = files_.contains(to_key(name)) ? files_.at(to_key(name)) : Stored();
  const bool is_in_place = old.file == stored.file;
  // If the sync below failed, nothing would keep the parent of a delta that is listed as whole.
  if (is_in_place && old.is_readable && !old.parent() && stored.parent()) {
    stored.info = old.info;
    return put(std::move(stored));
  }
  try {
    make_folder(folder_of(name.job()));
    move_file(draft, path_of(stored));
    sync_folder(folder_of(name.job()));
  } catch (const std::exception&) {
    if (!is_in_place) try_to_delete(path_of(stored));
    delete_folder_if_unused(name.job());
    throw;
  }
  stored.was_here_at_start = old.was_here_at_start;
  put(std::move(stored));
  if (!old.file.empty() && !is_in_place) try_to_delete(path_of(old));
  delete_unused(old.parent());
  delete_unused_layers();
}

void Store::add_source(const pb::FileName& name, const pb::SourceMetadata& metadata,
                       const std::vector<Path>& runs, WriteBacks write_backs) {
  Stored stored{.write_backs = std::move(write_backs)};
  *stored.info.mutable_name() = name;
  *stored.info.mutable_source() = metadata;
  stored.info.mutable_source()->set_runs(static_cast<uint32_t>(runs.size()));
  for (const Path& run : runs) stored.info.set_bytes(stored.info.bytes() + File::open(run).size());
  const std::lock_guard lock(changing_);
  try {
    make_folder(folder_of(name.job()));
    for (uint32_t run = 0; run < runs.size(); ++run) move_file(runs[run], run_path(name, run));
  } catch (const std::exception&) {
    delete_folder_if_unused(name.job());
    throw;
  }
  put(std::move(stored));
}

void Store::sync_source(const pb::FileName& name) {
  Stored source = [&] {
    const std::lock_guard lock(mutex_);
    return listed(name);
  }();
  if (source.info.source().durable()) return;
  const auto sync = [&](const auto& wait_for_disk) {
    try {
      wait_for_disk();
    } catch (const Error& error) {
      // The kernel may have dropped the pages, so a second sync would prove nothing.
      give_up(name, "file_damaged", error);
      throw;
    }
  };
  for (const Path& path : paths_of(source)) {
    const File run = check_on_failure(name, [&] { return File::open(path); });
    sync([&] { run.sync(); });
  }
  for (const auto& write_back : source.write_backs) sync([&] { write_back.get(); });
  try {
    sync_folder(folder_of(name.job()));
    source.info.mutable_source()->set_durable(true);
    const Draft draft(draft_path());
    KeyFileWriter writer(File::create(draft.path()), {});
    writer.add_record(Section::kMetadata, source.info.SerializeAsString());
    writer.finish();
    publish(draft.path(), name, true);
  } catch (const Error& error) {
    // It is no copy yet, and on a full or failing disk will not become one. The job sorts it elsewhere.
    if (error.fault() == Fault::kDisk) give_up(name, "source_not_durable", error);
    throw;
  }
}

void Store::give_up(const pb::FileName& source, std::string_view event, const Error& error) {
  const std::lock_guard lock(changing_);
  const Stored* stored = find(to_key(source));
  if (stored == nullptr || stored->is_damaged || stored->info.source().durable()) return;
  log(event, "{}", error.what());
  mark(to_key(source), true);
}

// ---- Reading ----

const Store::Stored* Store::find(const std::optional<FileKey>& key) const {
  const auto found = key ? files_.find(*key) : files_.end();
  return found == files_.end() ? nullptr : &found->second;
}

const Store::Stored* Store::find_listed(const pb::FileName& name) const {
  const auto aside = set_aside_.find(to_key(name));
  const Stored* stored = find(aside != set_aside_.end() ? aside->second : to_key(published_name(name)));
  return stored != nullptr && stored->listed_as == to_key(name) ? stored : nullptr;
}

const Store::Stored& Store::listed(const pb::FileName& name) const {
  const Stored* stored = find_listed(name);
  if (stored == nullptr) fail(Fault::kMissing, "there is no {}", path_of(name).string());
  return *stored;
}

std::vector<FileKey> Store::deltas_on(const FileKey& key) const {
  std::vector<FileKey> deltas;
  for (auto at = deltas_.lower_bound({key, {}}); at != deltas_.end() && at->first == key; ++at)
    deltas.push_back(at->second);
  return deltas;
}

pb::Receipt Store::receipt(const pb::FileName& name) const {
  const std::lock_guard lock(mutex_);
  const Stored& stored = listed(name);
  pb::Receipt receipt;
  receipt.set_version(stored.version);
  *receipt.mutable_info() = stored.listed_info();
  return receipt;
}

pb::FileInfo Store::info(const pb::FileName& name) const { return std::move(*receipt(name).mutable_info()); }

File Store::open(const pb::FileName& name) const {
  const std::shared_lock lock(opening_);
  return File::open(path_of(listed(name)));
}

Segment Store::open_segment(const pb::FileName& name) const {
  const std::shared_lock lock(opening_);
  listed(name);
  // Each file names its own parent. The list may be a step behind a delta that is being flattened.
  return {name, [&](const pb::FileName& layer) {
            const Stored* stored = find(to_key(layer));
            if (stored == nullptr) fail(Fault::kMissing, "there is no {}", path_of(layer).string());
            return File::open(path_of(*stored));
          }};
}

SourceRuns Store::open_runs(const pb::FileName& source) const {
  const std::shared_lock lock(opening_);
  SourceRuns runs(listed(source).info.source().runs());
  for (uint32_t run = 0; run < runs.size(); ++run)
    runs[run] = std::make_unique<KeyFile>(File::open(run_path(source, run)));
  return runs;
}

std::vector<pb::FileInfo> Store::layers_of(const pb::FileName& name) const {
  const std::lock_guard lock(mutex_);
  std::vector<pb::FileInfo> layers;
  for (const Stored* layer = &listed(name); layer != nullptr; layer = find(layer->parent()))
    layers.push_back(layer->listed_info());
  return layers;
}

bool Store::has_any(uint64_t job) const {
  const std::lock_guard lock(mutex_);
  return files_.lower_bound({job, pb::KIND_UNKNOWN, 0, 0}) !=
         files_.lower_bound({job + 1, pb::KIND_UNKNOWN, 0, 0});
}

std::vector<pb::FileName> Store::names() const {
  const std::lock_guard lock(mutex_);
  std::vector<pb::FileName> names;
  names.reserve(files_.size());
  for (const auto& [key, stored] : files_) names.push_back(to_name(stored.listed_as));
  return names;
}

std::vector<pb::FileName> Store::names(uint64_t job, pb::Kind kind, uint64_t id) const {
  const std::lock_guard lock(mutex_);
  std::vector<pb::FileName> names;
  const auto end = files_.upper_bound({job, kind, id, UINT64_MAX});
  for (auto at = files_.lower_bound({job, kind, id, 0}); at != end; ++at) {
    if (at->second.listed_as == at->first) names.push_back(to_name(at->first));
  }
  return names;
}

std::vector<pb::FileInfo> Store::infos(uint64_t job, pb::Kind kind) const {
  const std::lock_guard lock(mutex_);
  std::vector<pb::FileInfo> infos;
  const auto end = files_.upper_bound({job, kind, UINT64_MAX, UINT64_MAX});
  for (auto at = files_.lower_bound({job, kind, 0, 0}); at != end; ++at) {
    if (at->second.listed_as == at->first) infos.push_back(at->second.info);
  }
  return infos;
}

// ---- Checking ----

std::optional<Error> Store::find_damage(const FileKey& key, bool from_disk) const {
  std::vector<File> files;
  try {
    const std::shared_lock lock(opening_);
    const Stored* stored = find(key);
    for (const Path& path : stored != nullptr ? paths_of(*stored) : std::vector<Path>())
      files.push_back(File::open(path));
  } catch (const Error& error) {
    if (error.fault() != Fault::kMissing) throw;
    return Error(Fault::kCorrupt, error.what());
  }
  try {
    for (File& file : files) {
      if (from_disk) file.drop_cache();
      check_file(std::move(file), std::get<pb::Kind>(key));
    }
  } catch (const Error& error) {
    if (error.fault() != Fault::kCorrupt && error.fault() != Fault::kDisk) throw;
    return Error(Fault::kCorrupt, error.what());
  }
  return std::nullopt;
}

std::optional<Error> Store::scrub(const FileKey& key) {
  std::unique_lock listing(mutex_);
  const Stored* stored = find(key);
  if (stored == nullptr) return std::nullopt;
  const bool was_damaged = stored->is_damaged;
  // Nothing can show that unsynced runs are on the disk, or what a nameless file was.
  if (was_damaged && (stored->file.empty() || stored->info.name().kind() == pb::KIND_DAMAGED))
    return Error(Fault::kCorrupt, "the file has been set aside");
  listing.unlock();
  std::optional<Error> damage = find_damage(key, false);
  if (damage.has_value() == was_damaged) return damage;

  // The verdict comes from a second look, at the disk and not the cache, while no file can change.
  const std::lock_guard lock(changing_);
  stored = find(key);
  damage = find_damage(key, true);
  if (stored == nullptr || damage.has_value() == stored->is_damaged) return damage;
  if (damage) {
    log("file_damaged", "{}", damage->what());
    mark(key, true);
  } else if (!stored->file.empty()) {
    log("file_taken_back", "{} passes its checks", path_of(*stored).string());
    mark(key, false);
  }
  return damage;
}

void Store::scrub(const pb::FileName& name) {
  std::unique_lock lock(mutex_);
  const FileKey key = listed(name).key();
  lock.unlock();
  scrub(key);
}

void Store::check(const pb::FileName& name) {
  std::vector<FileKey> layers;
  {
    const std::lock_guard lock(mutex_);
    for (const Stored* layer = &listed(name); layer != nullptr; layer = find(layer->parent()))
      layers.push_back(layer->key());
  }
  for (const FileKey& layer : layers) {
    if (const std::optional<Error> damage = scrub(layer)) throw Error(*damage);
  }
}

void Store::mark(const FileKey& key, bool is_damaged) {
  Stored stored = files_.at(key);
  stored.is_damaged = is_damaged;
  if (!is_damaged) {
    stored.info = read_info(path_of(stored), stored.info.name());
    stored.has_unknown_parent = false;
  }
  put(std::move(stored));
  rename_to_match(files_.at(key));
  delete_unused_layers();
}

// So that the next start finds it as it is now. If this fails, the scrubber or the leader comes to it again.
void Store::rename_to_match(Stored& stored) {
  const pb::FileName& name = stored.info.name();
  if (stored.file.empty() || name.kind() == pb::KIND_DAMAGED) return;
  const std::string file = fmt::format("{}{}", stored.is_damaged ? kDamagedPrefix : "",
                                       to_text(stored.is_removed ? as_kind(name, pb::KIND_LAYER) : name));
  const Path to = folder_of(name.job()) / file;
  std::error_code error;
  const std::lock_guard lock(opening_);
  // A file that was replaced just before a crash may have that name, and the leader may yet delete it.
  if (fs::exists(to, error) || error) return;
  fs::rename(path_of(stored), to, error);
  if (error) return;
  const std::lock_guard listing(mutex_);
  stored.file = file;
}

// ---- Removing ----

void Store::remove(const pb::DeleteFiles& order) {
  for (const pb::FileName& name : order.names()) {
    const std::lock_guard lock(changing_);
    std::optional<FileKey> key;
    {
      const std::lock_guard opening(opening_);
      const std::lock_guard listing(mutex_);
      if (order.fence() != fence_) fail(Fault::kStale, "the order to delete rests on an old inventory");
      const Stored* stored = find_listed(name);
      if (stored == nullptr) continue;
      key = stored->key();
      files_.at(*key).is_removed = true;
      list(files_.at(*key));
    }
    delete_unused(key);
    if (files_.contains(*key)) rename_to_match(files_.at(*key));
    delete_unused_layers();
  }
}

// Deletes a removed file that nothing rests on, and then the layers that only it needed.
void Store::delete_unused(std::optional<FileKey> key) {
  while (const Stored* stored = find(key)) {
    const bool may_be_a_parent = stored->info.name().kind() == pb::KIND_SEGMENT &&
                                 stored->was_here_at_start && unknown_parents_ > 0 &&
                                 !stored->has_unknown_parent;
    if (!stored->is_removed || may_be_a_parent || !deltas_on(*key).empty()) return;
    const std::vector<Path> paths = paths_of(*stored);
    const uint64_t job = stored->info.name().job();
    const FileKey gone = *std::exchange(key, stored->parent());
    {
      const std::lock_guard opening(opening_);
      const std::lock_guard listing(mutex_);
      subtract(*stored);
      unlist(*stored);
      files_.erase(gone);
    }
    for (const Path& path : paths) try_to_delete(path);
    delete_folder_if_unused(job);
  }
}

// Once, as soon as every file's parent is known.
void Store::delete_unused_layers() {
  if (unknown_parents_ > 0 || !std::exchange(holds_unused_layers_, false)) return;
  std::vector<FileKey> layers;
  for (const auto& [key, stored] : files_) {
    if (stored.is_removed) layers.push_back(key);
  }
  for (const FileKey& key : layers) delete_unused(key);
}

void Store::delete_folder_if_unused(uint64_t job) {
  const auto next = files_.lower_bound({job, pb::KIND_UNKNOWN, 0, 0});
  std::error_code ignored;
  if (next == files_.end() || next->second.info.name().job() != job) fs::remove_all(folder_of(job), ignored);
}

// ---- Listing ----

void Store::put(Stored stored) {
  const std::lock_guard opening(opening_);
  const std::lock_guard listing(mutex_);
  Stored& entry = files_[stored.key()];
  subtract(entry);
  stored.listed_as = entry.listed_as;
  stored.version = entry.version;
  entry = std::move(stored);
  if (entry.parent()) deltas_.emplace(*entry.parent(), entry.key());
  stored_bytes_ += entry.info.bytes();
  unknown_parents_ += entry.has_unknown_parent ? 1 : 0;
  list(entry);
}

void Store::subtract(const Stored& stored) {
  if (stored.parent()) deltas_.erase({*stored.parent(), stored.key()});
  stored_bytes_ -= stored.info.bytes();
  unknown_parents_ -= stored.has_unknown_parent ? 1 : 0;
}

// Under the name that its state calls for. The deltas on it follow.
void Store::list(Stored& stored) {
  const Stored* parent = find(stored.parent());
  stored.is_readable = !stored.is_damaged && (!stored.parent() || (parent != nullptr && parent->is_readable));
  if (parent != nullptr) stored.info.set_tight(parent->info.tight());
  FileKey name = stored.key();
  if (stored.is_removed) {
    std::get<pb::Kind>(name) = pb::KIND_LAYER;
  } else if (!stored.is_readable) {
    name = {stored.info.name().job(), pb::KIND_DAMAGED, random_id(), 0};
    set_aside_[name] = stored.key();
  }
  if (stored.version != 0 && stored.listed_as != name) unlist(stored);
  added_.erase(stored.version);
  stored.listed_as = name;
  added_[stored.version = ++version_] = stored.key();
  for (const FileKey& key : deltas_on(stored.key())) {
    Stored& delta = files_.at(key);
    if (delta.is_readable != (stored.is_readable && !delta.is_damaged) ||
        delta.info.tight() != stored.info.tight())
      list(delta);
  }
}

void Store::unlist(const Stored& stored) {
  added_.erase(stored.version);
  set_aside_.erase(stored.listed_as);
  removed_[++version_] = stored.listed_as;
}

uint64_t Store::version() const {
  const std::lock_guard lock(mutex_);
  return version_;
}

pb::Inventory Store::inventory(uint64_t since) {
  const std::lock_guard lock(mutex_);
  pb::Inventory inventory;
  inventory.set_version(version_);
  if (since == 0) inventory.set_fence(fence_ = random_id());
  removed_.erase(removed_.begin(), removed_.upper_bound(since == 0 ? version_ : since));
  for (const auto& [version, key] : removed_) *inventory.add_removed() = to_name(key);
  for (auto at = added_.upper_bound(since); at != added_.end(); ++at)
    *inventory.add_added() = files_.at(at->second).listed_info();
  return inventory;
}

void check_file(File file, pb::Kind kind) {
  if (kind == pb::KIND_CHUNK) return check_chunk(std::move(file));
  KeyFile(std::move(file)).check();
}

}  // namespace prefixsort
