#pragma once

#include "input/line_reader.h"
#include "job/planning/known_files.h"

namespace prefixsort {

struct NewFiles {
  std::vector<FixedFile> files;
  uint64_t bytes = 0;
  std::vector<FixedFile> known;
  uint64_t base_job = 0;  // holds all the other files; 0 if there are none
};

// Leaves out the base's files, if all of those are among `files`.
NewFiles find_new_files(const pb::BaseFiles& base, const std::vector<FixedFile>& files, size_t threads);

}  // namespace prefixsort
