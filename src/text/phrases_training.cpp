// Each round shortens the sample with the phrases so far, and adds the one that would shorten it most. That
// may be an earlier one with more text after it, as in byte-pair encoding.

#include <algorithm>
#include <unordered_map>

#include "text/phrases.h"

namespace prefixsort::text {
namespace {

constexpr size_t kPlaces = 32;
constexpr size_t kPlaceBytes = 1 << 10;
constexpr size_t kRounds = 40;
constexpr size_t kLeastUses = 4;

std::string some_of(std::string_view sample) {
  std::string some;
  const size_t stride = std::max(kPlaceBytes, sample.size() / kPlaces);
  for (size_t at = 0; at < sample.size(); at += stride) some.append(sample.substr(at, kPlaceBytes)) += '\n';
  std::ranges::replace_if(some, [](uint8_t byte) { return byte < ' '; }, '\n');
  return some;
}

std::string expanded(std::string_view text, const Phrases& phrases) {
  std::string whole;
  for (const char& byte : text)
    whole += phrases.of(byte).empty() ? std::string_view(&byte, 1) : phrases.of(byte);
  return whole;
}

// A phrase ends with punctuation, so that it cuts no word or number in two.
bool may_end_phrase(uint8_t byte) { return byte < 0x80 && byte - '0' + 0U > 9 && (byte | 0x20U) - 'a' > 25; }

// Empty if none is common.
std::string best_phrase(std::string_view text, const Phrases& phrases) {
  std::unordered_map<std::string_view, size_t> uses;
  for (size_t begin = 0; begin < text.size(); ++begin) {
    if (text[begin] != '"' && phrases.of(text[begin]).empty()) continue;
    for (size_t last = begin, bytes = 0; last < text.size() && text[last] != '\n'; ++last) {
      bytes += std::max<size_t>(phrases.of(text[last]).size(), 1);
      if (bytes > Phrases::kMostBytes) break;
      if (bytes >= Phrases::kLeastBytes && may_end_phrase(text[last]))
        ++uses[text.substr(begin, last + 1 - begin)];
    }
  }
  // Rare variants would cost more in mispredicted branches than they save.
  const size_t least_uses = std::max<size_t>(kLeastUses, std::ranges::count(text, '\n') / 10);
  std::pair<size_t, std::string_view> best;
  for (const auto& [candidate, count] : uses) {
    if (count >= least_uses && candidate.size() > 1)
      best = std::max(best, {count * (candidate.size() - 1), candidate});
  }
  return expanded(best.second, phrases);
}

}  // namespace

Phrases train_phrases(std::string_view sample) {
  const std::string some = some_of(sample);
  std::string room(some.size() + Phrases::kSlackBytes, '\0');
  std::vector<std::string> chosen;
  for (size_t round = 0; round < kRounds && chosen.size() < Phrases::kMostPhrases; ++round) {
    const Phrases phrases(chosen);
    const std::string_view text = phrases.shorten(some, room.data());
    std::string best = best_phrase(text, phrases);
    if (best.empty() || std::ranges::count(chosen, best) > 0) break;
    // Longer ones may have taken a phrase's place.
    chosen = {std::move(best)};
    for (char code = 0; code < ' '; ++code) {
      if (!phrases.of(code).empty() && text.find(code) != std::string_view::npos)
        chosen.emplace_back(phrases.of(code));
    }
  }
  const Phrases phrases(chosen);
  return phrases.shorten(some, room.data()).size() * 8 < some.size() * 7 ? phrases : Phrases();
}

}  // namespace prefixsort::text
