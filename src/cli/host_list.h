#pragma once

#include <string>
#include <vector>

namespace prefixsort {

// The value of --hosts: a list with commas, or a file with a host on each line. Names come in lower case.
std::vector<std::string> read_hosts(const std::string& argument);

}  // namespace prefixsort
