#include "delta/marks.h"

#include <gtest/gtest.h>
#include <random>
#include <set>

namespace prefixsort {
namespace {

// All keys of up to four letters out of three.
std::vector<std::string> all_keys() {
  std::vector<std::string> keys = {""};
  for (size_t at = 0; keys[at].size() < 4; ++at)
    for (const char letter : {'a', 'b', 'c'}) keys.push_back(keys[at] + letter);
  return keys;
}

TEST(Marks, AKeyIsCoveredIfItWasRemovedAfterItWasLastAdded) {
  const std::vector<std::string> keys = all_keys();
  const std::vector<std::string> secrets = {std::string(16, 'x'), std::string(16, 'y')};
  for (uint32_t seed = 1; seed <= 30; ++seed) {
    std::mt19937 random(seed);
    const auto any_key = [&] { return keys[1 + (random() % (keys.size() - 1))]; };
    MarkSteps steps;
    std::set<std::string> gone;
    for (int merge = 0; merge < 20; ++merge) {
      const Marks before(steps);
      for (const std::string& key : keys) ASSERT_EQ(before.covers(key), gone.contains(key)) << seed << key;
      Marks::Clearing clearing(before);
      for (size_t count = random() % 20; count > 0; --count) {
        const std::string key = any_key();
        clearing.add(key);
        gone.erase(key);
      }
      if (pb::MarkStep step = clearing.step(); step.ByteSizeLong() > 0) steps.push_back(std::move(step));
      pb::MarkStep& step = steps.emplace_back();
      step.set_secret(secrets[random() % 2]);
      for (size_t count = random() % 8; count > 0; --count)
        append_mark(step.secret(), *gone.insert(any_key()).first, *step.mutable_removed());
      if (random() % 2 == 0) continue;
      const std::string prefix = any_key();
      step.add_prefixes(prefix_mark(step.secret(), prefix));
      for (const std::string& key : keys)
        if (key.starts_with(prefix)) gone.insert(key);
    }
  }
}

TEST(Marks, EachOfManyIsFound) {
  MarkSteps steps(1);
  steps[0].set_secret(std::string(16, 'x'));
  for (int key = 0; key < 200'000; key += 2)
    append_mark(steps[0].secret(), std::to_string(key), *steps[0].mutable_removed());
  const Marks marks(steps);
  for (int key = 0; key < 200'000; ++key) ASSERT_EQ(marks.covers(std::to_string(key)), key % 2 == 0) << key;
}

// Backups keep them. This is the start of SipHash's own vector for the empty message.
TEST(Marks, AreSipHashesOf128Bits) {
  std::string secret;
  for (char byte = 0; byte < 16; ++byte) secret += byte;
  std::string mark;
  append_mark(secret, "", mark);
  EXPECT_EQ(mark, "\xa3\x81\x7f\x04\xba\x25\xa8\xe6\x6d\xf6\x72\x14");
}

}  // namespace
}  // namespace prefixsort
