// Reads keys on standard input and prints, as JSON, their count, their bytes with one LF each, a digest
// that adds up over any split of them, whether they are in order, the first and last in hex, and, if they
// are in order, the sum of their distinguishing prefixes. It shares no code with the product, not even the
// hash.

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <iostream>
#include <span>
#include <string>

namespace {

std::string to_hex(const std::string& key) {
  const std::span bytes(reinterpret_cast<const unsigned char*>(key.data()), key.size());
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

}  // namespace

int main() {
  std::ios::sync_with_stdio(false);
  std::cin.tie(nullptr);
  uint64_t keys = 0;
  uint64_t bytes = 0;
  uint64_t digest = 0;
  bool ordered = true;
  size_t prefix_sum = 0;
  size_t first_lcp = 0;
  size_t last_lcp = 0;
  std::string first;
  std::string last;
  for (std::string key; std::getline(std::cin, key); last.swap(key)) {
    if (keys++ == 0) first = key;
    bytes += key.size() + 1;
    digest += std::hash<std::string>{}(key);
    ordered = ordered && last <= key;
    const size_t lcp = std::ranges::mismatch(last, key).in1 - last.begin();
    prefix_sum += std::min(last.size(), 1 + std::max(last_lcp, lcp));
    last_lcp = lcp;
    if (keys == 2) first_lcp = lcp;
  }
  prefix_sum += std::min(last.size(), 1 + last_lcp);
  fmt::print(R"({{"keys": {}, "bytes": {}, "digest": {}, "ordered": {}, "first": "{}", "last": "{}", )", keys,
             bytes, digest, ordered, to_hex(first), to_hex(last));
  fmt::print(R"("prefix_sum": {}, "first_lcp": {}, "last_lcp": {}}})", prefix_sum, first_lcp, last_lcp);
  return std::cin.bad() ? 1 : 0;
}
