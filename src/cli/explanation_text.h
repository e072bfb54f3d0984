#pragma once

#include "client/json.h"

namespace prefixsort {

// For people. See client/explain/explanation.h.
std::string explanation_text(const Json& explanation);

}  // namespace prefixsort
