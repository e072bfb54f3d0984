#pragma once

#include <string>
#include <string_view>

#include "format/codec.h"

namespace prefixsort {

struct TightModel;

// Releases 0.4.0 to 0.7.0 stored a segment's second copy in *tight* blocks, whose keys a text model packs.
// The format is drawn in tight_block.cpp.

bool is_tight_block(std::string_view stored_block);
// The key that a block of a tight file starts with, from what it stores in that place. Throws kCorrupt.
std::string loosened_first_key(std::string_view stored_key, const TightModel& model);
// Appends the ordinary block that a tight one was made from, unpacked. Throws kCorrupt.
void append_loosened(std::string_view tight_block, const TightModel& model, std::string& out);

}  // namespace prefixsort
