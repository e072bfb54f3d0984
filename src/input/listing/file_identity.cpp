// In the sorts here, a file's `position` is its node. In `repeats_`, its `place` is the earlier node.
#include "input/listing/file_identity.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "base/checksum.h"
#include "base/disk_call.h"
#include "base/error.h"
#include "input/file_status.h"
#include "s3/url.h"

namespace prefixsort {
namespace {

constexpr uint64_t kNetwork = 0;  // each host gives it a device number of its own
constexpr uint64_t kFuse = 1;     // or any other file system that may be either local or not

uint64_t place_of(const ListedFile& file) {
  constexpr uint32_t kZfs = 0x2fc12fc1;
  constexpr std::array<uint32_t, 8> kLocal = {
      EXT4_SUPER_MAGIC,      XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC,
      OVERLAYFS_SUPER_MAGIC, TMPFS_MAGIC,     SQUASHFS_MAGIC,    kZfs};
  if (is_s3_url(file.path)) return kNetwork;
  const DiskCall call(Storage::kInput);
  struct statfs system{};
  if (::statfs(file.path.c_str(), &system) != 0) return kFuse;
  const auto type = static_cast<uint32_t>(system.f_type);
  if (is_networked(type)) return kNetwork;
  return std::ranges::count(kLocal, type) > 0 ? checksum(boot_id(), file.device) : kFuse;
}

NodeId node_of(const ListedFile& file) { return static_cast<NodeId>(file.position); }

// An object has neither an inode nor times.
auto inode_key(const ListedFile& file) {
  return std::tuple(file.inode, file.bytes, file.modified_ns, file.changed_ns, std::string_view(file.etag),
                    is_s3_url(file.path) ? std::string_view(file.path) : std::string_view());
}
auto path_key(const ListedFile& file) { return std::tie(file.ends, file.bytes, file.path); }
auto real_path_key(const ListedFile& file) { return std::tie(file.ends, file.bytes, file.real_path); }
auto node_key(const ListedFile& file) { return std::tie(file.position, file.path, file.place); }

template <auto Key>
bool precedes(const ListedFile& left, const ListedFile& right) {
  return Key(left) < Key(right);
}

bool is_one_file(const ListedFile& one, const ListedFile& other) {
  if (one.place != kFuse && other.place != kFuse)
    return inode_key(one) == inode_key(other) &&
           (one.place == other.place || std::min(one.place, other.place) == kNetwork);
  return std::tie(one.ends, one.modified_ns, one.changed_ns) ==
             std::tie(other.ends, other.modified_ns, other.changed_ns) &&
         (one.inode == other.inode || (one.place == other.place && one.real_path == other.real_path));
}

// The zeros that `shown_ns` ends in may stand for any part of a second.
bool is_shown_as(uint64_t time_ns, uint64_t shown_ns) {
  return time_ns >= shown_ns && time_ns - shown_ns < longest_step_ns(shown_ns);
}

// For two with the same path and ends. A copy that no time gives away passes too.
bool may_be_view_of(const ListedFile& view, const ListedFile& file) {
  const bool may_be_made_up = view.changed_ns <= view.modified_ns;
  return view.place == kFuse && view.ends == file.ends && is_shown_as(file.modified_ns, view.modified_ns) &&
         (may_be_made_up || is_shown_as(file.changed_ns, view.changed_ns));
}

}  // namespace

ListedFile FileIdentifier::identify(ListedFile file) {
  const auto [place, is_new] = places_.try_emplace(file.device);
  if (is_new) place->second = place_of(file);
  file.place = place->second;
  if (!with_ends_ || file.bytes == 0 || is_s3_url(file.path)) return file;
  try {
    const DiskCall call(Storage::kInput);
    const uint64_t size = std::min<uint64_t>(4096, file.bytes);
    const InputFile opened = files_.open_unwatched(file);
    file.ends = checksum(opened.read_at(0, size) + opened.read_at(file.bytes - size, size));
    std::error_code gone;
    file.real_path = checksum(std::filesystem::canonical(file.path, gone).native());
  } catch (const Error& error) {
    if (error.fault() != Fault::kBadInput) throw;  // whoever reads it will name the cause
  }
  return file;
}

bool FileIdentifier::has_seen_fuse() const {
  return std::ranges::count(places_ | std::views::values, kFuse) > 0;
}

CommonFiles::CommonFiles(const Path& scratch)
    : by_inode_(scratch, precedes<inode_key>),
      by_path_(scratch, precedes<path_key>),
      by_real_path_(scratch, precedes<real_path_key>),
      repeats_(scratch, precedes<node_key>) {}

void CommonFiles::add(NodeId node, const Listing& identified) {
  identified.for_each([&](ListedFile file) {
    if (file.bytes == 0) return;
    file.position = node;
    old_files_[node] += file.is_arrival ? 0 : 1;
    if (file.ends != 0) {
      by_path_.add(file);
      by_real_path_.add(file);
    }
    by_inode_.add(std::move(file));
  });
}

void CommonFiles::compare(std::vector<ListedFile>& alike) {
  std::ranges::sort(alike, {}, node_of);
  for (const ListedFile& file : alike) {
    const std::span earlier(alike.begin(), std::ranges::lower_bound(alike, node_of(file), {}, node_of));
    const auto may_be_it = [&](const ListedFile& one) {
      return may_be_view_of(one, file) || may_be_view_of(file, one);
    };
    const auto is_it = [&](const ListedFile& one) { return is_one_file(one, file); };
    if (const auto first = std::ranges::find_if(earlier, is_it); first != earlier.end()) {
      repeats_.add({.path = file.path,
                    .position = file.position,
                    .place = node_of(*first),
                    .is_arrival = file.is_arrival});
    } else if (const auto like = std::ranges::find_if(earlier, may_be_it); like != earlier.end()) {
      result_.overlap = {node_of(*like), node_of(file), file.path};
    }
  }
  alike.clear();
}

CommonFiles::Result CommonFiles::finish() {
  for (FileSort* sort : {&by_inode_, &by_path_, &by_real_path_}) {
    std::vector<ListedFile> alike;
    sort->finish([&](const ListedFile& file) {
      if (!alike.empty() && sort->order()(alike.back(), file)) compare(alike);
      alike.push_back(file);
    });
    compare(alike);
  }
  // A node that shares any file reads none, so each of its old ones needs a node that does read.
  std::map<NodeId, Overlap> overlaps;
  ListedFile counted;
  repeats_.finish([&](const ListedFile& file) {
    const auto first = static_cast<NodeId>(file.place);
    overlaps.try_emplace(node_of(file), Overlap{first, node_of(file), file.path});
    const bool is_counted = file.position == counted.position && file.path == counted.path;
    if (is_counted || file.is_arrival || overlaps.contains(first)) return;
    --old_files_[node_of(file)];
    counted = file;
  });
  for (const auto& [node, overlap] : overlaps) {
    result_.needless.insert(node);
    if (old_files_[node] > 0 && !result_.overlap) result_.overlap = overlap;
  }
  return result_;
}

}  // namespace prefixsort
