// A file in a list:
//
//   Head | path | etag
//
// Lists carry no version: one lasts no longer than its job, and counts only if it has the job's fingerprint.
#include "input/listing/file_list.h"

#include <fcntl.h>

#include <algorithm>
#include <climits>
#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <utility>

#include "base/checksum.h"
#include "base/disk_call.h"
#include "base/error.h"
#include "base/varint.h"
#include "format/fixed_record.h"

namespace prefixsort {
namespace {

struct Head {
  uint64_t bytes, modified_ns, changed_ns, inode, device, position, place, ends, real_path;
  uint32_t path_bytes;
  uint16_t etag_bytes, is_arrival;
};

constexpr size_t kMaxRecordBytes = sizeof(Head) + PATH_MAX;  // a URL leaves room for its tag
constexpr size_t kReadBytes = size_t{8} << 10;
constexpr size_t kMaxRecentBytes = size_t{128} << 10;
constexpr size_t kMaxBatchBytes = size_t{2} << 20;

uint64_t to_ns(const timespec& time) {
  return (static_cast<uint64_t>(time.tv_sec) * 1'000'000'000) + static_cast<uint64_t>(time.tv_nsec);
}

// Some file systems make up the numbers of inodes, so a file's size and times must agree too.
auto inode_of(const ListedFile& file) {
  return std::tie(file.device, file.inode, file.bytes, file.modified_ns, file.changed_ns);
}

bool precedes_by_inode(const ListedFile& left, const ListedFile& right) {
  const auto order = inode_of(left) <=> inode_of(right);
  return order == 0 ? FileSort::by_path(left, right) : order < 0;
}

// Tells apart files that agree in `inode_of`, as two may if one mount pools several disks.
class SeenFiles {
 public:
  // False if it is another name of an earlier one: by its real path, a hard link or a second mount.
  bool add(const ListedFile& file) {
    constexpr uint64_t kEndBytes = 64 << 10;
    const DiskCall call(Storage::kInput);
    std::error_code gone;
    const Path real = std::filesystem::canonical(file.path, gone);
    struct statx status{};
    if (gone || ::statx(AT_FDCWD, real.c_str(), 0, STATX_NLINK | STATX_MNT_ID, &status) != 0) return true;
    if (!real_paths_.insert(real).second) return false;
    try {
      const File opened = File::open(real);
      const uint64_t size = std::min(kEndBytes, file.bytes);
      const uint64_t ends = checksum(opened.read_at(0, size) + opened.read_at(file.bytes - size, size));
      const auto [first, is_new] = mounts_by_ends_.try_emplace(ends, status.stx_mnt_id);
      const bool has_mount = (status.stx_mask & STATX_MNT_ID) != 0;
      return is_new || (status.stx_nlink == 1 && has_mount && first->second == status.stx_mnt_id);
    } catch (const Error&) {
      return true;  // whoever reads it will name the cause
    }
  }

 private:
  std::set<Path> real_paths_;
  std::map<uint64_t, uint64_t> mounts_by_ends_;
};

}  // namespace

ListedFile listed_file(std::string path, const struct stat& status) {
  return {.path = std::move(path),
          .bytes = static_cast<uint64_t>(status.st_size),
          .modified_ns = to_ns(status.st_mtim),
          .changed_ns = to_ns(status.st_ctim),
          .inode = status.st_ino,
          .device = status.st_dev};
}

uint64_t mount_depth(const ListedFile& folder, Storage storage) {
  const DiskCall call(storage);
  std::string path = folder.path;
  auto depth = static_cast<uint64_t>(std::ranges::count(path, '/'));
  for (struct stat status{}; depth > 1; --depth) {
    path.resize(path.rfind('/', path.size() - 2) + 1);
    if (::stat(path.c_str(), &status) != 0 || status.st_dev != folder.device) break;
  }
  return depth;
}

void FileList::append(const ListedFile& file) {
  const Head head{file.bytes,
                  file.modified_ns,
                  file.changed_ns,
                  file.inode,
                  file.device,
                  file.position,
                  file.place,
                  file.ends,
                  file.real_path,
                  static_cast<uint32_t>(file.path.size()),
                  static_cast<uint16_t>(file.etag.size()),
                  static_cast<uint16_t>(file.is_arrival)};
  recent_.append(bytes_of(head)).append(file.path);
  append_bytes(file.etag);
}

void FileList::append_bytes(std::string_view bytes) {
  recent_.append(bytes);
  if (recent_.size() < kMaxRecentBytes) return;
  if (!spilled_.is_open()) spilled_ = File::temporary(scratch_);
  spilled_.write_at(spilled_bytes_, recent_);
  spilled_bytes_ += recent_.size();
  recent_.clear();
}

std::string FileList::read_bytes(uint64_t position, size_t most_bytes) const {
  if (position >= spilled_bytes_)
    return recent_.substr(std::min(position, end()) - spilled_bytes_, most_bytes);
  const size_t size = std::min(most_bytes, spilled_bytes_ - position);
  return spilled_.read_at(position, size) + recent_.substr(0, most_bytes - size);
}

bool FileList::Reader::next() {
  while (buffer_.size() - used_bytes_ < kMaxRecordBytes && position_ < end_) {
    const std::string more = list_->read_bytes(position_, std::min(kReadBytes, end_ - position_));
    position_ += more.size();
    buffer_.erase(0, std::exchange(used_bytes_, 0)).append(more);
  }
  if (used_bytes_ == buffer_.size()) return false;
  ByteReader fields(std::string_view(buffer_).substr(used_bytes_));
  Head head{};
  fields.bytes(sizeof head).copy(reinterpret_cast<char*>(&head), sizeof head);
  file_.path = fields.bytes(head.path_bytes);
  file_.etag = fields.bytes(head.etag_bytes);
  std::tie(file_.bytes, file_.modified_ns, file_.changed_ns, file_.inode, file_.device, file_.position) =
      std::tie(head.bytes, head.modified_ns, head.changed_ns, head.inode, head.device, head.position);
  std::tie(file_.place, file_.ends, file_.real_path) = std::tie(head.place, head.ends, head.real_path);
  file_.is_arrival = head.is_arrival != 0;
  used_bytes_ = buffer_.size() - fields.rest().size();
  return true;
}

FileSorter::FileSorter(const Path& scratch)
    : by_inode_(scratch, precedes_by_inode), by_path_(scratch, FileSort::by_path) {}

void FileSorter::finish(const TakeFile& take) {
  ListedFile last;
  std::optional<SeenFiles> alike;
  by_inode_.finish([&](const ListedFile& file) {
    // An object has no inode.
    if (file.inode == 0 || inode_of(file) != inode_of(last))
      alike.reset();
    else if (!alike)
      alike.emplace().add(last);
    if (alike ? alike->add(file) : file.inode != 0 || file.path != last.path) by_path_.add(file);
    last = file;
  });
  std::string last_path;
  by_path_.finish([&](const ListedFile& file) {
    if (file.path != last_path) take(file);
    last_path = file.path;
  });
}

void FileSort::add(ListedFile file) {
  batch_bytes_ += sizeof file + file.path.size() + file.etag.size();
  batch_.push_back(std::move(file));
  if (batch_bytes_ >= kMaxBatchBytes) write_run();
}

void FileSort::write_run() {
  std::vector<const ListedFile*> order;
  order.reserve(batch_.size());
  for (const ListedFile& file : batch_) order.push_back(&file);
  std::ranges::sort(order, [&](const auto* left, const auto* right) { return precedes_(*left, *right); });
  const uint64_t begin = runs_.end();
  for (const ListedFile* file : order) runs_.append(*file);
  readers_.emplace_back(runs_, begin, runs_.end());
  batch_.clear();
  batch_bytes_ = 0;
}

void FileSort::finish(const TakeFile& take) {
  write_run();
  batch_.shrink_to_fit();
  std::vector<FileList::Reader*> heap;
  for (FileList::Reader& reader : readers_)
    if (reader.next()) heap.push_back(&reader);
  const auto later = [&](const auto* left, const auto* right) {
    return precedes_(right->file(), left->file());
  };
  std::ranges::make_heap(heap, later);
  while (!heap.empty()) {
    std::ranges::pop_heap(heap, later);
    take(heap.back()->file());
    if (heap.back()->next())
      std::ranges::push_heap(heap, later);
    else
      heap.pop_back();
  }
}

}  // namespace prefixsort
