#include "input/file_samples.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>

#include "base/checksum.h"
#include "format/fixed_record.h"
#include "input/file_status.h"

namespace prefixsort {
namespace {

constexpr size_t kSamples = 16;

// Each host gives a network file system a device number of its own.
uint64_t place_of(const ListedFile& file) {
  constexpr uint32_t kLustre = 0x0bd00bd0;
  constexpr uint32_t kGpfs = 0x47504653;
  constexpr std::array<uint32_t, 6> kNetworked = {NFS_SUPER_MAGIC,  CEPH_SUPER_MAGIC, CIFS_SUPER_MAGIC,
                                                  SMB2_SUPER_MAGIC, kLustre,          kGpfs};
  struct statfs system{};
  if (::statfs(file.path.c_str(), &system) == 0 &&
      std::ranges::count(kNetworked, static_cast<uint32_t>(system.f_type)) > 0)
    return 0;
  return checksum(boot_id(), file.device);
}

}  // namespace

void FileSamples::add(size_t pattern, const ListedFile& file) {
  if (file.bytes == 0) return;
  const auto [place, is_new] = places_.try_emplace(file.device);
  if (is_new) place->second = place_of(file);
  const uint64_t hash = checksum(
      bytes_of(std::array{place->second, file.inode, file.bytes, file.modified_ns, file.changed_ns}));
  uint64_t& least = least_by_pattern_.try_emplace(pattern, hash).first->second;
  least = std::min(least, hash);
  if (least_.size() == kSamples && hash >= *least_.rbegin()) return;
  least_.insert(hash);
  if (least_.size() > kSamples) least_.erase(*least_.rbegin());
}

std::set<uint64_t> FileSamples::hashes() const {
  std::set<uint64_t> all = least_;
  for (const auto& [pattern, hash] : least_by_pattern_) all.insert(hash);
  return all;
}

}  // namespace prefixsort
