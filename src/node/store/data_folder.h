#pragma once

#include <string>

#include "base/file.h"

namespace prefixsort {

// Throws if a later release has marked the folder. Call it before anything else there is read or written.
void refuse_later_folder(const Path& folder);

// Keeps a second process out of a data folder, for as long as the result is open, and one node from taking
// another's disk. Marks the folder of an earlier release, which then refuses it.
File claim_folder(const Path& folder, const std::string& node_name);

}  // namespace prefixsort
