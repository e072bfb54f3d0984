#pragma once

#include "client/append.h"
#include "http/routes.h"

namespace prefixsort {

// Appends the request's body. `convert` may rewrite each batch of its lines, or throw to add none at all.
Appended append_body(const ApiCall& call, AppendRequest request,
                     const std::function<LineBatches(LineBatches)>& convert = std::identity());

}  // namespace prefixsort
