#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <vector>

namespace prefixsort {

// Data, for standard output. Throws if it cannot be written.
void write_to_output(std::string_view bytes);

// Control characters other than LF become '?', so that a file's name cannot steer the terminal.
std::string printable(std::string text);

// A line of standard error.
void write_message(const std::string& line);
template <typename... Args>
void tell(fmt::format_string<Args...> format, Args&&... args) {
  write_message(fmt::format(format, std::forward<Args>(args)...));
}

std::string format_count(uint64_t count);                             // "1,234,567"
std::string format_count(uint64_t count, std::string_view singular);  // "1 key", "2,000 keys"
std::string format_time(int64_t unix_ms);                             // local: "2025-01-31 14:05:09"

// Lines of aligned columns. `alignment` has a '<' or a '>' for each column.
std::string format_columns(std::string_view alignment, const std::vector<std::vector<std::string>>& rows);

}  // namespace prefixsort
