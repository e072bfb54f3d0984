// Each round shortens the sample with the phrases so far, and adds the one that would shorten it most. That
// may be an earlier one with more text after it, as in byte-pair encoding.

#include <algorithm>
#include <unordered_map>
#include <utility>

#include "strings/lcp.h"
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

// What often follows a phrase, up to the last punctuation that all its uses share.
std::vector<std::string> best_values(std::string_view sample, const Phrases& phrases, size_t most_bytes) {
  const std::string shortened = phrases.shorten_in_pieces(sample);
  const std::string_view text = shortened;
  constexpr size_t kKeyBytes = 1 + Phrases::kValueKeyBytes;
  constexpr size_t kLeastValueUses = 3;
  struct Candidate {
    std::string_view text;
    size_t uses = 0;
    size_t last_place = 0;
  };
  std::unordered_map<std::string_view, Candidate> by_key;
  std::array<size_t, 32> seen_by_code{};
  const auto is_control = [](uint8_t byte) { return byte < ' '; };
  for (const char* start = text.begin(); start < text.end();) {
    const char* const end = std::find_if(start + 1, text.end(), is_control);
    const std::string_view seen = std::string_view(start, end).substr(0, 1 + Phrases::kMostValueBytes);
    const size_t place = std::exchange(start, end) - text.begin();
    if (seen.size() < kKeyBytes || phrases.of(seen[0]).empty()) continue;
    ++seen_by_code.at(seen[0]);
    Candidate& candidate = by_key.try_emplace(seen.substr(0, kKeyBytes), seen).first->second;
    candidate.text = seen.substr(0, common_prefix(seen, candidate.text));
    // The captures of one URL repeat its digest, which no other stretch of keys will have.
    if (candidate.uses == 0 || place - candidate.last_place > 4 * kPlaceBytes) ++candidate.uses;
    candidate.last_place = place;
  }
  std::vector<std::pair<size_t, std::string_view>> ranked;
  for (auto& [key, candidate] : by_key) {
    std::string_view& value = candidate.text;
    while (value.size() >= kKeyBytes && !may_end_phrase(value.back())) value.remove_suffix(1);
    if (value.size() >= kKeyBytes && candidate.uses >= kLeastValueUses)
      ranked.emplace_back(candidate.uses, value);
  }
  // Where a phrase has far more values than the sample shows, those that chance has repeated are of no use.
  std::array<size_t, 32> foreseen_by_code{};
  for (const auto& [uses, value] : ranked) foreseen_by_code[value[0]] += uses - (kLeastValueUses - 1);
  std::erase_if(ranked, [&](const auto& one) {
    return 4 * foreseen_by_code[one.second[0]] < seen_by_code[one.second[0]];
  });
  std::ranges::sort(ranked, std::greater());
  std::vector<std::string> values;
  for (size_t bytes = 0; const auto& [uses, value] : ranked) {
    bytes += value.size() * 3 / 4;
    if (bytes > most_bytes || values.size() == Phrases::kMostValues) break;
    values.emplace_back(value);
  }
  std::ranges::sort(values);
  return values;
}

}  // namespace

Phrases train_phrases(std::string_view sample, size_t most_bytes) {
  const std::string some = some_of(sample);
  std::string room(some.size() + Phrases::kSlackBytes, '\0');
  std::vector<std::string> chosen;
  for (size_t round = 0; round < kRounds && chosen.size() + 1 < Phrases::kMostPhrases; ++round) {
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
  if (phrases.shorten(some, room.data()).size() * 8 >= some.size() * 7) return Phrases();
  return Phrases(chosen, best_values(sample, phrases, most_bytes));
}

}  // namespace prefixsort::text
