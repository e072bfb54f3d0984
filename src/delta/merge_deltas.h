#pragma once

#include "format/key_file.h"

namespace prefixsort {

// Writes one delta that does what these do in turn, without reading what they rest on. They come lowest
// first, and each must have full edits (edits.h). `check` is called often, and may throw to stop.
void merge_deltas(std::span<const KeyFile* const> deltas, File out, std::shared_ptr<const KeyModel> model,
                  const std::function<void()>& check);

}  // namespace prefixsort
