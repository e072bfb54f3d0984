#include "catalog/reserve.h"

#include <fcntl.h>

#include <algorithm>

#include "base/error.h"

namespace prefixsort {

namespace fs = std::filesystem;

constexpr uint64_t kDiskShare = 16;

void Reserve::refill(uint64_t bytes, uint64_t spare_bytes) const {
  std::error_code error;
  const fs::space_info disk = fs::space(path_.parent_path(), error);
  if (error || disk.available <= spare_bytes) return;
  try {
    const File file = File::open_for_writing(path_);
    const uint64_t held_bytes = file.size();
    bytes = std::min({bytes, disk.capacity / kDiskShare, held_bytes + disk.available - spare_bytes});
    if (bytes > held_bytes) ::posix_fallocate(file.descriptor(), 0, static_cast<off_t>(bytes));
  } catch (const Error&) {
    // The next refill tries again.
  }
}

uint64_t Reserve::room(uint64_t bytes) const {
  constexpr uint64_t kLentBytes = 2 << 20;
  std::error_code error;
  const fs::space_info disk = fs::space(path_.parent_path(), error);
  if (error) return 0;
  const uint64_t held_bytes = fs::file_size(path_, error);
  const uint64_t all_bytes = disk.available + (error ? 0 : held_bytes);
  bytes = std::min(bytes, disk.capacity / kDiskShare);
  return all_bytes - std::min(all_bytes, bytes - std::min(kLentBytes, bytes / 2));
}

bool Reserve::release(uint64_t bytes) const {
  std::error_code error;
  const uint64_t held_bytes = fs::file_size(path_, error);
  if (error || held_bytes == 0) return false;
  fs::resize_file(path_, held_bytes - std::min(held_bytes, bytes), error);
  return !error;
}

// It is released in small steps, since whatever filled the disk would take the rest.
void Reserve::draw_for(const std::function<void()>& write) const {
  for (uint64_t step_bytes = 8 << 10;; step_bytes *= 2) {
    try {
      write();
      return;
    } catch (const Error& refusal) {
      if (refusal.fault() != Fault::kDisk || !release(step_bytes)) throw;
    }
  }
}

void rewrite_file(const Path& path, std::string_view bytes) {
  if (!fs::exists(path)) write_file(path, bytes);
  const Path spare = path.string() + ".spare";
  const Path old = path.string() + ".old";
  const File file = File::open_for_writing(spare);
  file.write_at(0, bytes);
  std::error_code error;
  fs::resize_file(spare, bytes.size(), error);
  if (!error) fs::remove(old, error);
  if (error) fail(Fault::kDisk, "cannot write {}: {}", path.string(), error.message());
  // The link only saves the old block. If it fails, or its renaming does, the next call makes a spare.
  fs::create_hard_link(path, old, error);
  publish_file(spare, path);
  fs::rename(old, spare, error);
}

}  // namespace prefixsort
