#pragma once

#include "exchange/key_list.h"
#include "job/job_files.h"

namespace prefixsort {

struct Tally {
  pb::Manifest manifest;
  pb::Report report;  // only the figures of the keys
};

// Adds up the winning attempts, one for each range in order. Throws unless their keys are exactly the
// input's, by count, bytes and digest.
Tally tally(const JobFiles& files, const Ids& winners, const KeyList& splitters);

}  // namespace prefixsort
