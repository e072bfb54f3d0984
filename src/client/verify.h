#pragma once

#include "client/cluster_client.h"

namespace prefixsort {

struct Verdict {
  pb::TableSummary table;
  uint64_t other_versions = 0;
  uint64_t good_copies = 0;           // of ranges
  uint64_t good_spread_files = 0;     // runs and recovery files
  std::vector<std::string> damage;    // the table, or a copy of it, is not what was committed
  std::vector<std::string> unread;    // ranges of which no copy could be read, which proves no damage
  std::vector<std::string> warnings;  // copies that are missing or could not be reached
};

// Reads every copy of every kept version, or of the one that the name has. Nodes drop the files that they
// find damaged, which then get rebuilt. `progress` gets the bytes checked and their total, from several
// threads.
Verdict verify_table(ClusterClient& client, const std::string& name,
                     const std::function<void(uint64_t, uint64_t)>& progress);

}  // namespace prefixsort
