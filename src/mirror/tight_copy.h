#pragma once

#include <functional>

#include "format/key_file.h"

namespace prefixsort {

// Writes a key file with the same keys and records, in tight blocks. `check` is called often, and may throw.
void write_tight_copy(const KeyFile& original, const TextModel& model, File out,
                      const std::function<void()>& check);
// The same, but for the writer's `finish_tight`.
void add_tightened(const KeyFile& original, const TextModel& model, KeyFileWriter& copy,
                   const std::function<void()>& check);

// The tight copy's size over the original's, from a few blocks.
double estimate_tight_share(const KeyFile& original, const TextModel& model);

// Appends about `bytes` of text to train such a model on, from evenly spaced places.
void sample_segment(const KeyFile& segment, uint64_t bytes, std::string& sample);

}  // namespace prefixsort
