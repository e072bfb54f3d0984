#include "export/marks.h"

#include <fmt/format.h>

#include "base/disk_call.h"
#include "export/file_output.h"
#include "s3/client.h"

namespace prefixsort {
namespace {

namespace fs = std::filesystem;

// An NFS client remembers that a name is absent until it next checks the folder, as it does on opening it.
bool exists_now(const Path& path) {
  const DiskCall call(Storage::kOutput);
  if (fs::exists(path)) return true;
  if (!exists_now(path.parent_path())) return false;
  std::error_code unreadable;
  const fs::directory_iterator opened(path.parent_path(), unreadable);
  return fs::exists(path);
}

}  // namespace

std::string mark_name(uint64_t mark) { return fmt::format(".prefixsort-id-{:016x}", mark); }

void put_mark(const std::string& folder, uint64_t mark) {
  const std::string path = folder + mark_name(mark);
  if (is_s3_url(path)) return put_object(S3Url::parse(path), "");
  const DiskCall call(Storage::kOutput);
  make_folder(Path(path).parent_path());
  write_whole(create_file_output(folder, path), "");
}

bool has_mark(const std::string& folder, uint64_t mark) {
  const std::string path = folder + mark_name(mark);
  return is_s3_url(path) ? find_object(S3Url::parse(path)).has_value() : exists_now(path);
}

void remove_mark(const std::string& folder, uint64_t mark) {
  const std::string path = folder + mark_name(mark);
  if (is_s3_url(path)) return delete_object(S3Url::parse(path));
  const DiskCall call(Storage::kOutput);
  fs::remove(path);
}

bool has_folder(const std::string& folder) {
  if (!is_s3_url(folder)) return exists_now(folder);
  has_mark(folder, 0);
  return true;
}

}  // namespace prefixsort
