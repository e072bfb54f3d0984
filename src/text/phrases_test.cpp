#include "text/phrases.h"

#include <gtest/gtest.h>

#include <random>

#include "base/cpu.h"
#include "gen/test_keys.h"

namespace prefixsort::text {
namespace {

// Every buffer has just the size that is promised, so that a sanitizer sees any overrun.
std::string shortened(const Phrases& phrases, std::string_view text) {
  const std::vector<char> exact(text.begin(), text.end());
  std::vector<char> room(text.size() + Phrases::kSlackBytes);
  return std::string(phrases.shorten({exact.data(), exact.size()}, room.data()));
}

std::string expanded(const Phrases& phrases, std::string_view text, size_t size) {
  std::vector<char> room(size + (2 * Phrases::kSlackBytes));
  std::ranges::copy_backward(text, room.end() - Phrases::kSlackBytes);
  return {room.data(), phrases.expand(room, text.size())};
}

TEST(Phrases, AreFoundInJsonOnly) {
  const std::string lines = generated_lines("captures", 1 << 20);
  EXPECT_LT(shortened(train_phrases(lines, 0), lines).size(), lines.size() * 7 / 10);
  EXPECT_LT(shortened(train_phrases(lines, 1 << 20), lines).size(),
            shortened(train_phrases(lines, 0), lines).size() * 9 / 10);
  for (const char* kind : {"urls", "binary", "tiny"})
    EXPECT_TRUE(train_phrases(generated_lines(kind, 1 << 20), 1 << 20).empty());
  EXPECT_TRUE(train_phrases(std::string(100'000, '\n'), 1 << 20).empty());
}

TEST(Phrases, AnyStretchComesBackOnEveryProcessor) {
  const std::string lines = generated_lines("captures", 1 << 20);
  std::string stored;
  const Phrases trained = train_phrases(lines, 1 << 20);
  trained.store(stored);
  ByteReader reader(stored);
  const Phrases loaded = Phrases::load(reader, true);
  std::mt19937_64 random(1);
  for (int round = 0; round < 6000; ++round) {
    cpu_level = std::min(static_cast<CpuLevel>(round % 3), best_cpu_level());
    std::string text = lines.substr(random() % 90'000, 1 + (random() % 1500));
    for (size_t left = random() % 4; left > 0; --left)
      text[random() % text.size()] = "\"\0\t\xff"[random() % 4];
    ASSERT_TRUE(expanded(loaded, shortened(trained, text), text.size()) == text) << round;
    text[random() % text.size()] = round % 2 == 0 ? '\1' : '\x1f';
    ASSERT_EQ(shortened(trained, text), "") << round;
  }
}

TEST(Phrases, AValueThatIsNotThereIsRefused) {
  const std::string value(Phrases::kMostValueBytes, '/');
  const Phrases phrases({"\"file\": \""}, std::array{'\1' + value});
  const std::string line = "\"file\": \"" + value + "\n";
  EXPECT_EQ(shortened(phrases, line), "\1\x80\x80\x1f\n");
  EXPECT_EQ(expanded(phrases, "\1\x80\x80\x1f\n", line.size()), line);
  for (const char* damaged : {"\1\x80\x81\x1f\n", "\x80\x1f\n"})
    EXPECT_EQ(expanded(phrases, damaged, line.size()), "");
}

TEST(Phrases, TextThatWouldOutgrowItsRoomIsRefused) {
  const Phrases phrases({std::string(Phrases::kMostBytes, '"')});
  const std::string codes(100, '\1');
  EXPECT_EQ(expanded(phrases, codes, 6400), std::string(6400, '"'));
  for (const size_t size : {100, 1000, 6300}) EXPECT_EQ(expanded(phrases, codes, size), "");
}

}  // namespace
}  // namespace prefixsort::text
