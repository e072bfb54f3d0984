#include "node/disk_health.h"

#include "base/error.h"
#include "base/log.h"

namespace prefixsort {

void DiskHealth::probe() {
  const bool had_failed = has_failed();
  try {
    const File file = File::open(probed_file_);
    file.drop_cache();
    file.read_at(0, 1);
  } catch (const Error& error) {
    if (error.fault() == Fault::kFailed) throw;  // the process lacks descriptors or memory
    ++failed_looks_;
    if (has_failed() && !had_failed) {
      log("disk_failed", "{}; no file here counts as a copy. Mount the disk again, or replace it and restart",
          error.what());
    }
    return;
  }
  failed_looks_ = 0;
  if (had_failed) log("disk_back", "each file counts as a copy again once it has passed a check");
}

void DiskHealth::check() const {
  if (has_failed())
    fail(Fault::kDisk, "the disk of {} has failed or is not mounted", probed_file_.parent_path().string());
}

}  // namespace prefixsort
