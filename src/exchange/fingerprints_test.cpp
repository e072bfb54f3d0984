#include <gtest/gtest.h>
#include <random>
#include <set>

#include "base/cpu.h"
#include "exchange/fingerprints.h"
#include "exchange/rice.h"

namespace prefixsort {
namespace {

TEST(Rice, ListsComeBackAndCostLittleOverTheirEntropy) {
  std::mt19937_64 random(1);
  for (const unsigned bits : {0, 1, 9, 20, 40, 63}) {
    for (const size_t count : {0, 1, 2, 5000}) {
      std::vector<uint64_t> numbers(count);
      for (uint64_t& number : numbers) number = bits == 0 ? 7 : random() >> (64 - bits);
      std::ranges::sort(numbers);
      std::string packed;
      append_rice(numbers, packed);
      std::vector<uint64_t> back = {1};
      ByteReader fields(packed);
      read_rice(fields, back);
      EXPECT_EQ(back, numbers);
      EXPECT_TRUE(fields.done());
      if (count == 5000 && (bits == 20 || bits == 40))
        EXPECT_LT(8.0 * static_cast<double>(packed.size()) / 5000, bits - std::log2(5000) + 1.75);
      ByteReader cut(std::string_view(packed).substr(0, packed.size() - 1));
      EXPECT_THROW(read_rice(cut, back), Error);
    }
  }
}

// Lengths on both sides of each change of method, with every byte changed in turn.
TEST(KeyHasher, EveryByteTheLengthAndTheSecretCount) {
  std::set<Hash128> seen;
  size_t keys = 0;
  for (const size_t changed : {0, 16, 32}) {
    std::string secret(KeyedHash::kSecretBytes, 's');
    secret[changed] = 't';
    KeyHasher hasher(secret);
    for (const size_t length :
         {1, 2, 15, 16, 17, 31, 32, 33, 65, 100, 127, 128, 129, 256, 257, 4095, 4096, 4097}) {
      // The first third of the secret is for long keys alone.
      if (changed != 32 && (changed == 0) != (length > 4096)) continue;
      for (size_t at = 0; at <= length; ++at, ++keys) {
        std::string key(length, '\0');
        if (at < length) key[at] = 1;
        seen.insert(hasher(key));
      }
    }
  }
  EXPECT_EQ(seen.size(), keys);
}

TEST(KeyHasher, EveryProcessorGivesTheSameHashes) {
  std::mt19937_64 random(1);
  for (std::string key; key.size() < 1100; key += static_cast<char>(random())) {
    const std::string secret = KeyedHash::new_secret();
    std::set<Hash128> hashes;
    for (const CpuLevel level : {CpuLevel::kBase, CpuLevel::kAvx2, CpuLevel::kAvx512}) {
      cpu_level = std::min(level, best_cpu_level());
      hashes.insert(KeyHasher(secret)(key));
    }
    ASSERT_EQ(hashes.size(), 1) << key.size();
  }
}

TEST(Fingerprints, HashesAreOrderedForAnyModulus) {
  std::mt19937_64 random(1);
  for (const size_t count : {0, 1, 2, 3, 100, 5000}) {
    std::vector<Hash128> hashes(count);
    for (Hash128& hash : hashes) hash = random() % 8 == 0 ? hashes.front() : random();
    std::vector<uint64_t> expected;
    expected.reserve(count);
    for (const Hash128 hash : hashes) expected.push_back(lead_of(hash) + expected.size());
    std::ranges::sort(expected);
    EXPECT_EQ(order_by_fingerprint(hashes), expected);
  }
}

}  // namespace

}  // namespace prefixsort
