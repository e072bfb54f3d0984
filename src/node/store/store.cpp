#include "node/store/store.h"

#include "base/disk_call.h"
#include "base/log.h"

namespace prefixsort {
namespace {

namespace fs = std::filesystem;

constexpr size_t kInventoryPageBytes = 1 << 20;
constexpr uint64_t kSmallFileBytes = 512 << 10;  // stays cached, since the next commit may read it

void move_file(const Path& from, const Path& to) {
  std::error_code error;
  fs::rename(from, to, error);
  if (error) fail(Fault::kDisk, "cannot create {}: {}", to.string(), error.message());
}

constexpr Section kSampleSection = Section::kOrder;  // of a source's file

void refuse_if_open(const pb::FileInfo& info) {
  if (info.source().open()) fail(Fault::kUnreachable, "the source is still being sorted");
}

bool is_read_directly(const KeyFile& run) {
  return !run.is_indexed() && BlockReader(run, {}).bypasses_cache();
}

// Returns false if the name is taken, or the file system has no links.
bool try_to_link(const Path& from, const Path& to) {
  const DiskCall call(to);
  std::error_code error;
  fs::create_hard_link(from, to, error);
  return !error;
}

void copy_through(const Draft& draft, const File& from, const Path& to) {
  if (!try_to_link(from.path(), draft.path())) {
    const File copy = File::create(draft.path());
    copy.write_at(0, from.read_at(0, from.size()));
    copy.sync();
  }
  move_file(draft.path(), to);
}

}  // namespace

LayerFigures Store::Stored::as_layer() const {
  LayerFigures layer = figures;
  layer.key = key();
  layer.is_listed = !is_removed;
  // A clock that was set back must not put a rewrite off.
  if (written_unix_ms) layer.age_ms = std::abs(unix_ms() - *written_unix_ms);
  return layer;
}

std::optional<FileKey> Store::Stored::parent() const {
  if (!info.segment().has_parent()) return std::nullopt;
  return to_key(info.segment().parent());
}

pb::FileInfo Store::Stored::listed_info() const {
  pb::FileInfo listed = info;
  *listed.mutable_name() = to_name(listed_as);
  // The leader looks for the name of a set-aside file that has a digest, and takes such a layer for readable.
  if (!is_readable && !is_nameless()) {
    listed.clear_chunk_digest();
    if (listed.has_segment()) listed.mutable_segment()->clear_kept();
  }
  return listed;
}

// ---- Paths ----

Path Store::draft_path(uint64_t id) const { return scratch_ / fmt::format("{:x}", id); }

Path Store::folder_of(uint64_t job) const { return data_ / job_name(job); }

Path Store::path_of(const pb::FileName& name) const { return folder_of(name.job()) / to_text(name); }

Path Store::path_of(const Stored& stored) const {
  return fmt::format("{}/{}/{}", data_.native(), job_name(stored.info.name().job()), stored.file);
}

Path Store::run_path(const pb::FileName& source, uint32_t run) const {
  return folder_of(source.job()) / run_name(source.id(), run);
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

void Store::publish(const Path& draft, const pb::FileName& name, Publishing how) {
  if (publish_all(draft, {&name, 1}, how) == 0) fail_without_parent();
}

size_t Store::publish_all(const Path& draft, std::span<const pb::FileName> names, Publishing how) {
  disk_.check();
  const File file = File::open(draft);
  InodeStatus::backdate(file);
  file.sync();
  const bool bypasses_cache = how.reads_back && names.size() == 1 && names.front().kind() == pb::KIND_SEGMENT;
  if (how.reads_back && !bypasses_cache) file.drop_cache();
  std::vector<Stored> arrivals;
  for (const pb::FileName& name : names) {
    if (name.kind() == pb::KIND_DAMAGED) fail(Fault::kUsage, "that kind of file cannot be stored");
    arrivals.push_back({read_content(File::open(draft).bypassing_cache(bypasses_cache), published_name(name),
                                     how.reads_back)});
    arrivals.back().is_removed = name.kind() == pb::KIND_LAYER;
  }
  // A chunk is about to be sorted. The mirror reads a segment too, but has time to fetch it.
  const bool is_small = file.size() < kSmallFileBytes;
  if (names.front().kind() != pb::KIND_CHUNK && !is_small && is_cache_crowded()) file.drop_cache();

  const std::lock_guard lock(changing_);
  std::erase_if(arrivals, [&](Stored& stored) {
    return (how.replaces && names.size() > 1 && !files_.contains(stored.key())) ||
           !admits(stored, how.replaces);
  });
  if (arrivals.empty()) return 0;
  const uint64_t job = names.front().job();
  const auto in_place = [&](const Stored& stored) {
    const Stored* old = find(stored.key());
    return old != nullptr && old->file == stored.file ? old : nullptr;
  };
  // If the sync below failed, nothing would keep the parent of a delta that is listed as whole.
  const auto yields_to_whole = [&](const Stored& stored) {
    const Stored* old = in_place(stored);
    return old != nullptr && old->is_readable && !old->parent() && stored.parent();
  };
  try {
    make_folder(folder_of(job));
    for (const Stored& stored : arrivals) {
      if (yields_to_whole(stored)) continue;
      if (names.size() == 1) {
        move_file(draft, path_of(stored));
      } else if (!try_to_link(draft, path_of(stored))) {
        copy_through(Draft(draft_path()), file, path_of(stored));
      }
    }
    sync_folder(folder_of(job));
  } catch (const std::exception&) {
    for (const Stored& stored : arrivals) {
      if (in_place(stored) == nullptr) try_to_delete(path_of(stored));
    }
    delete_folder_if_unused(job);
    throw;
  }
  for (Stored& stored : arrivals) {
    const Stored old = files_.contains(stored.key()) ? files_.at(stored.key()) : Stored();
    const bool is_in_place = old.file == stored.file;
    if (yields_to_whole(stored)) {
      stored.take(old.content());
    } else if (how.reads_back) {
      checks_.note_check(stored.key(), InodeStatus::of(paths_of(stored)));
    }
    stored.was_here_at_start = old.was_here_at_start;
    if (stored.is_removed && !how.replaces) bare_layer_ms_ = steady_ms();
    put(std::move(stored));
    if (!old.file.empty() && !is_in_place) try_to_delete(path_of(old));
    delete_unused(old.parent());
  }
  delete_unused_layers();
  return arrivals.size();
}

// Also settles its file's name. A layer that takes the place of a listed segment is listed too.
bool Store::admits(Stored& stored, bool replaces) const {
  const pb::FileName& name = stored.info.name();
  const Stored* old = find(stored.key());
  if (replaces && (old == nullptr || !old->is_readable))
    fail(Fault::kMissing, "there is no {}", path_of(name).string());
  if (old != nullptr && (replaces || stored.is_removed)) stored.is_removed = old->is_removed;
  stored.file = to_text(stored.is_removed ? as_kind(name, pb::KIND_LAYER) : name);
  const Stored* parent = find(stored.parent());
  return !stored.parent() ||
         (parent != nullptr && parent->is_readable && stored.fits(parent->info) && !rests_on_itself(stored));
}

void Store::add_source(const pb::FileName& name, const pb::SourceMetadata& metadata,
                       const std::vector<Path>& runs, WriteBacks write_backs, const KeyList& sample) {
  disk_.check();
  Stored stored;
  stored.write_backs = std::move(write_backs);
  stored.sample = std::make_shared<const std::string>(sample.stored());
  *stored.info.mutable_name() = name;
  *stored.info.mutable_source() = metadata;
  stored.info.mutable_source()->set_runs(static_cast<uint32_t>(runs.size()));
  for (const Path& run : runs) stored.runs.add(KeyFile(File::open(run)));
  stored.info.set_bytes(stored.runs.bytes);
  const std::lock_guard lock(changing_);
  try {
    make_folder(folder_of(name.job()));
    for (uint32_t run = 0; run < runs.size(); ++run) move_file(runs[run], run_path(name, run));
  } catch (const std::exception&) {
    for (const Path& path : paths_of(stored)) try_to_delete(path);
    delete_folder_if_unused(name.job());
    throw;
  }
  put(std::move(stored));
}

void Store::withdraw_source(const pb::FileName& name) {
  const std::lock_guard lock(changing_);
  const Stored* stored = find(to_key(name));
  if (stored == nullptr || !stored->info.source().open()) return;
  {
    const std::lock_guard opening(opening_);
    const std::lock_guard listing(mutex_);
    files_.at(to_key(name)).is_removed = true;
  }
  delete_unused(to_key(name));
  const std::lock_guard listing(mutex_);
  news_version_ = version_;
}

void Store::sync_source(const pb::FileName& name) {
  Stored source = [&] {
    const std::lock_guard lock(mutex_);
    return listed(name);
  }();
  if (source.info.source().durable()) return;
  refuse_if_open(source.info);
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
  // Its user may delete the input once the job has committed.
  if (const std::optional<Error> damage = scrub(source.key())) throw Error(*damage);
  try {
    for (const Path& path : paths_of(source)) {
      if (is_cache_crowded() || is_read_directly(KeyFile(File::open(path)))) File::open(path).drop_cache();
    }
    sync_folder(folder_of(name.job()));
    source.info.mutable_source()->set_durable(true);
    source.info.set_runs_digest(source.runs.digest);
    const Draft draft(draft_path());
    KeyFileWriter writer(File::create(draft.path()), {});
    writer.add_record(Section::kMetadata, source.info.SerializeAsString());
    constexpr size_t kRecordBytes = 1 << 20;
    for (size_t at = 0; at < source.sample->size(); at += kRecordBytes)
      writer.add_record(kSampleSection, std::string_view(*source.sample).substr(at, kRecordBytes));
    writer.finish();
    publish(draft.path(), name, {.replaces = true});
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
  set_aside(to_key(source));
}

// ---- Reading ----

const Store::Stored* Store::find(const std::optional<FileKey>& key) const {
  const auto found = key ? files_.find(*key) : files_.end();
  return found == files_.end() ? nullptr : &found->second;
}

const Store::Stored* Store::find_listed(const pb::FileName& name) const {
  const auto aside = set_aside_.find(to_key(name));
  const Stored* stored = find(aside != set_aside_.end() ? aside->second : to_key(published_name(name)));
  if (stored == nullptr) return nullptr;
  const bool serves_as_layer = name.kind() == pb::KIND_LAYER && stored->is_readable;
  return stored->listed_as == to_key(name) || serves_as_layer ? stored : nullptr;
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

// Only a misnamed delta can.
bool Store::rests_on_itself(const Content& content) const {
  const pb::SegmentMetadata* layer = &content.info.segment();
  while (layer->has_parent() && to_key(layer->parent()) != to_key(content.info.name())) {
    const Stored* parent = find(to_key(layer->parent()));
    if (parent == nullptr) return false;
    layer = &parent->info.segment();
  }
  return layer->has_parent();
}

void Store::expect(const pb::FileName& name, uint64_t digest) const {
  const std::lock_guard lock(mutex_);
  if (digest_of(listed(name).info).value_or(digest) != digest) fail_on_other_keys(path_of(name));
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
  const Stored& stored = listed(name);
  const Path path = path_of(stored);
  if (stored.info.has_segment() &&
      !have_same_keys(read_content(File::open(path), stored.info.name()).info, stored.info))
    fail_on_other_keys(path);
  File file = File::open(path);
  if (name.kind() == pb::KIND_CHUNK && file.size() != stored.info.bytes()) fail_on_other_keys(path);
  return file;
}

std::unique_ptr<Medium> Store::open_keys(const pb::FileName& name) const {
  return keys_in(open(name), published_name(name));
}

Segment Store::open_segment(const pb::FileName& name) const {
  const std::shared_lock lock(opening_);
  listed(name);
  // Each file names its own parent. The list may be a step behind a delta that is being flattened.
  std::vector<const Stored*> opened;
  const auto open_layer = [&](const pb::FileName& layer) {
    const Stored* stored = find(to_key(layer));
    if (stored == nullptr) fail(Fault::kMissing, "there is no {}", path_of(layer).string());
    if (std::ranges::count(opened, stored) > 0) fail_on_other_keys(path_of(*stored));
    return File::open(path_of(*opened.emplace_back(stored)));
  };
  return {published_name(name), open_layer, [&](const pb::FileInfo& found) {
            if (!have_same_keys(found, opened.back()->info)) fail_on_other_keys(path_of(*opened.back()));
          }};
}

SourceRuns Store::open_runs(const pb::FileName& source) const {
  const std::shared_lock lock(opening_);
  const Stored& stored = listed(source);
  refuse_if_open(stored.info);
  SourceRuns runs(stored.info.source().runs());
  RunsMark found;
  for (uint32_t run = 0; run < runs.size(); ++run) {
    runs[run] = std::make_unique<KeyFile>(File::open(run_path(source, run)));
    found.add(*runs[run]);
  }
  if (found != stored.runs) fail_on_other_runs(path_of(source));
  return runs;
}

KeyList Store::sample_of(const pb::FileName& source) const {
  const std::shared_lock lock(opening_);
  const Stored& stored = listed(source);
  if (stored.sample) return KeyList(*stored.sample);
  const KeyFile file(File::open(path_of(stored)));
  std::string sample;
  for (uint64_t at = 0; at < file.records(kSampleSection); ++at) sample += file.record(kSampleSection, at);
  return KeyList(sample);
}

LayerStack Store::stack_of(const FileKey& top) const {
  const std::lock_guard lock(mutex_);
  const Stored* layer = find(top);
  if (layer == nullptr || !layer->is_readable)
    fail(Fault::kMissing, "there is no {}", path_of(to_name(top)).string());
  LayerStack stack;
  for (; layer != nullptr; layer = find(layer->parent())) stack.push_back(layer->as_layer());
  std::ranges::reverse(stack);
  return stack;
}

std::vector<FileKey> Store::bases() const {
  const std::lock_guard lock(mutex_);
  std::vector<FileKey> bases;
  for (const auto& [key, stored] : files_) {
    if (stored.is_readable && !stored.parent() && !deltas_on(key).empty()) bases.push_back(key);
  }
  return bases;
}

std::set<FileKey> Store::take_changed_bases() {
  const std::lock_guard lock(mutex_);
  std::set<FileKey> bases;
  for (const FileKey& key : std::exchange(stirred_, {})) {
    const Stored* layer = find(key);
    while (layer != nullptr && layer->parent()) layer = find(layer->parent());
    if (layer != nullptr && layer->is_readable && !deltas_on(layer->key()).empty())
      bases.insert(layer->key());
  }
  return bases;
}

std::vector<FileKey> Store::bundled() const {
  const std::lock_guard lock(mutex_);
  std::vector<FileKey> deltas;
  for (const auto& [key, stored] : files_) {
    if (stored.is_readable && stored.parent() && stored.others_bytes > 0) deltas.push_back(key);
  }
  return deltas;
}

std::vector<LayerStack> Store::stacks_on(const FileKey& base) const {
  const std::lock_guard lock(mutex_);
  std::vector<LayerStack> stacks;
  LayerStack stack;
  const std::function<void(const FileKey&)> climb = [&](const FileKey& key) {
    const Stored* layer = find(key);
    if (layer == nullptr || !layer->is_readable || stack.empty() == layer->parent().has_value()) return;
    stack.push_back(layer->as_layer());
    if (!layer->is_removed) stacks.push_back(stack);
    std::ranges::for_each(deltas_on(key), std::cref(climb));
    stack.pop_back();
  };
  climb(base);
  return stacks;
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

// ---- Removing ----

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
  const InodeStatus before = InodeStatus::of(paths_of(stored));
  fs::rename(path_of(stored), to, error);
  if (error) return;
  checks_.note_rename(stored.key(), before, InodeStatus::of({&to, 1}));
  const std::lock_guard listing(mutex_);
  stored.file = file;
}

void Store::remove(const pb::DeleteFiles& order) {
  for (const pb::FileName& name : order.names()) {
    const std::lock_guard lock(changing_);
    std::optional<FileKey> key;
    {
      const std::lock_guard opening(opening_);
      const std::lock_guard listing(mutex_);
      if (order.fence() != fence_) fail(Fault::kStale, "the order to delete rests on an old inventory");
      const Stored* stored = find_listed(name);
      if (stored == nullptr || stored->listed_as != to_key(name)) continue;
      key = stored->key();
      files_.at(*key).is_removed = true;
      list(files_.at(*key));
    }
    delete_unused(key);
    if (files_.contains(*key)) rename_to_match(files_.at(*key));
    delete_unused_layers();
  }
}

// Whether the leader still has a use for the file, or for a delta above it.
bool Store::is_wanted(const FileKey& key) const {
  return !files_.at(key).is_removed ||
         std::ranges::any_of(deltas_on(key), std::bind_front(&Store::is_wanted, this));
}

bool Store::needs_all_layers() const {
  return std::ranges::any_of(unknown_parents_, std::bind_front(&Store::is_wanted, this));
}

// Deletes a removed file that nothing rests on, and then the layers that only it needed.
void Store::delete_unused(std::optional<FileKey> key) {
  while (const Stored* stored = find(key)) {
    if (!stored->is_removed || !deltas_on(*key).empty()) return;
    if (stored->info.name().kind() == pb::KIND_SEGMENT && stored->was_here_at_start &&
        !stored->has_unknown_parent && needs_all_layers()) {
      holds_unused_layers_ = true;
      return;
    }
    const std::vector<Path> paths = paths_of(*stored);
    const uint64_t job = stored->info.name().job();
    const FileKey gone = *std::exchange(key, stored->parent());
    {
      const std::lock_guard opening(opening_);
      const std::lock_guard listing(mutex_);
      subtract(*stored);
      unlist(*stored);
      files_.erase(gone);
      withheld_.erase(gone);
    }
    for (const Path& path : paths) try_to_delete(path);
    delete_folder_if_unused(job);
  }
}

// As soon as every wanted file's parent is known.
void Store::delete_unused_layers() {
  if (!holds_unused_layers_ || needs_all_layers()) return;
  holds_unused_layers_ = false;
  std::vector<FileKey> layers;
  for (const auto& [key, stored] : files_) {
    if (stored.is_removed) layers.push_back(key);
  }
  for (const FileKey& key : layers) delete_unused(key);
}

void Store::delete_bare_layers(int64_t quiet_ms) {
  const std::unique_lock lock(changing_, std::try_to_lock);
  if (!lock || bare_layer_ms_ > steady_ms() - quiet_ms) return;
  bare_layer_ms_ = INT64_MAX;
  holds_unused_layers_ = true;
  delete_unused_layers();
}

// Only an empty one: it may hold a file that someone has just put back, or that is no node's.
void Store::delete_folder_if_unused(uint64_t job) {
  const auto next = files_.lower_bound({job, pb::KIND_UNKNOWN, 0, 0});
  std::error_code ignored;
  if (next == files_.end() || next->second.info.name().job() != job) fs::remove(folder_of(job), ignored);
}

// ---- Listing ----

void Store::put(Stored stored) {
  const std::lock_guard opening(opening_);
  const std::lock_guard listing(mutex_);
  if (rests_on_itself(stored)) {
    stored.info.mutable_segment()->clear_parent();
    stored.is_damaged = true;
  }
  Stored& entry = files_[stored.key()];
  subtract(entry);
  stored.listed_as = entry.listed_as;
  stored.version = entry.version;
  entry = std::move(stored);
  if (entry.parent()) deltas_.emplace(*entry.parent(), entry.key());
  stored_bytes_ += entry.info.bytes();
  if (entry.has_unknown_parent) unknown_parents_.insert(entry.key());
  list(entry);
}

void Store::put_unasked(Stored stored) {
  const FileKey key = stored.key();
  put(std::move(stored));
  {
    const std::lock_guard listing(mutex_);
    news_version_ = version_;
  }
  rename_to_match(files_.at(key));
  delete_unused_layers();
}

void Store::subtract(const Stored& stored) {
  if (const std::optional<FileKey> parent = stored.parent()) {
    deltas_.erase({*parent, stored.key()});
    stirred_.insert(*parent);
  }
  stored_bytes_ -= stored.info.bytes();
  unknown_parents_.erase(stored.key());
}

// Under the name that its state calls for. The deltas on it follow.
void Store::list(Stored& stored) {
  const auto can_read = [this](const Stored& file) {
    const Stored* below = find(file.parent());
    return !file.is_damaged &&
           (!file.parent() || (below != nullptr && below->is_readable && file.fits(below->info)));
  };
  stored.is_readable = can_read(stored);
  if (stored.is_readable && !stored.digest) stored.digest = digest_of(stored.info);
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
  stirred_.insert(stored.key());
  for (const FileKey& key : deltas_on(stored.key())) {
    Stored& delta = files_.at(key);
    if (delta.is_readable != can_read(delta)) list(delta);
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

uint64_t Store::news_version() const {
  const std::lock_guard lock(mutex_);
  return news_version_;
}

pb::Inventory Store::inventory(uint64_t since) {
  const std::lock_guard lock(mutex_);
  pb::Inventory inventory;
  if (since == 0) inventory.set_fence(fence_ = random_id());
  removed_.erase(removed_.begin(), removed_.upper_bound(since == 0 ? version_ : since));
  auto removed = removed_.begin();
  auto added = added_.upper_bound(since);
  for (size_t bytes = 0; removed != removed_.end() || added != added_.end();) {
    const bool is_removal =
        added == added_.end() || (removed != removed_.end() && removed->first < added->first);
    const auto& [version, key] = *(is_removal ? removed : added)++;
    if (bytes >= kInventoryPageBytes) {
      inventory.set_version(version - 1);
      inventory.set_more(true);
      return inventory;
    }
    if (is_removal) {
      bytes += (*inventory.add_removed() = to_name(key)).ByteSizeLong();
    } else if (!withheld_.contains(key)) {
      bytes += (*inventory.add_added() = files_.at(key).listed_info()).ByteSizeLong();
    }
  }
  inventory.set_version(version_);
  return inventory;
}

}  // namespace prefixsort
