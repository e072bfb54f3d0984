// Models three ways to weigh samples, and prints how uneven each leaves the ranges: the largest over the
// mean, in front-coded bytes (what crosses the network) and in the input's own bytes.
//
//   sampling_rivals FILE ORIGINS RANGES

#include <fmt/format.h>

#include <numeric>

#include "dealt_keys.h"

namespace prefixsort {
namespace {

using Weigh = uint64_t (*)(const Entry&);
uint64_t strings(const Entry& entry) { return entry.count; }
uint64_t characters(const Entry& entry) { return entry.count * (entry.key.size() + 1); }
uint64_t front_coded(const Entry& entry) { return entry.key.size() - entry.lcp + 2; }

std::vector<std::string_view> choose(const DealtKeys& keys, Weigh weigh, size_t ranges) {
  constexpr uint64_t kSamplesPerRange = 48;
  uint64_t total = 0;
  for (const SortedKeys& origin : keys.origins) {
    for (const Entry& entry : origin) total += weigh(entry);
  }
  const uint64_t stride = std::max<uint64_t>(1, total / (kSamplesPerRange * ranges));
  std::mt19937_64 random(2);
  std::vector<std::string_view> sample;
  for (const SortedKeys& origin : keys.origins) {
    uint64_t passed = random() % stride;
    for (const Entry& entry : origin) {
      for (passed += weigh(entry); passed >= stride; passed -= stride) sample.push_back(entry.key);
    }
  }
  std::ranges::sort(sample);
  std::vector<std::string_view> splitters;
  for (size_t range = 1; range < ranges; ++range)
    splitters.push_back(sample.at(range * sample.size() / ranges));
  return splitters;
}

double unevenness(const DealtKeys& keys, const std::vector<std::string_view>& splitters, Weigh weigh) {
  std::vector<double> loads(splitters.size() + 1);
  for (const SortedKeys& origin : keys.origins) {
    size_t range = 0;
    for (const Entry& entry : origin) {
      while (range < splitters.size() && entry.key >= splitters[range]) ++range;
      loads[range] += static_cast<double>(weigh(entry));
    }
  }
  return std::ranges::max(loads) * static_cast<double>(loads.size()) /
         std::reduce(loads.begin(), loads.end());
}

}  // namespace
}  // namespace prefixsort

int main(int count, char** words) {
  using namespace prefixsort;
  try {
    if (count != 4) throw std::invalid_argument("usage: FILE ORIGINS RANGES");
    const DealtKeys keys(words[1], std::stoul(words[2]));
    for (const auto& [name, weigh] : {std::pair<const char*, Weigh>("strings", strings),
                                      {"characters", characters},
                                      {"front-coded", front_coded}}) {
      const auto splitters = choose(keys, weigh, std::stoul(words[3]));
      fmt::print("{:<12} front-coded {:.2f}, input {:.2f}\n", name, unevenness(keys, splitters, front_coded),
                 unevenness(keys, splitters, characters));
    }
  } catch (const std::exception& error) {
    fmt::print(stderr, "sampling_rivals: {}\n", error.what());
    return 1;
  }
}
