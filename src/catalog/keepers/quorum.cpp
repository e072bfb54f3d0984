#include "catalog/keepers/quorum.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace prefixsort {
namespace {

size_t majority_of(size_t keepers) { return keepers / 2 + 1; }

template <typename Nodes>
size_t count_among(const Nodes& nodes, const NodeSet& set) {
  return std::ranges::count_if(nodes, [&](NodeId node) { return set.contains(node); });
}

bool is_met(const keeper::Rule& rule, const NodeSet& keepers) {
  if (rule.required().empty())
    return count_among(rule.keepers(), keepers) >= majority_of(rule.keepers_size());
  return std::cmp_equal(count_among(rule.required(), keepers), rule.required_size());
}

// Whether another keeper has seen this one further on, and its host has not. Its whole machine has then gone
// back, perhaps to before a `cluster recover` that only the absent keepers still know of.
bool has_lost_notes(NodeId node, const KeeperAnswers& answers) {
  const keeper::Answer& own = answers.at(node);
  if (own.has_gone_back()) return false;
  for (const auto& [other, answer] : answers)
    for (const keeper::Progress& seen : answer.progress())
      if (seen.keeper() == node && to_stamp(seen) > to_stamp(own.stamp())) return true;
  return false;
}

// The keepers, sorted by what their answers are worth.
struct Witnesses {
  explicit Witnesses(const KeeperAnswers& answers) {
    for (const auto& [node, answer] : answers) {
      if (!answer.accepted()) continue;
      present.insert(node);
      const bool is_believed = !has_lost_notes(node, answers);
      if (answer.standing() == keeper::SOUND) (is_believed ? sound : rolled_back).insert(node);
      if (is_believed && answer.verified()) verified.insert(node);
      for (const NodeId gone : answer.lost())
        if (!answers.contains(gone)) lost.insert(gone);
    }
  }

  // Whether every `needed` of the `members` include a keeper that is here and has forgotten nothing.
  template <typename Nodes>
  bool cover(const Nodes& members, size_t needed) const {
    const size_t size = members.size();
    const auto overlap = [&](const NodeSet& set, size_t least) {
      return count_among(members, set) + needed >= size + least;
    };
    // Of two, one has not gone back in time. And if all that are left are here, nobody knows more.
    return overlap(sound, 2) || overlap(verified, 1) ||
           count_among(members, present) + count_among(members, lost) == size;
  }

  // A whole machine that has gone back does not make up for an absent keeper. The rest may have been given
  // up since, even those that never restarted.
  NodeSet voters(const NodeSet& members) const {
    NodeSet nodes = present;
    if (count_among(members, present) + count_among(members, lost) < members.size())
      for (const NodeId node : rolled_back) nodes.erase(node);
    return nodes;
  }

  NodeSet present;
  NodeSet rolled_back;  // their files look sound, but others have seen them further on
  NodeSet sound;
  NodeSet verified;
  NodeSet lost;
};

}  // namespace

keeper::Config parse_config(const std::string& bytes) {
  keeper::Config config;
  if (!config.ParseFromString(bytes)) config.Clear();
  return config;
}

keeper::Config majority_config(std::span<const NodeId> keepers) {
  const NodeSet sorted(keepers.begin(), keepers.end());
  keeper::Config config;
  config.add_rules()->mutable_keepers()->Assign(sorted.begin(), sorted.end());
  return config;
}

NodeSet members_of(const keeper::Config& config) {
  NodeSet members;
  for (const keeper::Rule& rule : config.rules())
    members.insert(rule.keepers().begin(), rule.keepers().end());
  return members;
}

bool is_write_quorum(const keeper::Config& config, const NodeSet& keepers) {
  return std::ranges::all_of(config.rules(), [&](const keeper::Rule& rule) { return is_met(rule, keepers); });
}

bool shows_last_write(const keeper::Config& config, const KeeperAnswers& answers) {
  const Witnesses witnesses(answers);
  const auto is_covered = [&](const keeper::Rule& rule) {
    // If all of the required are copies, the rest may have been let back in since.
    return witnesses.cover(rule.keepers(), majority_of(rule.keepers_size())) ||
           (count_among(rule.required(), witnesses.sound) > 0 &&
            witnesses.cover(rule.required(), rule.required_size()));
  };
  return std::ranges::all_of(config.rules(), is_covered);
}

// Being a write quorum too, they cannot grant one epoch to two leaders.
bool is_read_quorum(const keeper::Config& config, const KeeperAnswers& answers) {
  return shows_last_write(config, answers) && is_write_quorum(without_lost_keepers(config, answers),
                                                              Witnesses(answers).voters(members_of(config)));
}

bool is_sure_of_last_write(const keeper::Config& config, const KeeperAnswers& answers) {
  KeeperAnswers sound = answers;
  std::erase_if(sound, [](const auto& entry) { return entry.second.standing() != keeper::SOUND; });
  for (auto& [node, answer] : sound) answer.clear_lost();
  return is_read_quorum(config, sound);
}

keeper::Config without_lost_keepers(keeper::Config config, const KeeperAnswers& answers) {
  const Witnesses witnesses(answers);
  for (keeper::Rule& rule : *config.mutable_rules()) {
    if (count_among(rule.required(), witnesses.lost) > 0) rule.clear_required();
    // With no majority left, all that are left stand in for one.
    const size_t size = rule.keepers_size();
    const size_t left = size - count_among(rule.keepers(), witnesses.lost);
    if (rule.required().empty() && left < majority_of(size) &&
        count_among(rule.keepers(), witnesses.present) == left) {
      for (const NodeId node : rule.keepers())
        if (witnesses.present.contains(node)) rule.add_required(node);
    }
  }
  return config;
}

Doubt find_doubt(const keeper::Config& config, const KeeperAnswers& answers) {
  Witnesses witnesses(answers);
  std::erase_if(witnesses.sound, [&](NodeId node) { return answers.at(node).has_gone_back(); });
  for (const keeper::Rule& rule : config.rules()) {
    const size_t size = rule.keepers_size();
    if (rule.required().empty() ? count_among(rule.keepers(), witnesses.sound) + majority_of(size) > size
                                : count_among(rule.required(), witnesses.sound) > 0)
      continue;
    Doubt doubt;
    for (const NodeId node : rule.keepers()) {
      if (witnesses.lost.contains(node)) doubt.lost.insert(node);
      if (witnesses.present.contains(node) && !witnesses.sound.contains(node)) doubt.forgetful.insert(node);
    }
    if (!doubt.lost.empty() && !doubt.forgetful.empty()) return doubt;
  }
  return {};
}

std::string describe_refusal(std::string_view forgetful, std::string_view lost) {
  return fmt::format(
      "The records of {0} are restored, damaged or empty, so confirmed writes may be on {1} alone. Start {1} "
      "if you can. To go on and lose such writes, run `prefixsort cluster recover --without {1} "
      "--accept-loss`",
      forgetful, lost);
}

bool is_same_gap(const keeper::Gap& one, const keeper::Gap& other) {
  return one.epoch() == other.epoch() && one.id() == other.id();
}

bool is_given_up(const keeper::Config& config, Stamp stamp, const std::string& own_config) {
  if (own_config.empty()) {
    return std::ranges::any_of(config.gaps(), [&](const keeper::Gap& gap) {
      return stamp > to_stamp(gap.after()) && stamp.epoch < gap.epoch();
    });
  }
  // Gaps are where histories fork, so it must have taken each of its own, and stopped before the next.
  const keeper::Config own = parse_config(own_config);
  const auto [own_gap, gap] = std::ranges::mismatch(own.gaps(), config.gaps(), is_same_gap);
  return own_gap != own.gaps().end() || (gap != config.gaps().end() && stamp > to_stamp(gap->after()));
}

std::optional<keeper::Config> next_config(const keeper::Config& config, std::span<const NodeId> wanted,
                                          uint64_t file_revision, const KeeperHealth& health) {
  keeper::Config next = config;
  if (config.rules_size() > 1) {
    next.mutable_rules()->DeleteSubrange(0, 1);
    return next;
  }
  const keeper::Rule& now = config.rules(0);
  const NodeSet members = members_of(config);
  keeper::Rule rule = majority_config(wanted).rules(0);
  const auto is_ready = [&](NodeId node) { return members.contains(node) || health.level.contains(node); };
  // Those that stand in for a majority go on doing so, until enough of the rest have been replaced.
  if (!is_met(rule, health.level) && std::cmp_less(now.required_size(), majority_of(now.keepers_size())) &&
      std::ranges::includes(rule.keepers(), now.required()))
    *rule.mutable_required() = now.required();
  // A leader with an outdated file must not undo a change, and a new keeper counts only once it is filled.
  if (file_revision >= config.file_revision() && std::ranges::all_of(wanted, is_ready) &&
      is_met(rule, health.level)) {
    next.set_file_revision(file_revision);
  } else {
    rule.clear_required();
    *rule.mutable_keepers() = now.keepers();
  }
  // A bare majority of an odd number could not restart by itself, unless it is on record that the rest are
  // out.
  const size_t size = rule.keepers_size();
  const size_t out = count_among(rule.keepers(), health.failed);
  if (rule.required().empty() && size % 2 == 1 && size - out == majority_of(size)) {
    for (const NodeId node : rule.keepers())
      if (!health.failed.contains(node)) rule.add_required(node);
  }
  if (rule.SerializeAsString() == now.SerializeAsString()) return std::nullopt;
  // That record stays until one of the rest has caught up.
  if (rule.required().empty() && std::ranges::equal(rule.keepers(), now.keepers()) &&
      std::cmp_less_equal(count_among(rule.keepers(), health.level), now.required_size()))
    return std::nullopt;
  *next.add_rules() = rule;
  if (!is_write_quorum(next, health.level)) return std::nullopt;
  return next;
}

}  // namespace prefixsort
