#pragma once

#include "base/file.h"

namespace prefixsort {

// Gives a draft the owner, group, mode and ACLs of the file or folder that it will replace. Where the group
// cannot be kept, it gives less, so that nobody gains access. Throws kDisk.
void copy_access(const Path& old, const File& draft);

}  // namespace prefixsort
