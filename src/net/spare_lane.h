#pragma once

#include "net/network.h"

namespace prefixsort {

// For small calls that may arrive twice and must not be late. They take the control lane. While that leaves
// them unanswered, they also go straight to the peer on a spare connection, which is replaced rather than
// left to TCP's backoff. So neither a dead relay nor a cut that has healed holds them up. The first answer
// counts.
constexpr Lane kSpareLane{2};

}  // namespace prefixsort
