#include "job/versions.h"

#include <fmt/ranges.h>
#include <algorithm>
#include <numeric>
#include <set>

#include "base/error.h"

namespace prefixsort {
namespace {

constexpr uint32_t kDefaultKeep = 2;

bool is_append(const pb::Table::Version& version) {
  return version.last_append() != 0 && version.last_append() == version.number();
}

uint64_t line_of(const pb::Table::Version& version) {
  if (version.has_line()) return version.line();
  return is_append(version) ? version.replaced() : version.number();
}

Ids numbers_of(const pb::Table& table) {
  Ids numbers;
  for (const pb::Table::Version& version : table.versions()) numbers.push_back(version.number());
  std::ranges::sort(numbers);
  return numbers;
}

// A rollback may pass over millions of appends, so these never list a set's numbers one by one.
bool contains(const pb::IdSet& set, uint64_t number) {
  uint64_t end = 0;
  for (int at = 0; at + 1 < set.stretches_size(); at += 2) {
    const uint64_t begin = end + set.stretches(at);
    end = begin + set.stretches(at + 1);
    if (number < end) return number >= begin;
  }
  return false;
}

// Without either of the two, which must not be below any number that it has.
void add_between(pb::IdSet& set, uint64_t low, uint64_t high) {
  if (low + 1 >= high) return;
  const uint64_t end = std::accumulate(set.stretches().begin(), set.stretches().end(), uint64_t{0});
  set.add_stretches(low + 1 - end);
  set.add_stretches(high - low - 1);
}

// Those that came before it, but that it does not follow from. An append's version lists them all, since
// it skips those of the appends whose place it took.
pb::IdSet undone_by(const pb::Table::Version& version) {
  pb::IdSet undone = version.undone();
  if (!is_append(version)) add_between(undone, version.replaced(), version.number());
  return undone;
}

// An append may have taken the place of others, of which the last is the highest that was not rolled back.
uint64_t replaced_by(const pb::Table::Version& version) {
  if (!is_append(version)) return version.replaced();
  const auto& stretches = version.undone().stretches();
  uint64_t end = std::accumulate(stretches.begin(), stretches.end(), uint64_t{0});
  uint64_t number = version.number() - 1;
  for (int at = stretches.size() - 1; at > 0 && number < end; at -= 2) {
    number = std::min(number, end - stretches[at] - 1);
    end -= stretches[at] + stretches[at - 1];
  }
  return number;
}

// No other kept version will do in its place: that one may have been rolled back, or be much older.
uint64_t version_before(const pb::Table& table, const std::string& name) {
  const pb::Table::Version current = current_version(table);
  const uint64_t replaced = replaced_by(current);
  const Ids kept = numbers_of(table);
  if (std::ranges::binary_search(kept, replaced)) return replaced;
  if (kept.front() == current.number()) {
    fail(Fault::kMissing, "no version of {} before {} is kept; `prefixsort versions {}` lists them", name,
         current.number(), name);
  }
  fail(Fault::kMissing, "version {} of {}, which {} replaced, is no longer kept; name one of {}", replaced,
       name, current.number(), fmt::join(kept, ", "));
}

// A later append carries on an earlier one unless a submit or a rollback came between them.
bool has_appends_of(const pb::Table::Version& version, const pb::Table::Version& other) {
  const uint64_t last = other.last_append();
  if (last == 0 || last == version.last_append()) return true;
  return last < version.last_append() && other.first_append() == version.first_append() &&
         !contains(undone_by(version), last);
}

// `version` may be of another table or cluster.
bool has_appends_of(const pb::Table::Version& version, const pb::RestoredFrom& backup) {
  return version.first_append() == backup.appended().first_append() &&
         has_appends_of(version, backup.appended());
}

// If a later backup lacks them, they were discarded where they were appended, and a second site follows.
bool may_replace(const pb::RestoredFrom& backup, const pb::RestoredFrom& held) {
  return (backup.series() == held.series() && backup.number() >= held.number()) ||
         has_appends_of(backup.appended(), held);
}

bool has_restored_lines_of(const pb::Table::Version& version, const pb::Table::Version& other) {
  return !other.has_restored() || has_appends_of(version, other.restored()) ||
         may_replace(version.restored(), other.restored());
}

}  // namespace

std::optional<pb::Table::Version> appended_in(pb::Table::Version version) {
  if (version.last_append() == 0)
    return version.has_restored() ? std::optional(version.restored().appended()) : std::nullopt;
  version.clear_restored();
  return version;
}

pb::Table::Version current_version(const pb::Table& table) {
  return table.versions().empty() ? pb::Table::Version() : *table.versions().rbegin();
}

pb::Table::Version find_version(const pb::Table& table, const std::string& name, uint64_t number) {
  if (number == 0) return current_version(table);
  const auto found = std::ranges::find(table.versions(), number, &pb::Table::Version::number);
  if (found == table.versions().end()) {
    fail(Fault::kMissing, "table {} has no version {}; it keeps {}", name, number,
         fmt::join(numbers_of(table), ", "));
  }
  return *found;
}

uint64_t first_append_after(const pb::Table::Version& base, uint64_t job) {
  return base.first_append() != 0 ? base.first_append() : job;
}

void add_version(pb::Table& table, uint64_t job, const pb::JobSpec& spec) {
  const pb::Table::Version replaced = current_version(table);
  const bool follows_append = spec.has_append() && is_append(replaced);
  table.set_last_number(table.last_number() + 1);
  pb::Table::Version& version = follows_append ? *table.mutable_versions()->rbegin() : *table.add_versions();
  version.set_number(table.last_number());
  version.set_job(job);
  version.set_last_append(spec.has_append() ? version.number() : (spec.merge() ? replaced.last_append() : 0));
  if (version.last_append() != 0) version.set_first_append(first_append_after(replaced, job));
  if (spec.backup().has_appended()) *version.mutable_restored() = spec.backup();
  if ((spec.merge() || spec.has_append()) && replaced.has_restored())
    *version.mutable_restored() = replaced.restored();
  pb::IdSet undone = undone_by(replaced);
  if (spec.has_append()) add_between(undone, replaced.number(), version.number());
  if (!undone.stretches().empty()) *version.mutable_undone() = std::move(undone);
  if (follows_append) return;
  if (spec.is_delete() || (spec.has_append() && replaced.has_line())) version.set_line(line_of(replaced));
  const uint32_t keep = spec.keep() != 0 || table.keep() != 0 ? spec.keep() : spec.backup().keep();
  version.set_replaced(replaced.number());
  if (keep != 0 || table.keep() == 0) table.set_keep(keep != 0 ? keep : kDefaultKeep);
}

void roll_back(pb::Table& table, const std::string& name, uint64_t number, bool discard_appended) {
  const pb::Table::Version target =
      find_version(table, name, number != 0 ? number : version_before(table, name));
  number = target.number();
  const pb::Table::Version current = current_version(table);
  if (!discard_appended && (!has_appends_of(target, current) || !has_restored_lines_of(target, current))) {
    fail(Fault::kConflict,
         "version {} of {} lacks lines that were appended; add --discard-appended to lose them", number,
         name);
  }
  auto& versions = *table.mutable_versions();
  const auto chosen = std::ranges::find(versions, number, &pb::Table::Version::number);
  std::rotate(chosen, std::next(chosen), versions.end());
}

bool is_rolled_back(const pb::Table& table, uint64_t number) {
  const pb::Table::Version current = current_version(table);
  return number > current.number() || contains(undone_by(current), number);
}

bool drop_old_versions(pb::Table& table, const std::function<pb::MirrorState(uint64_t job)>& mirror_state) {
  const int before = table.versions_size();
  bool wants_mirrored = true;
  std::set<uint64_t> lines;  // that are kept, each by the version that a job made
  for (int at = before - 1; at >= 0 && lines.size() < table.keep(); --at)
    lines.insert(line_of(table.versions(at)));
  // Rollbacks can start any number of rows of appends on one line. Earlier rows have room of their own, so
  // they push out no job's version, and as much as the `keep` versions that were current last can need.
  int64_t spare = int64_t{table.keep()} - 1;
  std::set<uint64_t> lines_with_append;
  for (int at = before - 1; at >= 0; --at) {
    const pb::MirrorState state = mirror_state(table.versions(at).job());
    const pb::Table::Version& version = table.versions(at);
    const uint64_t line = line_of(version);
    const bool stays = (lines.contains(line) &&
                        (line == version.number() || lines_with_append.insert(line).second || spare-- > 0)) ||
                       (wants_mirrored && state == pb::MIRROR_STATE_DONE);
    if (state == pb::MIRROR_STATE_DONE || (at == before - 1 && state == pb::MIRROR_STATE_OFF))
      wants_mirrored = false;
    if (!stays) table.mutable_versions()->DeleteSubrange(at, 1);
  }
  return table.versions_size() < before;
}

void check_version(const pb::Table& table, const std::string& name, uint64_t expected) {
  const uint64_t current = current_version(table).number();
  if (current == expected) return;
  if (current == 0)
    fail(Fault::kConflict, "there is no table {}, but version {} was expected", name, expected);
  if (expected == 0) fail(Fault::kConflict, "table {} exists already, at version {}", name, current);
  fail(Fault::kConflict, "table {} is at version {}, but version {} was expected", name, current, expected);
}

void check_expectations(const pb::Table& table, const pb::JobSpec& spec) {
  if (spec.has_if_version()) check_version(table, spec.table(), spec.if_version());
  if (spec.has_append()) return;
  const pb::Table::Version current = current_version(table);
  const bool is_guarded = current.last_append() != 0 ||
                          (current.has_restored() && !may_replace(spec.backup(), current.restored()));
  if (!spec.merge() && !spec.discard_appended() && is_guarded) {
    fail(Fault::kConflict,
         "table {} has appended lines, which this would replace; use `merge`, or add --discard-appended",
         spec.table());
  }
  if (spec.merge() && table.versions().empty())
    fail(Fault::kMissing, "there is no table named {} to merge into; `prefixsort submit` makes one",
         spec.table());
}

bool obeys_marks(const pb::JobSpec& spec) {
  return !spec.merge() && !spec.has_append() && !spec.undo_removals() &&
         spec.input_kind() != pb::INPUT_BACKUP;
}

void check_shrinkage(const pb::JobSpec& spec, uint64_t old_keys, uint64_t new_keys, uint64_t taken_down) {
  if (new_keys >= old_keys) return;
  if (new_keys == 0 && !spec.allow_empty()) {
    fail(Fault::kBadInput, "the result has no keys, and table {} has {}; add --allow-empty to empty it",
         spec.table(), old_keys);
  }
  old_keys -= std::min(taken_down, old_keys - new_keys);
  const double lost = 100 * static_cast<double>(old_keys - new_keys);
  if (spec.has_max_shrink_percent() && lost > spec.max_shrink_percent() * static_cast<double>(old_keys)) {
    fail(Fault::kBadInput, "table {} would shrink by {:.3g}%, from {} keys to {}{}, but --max-shrink is {}",
         spec.table(), lost / static_cast<double>(old_keys), old_keys, new_keys,
         taken_down > 0 ? " apart from its takedowns" : "", spec.max_shrink_percent());
  }
}

}  // namespace prefixsort
