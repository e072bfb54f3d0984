#pragma once

#include <functional>
#include <memory>

#include "base/file.h"
#include "format/medium.h"

namespace prefixsort {

// Whether writing to this file is quicker if its blocks have been allocated beforehand, many at a time.
bool gains_from_preallocation(int descriptor);

// As `medium_of`, for a new file, whose blocks it allocates a little ahead where that gains.
std::unique_ptr<Medium> preallocating_medium(File file, std::function<bool()> bytes_are_cheap);

}  // namespace prefixsort
