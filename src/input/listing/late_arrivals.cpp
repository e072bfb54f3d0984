// A listing's members are XORs of its files' hashes. So the suspects that make up the difference between
// two listings are the solution of 2,048 linear equations over single bits.
#include "input/listing/late_arrivals.h"

#include <algorithm>
#include <array>
#include <bitset>
#include <map>
#include <optional>

#include "base/disk_call.h"
#include "input/file_status.h"
#include "s3/url.h"

namespace prefixsort {
namespace {

constexpr size_t kMostSuspects = 1200;  // with fewer unknowns than equations, a solution is seldom chance
constexpr size_t kMostNoted = 8192;
constexpr uint64_t kLongestTickNs = 10'000'000;

struct Suspect {
  std::set<Path> paths;
  bool is_file = false;
  uint64_t changed_ns = 0;
  Members members{};
};

void toggle(Members& members, const Members& others) {
  std::ranges::transform(members, others, members.begin(), std::bit_xor());
}

ListedFile status_of(const Path& path) {
  const DiskCall call(Storage::kInput);
  struct stat status{};
  return ::lstat(path.c_str(), &status) == 0 ? listed_file({}, status) : ListedFile();
}

// Whatever arrives gets a new time of change, and its folder a new time of modification.
std::optional<Suspect> nearest_suspect(const Path& file, uint64_t since_ns) {
  const auto may_be_new = [&](uint64_t time_ns) { return time_ns + longest_step_ns(time_ns) > since_ns; };
  for (Path step = file; step.has_relative_path(); step = step.parent_path()) {
    const ListedFile own = status_of(step);
    const Path folder = step.parent_path() / ".";  // and not a link to it
    if (may_be_new(own.changed_ns) && may_be_new(status_of(folder).modified_ns))
      return Suspect{{step}, step == file, own.changed_ns};
  }
  return std::nullopt;
}

// Folders come first, and then the newest. Those beyond the limit have all arrived late, or none has.
std::vector<Suspect> list_suspects(const Listing& files, uint64_t since_ns) {
  std::map<Path, Suspect> by_path;
  files.for_each([&](const ListedFile& file) {
    const auto suspect = is_s3_url(file.path) ? std::nullopt : nearest_suspect(file.path, since_ns);
    if (suspect && (by_path.size() < kMostNoted || by_path.contains(*suspect->paths.begin())))
      toggle_member(by_path.try_emplace(*suspect->paths.begin(), *suspect).first->second.members, file);
  });
  std::vector<Suspect> suspects;
  suspects.reserve(by_path.size());
  for (auto& [path, suspect] : by_path) suspects.push_back(std::move(suspect));
  std::ranges::sort(suspects, {}, [](const Suspect& one) { return std::pair(one.is_file, ~one.changed_ns); });
  std::array<Suspect, 2> others;  // folders, and files
  for (; suspects.size() > kMostSuspects - others.size(); suspects.pop_back()) {
    Suspect& lump = others.at(suspects.back().is_file ? 1 : 0);
    toggle(lump.members, suspects.back().members);
    lump.paths.merge(suspects.back().paths);
  }
  suspects.insert(suspects.end(), others.begin(), others.end());
  return suspects;
}

struct Combination {
  Members members{};
  std::bitset<kMostSuspects> suspects;
};

// Clears the highest bit of each row of the basis.
Combination reduce(Combination one, const std::vector<Combination>& basis) {
  for (const Combination& row : basis) {
    Members toggled = one.members;
    toggle(toggled, row.members);
    if (toggled < one.members) one = {toggled, one.suspects ^ row.suspects};
  }
  return one;
}

}  // namespace

std::set<Path> find_late_arrivals(const Listing& files, const Members& members, uint64_t began_ns) {
  const std::vector<Suspect> suspects = list_suspects(files, began_ns - kLongestTickNs);
  std::vector<Combination> basis;
  basis.reserve(suspects.size());
  for (size_t at = 0; at < suspects.size(); ++at)
    basis.push_back(reduce({suspects[at].members, std::bitset<kMostSuspects>().set(at)}, basis));
  Combination solution{files.members(), {}};
  toggle(solution.members, members);
  solution = reduce(solution, basis);
  std::set<Path> late;
  for (size_t at = 0; at < suspects.size() && solution.members == Members{}; ++at) {
    if (solution.suspects[at]) late.insert(suspects[at].paths.begin(), suspects[at].paths.end());
  }
  return late;
}

}  // namespace prefixsort
