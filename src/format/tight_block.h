#pragma once

#include <string>
#include <string_view>

#include "format/codec.h"

namespace prefixsort {

// A *tight* block has its keys packed by a text model. It takes half the bytes of an ordinary block, and
// several times as long to read. The format is drawn in tight_block.cpp.

// Appends the tight form of an ordinary block, or the block as it is if that is no longer.
void append_tightened(std::string_view stored_block, const TextModel& model, std::string& out);

bool is_tight_block(std::string_view stored_block);
// The key that a block of a tight file starts with, from what it stores in that place. Throws kCorrupt.
std::string loosened_first_key(std::string_view stored_key, const TextModel& model);
// Appends the ordinary block that a tight one was made from, packed with `codec`. Throws kCorrupt.
void append_loosened(std::string_view tight_block, const TextModel& model, Codec codec, std::string& out);

// Appends up to `most_bytes` of what a model would be given for this ordinary block.
void append_model_sample(std::string_view stored_block, size_t most_bytes, std::string& sample);

}  // namespace prefixsort
