#include "node/store.h"

#include <sys/file.h>

#include <array>
#include <charconv>
#include <set>

#include "base/log.h"
#include "exchange/recovery_file.h"
#include "load/chunk_file.h"

namespace prefixsort {
namespace {

namespace fs = std::filesystem;

constexpr std::array<std::string_view, 7> kKindNames = {"unknown", "source",  "segment", "spare",
                                                        "chunk",   "damaged", "layer"};

uint64_t parse_hex(std::string_view text) {
  uint64_t value = 0;
  std::from_chars(text.begin(), text.end(), value, 16);
  return value;
}

// Keeps a second process out, and one node from taking another's disk.
File claim_folder(const Path& folder, const std::string& node_name) {
  make_folder(folder);
  File lock = File::open_for_writing(folder / "lock");
  if (::flock(lock.descriptor(), LOCK_EX | LOCK_NB) != 0) {
    fail(Fault::kFailed, "another node is running in {}; stop it first", folder.string());
  }
  const Path path = folder / "identity";
  const std::string identity = fmt::format("prefixsort data folder, version 1, of node {}\n", node_name);
  if (!fs::exists(path)) write_file(path, identity);
  if (read_file(path) != identity) {
    fail(Fault::kFailed, "{} belongs to another node or a later version; give {} a folder of its own",
         path.string(), node_name);
  }
  return lock;
}

pb::FileName as_kind(pb::FileName name, pb::Kind kind) {
  name.set_kind(kind);
  return name;
}

void move_file(const Path& from, const Path& to) {
  std::error_code error;
  fs::rename(from, to, error);
  if (error) fail(Fault::kDisk, "cannot create {}: {}", to.string(), error.message());
}

}  // namespace

Store::Store(const Path& folder, const std::string& node_name)
    : lock_(claim_folder(folder, node_name)), data_(folder / "data"), scratch_(folder / "scratch") {
  fs::remove_all(scratch_);
  make_folder(scratch_);
  make_folder(data_);
  for (const auto& job : fs::directory_iterator(data_)) {
    if (job.is_directory()) load_job(job.path());
  }
  // Removals and renames are not synced, so a power cut can have kept any of them.
  for (const pb::FileName& name : names()) {
    const auto found = files_.find(to_key(name));
    if (found != files_.end() && found->second.info.segment().has_parent() &&
        !find_parent(found->second.info))
      set_aside(name, fmt::format("{} is a delta whose parent is gone", path_of(name).string()));
  }
  for (const pb::FileName& name : names()) {
    if (name.kind() == pb::KIND_LAYER) change_layers([&] { drop_unused_layer(name); });
  }
  for (auto& [key, file] : files_) {
    if (file.info.segment().has_parent()) file.info.set_tight(layers_of(file.info.name()).back().tight());
  }
}

void Store::load_job(const Path& folder) {
  const uint64_t job = parse_hex(folder.filename().string());
  std::set<Path> stray_runs;
  std::vector<Path> used;
  for (const Path& path : std::vector<Path>(fs::directory_iterator(folder), {})) {
    const std::string text = path.filename();
    if (text.starts_with("run-")) stray_runs.insert(path);
    const auto* kind = std::ranges::find(kKindNames, text.substr(0, text.find('-')));
    if (kind == kKindNames.end()) continue;
    const pb::FileName name =
        file_name(job, static_cast<pb::Kind>(kind - kKindNames.begin()),
                  parse_hex(text.substr(text.find('-') + 1)), parse_hex(text.substr(text.rfind('-') + 1)));
    try {
      const pb::FileInfo info = read_info(path, name);
      for (const Path& part : paths_of(info)) used.push_back(File::open(part).path());
      list(info);
    } catch (const Error& error) {
      if (error.fault() == Fault::kDisk) throw;
      log("file_damaged", "{}", error.what());
      keep_as_damaged(job, path);
    }
  }
  // Runs that no source vouches for may never have been synced.
  for (const Path& path : used) stray_runs.erase(path);
  for (const Path& path : stray_runs) fs::remove(path);
  if (fs::is_empty(folder)) fs::remove(folder);
}

pb::FileInfo Store::read_info(const Path& path, const pb::FileName& name) const {
  File file = File::open(path);
  const uint64_t bytes = file.size();
  const bool has_metadata = name.kind() != pb::KIND_CHUNK && name.kind() != pb::KIND_DAMAGED;
  pb::FileInfo info;
  if (has_metadata) {
    const KeyFile keys(std::move(file));
    info = read_metadata(keys);
    info.set_tight(keys.is_tight());
  }
  *info.mutable_name() = name;
  info.set_bytes(info.bytes() + bytes);  // a source's metadata has the size of its runs
  return info;
}

Path Store::draft_path(uint64_t id) const { return scratch_ / fmt::format("{:x}", id); }

Path Store::folder_of(uint64_t job) const { return data_ / job_name(job); }

Path Store::path_of(const pb::FileName& name) const {
  if (!pb::Kind_IsValid(name.kind())) fail(Fault::kUsage, "there is no such kind of file");
  return folder_of(name.job()) /
         fmt::format("{}-{:x}-{:x}", kKindNames.at(name.kind()), name.id(), name.serial());
}

Path Store::run_path(const pb::FileName& source, uint32_t run) const {
  return folder_of(source.job()) / fmt::format("run-{:x}-{:x}", source.id(), run);
}

std::vector<Path> Store::paths_of(const pb::FileInfo& info) const {
  std::vector<Path> paths = {path_of(info.name())};
  for (uint32_t run = 0; run < info.source().runs(); ++run) paths.push_back(run_path(info.name(), run));
  return paths;
}

bool Store::is_cache_crowded() const {
  const std::lock_guard lock(mutex_);
  return crowds_cache(listed_bytes_, memory_bytes_);
}

void Store::publish(const Path& draft, const pb::FileName& name, bool replaces) {
  pb::FileInfo info = read_info(draft, name);
  const File file = File::open(draft);
  file.sync();
  // A chunk is about to be sorted. The mirror reads a segment too, but has time to fetch it.
  if (name.kind() != pb::KIND_CHUNK && is_cache_crowded()) file.drop_cache();
  const std::lock_guard lock(folders_mutex_);
  // This throws if it has been set aside or removed meanwhile.
  const pb::FileInfo replaced = replaces ? this->info(name) : pb::FileInfo();
  if (info.segment().has_parent()) {
    const std::optional<pb::FileName> parent = find_parent(info);
    if (!parent) fail(Fault::kMissing, "a delta's parent is not here");
    info.set_tight(this->info(*parent).tight());
  }
  make_folder(folder_of(name.job()));
  move_file(draft, path_of(name));
  sync_folder(folder_of(name.job()));
  list(info);
  if (replaced.segment().has_parent()) change_layers([&] { drop_unused_layer(replaced.segment().parent()); });
}

void Store::add_source(const pb::FileName& name, const pb::SourceMetadata& metadata,
                       const std::vector<Path>& runs, WriteBacks write_backs) {
  pb::FileInfo info;
  *info.mutable_name() = name;
  *info.mutable_source() = metadata;
  info.mutable_source()->set_runs(static_cast<uint32_t>(runs.size()));
  const std::lock_guard lock(folders_mutex_);
  make_folder(folder_of(name.job()));
  for (uint32_t run = 0; run < runs.size(); ++run) {
    info.set_bytes(info.bytes() + File::open(runs[run]).size());
    move_file(runs[run], run_path(name, run));
  }
  list(info, std::move(write_backs));
}

Store::WriteBacks Store::write_backs_of(const pb::FileName& source) const {
  const std::lock_guard lock(mutex_);
  const auto found = files_.find(to_key(source));
  return found == files_.end() ? WriteBacks() : found->second.write_backs;
}

void Store::sync_source(const pb::FileName& name) {
  pb::FileInfo metadata = info(name);
  if (metadata.source().durable()) return;
  try {
    for (uint32_t run = 0; run < metadata.source().runs(); ++run) File::open(run_path(name, run)).sync();
    for (const auto& write_back : write_backs_of(name)) write_back.get();
    sync_folder(folder_of(name.job()));
    metadata.mutable_source()->set_durable(true);
    const Draft draft(draft_path());
    KeyFileWriter writer(File::create(draft.path()), {});
    writer.add_record(Section::kMetadata, metadata.SerializeAsString());
    writer.finish();
    publish(draft.path(), name, true);
  } catch (const Error& error) {
    // After a failed sync the kernel may have dropped the pages, so a second one would prove nothing.
    set_aside(name, error.what());
    throw;
  }
}

pb::Receipt Store::receipt(const pb::FileName& name) const {
  const Path path = path_of(name);
  const std::lock_guard lock(mutex_);
  const auto found = files_.find(to_key(name));
  if (found == files_.end()) fail(Fault::kMissing, "there is no {}", path.string());
  pb::Receipt receipt;
  receipt.set_version(found->second.version);
  *receipt.mutable_info() = found->second.info;
  return receipt;
}

pb::FileInfo Store::info(const pb::FileName& name) const { return std::move(*receipt(name).mutable_info()); }

File Store::open(const pb::FileName& name) const { return File::open(path_of(info(name).name())); }

std::optional<pb::FileName> Store::find_parent(const pb::FileInfo& delta) const {
  const std::lock_guard lock(mutex_);
  for (const pb::Kind kind : {pb::KIND_SEGMENT, pb::KIND_LAYER}) {
    if (pb::FileName name = as_kind(delta.segment().parent(), kind); files_.contains(to_key(name)))
      return name;
  }
  return std::nullopt;
}

std::vector<pb::FileName> Store::deltas_on(const pb::FileName& name) const {
  if (name.kind() != pb::KIND_SEGMENT && name.kind() != pb::KIND_LAYER) return {};
  const FileKey parent = to_key(as_kind(name, pb::KIND_SEGMENT));
  std::vector<pb::FileName> deltas;
  const std::lock_guard lock(mutex_);
  for (auto at = deltas_.lower_bound({parent, {}}); at != deltas_.end() && at->first == parent; ++at)
    deltas.push_back(to_name(at->second));
  return deltas;
}

std::vector<pb::FileInfo> Store::layers_of(const pb::FileName& name) const {
  const std::shared_lock lock(layers_mutex_);
  std::vector<pb::FileInfo> layers = {info(name)};
  while (layers.back().segment().has_parent())
    layers.push_back(info(find_parent(layers.back()).value_or(layers.back().segment().parent())));
  return layers;
}

Segment Store::open_segment(const pb::FileName& name) const {
  const std::shared_lock lock(layers_mutex_);
  return {name, [&, top = true](const pb::FileName& layer) mutable {
            const bool listed = !names(layer.job(), layer.kind(), layer.id()).empty();
            return open(std::exchange(top, false) || listed ? layer : as_kind(layer, pb::KIND_LAYER));
          }};
}

// The lowest layer that fails its checksums, or else the file itself.
pb::FileName Store::damaged_layer(const pb::FileName& name) const {
  pb::FileName suspect = name;
  try {
    const std::vector<pb::FileInfo> layers = layers_of(name);
    for (size_t at = layers.size() - 1; at > 0; --at)
      check_file(open(suspect = layers[at].name()), pb::KIND_SEGMENT);
  } catch (const Error& error) {
    if (error.fault() == Fault::kCorrupt || error.fault() == Fault::kMissing) return suspect;
  }
  return name;
}

SourceRuns Store::open_runs(const pb::FileName& source) const {
  SourceRuns runs;
  const uint32_t count = info(source).source().runs();
  for (uint32_t run = 0; run < count; ++run) {
    runs.push_back(std::make_unique<KeyFile>(File::open(run_path(source, run))));
  }
  return runs;
}

std::vector<pb::FileName> Store::names() const {
  const std::lock_guard lock(mutex_);
  std::vector<pb::FileName> names;
  names.reserve(files_.size());
  for (const auto& [key, listed] : files_) names.push_back(listed.info.name());
  return names;
}

std::vector<pb::FileName> Store::names(uint64_t job, pb::Kind kind, uint64_t id) const {
  const std::lock_guard lock(mutex_);
  std::vector<pb::FileName> names;
  const auto end = files_.upper_bound({job, kind, id, UINT64_MAX});
  for (auto at = files_.lower_bound({job, kind, id, 0}); at != end; ++at) names.push_back(to_name(at->first));
  return names;
}

std::vector<pb::FileInfo> Store::infos(uint64_t job, pb::Kind kind) const {
  const std::lock_guard lock(mutex_);
  std::vector<pb::FileInfo> infos;
  const auto end = files_.upper_bound({job, kind, UINT64_MAX, UINT64_MAX});
  for (auto at = files_.lower_bound({job, kind, 0, 0}); at != end; ++at) infos.push_back(at->second.info);
  return infos;
}

void Store::set_aside(const pb::FileName& name, std::string_view reason) {
  const std::lock_guard lock(folders_mutex_);
  change_layers([&] { set_aside_with_deltas(name, reason); });
}

void Store::set_aside_with_deltas(const pb::FileName& name, std::string_view reason) {
  const auto info = unlist(name);
  if (!info) return;
  log("file_damaged", "{}", reason);
  for (const Path& path : paths_of(*info)) keep_as_damaged(name.job(), path);
  for (const pb::FileName& delta : deltas_on(name))
    set_aside_with_deltas(delta, fmt::format("{} rests on a damaged file", path_of(delta).string()));
  if (info->segment().has_parent()) drop_unused_layer(info->segment().parent());
}

// It stays on the list under a new name, so that the leader clears it away once it has been replaced.
void Store::keep_as_damaged(uint64_t job, const Path& path) {
  const pb::FileName name = file_name(job, pb::KIND_DAMAGED, random_id());
  std::error_code error;
  fs::rename(path, path_of(name), error);
  if (error) return;
  log("file_set_aside", "{} is now {}", path.string(), path_of(name).filename().string());
  list(read_info(path_of(name), name));
}

void Store::remove(const pb::DeleteFiles& order) {
  for (const pb::FileName& name : order.names()) {
    const std::lock_guard lock(folders_mutex_);
    change_layers([&] {
      std::optional<pb::FileInfo> info = unlist(name, order.fence());
      if (!info) return;
      if (deltas_on(name).empty()) return discard(*info);
      info->mutable_name()->set_kind(pb::KIND_LAYER);
      std::error_code error;
      fs::rename(path_of(name), path_of(info->name()), error);
      // If that has failed, it is a segment still, and the leader will order its removal again.
      if (error) *info->mutable_name() = name;
      list(*info);
    });
  }
}

// Deleting a large file takes long, and every read waits for this lock. So files go after its release.
void Store::change_layers(const std::function<void()>& change) {
  std::unique_lock lock(layers_mutex_);
  change();
  lock.unlock();
  for (const pb::FileInfo& info : std::exchange(discarded_, {})) delete_files(info);
}

void Store::discard(const pb::FileInfo& info) {
  discarded_.push_back(info);
  if (info.segment().has_parent()) drop_unused_layer(info.segment().parent());
}

void Store::delete_files(const pb::FileInfo& info) {
  const uint64_t job = info.name().job();
  std::error_code ignored;
  for (const Path& path : paths_of(info)) fs::remove(path, ignored);
  std::unique_lock lock(mutex_);
  const auto next = files_.lower_bound({job, pb::KIND_UNKNOWN, 0, 0});
  const bool last = next == files_.end() || next->second.info.name().job() != job;
  lock.unlock();
  if (last) fs::remove_all(folder_of(job), ignored);
}

void Store::drop_unused_layer(pb::FileName name) {
  name.set_kind(pb::KIND_LAYER);
  if (!deltas_on(name).empty()) return;
  if (const std::optional<pb::FileInfo> layer = unlist(name)) discard(*layer);
}

void Store::list(pb::FileInfo info, WriteBacks write_backs) {
  const FileKey key = to_key(info.name());
  const std::lock_guard lock(mutex_);
  Listed& listed = files_[key];
  added_.erase(listed.version);
  deltas_.erase({to_key(listed.info.segment().parent()), key});
  if (info.segment().has_parent()) deltas_.emplace(to_key(info.segment().parent()), key);
  listed_bytes_ += info.bytes() - listed.info.bytes();
  listed = {std::move(info), ++version_, std::move(write_backs)};
  added_[version_] = key;
}

std::optional<pb::FileInfo> Store::unlist(const pb::FileName& name, std::optional<uint64_t> fence) {
  const std::lock_guard lock(mutex_);
  if (fence && *fence != fence_) fail(Fault::kStale, "the order to delete rests on an old inventory");
  auto entry = files_.extract(to_key(name));
  if (!entry) return std::nullopt;
  listed_bytes_ -= entry.mapped().info.bytes();
  added_.erase(entry.mapped().version);
  deltas_.erase({to_key(entry.mapped().info.segment().parent()), entry.key()});
  removed_[++version_] = entry.key();
  return std::move(entry.mapped().info);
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
  for (auto at = added_.upper_bound(since); at != added_.end(); ++at) {
    *inventory.add_added() = files_.at(at->second).info;
  }
  return inventory;
}

void check_file(File file, pb::Kind kind) {
  if (kind == pb::KIND_DAMAGED) return;
  if (kind == pb::KIND_CHUNK) return check_chunk(std::move(file));
  KeyFile(std::move(file)).check();
}

}  // namespace prefixsort
