#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace prefixsort {

// A request's path and query, with percent escapes undone. Mistakes throw kUsage.
class Target {
 public:
  explicit Target(std::string_view text);

  // If the path fits a pattern such as "/v1/jobs/*/report", the steps that stand for its stars.
  std::optional<std::vector<std::string>> match(std::string_view pattern) const;

  // A misspelt parameter must not pass for an absent one.
  void allow_only(const std::vector<std::string_view>& names) const;
  std::optional<std::string> text(const std::string& name) const;
  bool flag(const std::string& name) const;

 private:
  std::vector<std::string> steps_;
  std::map<std::string, std::string> parameters_;
};

}  // namespace prefixsort
