#include "input/tmpfs_contents.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/checksum.h"
#include "base/disk_call.h"
#include "strings/entry.h"

namespace prefixsort {
namespace {

uint64_t stripe_bytes(const Listing& files, size_t stripes) { return (files.bytes() / stripes) + 1; }

uint64_t stripe_checksum(const Listing& files, uint64_t stripe, size_t stripes,
                         const std::function<void()>& check) {
  constexpr uint64_t kStepBytes = 256 << 10;
  const uint64_t width = stripe_bytes(files, stripes);
  uint64_t sum = 0;
  uint64_t passed_bytes = 0;
  std::string bytes;
  files.for_each([&](const ListedFile& file) {
    const uint64_t start = std::exchange(passed_bytes, passed_bytes + file.bytes);
    const uint64_t begin = std::clamp(stripe * width, start, passed_bytes) - start;
    const uint64_t end = std::clamp((stripe + 1) * width, start, passed_bytes) - start;
    if (begin == end) return;
    const InputFile opened = files.open_unwatched(file);
    for (uint64_t at = begin; at < end; at += bytes.size()) {
      check();
      bytes.resize(std::min(kStepBytes, end - at));
      opened.read_at(at, bytes.data(), bytes.size());
      sum = checksum(bytes, sum);
    }
  });
  return sum;
}

}  // namespace

Listing files_on_tmpfs(const Listing& all) {
  std::map<uint64_t, bool> is_tmpfs;  // by device
  return all.select([&](const ListedFile& file) {
    const auto [device, is_new] = is_tmpfs.try_emplace(file.device);
    const DiskCall call(Storage::kInput);
    if (struct statfs system{}; is_new && ::statfs(file.path.c_str(), &system) == 0)
      device->second = system.f_type == TMPFS_MAGIC;
    return device->second;
  });
}

std::vector<uint64_t> stripe_checksums(const Listing& on_tmpfs) {
  constexpr uint64_t kLeastStripeBytes = 4 << 20;
  constexpr uint64_t kMostStripes = 32;  // every node is sent them all, as sorting bytes
  std::vector<uint64_t> sums(
      std::min(kMostStripes, (on_tmpfs.bytes() + kLeastStripeBytes - 1) / kLeastStripeBytes));
  for (size_t stripe = 0; stripe < sums.size(); ++stripe)
    sums[stripe] = stripe_checksum(on_tmpfs, stripe, sums.size(), [] {});
  return sums;
}

bool stripes_match(const Listing& on_tmpfs, std::span<const uint64_t> checksums, const ListedPieces& read,
                   const std::function<void()>& check) {
  const uint64_t width = stripe_bytes(on_tmpfs, checksums.size());
  std::set<uint64_t> stripes;
  uint64_t passed_bytes = 0;
  std::optional<ListedPiece> piece = read();
  on_tmpfs.for_each([&](const ListedFile& file) {
    const uint64_t start = std::exchange(passed_bytes, passed_bytes + file.bytes);
    for (; piece && piece->file.position <= file.position; piece = read()) {
      if (piece->file.position < file.position) continue;
      // A reader looks at the byte before its piece, and finishes its last line or a compressed file.
      const bool takes_all =
          piece->end >= file.bytes ||
          (piece->begin == 0 && on_tmpfs.open_unwatched(piece->file).compression() != Compression::kNone);
      const uint64_t first = start + std::max<uint64_t>(piece->begin, 1) - 1;
      const uint64_t last =
          start + (takes_all ? file.bytes : std::min(file.bytes, piece->end + kMaxKeyBytes));
      for (uint64_t stripe = first / width; stripe <= last / width; ++stripe) stripes.insert(stripe);
    }
  });
  return std::ranges::all_of(stripes, [&](uint64_t stripe) {
    return stripe_checksum(on_tmpfs, stripe, checksums.size(), check) == checksums[stripe];
  });
}

}  // namespace prefixsort
