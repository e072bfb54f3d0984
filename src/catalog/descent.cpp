#include "catalog/descent.h"

#include <algorithm>
#include <ranges>

#include "protocol/ids.h"

namespace prefixsort {
namespace {

constexpr int kTermsKept = 32;

CatalogState state_of(const keeper::Answer& answer) {
  return {to_stamp(answer.stamp()), parse_config(answer.config())};
}

bool has_forgotten(const keeper::Config& config, uint64_t epoch) {
  return config.terms_size() == kTermsKept && epoch < config.terms(0).first().epoch();
}

bool has_term(const keeper::Config& config, const keeper::Term& term) {
  if (has_forgotten(config, term.first().epoch())) return true;
  return std::ranges::any_of(config.terms(), [&](const keeper::Term& own) {
    return own.id() == term.id() && own.first().epoch() == term.first().epoch();
  });
}

bool has_given_up(const keeper::Config& config, const CatalogState& state) {
  return is_given_up(config, state.stamp, state.config.SerializeAsString());
}

bool descends_from(const keeper::Config& config, const CatalogState& state) {
  return has_last_term_of(config, state.config) && !has_given_up(config, state);
}

// A leader writes again only once its first write is confirmed, so every later one has its term.
bool lacks_confirmed_term(const keeper::Config& config, const CatalogState& state) {
  uint64_t last_sequence = state.stamp.sequence;
  for (const keeper::Term& term : std::views::reverse(state.config.terms())) {
    if (last_sequence > term.first().sequence()) return !has_term(config, term);
    last_sequence = term.first().sequence() - 1;
  }
  return false;
}

// Whether `config` has every gap of `other`, and then more.
bool has_further_gap(const keeper::Config& config, const keeper::Config& other) {
  const auto [own, others] =
      std::ranges::mismatch(config.gaps(), other.gaps(), {}, &keeper::Gap::epoch, &keeper::Gap::epoch);
  return own != config.gaps().end() && others == other.gaps().end();
}

// Those who have one history beyond the point where it parts from the other.
struct Branch {
  CatalogState tip;
  NodeSet keepers{};
  NodeSet witnesses{};  // the sound ones, or all if every keeper is a copy
  bool has_etcd = false;

  bool can_write() const { return is_write_quorum(tip.config, witnesses); }
  bool outnumbers(const Branch& other) const {
    return witnesses.size() > other.witnesses.size() && !other.can_write();
  }
};

enum class Verdict { kHigher, kLower, kUnclear };

// etcd is emptied by a restore and is not part of a data disk, so it is the best witness of what is in use.
Verdict judge(const Branch& higher, const Branch& lower, const KeeperAnswers& answers) {
  const bool is_fork =
      lower.can_write() || std::ranges::any_of(lower.witnesses, [&](NodeId node) {
        const CatalogState state = state_of(answers.at(node));
        return has_given_up(higher.tip.config, state) || lacks_confirmed_term(higher.tip.config, state);
      });
  if (!is_fork || higher.has_etcd) return Verdict::kHigher;
  // A leader on these very hosts chose to go on without the others.
  if (has_further_gap(higher.tip.config, lower.tip.config) &&
      std::ranges::any_of(higher.witnesses, [&](NodeId node) { return !answers.at(node).has_foreign_gap(); }))
    return lower.has_etcd ? Verdict::kUnclear : Verdict::kHigher;
  if (lower.has_etcd || lower.outnumbers(higher)) return Verdict::kLower;
  return higher.outnumbers(lower) ? Verdict::kHigher : Verdict::kUnclear;
}

// Terms that reach back too little cannot show a fork. But keepers that have not restarted since they were
// level would have seen some of those terms, had they been of this history.
bool is_unseen(const keeper::Config& config, const KeeperAnswers& answers, const CatalogState& in_etcd) {
  NodeSet unaware;
  for (const auto& [node, answer] : answers)
    if (answer.verified() && has_forgotten(config, answer.stamp().epoch())) unaware.insert(node);
  return !in_etcd.config.rules().empty() && has_forgotten(config, in_etcd.stamp.epoch) &&
         is_write_quorum(in_etcd.config, unaware);
}

// Nor can a copy be compared with etcd and the sound keepers once it has forgotten their terms. Returns those
// keepers.
NodeSet out_of_reach_of(const keeper::Answer& copy, const KeeperAnswers& answers,
                        const CatalogState& in_etcd) {
  const keeper::Config config = parse_config(copy.config());
  NodeSet sound;
  if (copy.standing() != keeper::DOUBTFUL || in_etcd.config.rules().empty() ||
      !has_forgotten(config, in_etcd.stamp.epoch))
    return sound;
  for (const auto& [node, answer] : answers) {
    if (answer.standing() != keeper::SOUND) continue;
    if (!has_forgotten(config, answer.stamp().epoch())) return {};
    sound.insert(node);
  }
  return sound;
}

void count_as_emptied(keeper::Answer& answer) {
  answer.set_standing(keeper::EMPTY);
  answer.clear_stamp();
  answer.clear_config();
  answer.clear_verified();
}

}  // namespace

const KeeperAnswers::value_type& newest_of(const KeeperAnswers& answers) {
  return *std::ranges::max_element(answers, {}, [](const auto& entry) {
    return std::pair(Age(entry.second), entry.second.standing() == keeper::SOUND);
  });
}

bool has_sound_keeper(const KeeperAnswers& answers) {
  return std::ranges::any_of(answers,
                             [](const auto& entry) { return entry.second.standing() == keeper::SOUND; });
}

void add_gap(keeper::Config& config, Stamp after, uint64_t epoch) {
  keeper::Gap& gap = *config.add_gaps();
  set_stamp(gap.mutable_after(), after);
  gap.set_epoch(epoch);
}

void add_term(keeper::Config& config, Stamp first) {
  if (config.terms_size() == kTermsKept) config.mutable_terms()->DeleteSubrange(0, 1);
  keeper::Term& term = *config.add_terms();
  set_stamp(term.mutable_first(), first);
  term.set_id(static_cast<uint32_t>(random_id()));
}

bool has_last_term_of(const keeper::Config& config, const keeper::Config& other) {
  return other.terms().empty() || has_term(config, *other.terms().rbegin());
}

Sifted discount_other_histories(KeeperAnswers& answers, const CatalogState& in_etcd) {
  const keeper::Standing believed = has_sound_keeper(answers) ? keeper::SOUND : keeper::DOUBTFUL;
  Sifted sifted;
  while (!answers.empty()) {
    Branch higher{state_of(newest_of(answers).second)};
    if (higher.tip.config.founding() == 0 || in_etcd.stamp > higher.tip.stamp) break;
    const NodeId newest = newest_of(answers).first;
    const NodeSet behind = out_of_reach_of(answers.at(newest), answers, in_etcd);
    if (is_unseen(higher.tip.config, answers, in_etcd) ||
        (!behind.empty() && is_write_quorum(in_etcd.config, behind))) {
      sifted.has_discounted = true;
      count_as_emptied(answers.at(newest));
      continue;
    }
    if (!behind.empty()) {
      sifted.undecided = Fork{{newest}, behind};
      break;
    }
    Branch lower{};
    for (const auto& [node, answer] : answers) {
      const CatalogState state = state_of(answer);
      if (answer.standing() != believed || state.config.founding() == 0 ||
          descends_from(higher.tip.config, state))
        continue;
      lower.keepers.insert(node);
      lower.witnesses.insert(node);
      if (state.stamp > lower.tip.stamp) lower.tip = state;
    }
    if (lower.witnesses.empty()) break;
    const auto is_on_higher = [&](const CatalogState& state) {
      return state.config.founding() != 0 && descends_from(higher.tip.config, state) &&
             !descends_from(lower.tip.config, state);
    };
    for (const auto& [node, answer] : answers) {
      if (!is_on_higher(state_of(answer))) continue;
      higher.keepers.insert(node);
      if (answer.standing() == believed) higher.witnesses.insert(node);
    }
    higher.has_etcd = is_on_higher(in_etcd);
    lower.has_etcd = in_etcd.config.founding() != 0 && !descends_from(higher.tip.config, in_etcd);

    const Verdict verdict = higher.keepers.empty() ? Verdict::kHigher : judge(higher, lower, answers);
    if (verdict == Verdict::kUnclear) sifted.undecided = Fork{higher.keepers, lower.keepers};
    if (verdict != Verdict::kLower) break;
    sifted.has_discounted = true;
    for (const NodeId node : higher.keepers) count_as_emptied(answers.at(node));
  }
  return sifted;
}

}  // namespace prefixsort
