#include "catalog/keepers/descent.h"

#include <algorithm>
#include <ranges>

#include "protocol/ids.h"

namespace prefixsort {
namespace {

constexpr int kTermsKept = 32;
constexpr uint64_t kSequencesPerSecond = uint64_t{1} << 20;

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

// The sequence after which the history of `config` left this epoch, or a later one if it has forgotten.
uint64_t end_of(const keeper::Config& config, uint64_t epoch) {
  for (const keeper::Term& term : config.terms())
    if (term.first().epoch() > epoch) return term.first().sequence() - 1;
  return UINT64_MAX;
}

bool descends_from(const keeper::Config& config, const CatalogState& state) {
  return has_last_term_of(config, state.config) && !has_given_up(config, state) &&
         state.stamp.sequence <= end_of(config, state.stamp.epoch);
}

// A leader writes again only once its last write is confirmed, so a later one lacks one write at most.
bool lacks_confirmed_write(const keeper::Config& config, const CatalogState& state) {
  uint64_t last_sequence = state.stamp.sequence;
  for (const keeper::Term& term : std::views::reverse(state.config.terms())) {
    if (last_sequence > term.first().sequence()) {
      const uint64_t end = end_of(config, term.first().epoch());
      return !has_term(config, term) ||
             (last_sequence > end && (last_sequence - end) % kSequencesPerSecond != 1);
    }
    last_sequence = term.first().sequence() - 1;
  }
  return false;
}

bool has_parted(const keeper::Config& config, const CatalogState& state) {
  return has_given_up(config, state) || lacks_confirmed_write(config, state);
}

// Whether `config` has every gap of `other`, and then more.
bool has_further_gap(const keeper::Config& config, const keeper::Config& other) {
  const auto [own, others] = std::ranges::mismatch(config.gaps(), other.gaps(), is_same_gap);
  return own != config.gaps().end() && others == other.gaps().end();
}

// Those who have one history beyond the point where it parts from the other.
struct Branch {
  CatalogState tip;
  NodeSet keepers{};
  NodeSet witnesses{};  // the sound ones, or all if every keeper is a copy
  bool has_etcd = false;

  // One machine has a member of etcd, which may be the one that is read, or may have led the others.
  bool is_backed_by_etcd() const { return has_etcd && witnesses.size() > 1; }
  bool can_write() const { return is_write_quorum(tip.config, witnesses); }
  bool outnumbers(const Branch& other) const {
    return witnesses.size() > other.witnesses.size() && !other.can_write();
  }
};

// Of the keepers that `higher` does not descend from, those of one history.
Branch find_lower(const keeper::Config& higher, const KeeperAnswers& answers, keeper::Standing believed) {
  std::map<NodeId, CatalogState> others;
  for (const auto& [node, answer] : answers) {
    const CatalogState state = state_of(answer);
    if (answer.standing() == believed && state.config.founding() != 0 && !descends_from(higher, state))
      others.emplace(node, state);
  }
  if (others.empty()) return {};
  const auto weight = [&](const CatalogState& one) { return std::pair(has_parted(higher, one), one.stamp); };
  Branch lower{std::ranges::max(std::views::values(others), {}, weight)};
  for (const auto& [node, state] : others)
    if (descends_from(lower.tip.config, state)) lower.keepers.insert(node);
  lower.witnesses = lower.keepers;
  return lower;
}

enum class Verdict { kHigher, kLower, kUnclear };

// Writes that were never confirmed are no fork, even if several keepers have one each.
bool is_fork(const Branch& higher, const Branch& lower, const KeeperAnswers& answers) {
  NodeSet in_last_term;
  for (const NodeId node : lower.witnesses) {
    const CatalogState state = state_of(answers.at(node));
    if (has_parted(higher.tip.config, state)) return true;
    if (state.stamp.epoch == lower.tip.stamp.epoch) in_last_term.insert(node);
  }
  return is_write_quorum(lower.tip.config, in_last_term);
}

// Whether the higher branch was written without any of the lower one's witnesses, or could have been.
bool can_do_without(const Branch& higher, const Branch& lower) {
  NodeSet rest = members_of(higher.tip.config);
  std::erase_if(rest, [&](NodeId node) { return lower.witnesses.contains(node); });
  return is_write_quorum(higher.tip.config, rest);
}

// etcd is emptied by a restore and is not part of a data disk, so it is a good witness of what is in use. But
// with one keeper, it may be no more than one machine's snapshot.
Verdict judge(const Branch& higher, const Branch& lower, const KeeperAnswers& answers) {
  if (!is_fork(higher, lower, answers) || higher.is_backed_by_etcd()) return Verdict::kHigher;
  const bool is_of_these_hosts =
      std::ranges::any_of(higher.witnesses, [&](NodeId node) { return !answers.at(node).has_foreign_gap(); });
  // A leader on these very hosts chose to go on without the others.
  if (has_further_gap(higher.tip.config, lower.tip.config) && (is_of_these_hosts || higher.has_etcd)) {
    const bool may_be_one_machine = lower.outnumbers(higher) && !can_do_without(higher, lower);
    // A sound keeper's host has not noted the gap, so either all of those machines went back or this one did.
    const bool is_sound = answers.at(*lower.witnesses.begin()).standing() == keeper::SOUND;
    if (may_be_one_machine && is_sound && !higher.has_etcd) return Verdict::kLower;
    return lower.has_etcd || (higher.has_etcd && may_be_one_machine) ? Verdict::kUnclear : Verdict::kHigher;
  }
  if (lower.is_backed_by_etcd() || (lower.has_etcd && !is_of_these_hosts) || lower.outnumbers(higher))
    return Verdict::kLower;
  // A lower branch is overwritten and not kept, so etcd's word for it is enough to wait.
  return higher.outnumbers(lower) && !lower.has_etcd ? Verdict::kHigher : Verdict::kUnclear;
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
  answer.clear_progress();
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

uint64_t next_sequence(uint64_t last, int64_t unix_ms) {
  const auto now = static_cast<uint64_t>(std::max<int64_t>(0, unix_ms / 1000));
  return std::max(last + 1, (now * kSequencesPerSecond) + ((last + 1) % kSequencesPerSecond));
}

void add_gap(keeper::Config& config, Stamp after, uint64_t epoch, int64_t unix_ms) {
  keeper::Gap& gap = *config.add_gaps();
  gap.set_unix_seconds(next_sequence(after.sequence, unix_ms) / kSequencesPerSecond);
  set_stamp(gap.mutable_after(), after);
  gap.set_epoch(epoch);
  gap.set_id(static_cast<uint32_t>(random_id()));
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

bool has_sole_keeper(const keeper::Config& config) {
  return std::ranges::any_of(members_of(config),
                             [&](NodeId node) { return is_write_quorum(config, {node}); });
}

bool has_writes_since_gap(const keeper::Config& config, const keeper::Answer& answer) {
  if (config.gaps().empty() || answer.config().empty() || !has_sole_keeper(config)) return false;
  const CatalogState state = state_of(answer);
  const auto gap = std::ranges::mismatch(config.gaps(), state.config.gaps(), is_same_gap).in1;
  return gap != config.gaps().end() && gap->unix_seconds() != 0 &&
         state.stamp.sequence / kSequencesPerSecond > gap->unix_seconds();
}

Sifted discount_other_histories(KeeperAnswers& answers, CatalogState in_etcd) {
  const keeper::Standing believed = has_sound_keeper(answers) ? keeper::SOUND : keeper::DOUBTFUL;
  Sifted sifted;
  while (!answers.empty()) {
    const NodeId newest = newest_of(answers).first;
    const CatalogState of_newest = state_of(answers.at(newest));
    Branch higher{in_etcd.stamp > of_newest.stamp ? in_etcd : of_newest};
    if (of_newest.config.founding() == 0 || higher.tip.config.founding() == 0) break;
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
    NodeSet late;
    for (const auto& [node, answer] : answers)
      if (has_writes_since_gap(higher.tip.config, answer)) late.insert(node);
    if (!late.empty()) {
      sifted.undecided = Fork{late.contains(newest) ? NodeSet() : NodeSet{newest}, late};
      break;
    }
    Branch lower = find_lower(higher.tip.config, answers, believed);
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

    const bool is_held = higher.has_etcd || !higher.keepers.empty();
    const Verdict verdict = is_held ? judge(higher, lower, answers) : Verdict::kHigher;
    if (verdict == Verdict::kUnclear) sifted.undecided = Fork{higher.keepers, lower.keepers};
    if (verdict != Verdict::kLower) break;
    sifted.has_discounted = true;
    for (const NodeId node : higher.keepers) count_as_emptied(answers.at(node));
    if (higher.has_etcd) in_etcd = {};
    sifted.has_discounted_etcd |= higher.has_etcd;
  }
  return sifted;
}

}  // namespace prefixsort
