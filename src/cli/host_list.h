#pragma once

#include <string>
#include <vector>

#include "cluster/layout.h"

namespace prefixsort {

// The value of --hosts: a list with commas, or a file with a host on each line. `rack=NAME` may follow a
// host.
std::vector<Host> read_hosts(const std::string& argument);

}  // namespace prefixsort
