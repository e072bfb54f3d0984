#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>

#include "base/node_id.h"
#include "catalog/keepers/keeper_messages.h"

namespace prefixsort {

// Which keepers must sync a write, and which must answer a new leader, so that a confirmed write survives
// any one keeper going back in time. journal/going-back-in-time.md gives the argument.

using NodeSet = std::set<NodeId>;
using KeeperAnswers = std::map<NodeId, keeper::Answer>;

// The catalogue holds its own keeper::Config under this key. The leader's records never use it.
constexpr const char* kConfigKey = "(keepers)";
// Keepers have this record in memory too, and say it to readers. See log/holder/follower.h.
constexpr const char* kLogHeadKey = "log/head";

// Empty if the bytes are, or if they are damaged.
keeper::Config parse_config(const std::string& bytes);
// The config whose only rule is a majority of these keepers.
keeper::Config majority_config(std::span<const NodeId> keepers);
// The keepers of every rule.
NodeSet members_of(const keeper::Config& config);

// Whether a write that these keepers have synced may be confirmed.
bool is_write_quorum(const keeper::Config& config, const NodeSet& keepers);
// Whether these keepers are sure to show the last confirmed write, unless only those that were given up had
// it.
bool shows_last_write(const keeper::Config& config, const KeeperAnswers& answers);
// Whether they are also sure to stop any earlier leader.
bool is_read_quorum(const keeper::Config& config, const KeeperAnswers& answers);
// Whether they also leave no doubt of it. Keepers that are empty, restored or given up do.
bool is_sure_of_last_write(const keeper::Config& config, const KeeperAnswers& answers);
// The config, but not waiting for the absent keepers that an operator has given up.
keeper::Config without_lost_keepers(keeper::Config config, const KeeperAnswers& answers);

// Keepers that may have forgotten a confirmed write, and absent ones that were given up and may still have
// it. Both are empty if a sound keeper must have every such write.
struct Doubt {
  NodeSet forgetful;
  NodeSet lost;
};
Doubt find_doubt(const keeper::Config& config, const KeeperAnswers& answers);
// Says what an operator can do about it, given their names.
std::string describe_refusal(std::string_view forgetful, std::string_view lost);

bool is_same_gap(const keeper::Gap& one, const keeper::Gap& other);

// Whether a keeper with this stamp and this config of its own has writes that the catalogue has gone on
// without.
bool is_given_up(const keeper::Config& config, Stamp stamp, const std::string& own_config);

// What a leader knows of the keepers.
struct KeeperHealth {
  NodeSet level;   // have the last write, and have answered since another last began to fail
  NodeSet failed;  // a call has failed, and they have not caught up since
};
// The config to write next on the way to the `wanted` keepers, or nothing if `config` should stay.
std::optional<keeper::Config> next_config(const keeper::Config& config, std::span<const NodeId> wanted,
                                          uint64_t file_revision, const KeeperHealth& health);

}  // namespace prefixsort
