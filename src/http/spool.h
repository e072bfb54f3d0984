#pragma once

#include "base/spool.h"

namespace prefixsort {

using ResponseSpool = Spool;

}  // namespace prefixsort
