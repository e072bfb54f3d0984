#pragma once

#include <string>

#include "job/job_files.h"

namespace prefixsort {

// Names an S3 object whose pieces, as these sources have read them, do not add up to the read of all of it
// that has matched its checksum. Empty if there is none. This check spares a first sort the second read of
// its ranges. If it fails, they are sorted anew with that read, which tells damage that passes from damage
// that lasts. With local input each node numbers its own files, and a file on tmpfs may be named too.
std::string find_damaged_object(const JobFiles& files, const Ids& sources, bool is_local);

}  // namespace prefixsort
