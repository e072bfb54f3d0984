#include "catalog/recovery.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/log.h"
#include "catalog/record_log.h"

namespace prefixsort {
namespace {

// Keepers that were given up may have seen more elections than the others. Should they return, their records
// must still count as older, and share no epoch with those that are written now.
constexpr uint64_t kEpochsInGap = 1000;

// The config of the newest state that has been seen so far. It says who must be asked for a newer one.
struct KnownConfig {
  // Returns whether the config has changed.
  bool learn(Stamp seen, const std::string& bytes) {
    if (seen <= stamp) return false;
    stamp = seen;
    if (bytes.empty() || bytes == config.SerializeAsString()) return false;
    if (!config.ParseFromString(bytes)) fail(Fault::kCorrupt, "the catalogue's list of keepers is damaged");
    return true;
  }
  bool learn(const KeeperAnswers& answers) {
    bool changed = false;
    for (const auto& [node, answer] : answers) changed |= learn(to_stamp(answer.stamp()), answer.config());
    return changed;
  }

  keeper::Config config;
  Stamp stamp;
};

[[noreturn]] void fail_for_absent(const KeeperGroup& keepers, const keeper::Config& config,
                                  KeeperAnswers answers) {
  std::vector<std::string> absent;
  for (const NodeId keeper : members_of(config)) {
    if (answers.contains(keeper) && answers[keeper].accepted()) continue;
    absent.push_back(keepers.name(keeper));
    // As if it were given up, to see whether that would help.
    for (auto& [node, answer] : answers) answer.add_lost(keeper);
  }
  const std::string names = fmt::format("{}", fmt::join(absent, ","));
  const bool is_one = absent.size() == 1;
  fail(Fault::kUnreachable, "the catalogue's latest records may be on {}: start {}{}", names,
       is_one ? "it, even with an empty disk" : "them, even with empty disks",
       is_read_quorum(config, answers)
           ? fmt::format(". If {} gone for good, run `prefixsort cluster recover --without {}`",
                         is_one ? "it is" : "they are", names)
           : "");
}

KeeperAnswers ask_read_quorum(const KeeperGroup& keepers, const keeper::Request& request,
                              KnownConfig& known) {
  const auto is_enough = [&](const KeeperAnswers& answers) { return is_read_quorum(known.config, answers); };
  KeeperAnswers answers;
  do {
    answers = keepers.ask_all(members_of(known.config), request, is_enough);
  } while (known.learn(answers));
  if (is_enough(answers)) return answers;
  fail_for_absent(keepers, known.config, std::move(answers));
}

RecordMap fetch_records(const KeeperGroup& keepers, NodeId keeper, uint64_t epoch, Stamp stamp) {
  std::string bytes;
  keeper::Request request;
  request.set_epoch(epoch);
  for (;;) {
    request.set_fetch_offset(bytes.size());
    const keeper::Answer answer = keepers.ask(keeper, request);
    if (answer.log_piece().empty()) return RecordLog::replay(bytes, stamp);
    bytes += answer.log_piece();
  }
}

}  // namespace

Recovered recover(const KeeperGroup& keepers, EtcdStore& store, std::span<const NodeId> first_keepers) {
  const EtcdStore::Snapshot in_etcd = store.snapshot();
  KnownConfig known{majority_config(first_keepers), {}};
  known.learn(in_etcd.head, store.read(in_etcd, kConfigKey));
  uint64_t epoch = in_etcd.head.epoch + 1;
  const KeeperAnswers asked = ask_read_quorum(keepers, {}, known);
  bool has_given_up = false;
  for (const auto& [node, answer] : asked)
    has_given_up |= std::ranges::any_of(answer.lost(), [&](NodeId lost) { return !asked.contains(lost); });
  for (const auto& [node, answer] : asked)
    epoch = std::max(
        {epoch, answer.promised_epoch() + 1, has_given_up ? answer.stamp().epoch() + kEpochsInGap : 0});

  keeper::Request fence;
  fence.set_epoch(epoch);
  fence.set_fence(true);
  const KeeperAnswers fenced = ask_read_quorum(keepers, fence, known);
  // A keeper that has found rot still names its last write, but could not hand it over.
  const auto& [source, newest] = *std::ranges::max_element(fenced, {}, [](const auto& entry) {
    return std::pair(to_stamp(entry.second.stamp()), entry.second.standing() == keeper::SOUND);
  });

  Recovered result{.previous = std::max(to_stamp(newest.stamp()), in_etcd.head),
                   .config = without_lost_keepers(known.config, fenced)};
  result.head = {epoch, result.previous.sequence + 1};
  if (has_given_up && epoch > result.previous.epoch + kEpochsInGap / 2) {
    keeper::Gap& gap = *result.config.add_gaps();
    set_stamp(gap.mutable_after(), result.previous);
    gap.set_epoch(epoch);
  }
  const auto add_config = [&] {
    const std::string config = result.config.SerializeAsString();
    if (std::exchange(result.records[kConfigKey], config) != config) result.changes[kConfigKey] = config;
  };
  if (result.previous == in_etcd.head) {
    const auto keep = [&](std::string key, std::string value) {
      result.records.emplace(std::move(key), std::move(value));
    };
    const std::vector<std::string> leftovers = store.scan(in_etcd, keep);
    add_config();
    store.write(in_etcd.head, result.head, result.changes, {}, leftovers);
  } else {
    log("etcd_repaired", "etcd is at write {}.{} and keeper {} at {}.{}: rebuilding etcd from the keeper",
        in_etcd.head.epoch, in_etcd.head.sequence, keepers.name(source), result.previous.epoch,
        result.previous.sequence);
    result.records = fetch_records(keepers, source, epoch, result.previous);
    add_config();
    // No earlier head was this one, so no delayed request can take effect in the emptied store.
    const Stamp emptied{0, epoch};
    store.clear(in_etcd.head, emptied);
    store.write(emptied, result.head, result.records, {});
  }
  result.records.erase(kConfigKey);
  return result;
}

}  // namespace prefixsort
