#pragma once

#include <ranges>

#include "format/key_model.h"
#include "gen/test_keys.h"
#include "strings/test_keys.h"

namespace prefixsort {

inline KeyCounts generated_keys(std::string_view kind, size_t bytes) {
  KeyCounts keys;
  for (const auto line : std::views::split(generated_lines(kind, bytes), '\n'))
    ++keys[std::string(line.begin(), line.end())];
  return keys;
}

inline std::shared_ptr<const KeyModel> model_of(const KeyCounts& keys, size_t max_bytes = 16 << 10) {
  KeySample sample;
  for (const Entry& entry : entries_of(keys)) sample.add(entry);
  return std::make_shared<const KeyModel>(KeyModel::train(sample, max_bytes));
}

}  // namespace prefixsort
