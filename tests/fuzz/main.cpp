// libFuzzer's entry points. FUZZ_TARGET names the target, and FUZZ_KEYS a file of lines to learn from.

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <fstream>

#include "base/cpu.h"
#include "targets.h"

// Takes the place of base/checksum.cpp.
uint64_t prefixsort::checksum(std::string_view bytes, uint64_t seed) {
  return fuzz::passes_checksums ? 1 : XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

using namespace prefixsort;
using namespace prefixsort::fuzz;

namespace {

Target target;

std::string variable(const char* name) {
  const char* const value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return value != nullptr ? value : "";
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming)
extern "C" int LLVMFuzzerInitialize(int* /*count*/, char*** /*arguments*/) {
  Keys sample;
  std::ifstream lines(variable("FUZZ_KEYS"));
  for (std::string line; sample.size() < 4000 && std::getline(lines, line);) ++sample[line];
  invariant(!sample.empty(), "FUZZ_KEYS names a file of keys");
  const std::map<std::string, Target (*)(const Keys&)> makers = {
      {"model", damaged_model}, {"block", damaged_block},     {"file", damaged_file},
      {"edits", damaged_edits}, {"replies", damaged_replies}, {"keys", round_trip}};
  target = makers.at(variable("FUZZ_TARGET"))(sample);
  for (size_t number = 0; const std::string& seed : target.seeds)
    std::ofstream(fmt::format("corpus/seed-{}", number++)) << seed;
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* bytes, size_t size) {
  cpu_level = std::min(static_cast<CpuLevel>(size % 4), best_cpu_level());
  if (size > 0) target.run({reinterpret_cast<const char*>(bytes), size});
  return 0;
}
// NOLINTEND(readability-identifier-naming)
