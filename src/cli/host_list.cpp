#include "cli/host_list.h"

#include <algorithm>
#include <sstream>

#include "base/error.h"
#include "base/file.h"
#include "catalog/config/host_port.h"
#include "cli/terminal.h"
#include "input/typed_list.h"

namespace prefixsort {
namespace {

std::vector<Host> hosts_in(std::string text, const std::string& place) {
  constexpr std::string_view kRack = "rack=";
  std::ranges::replace(text, ',', ' ');
  std::istringstream words(text);
  std::vector<Host> hosts;
  for (std::string word; words >> word;) {
    if (word.find('=') == std::string::npos) {
      hosts.push_back({word});
      continue;
    }
    if (!word.starts_with(kRack) || word == kRack || hosts.empty() || !hosts.back().rack.empty())
      fail(Fault::kUsage, "{}: '{}' is out of place: write HOST rack=NAME", place, printable(word));
    hosts.back().rack = word.substr(kRack.size());
  }
  return hosts;
}

bool is_address(const std::string& host) { return HostPort{host}.is_number(); }

std::vector<Host> read_host_file(const std::string& path) {
  std::vector<Host> hosts;
  for_each_typed_line(File::open(path), [&](std::string_view text, uint64_t number) {
    const std::string line(text.substr(0, text.find('#')));
    const std::vector<Host> some = hosts_in(line, fmt::format("{}, line {}", path, number));
    // As in /etc/hosts, these would be one machine, and so no second copy of each other.
    if (some.size() > 1 && line.find(',') == std::string::npos &&
        is_address(some[0].name) != is_address(some[1].name)) {
      fail(Fault::kUsage,
           "{}, line {}: '{}' and '{}' may be one host: keep one, or put each on a line of its own", path,
           number, printable(some[0].name), printable(some[1].name));
    }
    hosts.insert(hosts.end(), some.begin(), some.end());
  });
  if (hosts.empty()) fail(Fault::kUsage, "{} names no hosts: write one on each line", path);
  return hosts;
}

}  // namespace

std::vector<Host> read_hosts(const std::string& argument) {
  try {
    if (argument.find(',') == std::string::npos && std::filesystem::exists(argument))
      return read_host_file(argument);
  } catch (const Error& error) {
    fail(error.fault() == Fault::kBadInput ? Fault::kUsage : error.fault(), "{}", error.what());
  }
  std::vector<Host> hosts = hosts_in(argument, "--hosts");
  if (hosts.size() == 1) {
    fail(Fault::kUsage,
         "--hosts: there is no file '{}', and a cluster needs at least three machines: name a file, or hosts "
         "with commas between",
         argument);
  }
  return hosts;
}

}  // namespace prefixsort
