#include "export/export_folder.h"

#include "base/error.h"
#include "export/zipnum.h"

namespace prefixsort {

ExportFolder::ExportFolder(const Path& dir, ExportFormat format, uint64_t parts)
    : format_(format), parts_(parts), draft_(dir) {}

std::unique_ptr<PartWriter> ExportFolder::open_part(uint64_t number) {
  invariant(number < parts_, "a part's number is below the count");
  {
    const std::lock_guard lock(mutex_);
    finished_.erase(number);
  }
  return std::make_unique<PartWriter>(draft_, format_, part_file_name(format_, number, parts_),
                                      [this, number] {
                                        const std::lock_guard lock(mutex_);
                                        finished_.insert(number);
                                      });
}

void ExportFolder::publish(const std::function<void()>& check) {
  const std::lock_guard lock(mutex_);
  if (finished_.size() != parts_)
    fail(Fault::kFailed, "only {} of {} parts were written, so nothing was exported", finished_.size(),
         parts_);
  if (format_ == ExportFormat::kZipNum) write_zipnum_index(draft_, parts_);
  draft_.publish(check);
}

}  // namespace prefixsort
