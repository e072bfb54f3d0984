#pragma once

#include <optional>
#include <string>

namespace prefixsort {

// The keys from `from` up to, but without, `to`.
struct KeyBounds {
  std::string from;
  std::optional<std::string> to;

  bool is_empty() const { return to && *to <= from; }

  // Narrows the bounds to the keys that start with `prefix`.
  void keep_prefix(std::string prefix) {
    from = std::max(from, prefix);
    prefix.erase(prefix.find_last_not_of('\xff') + 1);
    if (prefix.empty()) return;
    prefix.back() = static_cast<char>(static_cast<unsigned char>(prefix.back()) + 1);
    if (!to || prefix < *to) to = std::move(prefix);
  }
};

}  // namespace prefixsort
