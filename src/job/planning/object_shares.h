#pragma once

#include <string>

#include "job/job_files.h"

namespace prefixsort {

// Names an S3 object whose pieces, as these sources have read them, do not add up to the read of all of it
// that has matched its checksum. Empty if there is none.
std::string find_damaged_object(const JobFiles& files, const Ids& sources);

}  // namespace prefixsort
