#pragma once

#include <string>

#include "base/file.h"

namespace prefixsort {

// Keeps a second process out of a data folder, for as long as the result is open, and one node from taking
// another's disk. Marks the folder of an earlier release, which then refuses it.
File claim_folder(const Path& folder, const std::string& node_name);

}  // namespace prefixsort
