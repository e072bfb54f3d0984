#pragma once

#include "base/file.h"

namespace prefixsort {

// A hidden folder beside `target` that takes its place in one rename, or else is removed. It is locked
// while in use, so the next draft for the same target can clear what a killed process left.
class DraftFolder {
 public:
  // The target must be absent or an empty folder, both now and when the draft is published.
  explicit DraftFolder(const Path& target);
  DraftFolder(const DraftFolder&) = delete;
  DraftFolder& operator=(const DraftFolder&) = delete;
  ~DraftFolder();

  const Path& path() const { return draft_.path(); }
  // The files in it must have been synced.
  void publish();

 private:
  Path target_;
  File draft_;
  bool published_ = false;
};

}  // namespace prefixsort
