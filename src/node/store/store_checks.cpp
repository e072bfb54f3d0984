// How the store decides which of its files count as copies.
#include <ranges>

#include "base/log.h"
#include "node/store/store.h"

namespace prefixsort {

std::vector<File> Store::open_all(const Stored& stored) const {
  std::vector<File> files;
  for (const Path& path : paths_of(stored)) files.push_back(File::open(path));
  return files;
}

Content Store::examine(const Stored& stored, std::vector<File> files) const {
  // The cache may hold sound pages of a file that the disk has lost.
  if (stored.file.empty()) {
    RunsMark found;
    for (File& file : files) {
      const KeyFile run(std::move(file).bypassing_cache(true));
      run.check();
      found.add(run);
    }
    if (found != stored.runs) fail_on_other_runs(path_of(stored.info.name()));
    return stored.content();
  }
  for (const File& file : files) file.drop_cache();
  Content content = check_content(std::move(files), stored.info.name());
  // No version names a layer. Each delta on it says whether it is the right one.
  const bool has_other_keys = stored.digest && !stored.is_removed && digest_of(content.info) != stored.digest;
  const bool has_other_sources = stored.info.has_covers() && stored.digest == digest_of(stored.info) &&
                                 !have_same_keys(stored.info, content.info);
  if (const std::lock_guard lock(mutex_); has_other_keys || has_other_sources || rests_on_itself(content))
    fail_on_other_keys(path_of(stored));
  return content;
}

Store::Finding Store::find_damage(const FileKey& key) const {
  try {
    std::shared_lock lock(opening_);
    const Stored* found = find(key);
    if (found == nullptr) return {};
    const Stored stored = *found;
    const InodeStatus status = InodeStatus::of(paths_of(stored));
    std::vector<File> files = open_all(stored);
    lock.unlock();
    Content content = examine(stored, std::move(files));
    checks_.note_check(key, status);
    return {std::nullopt, std::move(content)};
  } catch (const Error& error) {
    const Fault fault = error.fault();
    if (fault != Fault::kCorrupt && fault != Fault::kDisk && fault != Fault::kMissing) throw;
    checks_.note_check(key, {});
    return {Error(Fault::kCorrupt, error.what()), {}};
  }
}

std::optional<Error> Store::scrub(const FileKey& key) {
  std::unique_lock listing(mutex_);
  const Stored* stored = find(key);
  if (stored == nullptr) return std::nullopt;
  const Stored before = *stored;
  listing.unlock();
  // Nothing can show that unsynced runs are on the disk.
  if (before.is_damaged && before.file.empty()) return Error(Fault::kCorrupt, "the file has been set aside");
  Finding finding = find_damage(key);
  const auto is_news = [&](const Stored& known) {
    if (finding.damage) return !known.is_damaged;
    return known.is_damaged || digest_of(finding.content.info) != digest_of(known.info) ||
           !known.has_form_of(finding.content) || known.are_runs_read != finding.content.are_runs_read;
  };
  if (!is_news(before)) return finding.damage;

  // A verdict comes from a second look, while no file can change.
  const std::lock_guard lock(changing_);
  stored = find(key);
  if (stored == nullptr) return std::nullopt;
  const bool is_first_digest = !finding.damage && !before.is_damaged && !digest_of(before.info);
  if (!is_first_digest || stored->version != before.version) finding = find_damage(key);
  if (!is_news(*stored) || (!finding.damage && stored->file.empty())) return finding.damage;
  if (finding.damage) {
    log("file_damaged", "{}", finding.damage->what());
    set_aside(key);
    return finding.damage;
  }
  Stored sound = *stored;
  // Someone has put another form back. It must outlast a power cut before the old form's parent goes.
  const std::optional<FileKey> old_parent = sound.parent();
  if (!sound.has_form_of(finding.content)) {
    for (const File& file : open_all(sound)) file.sync();
    sync_folder(folder_of(sound.info.name().job()));
  }
  sound.take(std::move(finding.content));
  sound.has_unknown_parent = false;
  // One without a name is only listed anew, so that the leader looks for its name.
  if (!sound.is_nameless() && std::exchange(sound.is_damaged, false))
    log("file_taken_back", "{} passes its checks", path_of(sound).string());
  put_unasked(std::move(sound));
  delete_unused(old_parent);
  return std::nullopt;
}

void Store::scrub(const pb::FileName& name) {
  std::unique_lock lock(mutex_);
  const FileKey key = listed(name).key();
  lock.unlock();
  scrub(key);
}

bool Store::passes_scrub(const FileKey& key) {
  if (scrub(key)) return false;
  const std::lock_guard lock(mutex_);
  return files_.contains(key);
}

std::vector<AgedFile> Store::survey_checks() {
  std::unique_lock lock(mutex_);
  const auto all = files_ | std::views::keys;
  const std::vector<FileKey> keys(all.begin(), all.end());
  lock.unlock();
  checks_.keep_only(keys);
  std::vector<AgedFile> files;
  int64_t oldest_ms = 0;
  for (const FileKey& key : keys) {
    std::unique_lock listing(mutex_);
    const Stored* stored = find(key);
    if (stored == nullptr || (stored->is_damaged && stored->file.empty())) continue;  // `scrub` reads neither
    const std::vector<Path> paths = paths_of(*stored);
    const uint64_t bytes = stored->info.bytes();
    listing.unlock();
    files.push_back({key, bytes, checks_.age_ms(key, paths)});
    oldest_ms = std::max(oldest_ms, files.back().age_ms);
  }
  oldest_check_ms_ = steady_ms() - oldest_ms;
  return files;
}

void Store::check(const pb::FileName& name, bool by_age) {
  std::unique_lock lock(mutex_);
  const Stored* layer = &listed(name);
  const FileKey key = layer->key();
  // A merge asks for every file of its table, so the usual case looks each up only once.
  const uint64_t version = version_;
  bool is_plain = layer->is_readable && layer->info.has_segment();
  // Damage does not end the walk, or a repaired delta could come to rest on a layer that is damaged too.
  std::optional<Error> first_damage;
  std::vector<FileKey> done;
  while (layer != nullptr) {
    is_plain &= !layer->parent() || layer->info.segment().has_parent_digest();
    const FileKey checked = done.emplace_back(layer->key());
    const bool may_skip = by_age && !layer->is_damaged && !withheld_.contains(checked);
    const std::vector<Path> paths = paths_of(*layer);
    lock.unlock();
    if (!may_skip || !checks_.vouches_for(checked, InodeStatus::of(paths))) {
      const std::optional<Error> damage = scrub(checked);
      if (!first_damage) first_damage = damage;
    }
    lock.lock();
    // From the top again, since layers may have been merged or replaced meanwhile.
    layer = find(key);
    while (layer != nullptr && std::ranges::count(done, layer->key()) > 0) layer = find(layer->parent());
  }
  if (first_damage) throw Error(*first_damage);
  if (is_plain && version_ == version) return;
  const Stored* top = find(key);
  if (top == nullptr) fail(Fault::kMissing, "{} was deleted during its check", path_of(name).string());
  if (!top->is_readable) fail(Fault::kCorrupt, "{} has been set aside", path_of(*top).string());
  lock.unlock();
  prove(name);
}

// A parent that some version names is held to the catalogue's digest.
std::optional<Store::Stored> Store::lowest_unproven(const pb::FileName& name) const {
  const std::lock_guard lock(mutex_);
  const Stored* lowest = nullptr;
  for (const Stored* file = find_listed(name); file != nullptr; file = find(file->parent())) {
    const Stored* parent = find(file->parent());
    const bool has_unproven_layer =
        parent != nullptr && parent->is_removed && !file->info.segment().has_parent_digest();
    if (file->is_readable && (has_unproven_layer || file->has_unproven_runs())) lowest = file;
  }
  return lowest != nullptr ? std::optional(*lowest) : std::nullopt;
}

void Store::prove(const pb::FileName& name) {
  while (lowest_unproven(name)) {
    const std::lock_guard turn(proving_);
    const std::optional<Stored> file = lowest_unproven(name);
    if (!file) return;
    try {
      if (file->parent()) {
        prove_layer(*file);
      } else if (const std::optional<Error> damage = scrub(file->key())) {
        throw Error(*damage);
      }
    } catch (const Error& error) {
      // A lower file's version may have been dropped meanwhile.
      const std::lock_guard lock(mutex_);
      const Stored* now = find(file->key());
      if (error.fault() != Fault::kMissing || (now != nullptr && now->version == file->version)) throw;
    }
  }
}

void Store::prove_layer(const Stored& delta) {
  const Segment segment = open_segment(to_name(delta.listed_as));
  if (segment.parent() == nullptr) {  // it has just been replaced
    scrub(delta.key());
    return;
  }
  Totals totals;
  for (SegmentCursor keys(segment); keys.next();) totals.add(keys.entry().key, keys.entry().count);
  const uint64_t parent_digest = segment.parent()->metadata().kept().digest();

  const std::lock_guard lock(changing_);
  const Stored* now = find(delta.key());
  if (now == nullptr || now->version != delta.version) return;
  Stored judged = *now;
  if (totals == to_totals(segment.metadata().kept())) {
    judged.info.mutable_segment()->set_parent_digest(parent_digest);
    return put(std::move(judged));
  }
  judged.wrong_parent = parent_digest;
  put_unasked(std::move(judged));
  const std::string what = fmt::format("{} was not made from the layer below it", path_of(delta).string());
  log("file_damaged", "{}", what);
  throw Error(Fault::kCorrupt, what);
}

void Store::set_aside(const FileKey& key) {
  Stored stored = files_.at(key);
  stored.is_damaged = true;
  put_unasked(std::move(stored));
  // Or a power cut would give it its name back, and it would count until its next check.
  try {
    sync_folder(folder_of(std::get<0>(key)));
  } catch (const Error& error) {
    log("file_damaged", "{}", error.what());
  }
}

void Store::claim(const pb::FileName& name, uint64_t digest) {
  const std::lock_guard lock(changing_);
  if (find(to_key(name)) == nullptr) return;
  Stored& stored = files_.at(to_key(name));
  {
    const std::lock_guard opening(opening_);
    const std::lock_guard listing(mutex_);
    stored.digest = digest;
  }
  if (stored.is_damaged || digest_of(stored.info).value_or(digest) == digest) return;
  log("file_damaged", "{} does not hold the keys that the catalogue has for it", path_of(stored).string());
  set_aside(to_key(name));
}

void Store::restore_name(const pb::FileName& found_as, const pb::FileName& name, uint64_t digest) {
  std::unique_lock lock(mutex_);
  if (find_listed(name) != nullptr) return;
  const Path path = path_of(listed(found_as));
  lock.unlock();
  // A failure must not cost the only copy, so the old name stays until the leader has it removed.
  const Draft draft(draft_path());
  std::error_code error;
  std::filesystem::copy_file(path, draft.path(), error);
  if (error) fail(Fault::kDisk, "cannot copy {}: {}", path.string(), error.message());
  std::vector<File> files;
  const File& copy = files.emplace_back(File::open(draft.path()));
  copy.sync();
  copy.drop_cache();
  if (digest_of(check_content(std::move(files), name).info) != digest) fail_on_other_keys(path);
  publish(draft.path(), name);
  log("file_taken_back", "{} is {}, and passes its checks", path.string(), path_of(name).string());
  lock.lock();
  news_version_ = version_;
}

void Store::watch_disk() {
  disk_.probe();
  const std::lock_guard lock(mutex_);
  if (!disk_.has_failed() || withheld_.size() == files_.size()) return;
  for (const auto& [key, stored] : files_) {
    if (withheld_.insert(key).second) removed_[++version_] = stored.listed_as;
  }
  news_version_ = version_;
}

void Store::return_withheld() {
  std::multimap<size_t, FileKey> by_depth;  // a delta counts only after the layers below it
  {
    const std::lock_guard lock(mutex_);
    for (const FileKey& key : withheld_) {
      size_t depth = 0;
      for (const Stored* layer = find(key); layer != nullptr; layer = find(layer->parent())) ++depth;
      by_depth.emplace(depth, key);
    }
  }
  for (const FileKey& key : by_depth | std::views::values) {
    scrub(key);
    const std::lock_guard lock(changing_);
    const std::lock_guard opening(opening_);
    const std::lock_guard listing(mutex_);
    if (disk_.has_failed()) return;
    if (withheld_.erase(key) == 0) continue;
    list(files_.at(key));
    news_version_ = version_;
  }
}

}  // namespace prefixsort
