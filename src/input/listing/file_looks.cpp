#include "input/listing/file_looks.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/disk_call.h"

namespace prefixsort {
namespace {

// The zeros that `shown_ns` ends in may stand for any part of a second.
bool is_shown_as(uint64_t time_ns, uint64_t shown_ns) {
  uint64_t step_ns = 1;
  while (step_ns < 1'000'000'000 && shown_ns % (10 * step_ns) == 0) step_ns *= 10;
  return time_ns / step_ns == shown_ns / step_ns;
}

uint32_t hash_path(const std::string& path) { return static_cast<uint32_t>(checksum(path)); }

uint32_t hash_real_path(const ListedFile& file) {
  const DiskCall call(Storage::kInput);
  std::error_code gone;
  const Path real = std::filesystem::canonical(file.path, gone);
  return hash_path(gone ? file.path : real.native());
}

uint64_t hash_ends(const Listing& files, const ListedFile& file) {
  const uint64_t size = std::min<uint64_t>(4096, file.bytes);
  const InputPiece piece = files.open({file});
  return checksum(piece.file.read_at(0, size) + piece.file.read_at(file.bytes - size, size));
}

}  // namespace

FileLook look_at(const Listing& files, const ListedFile& file) {
  return {.bytes = file.bytes,
          .modified_ns = file.modified_ns,
          .changed_ns = file.changed_ns > file.modified_ns ? file.changed_ns : 0,
          .path = hash_path(file.path),
          .real_path = hash_real_path(file),
          .ends = hash_ends(files, file)};
}

bool has_look(const Listing& files, const ListedFile& file, const FileLook& look) {
  return file.bytes == look.bytes && is_shown_as(file.modified_ns, look.modified_ns) &&
         (look.changed_ns == 0 || is_shown_as(file.changed_ns, look.changed_ns)) &&
         (hash_path(file.path) == look.path || hash_real_path(file) == look.real_path) &&
         hash_ends(files, file) == look.ends;
}

}  // namespace prefixsort
