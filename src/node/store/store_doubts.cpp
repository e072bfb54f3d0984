// Which segments a check by age would have to read, found without a look at the others.
#include "node/store/store.h"

namespace prefixsort {

// While no file can change, so each that the watch has seen arrive is listed.
void Store::gather_doubts() {
  const std::lock_guard lock(changing_);
  const FolderWatch::Changes changes = watch_.take();
  const auto doubt = [&](const auto& files) {
    for (const auto& [key, stored] : files) doubted_.insert(doubted_.end(), key);
  };
  if (changes.all || checks_.has_overdue()) return doubt(files_);
  for (const uint64_t job : changes.jobs) doubt(files_of(job));
  for (const auto& [job, file] : changes.files) {
    if (const std::optional<Stored> stored = recognise(job, file)) doubted_.insert(stored->key());
  }
}

bool Store::is_in_doubt(const FileKey& key) {
  std::unique_lock lock(mutex_);
  const Stored* stored = find(key);
  if (stored == nullptr || std::get<pb::Kind>(key) != pb::KIND_SEGMENT) return false;
  if (stored->parent() && !stored->info.segment().has_parent_digest()) return true;  // see `prove`
  const std::vector<Path> paths = paths_of(*stored);
  lock.unlock();
  return !checks_.vouches_for(key, InodeStatus::of(paths));
}

std::vector<pb::FileName> Store::doubts() {
  const std::lock_guard turn(doubting_);
  gather_doubts();
  std::erase_if(doubted_, [&](const FileKey& key) { return !is_in_doubt(key); });
  const std::lock_guard lock(mutex_);
  std::set<FileKey> reached;
  for (std::vector left(doubted_.begin(), doubted_.end()); !left.empty();) {
    const FileKey key = left.back();
    left.pop_back();
    if (reached.insert(key).second) std::ranges::copy(deltas_on(key), std::back_inserter(left));
  }
  std::vector<pb::FileName> names;
  for (const FileKey& key : reached) {
    if (const Stored* stored = find(key); stored != nullptr && stored->listed_as == key)
      names.push_back(to_name(key));
  }
  return names;
}

}  // namespace prefixsort
