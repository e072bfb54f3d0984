#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/records.pb.h"

namespace prefixsort {

// Throws kUsage unless this may name a table or a dataset.
void check_name(std::string_view what, const std::string& name);

// NAME for a table's current version, or NAME@NUMBER.
struct VersionName {
  std::string table;
  uint64_t number = 0;  // 0 for the current one

  static VersionName parse(const std::string& text);  // throws kUsage
};

// The positions in `names` that a list such as "n0,n3" selects, ascending. "^n3" leaves a node out, of all
// if the list selects none. An empty list selects all. Throws kUsage.
std::vector<uint64_t> select_nodes(const std::vector<std::string>& names, std::string_view list);

// The datasets or patterns of a job.
std::vector<std::string> inputs_of(const pb::JobSpec& spec);
// The error for nodes on which a pattern matches nothing.
std::string describe_unmatched(const std::string& pattern, const std::vector<std::string>& nodes);

}  // namespace prefixsort
