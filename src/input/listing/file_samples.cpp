#include "input/listing/file_samples.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "base/checksum.h"
#include "base/disk_call.h"
#include "base/error.h"
#include "format/fixed_record.h"
#include "input/file_status.h"
#include "s3/url.h"

namespace prefixsort {
namespace {

// They count as sorting bytes.
constexpr size_t kSamples = 256;
constexpr size_t kSuspectLinks = 128;
constexpr size_t kSuspectFolders = 64;
constexpr size_t kLooks = 32;

enum class Reach : uint8_t {
  kHost,
  kNetwork,  // each host gives it a device number of its own
  kUnknown,  // as through FUSE: it may be either, and each mount may make up the numbers of its inodes
};

Reach reach_of(const ListedFile& file) {
  constexpr uint32_t kLustre = 0x0bd00bd0;
  constexpr uint32_t kGpfs = 0x47504653;
  constexpr uint32_t kZfs = 0x2fc12fc1;
  constexpr std::array<uint32_t, 6> kNetworked = {NFS_SUPER_MAGIC,  CEPH_SUPER_MAGIC, CIFS_SUPER_MAGIC,
                                                  SMB2_SUPER_MAGIC, kLustre,          kGpfs};
  constexpr std::array<uint32_t, 8> kLocal = {
      EXT4_SUPER_MAGIC,      XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC,
      OVERLAYFS_SUPER_MAGIC, TMPFS_MAGIC,     SQUASHFS_MAGIC,    kZfs};
  if (is_s3_url(file.path)) return Reach::kNetwork;
  const DiskCall call(Storage::kInput);
  struct statfs system{};
  if (::statfs(file.path.c_str(), &system) != 0) return Reach::kUnknown;
  const auto type = static_cast<uint32_t>(system.f_type);
  if (std::ranges::count(kNetworked, type) > 0) return Reach::kNetwork;
  return std::ranges::count(kLocal, type) > 0 ? Reach::kHost : Reach::kUnknown;
}

uint64_t hash_with_state(uint64_t name, const ListedFile& file) {
  return checksum(bytes_of(std::array{name, file.bytes, file.modified_ns, file.changed_ns}));
}

// An object has neither an inode nor times.
uint64_t hash_by_inode(const ListedFile& file) {
  return hash_with_state(is_s3_url(file.path) ? checksum(file.etag, checksum(file.path)) : file.inode, file);
}

uint64_t hash_by_path(const ListedFile& file) {
  const DiskCall call(Storage::kInput);
  std::error_code gone;  // whoever reads it will name the cause
  return hash_with_state(checksum(std::filesystem::canonical(file.path, gone).native()), file);
}

// Hosts may each have a store of their own at one path, with files of equal sizes and times.
uint64_t with_first_bytes(uint64_t hash, const Listing& files, const ListedFile& file) {
  constexpr uint64_t kFirstBytes = 4096;
  return checksum(files.open({file}).file.read_at(0, std::min(kFirstBytes, file.bytes)), hash);
}

// A file that has changed since it was listed fails the sort that reads it, and may be no part of the job.
void unless_changed(const std::function<void()>& sample) {
  try {
    sample();
  } catch (const Error& error) {
    if (error.fault() != Fault::kBadInput) throw;
  }
}

bool is_link(const ListedFile& file) {
  if (is_s3_url(file.path)) return false;
  const DiskCall call(Storage::kInput);
  struct stat status{};
  return ::lstat(file.path.c_str(), &status) == 0 && (S_ISLNK(status.st_mode) || status.st_nlink > 1);
}

template <typename Sorted>
void keep_least(size_t count, Sorted& sorted, bool& has_all) {
  for (; sorted.size() > count; has_all = false) sorted.erase(std::prev(sorted.end()));
}

struct Device {
  Reach reach;
  uint64_t id;

  uint64_t place() const {
    if (reach == Reach::kHost) return id;
    return reach == Reach::kNetwork ? kAnyPlace : kPooledPlace;
  }
};

class Devices {
 public:
  const Device& operator()(const ListedFile& file) {
    const auto [entry, is_new] = devices_.try_emplace(file.device);
    if (is_new) entry->second = {reach_of(file), checksum(boot_id(), file.device)};
    return entry->second;
  }

 private:
  std::map<uint64_t, Device> devices_;
};

void add_suspects(const Listing& files, FileSamples& samples) {
  using Chosen = std::map<uint64_t, std::pair<ListedFile, uint64_t>>;  // with their places
  Chosen links;
  Chosen by_folder;
  Chosen pooled;
  bool ignored = true;
  for_each_hash(files, [&](const ListedFile& file, uint64_t place, uint64_t hash) {
    const uint64_t folder =
        checksum(std::string_view(file.path).substr(0, file.path.rfind('/')), file.device);
    if (place == kPooledPlace) {
      pooled.try_emplace(is_link(file) ? hash : folder, file, place);
      return keep_least(kLooks, pooled, ignored);
    }
    if (is_link(file))
      links.try_emplace(hash, file, place);
    else
      by_folder.try_emplace(folder, file, place);
    keep_least(kSuspectLinks, links, ignored);
    keep_least(kSuspectFolders, by_folder, ignored);
  });
  links.merge(by_folder);
  for (const auto& [file, place] : links | std::views::values)
    samples.suspects[place].insert(hash_by_inode(file));
  std::map<std::string, ListedFile> looked;
  for (const auto& [file, place] : pooled | std::views::values) looked.emplace(file.path, file);
  // One file says nothing of the others in its folder, if another pattern matches those.
  for (const ListedFile& file : files.oldest_by_pattern()) {
    if (reach_of(file) == Reach::kUnknown) looked.emplace(file.path, file);
  }
  for (const ListedFile& file : looked | std::views::values)
    unless_changed([&] { samples.looks.push_back(look_at(files, file)); });
}

}  // namespace

void for_each_hash(const Listing& files, const TakeHash& take) {
  Devices device_of;
  files.for_each([&](const ListedFile& file) {
    if (file.bytes > 0) take(file, device_of(file).place(), hash_by_inode(file));
  });
}

FileSamples take_samples(const Listing& files) {
  Devices device_of;
  FileSamples samples;
  std::map<uint64_t, ListedFile> by_path;
  std::map<uint64_t, ListedFile> by_inode;  // of those, for their hard links
  files.for_each([&](const ListedFile& file) {
    if (file.bytes == 0) return;
    const Device& device = device_of(file);
    const uint64_t hash = hash_by_inode(file);
    samples.inodes += checksum(bytes_of(hash), device.reach == Reach::kNetwork ? kAnyPlace : device.id);
    samples.hashes[device.place()].insert(hash);
    keep_least(kSamples, samples.hashes[device.place()], samples.has_all);
    if (device.reach != Reach::kUnknown) return;
    const uint64_t path_hash = hash_by_path(file);
    samples.inodes += path_hash;
    by_path.emplace(path_hash, file);
    keep_least(kSamples / 8, by_path, samples.has_all);
    by_inode.emplace(hash, file);
    keep_least(kSamples / 8, by_inode, samples.has_all);
  });
  keep_least(kSamples / 2, samples.hashes, samples.has_all);
  for (auto& [place, hashes] : samples.hashes)
    keep_least(kSamples / samples.hashes.size(), hashes, samples.has_all);
  for (const ListedFile& file : files.oldest_by_pattern()) {
    samples.hashes[device_of(file).place()].insert(hash_by_inode(file));
    if (device_of(file).reach == Reach::kUnknown) by_path.emplace(hash_by_path(file), file);
  }
  by_path.merge(by_inode);
  for (const auto& one : by_path)
    unless_changed([&] { samples.hashes[kAnyPlace].insert(with_first_bytes(one.first, files, one.second)); });
  add_suspects(files, samples);
  return samples;
}

}  // namespace prefixsort
