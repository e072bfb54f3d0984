#include "catalog/recovery.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/log.h"
#include "catalog/record_log.h"

namespace prefixsort {
namespace {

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
  for (const auto& [node, answer] : ask_read_quorum(keepers, {}, known))
    epoch = std::max(epoch, answer.promised_epoch() + 1);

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
  if (result.previous == in_etcd.head) {
    const auto keep = [&](std::string key, std::string value) {
      result.records.emplace(std::move(key), std::move(value));
    };
    store.drop_leftovers(in_etcd.head, result.head, store.scan(in_etcd, keep));
    return result;
  }
  log("etcd_repaired", "etcd is at write {}.{} and keeper {} at {}.{}: rebuilding etcd from the keeper",
      in_etcd.head.epoch, in_etcd.head.sequence, keepers.name(source), result.previous.epoch,
      result.previous.sequence);
  result.records = fetch_records(keepers, source, epoch, result.previous);
  // No earlier head was this one, so no delayed request can take effect in the emptied store.
  const Stamp emptied{0, epoch};
  store.clear(in_etcd.head, emptied);
  store.write(emptied, result.head, result.records, {});
  return result;
}

}  // namespace prefixsort
