// At first there is one state. Each round follows the sample, and looks at which letters come after each
// letter, and after each common transition. That is then led to the state that would code those letters
// shortest, or to a new one (as in Cormack and Horspool's dynamic Markov coding). A state's own share of the
// sample is left out when it is judged, so a split that only fits noise shows no gain.

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/cpu.h"
#include "text/automaton.h"

namespace prefixsort::text {
namespace {

constexpr size_t kStates = Automata::kMostStates + 1;  // the last is never used
constexpr float kPriorWeight = 24;                     // of all text's frequencies, in a state's
// What each must save on the sample, beside the price of its bytes. Twice or half as much changes little.
constexpr float kStateBits = 60;
constexpr float kNamedStateBits = 10;
constexpr uint32_t kLeastUses = 16;  // of a transition that is judged

constexpr size_t kLaneLetters = 48;  // the coder's lanes start anywhere, and in the first state

unsigned level_of_count(uint32_t count) {
  return std::lround(std::log2(static_cast<float>(count)) * kLevelsPerBit);
}

// The letters that come after some transitions.
struct Followers {
  std::vector<std::pair<uint16_t, uint32_t>> counts;
  uint32_t total = 0;
};

using ByState = std::array<float, kStates>;

[[gnu::always_inline]] inline void subtract(const Followers& followers, const ByState* rows, size_t states,
                                            ByState& bits) {
#pragma clang fp contract(off)  // so that all processors train the same
  for (const auto& [letter, count] : followers.counts) {
    for (size_t state = 0; state < (states + 31) / 32 * 32; ++state)
      bits[state] -= static_cast<float>(count) * rows[letter][state];
  }
}

class Trainer {
 public:
  Trainer(std::span<const uint16_t> text, const AutomatonLimits& limits)
      : price_bits_(limits.price_bits),
        least_count_(2 + static_cast<uint32_t>(price_bits_ / 4)),
        most_states_(limits.most_states),
        priors_(limits.letters, 1),
        text_(text) {
    for (const uint16_t letter : text) ++priors_[letter];
    for (float& prior : priors_) prior *= kPriorWeight / static_cast<float>(text.size() + 1);
    homes_.resize(letters());
    nexts_.resize(letters() * kStates);
    tally_.resize(letters());
  }

  void improve(bool homes_only);
  void store(std::string& out);
  std::vector<float> bits();

 private:
  size_t letters() const { return priors_.size(); }
  void follow_sample();
  void reweigh();
  const Followers& followers_of(size_t letter, auto wanted_states);
  void move(const Followers& followers, size_t state, int sign);
  uint8_t best_state(const Followers& followers, uint8_t state, uint8_t home);
  bool is_kept(size_t letter, size_t state) const;

  float price_bits_;
  uint32_t least_count_;
  size_t most_states_;
  std::vector<float> priors_;  // by letter
  std::span<const uint16_t> text_;
  size_t states_ = 1;
  std::vector<uint8_t> homes_;
  std::vector<uint8_t> nexts_;  // by transition, which is letter x kStates + state

  std::vector<uint32_t> path_;  // the transition that each letter of the text takes
  std::vector<uint32_t> uses_;  // by transition
  std::vector<uint32_t> ends_;  // by transition, in `sorted_`
  std::vector<uint16_t> sorted_;

  // What each state would see after the moves so far.
  std::vector<uint32_t> counts_;  // by transition
  std::array<uint32_t, kStates> totals_{};
  std::vector<ByState> log_counts_;  // by letter
  ByState log_totals_{};

  std::vector<uint32_t> tally_;  // by letter; zeros between uses
  Followers followers_;
};

// In lanes, so that the look-ups overlap.
void Trainer::follow_sample() {
  constexpr size_t kLanes = 4;
  const size_t each = text_.size() / kLanes;
  path_.resize(each * kLanes);
  uses_.assign(nexts_.size(), 0);
  std::array<size_t, kLanes> states{};
  for (size_t done = 0; done < each; ++done) {
    if (done % kLaneLetters == 0) states = {};
#pragma unroll
    for (size_t lane = 0; lane < kLanes; ++lane) {
      const size_t transition = (text_[(lane * each) + done] * kStates) + states[lane];
      path_[(lane * each) + done] = transition;
      ++uses_[transition];
      states[lane] = nexts_[transition];
    }
  }
  totals_.fill(0);
  for (size_t letter = 0; letter < letters(); ++letter) {
    for (size_t state = 0; state < kStates; ++state) totals_[state] += uses_[(letter * kStates) + state];
  }
}

// Sorts each letter of the text under the transition before it, and counts what each state sees.
void Trainer::reweigh() {
  follow_sample();
  ends_.resize(uses_.size());
  std::exclusive_scan(uses_.begin(), uses_.end(), ends_.begin(), 0U);
  sorted_.resize(path_.size());
  for (size_t at = 0; at < path_.size(); ++at)
    sorted_[ends_[path_[at]]++] = text_[std::min(at + 1, text_.size() - 1)];
  counts_ = uses_;
  log_counts_.resize(letters());
  for (size_t letter = 0; letter < letters(); ++letter) {
    log_counts_[letter].fill(std::log2(priors_[letter]));
    for (size_t state = 0; state < states_; ++state) {
      if (const uint32_t count = counts_[(letter * kStates) + state]; count > 0)
        log_counts_[letter][state] = std::log2(static_cast<float>(count) + priors_[letter]);
    }
  }
  for (size_t state = 0; state < kStates; ++state) move({}, state, 1);
}

// Of the letter's transitions from the states that are wanted.
const Followers& Trainer::followers_of(size_t letter, auto wanted_states) {
  followers_.counts.clear();
  followers_.total = 0;
  for (const size_t state : wanted_states) {
    const size_t transition = (letter * kStates) + state;
    for (const uint16_t follower : std::span(sorted_).first(ends_[transition]).last(uses_[transition])) {
      if (tally_[follower]++ == 0) followers_.counts.emplace_back(follower, 0);
    }
    followers_.total += uses_[transition];
  }
  for (auto& [follower, count] : followers_.counts) count = std::exchange(tally_[follower], 0);
  return followers_;
}

// Adds them to the state, or takes them away. The lanes' first letters follow nothing, so the counts are not
// exact.
void Trainer::move(const Followers& followers, size_t state, int sign) {
  const auto add = [sign](uint32_t& count, int64_t more) {
    return static_cast<float>(count = std::max<int64_t>(count + (sign * more), 0));
  };
  for (const auto& [letter, count] : followers.counts)
    log_counts_[letter][state] = std::log2(add(counts_[(letter * kStates) + state], count) + priors_[letter]);
  log_totals_[state] = std::log2(add(totals_[state], followers.total) + kPriorWeight);
}

uint8_t Trainer::best_state(const Followers& followers, uint8_t state, uint8_t home) {
  const auto total = static_cast<float>(followers.total);
  move(followers, state, -1);
  ByState bits{};
  for (size_t other = 0; other < states_; ++other) bits[other] = total * log_totals_[other];
  run_fastest<subtract>(followers, log_counts_.data(), states_, bits);
  float own_bits = kStateBits + (4 * price_bits_) + (total * std::log2(total - 1 + kPriorWeight));
  for (const auto& [letter, count] : followers.counts) {
    const auto weight = static_cast<float>(count);
    own_bits += (count >= least_count_ ? 1 + (2 * price_bits_) : 0) -
                (weight * std::log2(weight - 1 + priors_[letter]));
  }
  // Nearly alone in its state, it has one of its own already.
  const bool is_alone = totals_[state] < followers.total / 8 + 4;
  if (is_alone) bits[state] = std::min(bits[state], own_bits);
  // A move forgets what the old state knew of the letters after the next, so it must gain more than a little.
  bits[state] -= total / 50;
  bits[home] -= kNamedStateBits + price_bits_;
  size_t best = std::min_element(bits.begin(), bits.begin() + states_) - bits.begin();
  if (own_bits < bits[best] && states_ < most_states_) {
    best = states_++;
    for (size_t row = 0; row < nexts_.size(); row += kStates) nexts_[row + best] = nexts_[row + state];
  }
  move(followers, best, 1);
  return best;
}

void Trainer::improve(bool homes_only) {
  reweigh();
  std::vector<uint8_t> states;
  for (size_t letter = 0; letter < letters(); ++letter) {
    const std::span nexts(&nexts_[letter * kStates], kStates);
    const std::span uses(&uses_[letter * kStates], kStates);
    uint8_t& home = homes_[letter];
    states.clear();
    for (size_t state = 0; state < states_; ++state) {
      if (nexts[state] == home) states.push_back(state);
    }
    if (const Followers& followers = followers_of(letter, std::span(states)); followers.total > 0) {
      const uint8_t new_home = best_state(followers, home, home);
      std::ranges::replace(nexts, std::exchange(home, new_home), new_home);
    }
    for (size_t state = 0; state < states_ && !homes_only; ++state) {
      const bool is_common = uses[state] >= kLeastUses + least_count_;
      if (is_common) nexts[state] = best_state(followers_of(letter, std::array{state}), nexts[state], home);
      if (!is_common && uses[state] > 0) nexts[state] = home;
    }
  }
}

// A rarer letter would take far more than its share of the slots.
bool Trainer::is_kept(size_t letter, size_t state) const {
  const uint32_t uses = uses_[(letter * kStates) + state];
  return uses >= least_count_ && uint64_t{3} * uses * Automata::kSlots >= totals_[state];
}

void Trainer::store(std::string& out) {
  follow_sample();
  for (size_t at = 0; at < nexts_.size(); ++at) {
    if (!is_kept(at / kStates, at % kStates)) nexts_[at] = homes_[at / kStates];
  }
  follow_sample();
  // States that nothing leads to any more are left out.
  std::array<uint8_t, kStates> numbers{};
  std::vector<uint8_t> used = {0};
  for (size_t state = 1; state < states_; ++state) {
    if (totals_[state] == 0) continue;
    numbers[state] = used.size();
    used.push_back(state);
  }
  std::vector<uint32_t> escapes(letters(), 1);
  std::string states;
  for (const size_t state : used) {
    std::string steps;
    std::string levels;
    std::string nexts;
    size_t count = 0;
    uint32_t escaped = 0;
    for (size_t letter = 0, last = 0; letter < letters(); ++letter) {
      const size_t transition = (letter * kStates) + state;
      if (!is_kept(letter, state) || count + 1 == Automata::kSlots / 2) {
        escapes[letter] += uses_[transition];
        escaped += uses_[transition];
        continue;
      }
      ++count;
      append_varint(steps, letter - std::exchange(last, letter + 1));
      append_varint(levels, level_of_count(uses_[transition]));
      append_varint(nexts, nexts_[transition] == homes_[letter] ? 0 : 1 + numbers[nexts_[transition]]);
    }
    append_varint(levels, level_of_count(std::max(escaped, 1U)));
    append_varint(states, count);
    states.append(steps).append(levels).append(nexts);
  }
  // Whole bits are fine enough, and pack better.
  for (const uint32_t count : escapes)
    out += static_cast<char>((level_of_count(count) + 1) / kLevelsPerBit * kLevelsPerBit);
  for (const uint8_t home : homes_) out += static_cast<char>(numbers[home]);
  append_varint(out, used.size());
  out += states;
}

std::vector<float> Trainer::bits() {
  reweigh();
  std::vector<float> bits(text_.size());
  for (size_t at = 0; at < path_.size(); ++at) {
    const size_t state = path_[at] % kStates;
    bits[at] = log_totals_[state] - log_counts_[text_[at]][state];
  }
  return bits;
}

}  // namespace

void train_automaton(std::span<const uint16_t> sample, const AutomatonLimits& limits, std::string& out,
                     std::vector<float>* bits) {
  Trainer trainer(sample, limits);
  for (int round = 0; round < limits.rounds; ++round) trainer.improve(round == 0);
  trainer.store(out);
  if (bits != nullptr) *bits = trainer.bits();
}

}  // namespace prefixsort::text
