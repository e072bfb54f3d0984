#include "node/listing/list_store.h"

#include <algorithm>
#include <utility>

#include "base/log.h"
#include "node/store/store.h"

namespace prefixsort {

ListStore::ListStore(Path folder) : folder_(std::move(folder)) {
  std::error_code absent;
  for (const auto& entry : std::filesystem::directory_iterator(folder_, absent))
    jobs_.insert(std::strtoull(entry.path().filename().c_str(), nullptr, 16));
}

Path ListStore::folder_of(uint64_t job) const { return folder_ / fmt::format("{:016x}", job); }

void ListStore::write(uint64_t job, NodeId node, const FileList& list) {
  try {
    for (const Path& folder : {folder_, folder_of(job)}) {
      if (std::filesystem::create_directory(folder)) sync_folder(folder.parent_path());
    }
    const Draft draft(folder_of(job) / fmt::format("draft-{:x}", random_id()));
    const File file = File::create(draft.path());
    for (uint64_t at = 0; at < list.end(); at += kPageBytes)
      file.write_at(at, list.read_bytes(at, kPageBytes));
    file.sync();
    std::filesystem::rename(draft.path(), folder_of(job) / std::to_string(node));
    sync_folder(folder_of(job));
  } catch (const std::runtime_error& error) {
    log("list_not_stored", "{}", error.what());
  }
  const std::lock_guard lock(mutex_);
  unwanted_.erase(job);
  (std::ranges::count(ended_, job) > 0 ? unwanted_ : jobs_).insert(job);
}

std::string ListStore::read_page(uint64_t job, NodeId node, uint64_t page) const {
  const File file = File::open(folder_of(job) / std::to_string(node));
  const uint64_t offset = std::min(page * kPageBytes, file.size());
  return file.read_at(offset, std::min(kPageBytes, file.size() - offset));
}

void ListStore::forget(uint64_t job) {
  constexpr size_t kMostEnded = 1024;
  const std::lock_guard lock(mutex_);
  unwanted_.insert(jobs_.extract(job));
  ended_.push_back(job);
  if (ended_.size() > kMostEnded) ended_.pop_front();
}

void ListStore::forget_all_but(std::span<const uint64_t> jobs) {
  const std::lock_guard lock(mutex_);
  unwanted_.merge(jobs_);
  for (const uint64_t job : jobs) jobs_.insert(unwanted_.extract(job));
}

bool ListStore::has_ended(uint64_t job) {
  const std::lock_guard lock(mutex_);
  return std::ranges::count(ended_, job) > 0;
}

void ListStore::sweep() {
  std::unique_lock lock(mutex_);
  const std::set<uint64_t> jobs = std::exchange(unwanted_, {});
  lock.unlock();
  for (const uint64_t job : jobs) std::filesystem::remove_all(folder_of(job));
}

}  // namespace prefixsort
