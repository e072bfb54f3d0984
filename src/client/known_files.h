#pragma once

#include "base/file.h"
#include "job/known_files.h"

namespace prefixsort {

struct NewFiles {
  std::vector<Path> paths;
  uint64_t bytes = 0;
  uint64_t base_job = 0;  // holds all the other files; 0 if there are none
};

// Leaves out the base's files, if all of those are among `paths`.
NewFiles find_new_files(const pb::BaseFiles& base, const std::vector<Path>& paths, size_t threads);

}  // namespace prefixsort
