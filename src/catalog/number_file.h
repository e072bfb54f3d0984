#pragma once

#include <charconv>
#include <optional>

#include "base/checksum.h"
#include "base/error.h"
#include "base/file.h"

namespace prefixsort {

// A file of one line:  "1 " | a number | " " | checksum of that number | LF
inline std::string number_file_text(uint64_t number) {
  return fmt::format("1 {} {:016x}\n", number, checksum(std::to_string(number)));
}

inline void write_number_file(const Path& path, uint64_t number, unsigned mode = 0600) {
  write_file(path, number_file_text(number), mode);
}

// 0 if the file is missing, and nothing if it is damaged.
inline std::optional<uint64_t> read_number_file(const Path& path) {
  if (!std::filesystem::exists(path)) return 0;
  const std::string text = read_file(path);
  uint64_t number = 0;
  std::from_chars(text.data() + std::min<size_t>(2, text.size()), text.data() + text.size(), number);
  return text == number_file_text(number) ? std::optional(number) : std::nullopt;
}

}  // namespace prefixsort
