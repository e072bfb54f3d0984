#pragma once

#include <sys/stat.h>

#include <functional>
#include <string>

#include "input/roots.h"

namespace prefixsort {

using GlobVisitor = std::function<void(const std::string& path, const struct stat& status)>;

// Visits the regular files that an absolute shell pattern matches, in no order and perhaps repeatedly.
// `**` spans any number of folders. Unlike glob(3), this holds no list of names and stays in the roots.
void for_each_match(const std::string& pattern, const Roots& roots, const GlobVisitor& visit);

}  // namespace prefixsort
