#pragma once

#include "client/cluster_client.h"
#include "job/known_files.h"

namespace prefixsort {

struct NewFiles {
  std::vector<Path> paths;
  uint64_t bytes = 0;
  uint64_t base_job = 0;  // holds all the other files; 0 if there are none
  std::string secret;     // to digest the new ones with
};

// Leaves out the files that the table's current version was made from, if all of those are among `paths`.
// `pin` then keeps that version.
NewFiles find_new_files(ClusterClient& client, const pb::JobSpec& spec, const std::vector<Path>& paths,
                        size_t threads, std::optional<Pin>& pin);

}  // namespace prefixsort
