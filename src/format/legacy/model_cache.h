#pragma once

#include <functional>

#include "format/text_model.h"

namespace prefixsort {

// The model with this id, from the few that the process used last, or else loaded from what `read` returns.
// Many tight files share a model, and loading one takes as long as reading ten blocks. Thread-safe.
std::shared_ptr<const TextModel> cached_model(uint64_t id, const std::function<std::string()>& read);

}  // namespace prefixsort
