#pragma once

#include "client/append.h"
#include "http/routes.h"

namespace prefixsort {

// Appends the request's body. `convert` may rewrite each batch of its lines, or throw to add none at all.
// `take_long_line` is as for a LineReader.
Appended append_body(const ApiCall& call, AppendRequest request,
                     const std::function<LineBatches(LineBatches)>& convert = std::identity(),
                     const std::function<void(std::string_view)>& take_long_line = nullptr);

}  // namespace prefixsort
