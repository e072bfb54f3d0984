#include "protocol/names.h"

#include <fmt/ranges.h>
#include <algorithm>
#include <charconv>
#include <set>
#include <span>

#include "base/error.h"

namespace prefixsort {

void check_name(std::string_view what, const std::string& name) {
  constexpr size_t kMaxNameBytes = 200;
  const auto is_allowed = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '.' || letter == '_' || letter == '-';
  };
  if (name.empty() || name.size() > kMaxNameBytes || name[0] == '.' || name[0] == '-' ||
      !std::ranges::all_of(name, is_allowed)) {
    fail(Fault::kUsage,
         "'{}' cannot name a {}: use 1 to {} letters, digits, dots, underscores and dashes, and start with "
         "neither a dot nor a dash",
         name, what, kMaxNameBytes);
  }
}

VersionName VersionName::parse(const std::string& text) {
  const size_t mark = text.find('@');
  VersionName name{text.substr(0, mark)};
  check_name("table", name.table);
  if (mark == std::string::npos) return name;
  const auto [end, error] = std::from_chars(text.data() + mark + 1, text.data() + text.size(), name.number);
  if (error != std::errc() || end != text.data() + text.size() || name.number == 0)
    fail(Fault::kUsage, "'{}' names no version: write {}@N, where N counts from 1", text, name.table);
  return name;
}

std::vector<uint64_t> select_nodes(const std::vector<std::string>& names, std::string_view list) {
  std::set<uint64_t> chosen;
  std::set<uint64_t> left_out;
  while (!list.empty()) {
    std::string_view name = list.substr(0, list.find(','));
    list.remove_prefix(std::min(list.size(), name.size() + 1));
    const bool leaves_out = name.starts_with('^');
    if (leaves_out) name.remove_prefix(1);
    const auto found = std::ranges::find(names, name);
    if (found == names.end())
      fail(Fault::kUsage, "--nodes: there is no node '{}'; `prefixsort cluster status` lists them", name);
    (leaves_out ? left_out : chosen).insert(static_cast<uint64_t>(found - names.begin()));
  }
  std::vector<uint64_t> nodes;
  for (uint64_t node = 0; node < names.size(); ++node) {
    if ((chosen.empty() || chosen.contains(node)) && !left_out.contains(node)) nodes.push_back(node);
  }
  if (nodes.empty()) fail(Fault::kUsage, "--nodes leaves no node");
  return nodes;
}

std::vector<std::string> inputs_of(const pb::JobSpec& spec) {
  std::vector<std::string> inputs = {spec.input()};
  inputs.insert(inputs.end(), spec.more_inputs().begin(), spec.more_inputs().end());
  return inputs;
}

std::string describe_unmatched(const std::string& pattern, const std::vector<std::string>& nodes) {
  const size_t shown = std::min<size_t>(nodes.size(), 10);
  return fmt::format(
      "no file matches {} on {}{}; check the pattern and that the disks are mounted, or name the nodes that "
      "hold input with --nodes",
      pattern, fmt::join(std::span(nodes).first(shown), ", "),
      nodes.size() > shown ? fmt::format(" and {} more", nodes.size() - shown) : "");
}

}  // namespace prefixsort
