#pragma once

#include "http/routes.h"

namespace prefixsort {

// Removes the captures that the request's body names, and returns how many there were.
uint64_t delete_captures(const ApiCall& call);

}  // namespace prefixsort
