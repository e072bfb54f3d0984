#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace prefixsort {

using Json = nlohmann::ordered_json;

// Ends with LF. Bytes that are not UTF-8, as in a file's name, become U+FFFD. An indent of -1 gives one line.
inline std::string to_text(const Json& json, int indent = 2) {
  return json.dump(indent, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace prefixsort
