#pragma once

#include <functional>
#include <optional>

#include "protocol/ids.h"
#include "protocol/messages.pb.h"

namespace prefixsort {

// The rules for a table's versions: which is current, which are kept, and what may replace one.

// An empty version if there is no such table.
pb::Table::Version current_version(const pb::Table& table);
// 0 finds the current one. Throws kMissing.
pb::Table::Version find_version(const pb::Table& table, const std::string& name, uint64_t number);

constexpr uint64_t kDefaultPartBytes = 256 << 20;

// The `first_append` of the version that this append makes.
uint64_t first_append_after(const pb::Table::Version& base, uint64_t job);
// What a backup stores of a version, if that has appended lines, be they restored ones.
std::optional<pb::Table::Version> appended_in(pb::Table::Version version);
// Makes the job's output the current version. That of an append takes the place of another append's.
void add_version(pb::Table& table, uint64_t job, const pb::JobSpec& spec = {});
// Makes a kept version current: `number`, or for 0 the one that the current one replaced. Throws kMissing,
// or kConflict if appended lines would go.
void roll_back(pb::Table& table, const std::string& name, uint64_t number, bool discard_appended = false);
// False if that version is current, or the current one has come from it through commits alone.
bool is_rolled_back(const pb::Table& table, uint64_t number);

// A job's version and those that appends and /outback's deletes have made from it are a *line*. This drops
// the lines beyond `keep` that were current longest ago. Each other line keeps the one of those that was
// current last, and together they keep `keep` - 1 more. But a mirrored version stays until a later one is
// mirrored, or will never be. Returns whether it has dropped any.
bool drop_old_versions(pb::Table& table, const std::function<pb::MirrorState(uint64_t job)>& mirror_state);

// Throws kConflict unless the table is at that version. 0 expects no table.
void check_version(const pb::Table& table, const std::string& name, uint64_t expected);
// Throws unless the table is as the job expects: at its --if-version, and there at all for a merge.
void check_expectations(const pb::Table& table, const pb::JobSpec& spec);
// Whether the job is a submit that must not bring removed keys back.
bool obeys_marks(const pb::JobSpec& spec);
// Throws kBadInput if the job's guards forbid replacing so many keys by so few. Those that it lacks because
// they were `taken_down` are no loss.
void check_shrinkage(const pb::JobSpec& spec, uint64_t old_keys, uint64_t new_keys, uint64_t taken_down = 0);

}  // namespace prefixsort
