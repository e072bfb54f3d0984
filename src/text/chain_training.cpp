// At first the state is just the last byte. Each round then follows the sample, and looks at which bytes
// come after each transition. A transition is led to the state whose code suits those best, and the ones
// that no state suits get a new state each (as in Cormack and Horspool's dynamic Markov coding).

#include <algorithm>
#include <cmath>
#include <numeric>
#include <queue>
#include <utility>

#include "base/varint.h"
#include "text/chain_code.h"

namespace prefixsort::text {
namespace {

constexpr size_t kPlaces = 128;  // the commonest bytes have one each, and the others share the last
constexpr size_t kOther = kPlaces - 1;
constexpr size_t kMostHomes = 32;
constexpr uint32_t kLeastUses = 16;  // of a transition that is judged

using Counts = std::array<uint32_t, kPlaces>;

// How many bits a byte takes that was seen `count` times in `total`.
float cost_of(uint32_t count, uint32_t total) {
  constexpr float kEscapedBits = 13;
  return count == 0 ? kEscapedBits
                    : std::clamp(std::log2(static_cast<float>(total) / static_cast<float>(count)), 1.0F,
                                 kEscapedBits);
}

// Starts from the longest codes, and shortens the one that gains most for the room that it takes.
std::string code_lengths(const Counts& counts, size_t letters) {
  constexpr uint32_t kRareShare = 600;
  const uint32_t total = std::reduce(counts.begin(), counts.end());
  std::string lengths(letters + 1, '\0');
  std::priority_queue<std::pair<uint64_t, size_t>> gains;
  uint64_t escapes = 1 + counts[kOther];
  for (size_t place = 0; place < letters; ++place) {
    const bool rare = counts[place] <= total / kRareShare;
    if (rare) escapes += counts[place];
    if (!rare) gains.emplace(uint64_t{counts[place]} << kMostCodeBits, place);
    lengths[place] = rare ? 0 : kMostCodeBits;
  }
  gains.emplace(escapes << kMostCodeBits, letters);
  lengths[letters] = kMostCodeBits;
  for (size_t room = (1U << kMostCodeBits) - gains.size(); !gains.empty();) {
    const auto [gain, place] = gains.top();
    gains.pop();
    const size_t needed = size_t{1} << (kMostCodeBits - lengths[place]);
    if (needed > room || lengths[place] == 1) continue;
    room -= needed;
    --lengths[place];
    gains.emplace(gain / 2, place);
  }
  return lengths;
}

class Trainer {
 public:
  explicit Trainer(std::string_view sample);
  size_t states() const { return nexts_.size() / kPlaces; }
  void improve(size_t new_states);
  std::string stored();

 private:
  struct Misfit {
    float lost_bits;
    size_t transition;
    auto operator<=>(const Misfit&) const = default;
  };

  void follow_sample();
  std::vector<Counts> count_by_state() const;
  Misfit redirect(size_t transition, std::span<const uint8_t> followers, std::span<const float> costs);

  std::string alphabet_;
  std::vector<uint8_t> text_;  // as places in the alphabet
  std::array<uint8_t, kPlaces> homes_;
  std::vector<uint8_t> nexts_;         // by transition: state and place
  std::vector<uint16_t> transitions_;  // that each byte of the text takes
  std::vector<uint32_t> uses_;         // by transition
};

Trainer::Trainer(std::string_view sample) : transitions_(sample.size()) {
  std::array<uint32_t, 256> counts{};
  for (const uint8_t byte : sample) ++counts[byte];
  for (size_t byte = 0; byte < counts.size(); ++byte) {
    if (counts[byte] > 0) alphabet_ += static_cast<char>(byte);
  }
  std::ranges::sort(alphabet_, std::greater(), [&](uint8_t byte) { return std::pair(counts[byte], byte); });
  alphabet_.resize(std::min(alphabet_.size(), kOther));
  std::array<uint8_t, 256> places{};
  places.fill(kOther);
  for (size_t place = 0; place < alphabet_.size(); ++place)
    places[static_cast<uint8_t>(alphabet_[place])] = place;
  text_.resize(sample.size());
  std::ranges::transform(sample, text_.begin(), [&](uint8_t byte) { return places[byte]; });

  const size_t homes = std::min(alphabet_.size(), kMostHomes);
  homes_.fill(kFirstState);
  std::iota(homes_.begin(), homes_.begin() + homes, kFirstState + 1);
  for (size_t state = 0; state <= kFirstState + homes; ++state)
    nexts_.insert(nexts_.end(), homes_.begin(), homes_.end());
}

// In lanes, as packing does, so that the look-ups overlap.
void Trainer::follow_sample() {
  constexpr size_t kLanes = 4;
  const size_t each = text_.size() / kLanes;
  transitions_.resize(each * kLanes);
  uses_.assign(nexts_.size(), 0);
  std::array<size_t, kLanes> states{};
  states.fill(kFirstState);
  for (size_t done = 0; done < each; ++done) {
#pragma unroll
    for (size_t lane = 0; lane < kLanes; ++lane) {
      const size_t transition = states[lane] * kPlaces + text_[lane * each + done];
      transitions_[lane * each + done] = transition;
      ++uses_[transition];
      states[lane] = nexts_[transition];
    }
  }
}

std::vector<Counts> Trainer::count_by_state() const {
  std::vector<Counts> counts(states());
  for (size_t state = 0; state < states(); ++state)
    std::copy_n(&uses_[state * kPlaces], kPlaces, counts[state].begin());
  return counts;
}

// `costs` has a row for each place, with its bits in each state.
Trainer::Misfit Trainer::redirect(size_t transition, std::span<const uint8_t> followers,
                                  std::span<const float> costs) {
  Counts counts{};
  for (const uint8_t place : followers) ++counts[place];
  std::array<float, kMostChainStates> bits{};
  constexpr float kLuckBits =
      3;  // for each byte seen: a code of their own fits the sample better than new text
  float own_bits = 0;
  for (size_t place = 0; place < kPlaces; ++place) {
    if (counts[place] == 0) continue;
    const auto count = static_cast<float>(counts[place]);
    own_bits += count * cost_of(counts[place], followers.size()) + kLuckBits;
    for (size_t state = 0; state < kMostChainStates; ++state)
      bits[state] += count * costs[place * kMostChainStates + state];
  }
  // A move forgets what the old state knew of the bytes after the next, so it must gain more than a little.
  bits[nexts_[transition]] -= static_cast<float>(followers.size()) / 10 + 8;
  const auto* const best = std::min_element(&bits[kFirstState], bits.data() + states());
  nexts_[transition] = best - bits.data();
  return {*best - own_bits, transition};
}

void Trainer::improve(size_t new_states) {
  follow_sample();
  std::vector<float> costs(kPlaces * kMostChainStates);
  const std::vector<Counts> counts = count_by_state();
  for (size_t state = 0; state < states(); ++state) {
    const uint32_t total = std::reduce(counts[state].begin(), counts[state].end());
    for (size_t place = 0; place < kPlaces; ++place)
      costs[place * kMostChainStates + state] = cost_of(counts[state][place], total);
  }
  std::vector<uint32_t> ends(uses_.size());
  std::exclusive_scan(uses_.begin(), uses_.end(), ends.begin(), 0U);
  std::vector<uint8_t> followers(transitions_.size());
  for (size_t at = 0; at < transitions_.size(); ++at)
    followers[ends[transitions_[at]]++] = text_[std::min(at + 1, text_.size() - 1)];

  std::vector<Misfit> misfits;
  for (size_t transition = 0; transition < uses_.size(); ++transition) {
    const uint32_t uses = uses_[transition];
    if (uses < kLeastUses || transition % kPlaces == kOther) continue;
    misfits.push_back(
        redirect(transition, std::span(followers).subspan(ends[transition] - uses, uses), costs));
  }
  std::ranges::sort(misfits, std::greater());
  misfits.resize(std::min(misfits.size(), new_states));
  for (const Misfit& misfit : misfits) {
    if (misfit.lost_bits <= 0) break;
    const size_t old_state = std::exchange(nexts_[misfit.transition], states());
    nexts_.resize(nexts_.size() + kPlaces);
    std::copy_n(&nexts_[old_state * kPlaces], kPlaces, &nexts_[nexts_.size() - kPlaces]);
  }
}

std::string Trainer::stored() {
  follow_sample();
  const std::vector<Counts> counts = count_by_state();
  std::string stored;
  append_varint(stored, alphabet_.size());
  stored.append(alphabet_).append(homes_.begin(), homes_.begin() + alphabet_.size());
  std::string nexts;
  for (size_t state = kFirstState; state < states(); ++state) {
    const std::string lengths = code_lengths(counts[state], alphabet_.size());
    stored += lengths;
    for (size_t place = 0; place < alphabet_.size(); ++place) {
      const uint8_t next = nexts_[state * kPlaces + place];
      nexts += static_cast<char>(lengths[place] == 0 || next == homes_[place] ? 0 : next);
    }
  }
  return stored + nexts;
}

}  // namespace

std::string train_chain(std::string_view sample, size_t rounds) {
  Trainer trainer(sample);
  // The last round adds none, so that other transitions find the newest states.
  for (size_t left = rounds; left-- > 0;)
    trainer.improve(left == 0 ? 0 : (kMostChainStates - trainer.states()) / left);
  return trainer.stored();
}

}  // namespace prefixsort::text
