#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace prefixsort {

// Throws kUsage, naming `what`, unless the text is a whole number.
uint64_t parse_number(std::string_view what, std::string_view text);

// Works on a target that does not parse, too.
bool has_parameter(std::string_view target, std::string_view name);

// A request's path and query, with percent escapes undone. Mistakes throw kUsage.
// Every connection may have one, token or not, so it keeps no list of parameters. The text must outlive it.
class Target {
 public:
  explicit Target(std::string_view text);

  // If the path fits a pattern such as "/v1/jobs/*/report", the steps that stand for its stars.
  std::optional<std::vector<std::string>> match(std::string_view pattern) const;

  // A misspelt parameter must not pass for an absent one.
  void allow_only(const std::vector<std::string_view>& names) const;
  // Throws if it is given twice.
  std::optional<std::string> text(const std::string& name) const;
  std::vector<std::string> texts(const std::string& name) const;
  std::optional<uint64_t> number(const std::string& name) const;
  bool flag(const std::string& name) const;

 private:
  // Gives `take` each name, and its value with its escapes.
  void visit(const std::function<void(const std::string&, std::string_view)>& take) const;
  std::string value_of(std::string_view escaped) const;

  std::vector<std::string> steps_;
  std::string_view query_;
  std::string_view alt_url_;  // the part of the query that is this parameter, if any
};

}  // namespace prefixsort
