#pragma once

#include <fmt/format.h>

#include <string_view>

namespace prefixsort {

// Writes one JSON object on a line of standard error: time, event and message.
void write_log(std::string_view event, std::string_view message);

template <typename... Args>
void log(std::string_view event, fmt::format_string<Args...> format, Args&&... args) {
  write_log(event, fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace prefixsort
