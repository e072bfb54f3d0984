#include "node/saved_counts.h"

#include <algorithm>
#include <charconv>
#include <numeric>

#include "base/checksum.h"
#include "base/log.h"
#include "base/varint.h"

namespace prefixsort {
namespace {

pb::Counts read_counts(const Path& path) {
  const std::string bytes = read_file(path);
  ByteReader reader(bytes);
  const uint64_t expected = reader.varint();
  const std::string_view body = reader.sized();
  if (checksum(body) != expected) fail(Fault::kCorrupt, "{} was not written whole", path.string());
  return parse<pb::Counts>(body);
}

uint64_t moved_bytes(const pb::NodeCounts& life) {
  return std::reduce(life.sent().begin(), life.sent().end()) +
         std::reduce(life.received().begin(), life.received().end());
}

}  // namespace

SavedCounts::SavedCounts(Path folder) : folder_(std::move(folder)) {
  std::error_code absent;
  for (const auto& entry : std::filesystem::directory_iterator(folder_, absent)) {
    const std::string name = entry.path().filename().string();
    uint64_t job = 0;
    std::from_chars(name.data(), name.data() + name.size(), job, 16);
    try {
      const pb::Counts counts = read_counts(entry.path());
      pb::Counts& kept = earlier_[job][counts.own().incarnation()];
      if (moved_bytes(counts.own()) >= moved_bytes(kept.own())) kept = counts;
    } catch (const Error& error) {
      log("counts_unreadable", "{}", error.what());
    }
  }
}

void SavedCounts::save(uint64_t job, const pb::Counts& counts) {
  const std::string body = counts.SerializeAsString();
  std::string bytes;
  append_varint(bytes, checksum(body));
  append_varint(bytes, body.size());
  bytes += body;

  unsigned& saves = saves_[job];
  if (saves == 0) {
    make_folder(folder_);
    remove_oldest();
  }
  const File file = File::open_for_writing(
      folder_ / fmt::format("{:x}-{:x}-{}", job, counts.own().incarnation(), saves % 2));
  file.write_at(0, bytes);
  file.sync();
  if (saves < 2) sync_folder(folder_);
  ++saves;
}

// Each job has room for two lives.
void SavedCounts::remove_oldest() const {
  std::error_code ignored;
  std::multimap<std::filesystem::file_time_type, Path> files;
  for (const auto& entry : std::filesystem::directory_iterator(folder_, ignored))
    files.emplace(entry.last_write_time(ignored), entry.path());
  for (; files.size() > 4 * kJobsKept; files.erase(files.begin()))
    std::filesystem::remove(files.begin()->second, ignored);
}

}  // namespace prefixsort
