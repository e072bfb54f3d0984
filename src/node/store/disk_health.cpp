#include "node/store/disk_health.h"

#include <unistd.h>

#include "base/disk_call.h"
#include "base/error.h"
#include "base/log.h"

namespace prefixsort {

void DiskHealth::probe() {
  const bool had_failed = has_failed();
  try {
    const DiskCall call(Storage::kOwn);
    // This fails and changes nothing, but first waits as any write does on a file system that is frozen.
    ::rmdir(probed_file_.c_str());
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

std::optional<pb::Hangs> own_hangs() {
  pb::Hangs hangs;
  hangs.set_disk(hang_watch().hangs(Storage::kOwn));
  hangs.set_input(hang_watch().hangs(Storage::kInput));
  hangs.set_listing(hang_watch().hangs(Storage::kListing));
  hangs.set_output(hang_watch().hangs(Storage::kOutput));
  return hangs.ByteSizeLong() == 0 ? std::nullopt : std::optional(hangs);
}

}  // namespace prefixsort
