#include "node/saved_counts.h"

#include <algorithm>
#include <charconv>
#include <numeric>

#include "base/checksum.h"
#include "base/log.h"
#include "base/varint.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

pb::Counts read_counts(const Path& path, uint64_t& job) {
  const std::string bytes = read_file(path);
  ByteReader reader(bytes);
  const uint64_t expected = reader.varint();
  const std::string_view body = reader.sized();
  if (checksum(body) == expected) return parse<pb::Counts>(body);
  job = reader.varint();
  if (checksum(body, job) != expected) fail(Fault::kCorrupt, "{} was not written whole", path.string());
  return parse<pb::Counts>(body);
}

uint64_t moved_bytes(const pb::NodeCounts& life) {
  return std::reduce(life.sent().begin(), life.sent().end()) +
         std::reduce(life.received().begin(), life.received().end());
}

}  // namespace

SavedCounts::SavedCounts(Path folder) : folder_(std::move(folder)) {
  std::error_code absent;
  std::multimap<std::filesystem::file_time_type, Path> by_age;
  for (const auto& entry : std::filesystem::directory_iterator(folder_, absent)) {
    by_age.emplace(entry.last_write_time(absent), entry.path());
    const std::string name = entry.path().filename().string();
    uint64_t job = 0;
    std::from_chars(name.data(), name.data() + name.size(), job, 16);
    try {
      const pb::Counts counts = read_counts(entry.path(), job);
      pb::Counts& kept = earlier_[job][counts.own().incarnation()];
      if (moved_bytes(counts.own()) >= moved_bytes(kept.own())) kept = counts;
    } catch (const Error& error) {
      log("counts_unreadable", "{}", error.what());
    }
  }
  for (const auto& [time, path] : by_age) slots_.push_back({path});
}

std::list<SavedCounts::Slot>::iterator SavedCounts::slot_for(uint64_t job,
                                                             const std::function<bool(uint64_t)>& is_open) {
  if (std::ranges::count(slots_, job, &Slot::job) == 2) return std::ranges::find(slots_, job, &Slot::job);
  // Each job has room for two lives.
  for (size_t number = slots_.size(); slots_.size() < 4 * kJobsKept; ++number) {
    const Path path = folder_ / std::to_string(number);
    if (std::ranges::count(slots_, path, &Slot::path) == 0) return slots_.insert(slots_.begin(), {path});
  }
  const auto is_free = [&](const Slot& slot) { return slot.job != job && !(is_open && is_open(slot.job)); };
  const auto found = std::ranges::find_if(slots_, is_free);
  return found != slots_.end() ? found : std::next(slots_.begin(), slots_.front().job == job ? 1 : 0);
}

void SavedCounts::save(uint64_t job, const pb::Counts& counts, const std::function<bool(uint64_t)>& is_open) {
  const std::string body = counts.SerializeAsString();
  std::string bytes;
  append_varint(bytes, checksum(body, job));
  append_varint(bytes, body.size());
  append_varint(bytes += body, job);

  const auto slot = slot_for(job, is_open);
  slot->job = job;
  make_folder(folder_);
  const File file = File::open_for_writing(slot->path);
  slot->has_durable_name &= file.size() > 0;
  file.write_at(0, bytes);
  file.sync();
  if (!slot->has_durable_name) sync_folder(folder_);
  slot->has_durable_name = true;
  slots_.splice(slots_.end(), slots_, slot);
}

}  // namespace prefixsort
