#include "input/tmpfs_contents.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>
#include <map>

#include "base/checksum.h"
#include "base/disk_call.h"

namespace prefixsort {

TmpfsContents read_tmpfs_contents(const Listing& all, const std::function<void()>& check) {
  constexpr uint64_t kStepBytes = 256 << 10;
  std::map<uint64_t, bool> is_tmpfs;  // by device
  TmpfsContents contents{all.select([&](const ListedFile& file) {
    const auto [device, is_new] = is_tmpfs.try_emplace(file.device);
    const DiskCall call(Storage::kInput);
    if (struct statfs system{}; is_new && ::statfs(file.path.c_str(), &system) == 0)
      device->second = system.f_type == TMPFS_MAGIC;
    return device->second;
  })};
  std::string bytes;
  contents.files.for_each([&](const ListedFile& file) {
    const InputPiece piece = all.open({file});
    for (uint64_t at = 0; at < file.bytes; at += bytes.size()) {
      check();
      bytes.resize(std::min(kStepBytes, file.bytes - at));
      piece.file.read_at(at, bytes.data(), bytes.size());
      contents.checksum = checksum(bytes, contents.checksum);
    }
  });
  return contents;
}

}  // namespace prefixsort
