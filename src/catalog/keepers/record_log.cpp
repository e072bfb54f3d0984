// log    = "PSCATLG1" | the file's identity: u64 | frame...
// frame  = size: u32 | checksum of the size: u32 | checksum of the entry: u64 | keeper.Entry
//
// Numbers are little-endian. The size has a checksum of its own so that a flipped bit in it is not
// mistaken for an append that a power cut left unfinished. Of a catch-up's pages only the last has a stamp,
// so a log that ends with another is damaged.
#include "catalog/keepers/record_log.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>

#include "base/checksum.h"
#include "catalog/file_identity.h"
#include "catalog/keepers/quorum.h"
#include "format/fixed_record.h"

namespace prefixsort {
namespace {

constexpr std::string_view kMagic = "PSCATLG1";
constexpr uint64_t kHeadBytes = kMagic.size() + sizeof(uint64_t);

struct FrameHead {
  uint32_t size = 0;
  uint32_t size_check = 0;
  uint64_t entry_check = 0;
};

uint32_t check_of(uint32_t size) { return static_cast<uint32_t>(checksum(bytes_of(size))); }

std::string head_for(const File& file) { return std::string(kMagic).append(bytes_of(file_identity(file))); }

// Tells a power cut, which leaves whole sectors as zeros, from rot in a frame that was synced.
bool has_unwritten_sector(std::string_view bytes, uint64_t offset) {
  constexpr uint64_t kSectorBytes = 512;
  while (!bytes.empty()) {
    const std::string_view sector = bytes.substr(0, kSectorBytes - offset % kSectorBytes);
    if (sector.find_first_not_of('\0') == std::string_view::npos) return true;
    bytes.remove_prefix(sector.size());
    offset += sector.size();
  }
  return false;
}

// Space that the keeper's reserve releases is no use while root has filled the disk beyond what others may
// take. So the log holds the blocks of its next appends, if the disk has them.
void allocate_ahead(const File& file, uint64_t end) {
  constexpr off_t kAheadBytes = 1 << 20;
  ::fallocate(file.descriptor(), FALLOC_FL_KEEP_SIZE, static_cast<off_t>(end), kAheadBytes);
}

struct ScanEnd {
  uint64_t offset = 0;  // after the last good frame
  bool damaged = false;
};

ScanEnd scan(uint64_t total_bytes, const std::function<std::string(uint64_t, size_t)>& read,
             const std::function<void(keeper::Entry&)>& visit) {
  uint64_t offset = kHeadBytes;
  while (offset + sizeof(FrameHead) <= total_bytes) {
    FrameHead head;
    std::memcpy(&head, read(offset, sizeof head).data(), sizeof head);
    if (head.size_check != check_of(head.size)) return {offset, head.size != 0 || head.size_check != 0};
    const uint64_t end = offset + sizeof head + head.size;
    if (end > total_bytes) break;
    const std::string bytes = read(offset + sizeof head, head.size);
    keeper::Entry entry;
    if (checksum(bytes) != head.entry_check || !entry.ParseFromString(bytes))
      return {offset, end < total_bytes || !has_unwritten_sector(bytes, offset + sizeof head)};
    visit(entry);
    offset = end;
  }
  return {offset, false};
}

ScanEnd scan_file(const File& file, uint64_t total_bytes, const std::function<void(keeper::Entry&)>& visit) {
  return scan(total_bytes, [&](uint64_t offset, size_t size) { return file.read_at(offset, size); }, visit);
}

void apply(keeper::Entry& entry, RecordMap& records, const RecordLog::Wanted& wanted) {
  for (keeper::Change& change : *entry.mutable_changes()) {
    if (change.value().empty()) {
      records.erase(change.key());
    } else if (wanted(change.key())) {
      records[change.key()] = std::move(*change.mutable_value());
    }
  }
}

}  // namespace

bool RecordLog::is_original(const Path& path) {
  if (!exists(path)) return false;
  const File file = File::open(path);
  return file.size() >= kHeadBytes && file.read_at(0, kHeadBytes) == head_for(file);
}

RecordLog RecordLog::create(const Path& path) {
  RecordLog log;
  log.file_ = File::create(path);
  log.file_.write_at(0, head_for(log.file_));
  log.size_bytes_ = kHeadBytes;
  return log;
}

RecordLog RecordLog::open(const Path& path) {
  const uint64_t total_bytes = File::open(path).size();
  RecordLog log;
  log.file_ = File::open_for_writing(path);
  bool lacks_pages = false;
  const ScanEnd end = scan_file(log.file_, total_bytes, [&](keeper::Entry& entry) {
    log.note(entry);
    lacks_pages = !entry.has_stamp();
  });
  log.size_bytes_ = std::min(end.offset, total_bytes);
  log.damaged_ = end.damaged || lacks_pages;
  log.intact_ = !log.damaged_ && log.read(0, kHeadBytes) == head_for(log.file_);
  if (log.intact_ && end.offset < total_bytes &&
      ::ftruncate(log.file_.descriptor(), static_cast<off_t>(end.offset)) != 0)
    fail(Fault::kDisk, "cannot shorten {}: {}", path.string(), describe_errno(errno));
  allocate_ahead(log.file_, log.size_bytes_);
  // An earlier process may have died between an append and its sync.
  log.sync();
  return log;
}

RecordMap RecordLog::replay(std::string_view bytes, Stamp expected) {
  RecordMap records;
  Stamp last;
  const auto read = [&](uint64_t offset, size_t size) { return std::string(bytes.substr(offset, size)); };
  scan(bytes.size(), read, [&](keeper::Entry& entry) {
    last = to_stamp(entry.stamp());
    apply(entry, records, [](std::string_view) { return true; });
  });
  if (last != expected) fail(Fault::kCorrupt, "a keeper's records are damaged");
  return records;
}

void RecordLog::check() const {
  const File file = File::open(file_.path());
  file.drop_cache();  // or rot on the disk would show only after a reboot
  if (file.read_at(0, kHeadBytes) != head_for(file) ||
      scan_file(file, size_bytes_, [](keeper::Entry&) {}).offset != size_bytes_)
    fail(Fault::kCorrupt, "{} is damaged", file.path().string());
}

void RecordLog::append(const keeper::Entry& entry) {
  const std::string bytes = entry.SerializeAsString();
  const auto size = static_cast<uint32_t>(bytes.size());
  file_.write_at(size_bytes_, bytes_of(FrameHead{size, check_of(size), checksum(bytes)}));
  file_.write_at(size_bytes_ + sizeof(FrameHead), bytes);
  size_bytes_ += sizeof(FrameHead) + size;
  allocate_ahead(file_, size_bytes_);
  note(entry);
}

void RecordLog::note(const keeper::Entry& entry) {
  stamp_ = to_stamp(entry.stamp());
  for (const keeper::Change& change : entry.changes()) {
    if (change.key() == kConfigKey) config_ = change.value();
    if (change.key() == kLogHeadKey) log_head_ = change.value();
  }
  for (const keeper::Progress& one : entry.progress())
    progress_[one.keeper()] = std::max(progress_[one.keeper()], to_stamp(one));
}

std::string RecordLog::read(uint64_t offset, size_t most_bytes) const {
  return file_.read_at(offset, std::min<uint64_t>(most_bytes, size_bytes_ - std::min(offset, size_bytes_)));
}

void RecordLog::for_each_entry(const std::function<void(keeper::Entry&)>& visit) const {
  if (scan_file(file_, size_bytes_, visit).offset != size_bytes_)
    fail(Fault::kCorrupt, "{} is damaged", file_.path().string());
}

RecordMap RecordLog::records(const Wanted& wanted) const {
  RecordMap records;
  for_each_entry([&](keeper::Entry& entry) { apply(entry, records, wanted); });
  return records;
}

void RecordLog::copy_live_records(RecordLog& out, const Wanted& wanted) const {
  std::map<std::string, Stamp> last_change;
  for_each_entry([&](keeper::Entry& entry) {
    for (const keeper::Change& change : entry.changes())
      if (wanted(change.key())) last_change[change.key()] = to_stamp(entry.stamp());
  });
  for_each_entry([&](keeper::Entry& entry) {
    const Stamp stamp = to_stamp(entry.stamp());
    keeper::Entry live;
    if (entry.has_stamp()) set_stamp(live.mutable_stamp(), stamp);
    for (keeper::Change& change : *entry.mutable_changes())
      if (!change.value().empty() && wanted(change.key()) && last_change[change.key()] == stamp)
        *live.add_changes() = std::move(change);
    if (stamp == stamp_)
      for (const auto& [keeper, synced] : progress_) add_progress(&live, keeper, synced);
    if (live.changes_size() > 0 || stamp == stamp_) out.append(live);
  });
}

}  // namespace prefixsort
