#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <set>

#include "base/file.h"
#include "export/draft_folder.h"
#include "export/export_format.h"
#include "export/part_writer.h"

namespace prefixsort {

// A folder of numbered files that appears whole at `publish`, or not at all.
class ExportFolder {
 public:
  // `dir` must be absent or an empty folder.
  ExportFolder(const Path& dir, ExportFormat format, uint64_t parts);

  // Thread-safe. Opening a part again starts it over. The writer must not outlive the folder.
  std::unique_ptr<PartWriter> open_part(uint64_t number);
  // Throws unless every part has been finished, the empty ones too.
  // `check` is called just before it appears, and may throw.
  void publish(const std::function<void()>& check = [] {});

 private:
  ExportFormat format_;
  uint64_t parts_;
  DraftFolder draft_;
  std::mutex mutex_;
  std::set<uint64_t> finished_;
};

}  // namespace prefixsort
