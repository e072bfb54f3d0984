#include "input/probes.h"

#include <fcntl.h>

#include "base/checksum.h"
#include "base/disk_call.h"

namespace prefixsort {

bool probe_lines(const Listing& files, const ListedPieces& pieces, uint64_t step_bytes,
                 const std::function<bool(std::string_view lines)>& take) {
  uint64_t probes = 0;
  // Steps vary, or input with a period could hide from them.
  const auto luck = [&] { return checksum({}, files.fingerprint() + probes++) % step_bytes; };
  uint64_t at = luck();
  uint64_t blanks = 0;
  while (const std::optional<ListedPiece> piece = pieces()) {
    if (is_s3_url(piece->file.path)) return false;
    const uint64_t size = piece->file.bytes;
    std::vector<uint64_t> places;
    for (at += piece->begin; at < std::min(piece->end, size); at += 1 + (step_bytes / 2) + luck())
      places.push_back(std::min(at, size - std::min(size, kProbeBytes)));
    at -= std::min(piece->end, size);
    if (places.empty()) continue;
    const InputFile file = files.open(*piece).file;
    if (file.compression() != Compression::kNone) return false;
    for (const uint64_t place : places) {
      const DiskCall call(Storage::kInput);
      ::posix_fadvise(file.descriptor(), static_cast<off_t>(place), kProbeBytes, POSIX_FADV_WILLNEED);
    }
    for (const uint64_t place : places) {
      std::string lines = file.read_at(place, std::min(size, kProbeBytes));
      lines.resize(lines.rfind('\n') + 1);
      if (place > 0) lines.erase(0, lines.find('\n') + 1);
      blanks += lines.empty() ? 1 : 0;
      if (!take(lines)) return false;
    }
  }
  return blanks <= probes / 64;
}

}  // namespace prefixsort
