#include "catalog/keepers/recovery.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/clock.h"
#include "base/log.h"
#include "catalog/keepers/descent.h"
#include "catalog/keepers/keeper_watch.h"
#include "catalog/keepers/record_log.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

// Disks that were given up or are missing may have seen more elections than the others. Should they return,
// their records must still count as older, and share no epoch with those that are written now.
constexpr uint64_t kEpochsInGap = 1000;
// Half of the epochs that fit in an id, so that elections which keep failing cannot use them up.
constexpr uint64_t kLastEpochOfGap = epoch_of(UINT64_MAX) / 2;

// The config of the newest state that has been seen so far. It says who must be asked for a newer one.
struct KnownConfig {
  // Returns whether the config has changed.
  bool learn(Age seen, const std::string& bytes) {
    if (seen <= age) return false;
    age = seen;
    if (bytes.empty() || bytes == config.SerializeAsString()) return false;
    if (!config.ParseFromString(bytes)) fail(Fault::kCorrupt, "the catalogue's list of keepers is damaged");
    return true;
  }
  bool learn(const KeeperAnswers& answers) {
    bool changed = false;
    for (const auto& [node, answer] : answers) changed |= learn(Age(answer), answer.config());
    return changed;
  }

  keeper::Config config;
  Age age;
  bool has_other_history = false;  // on a keeper, which must keep it before it is overwritten
};

std::string names_of(const KeeperGroup& keepers, const NodeSet& nodes) {
  std::vector<std::string> names;
  for (const NodeId node : nodes) names.push_back(keepers.name(node));
  return fmt::format("{}", fmt::join(names, ","));
}

[[noreturn]] void fail_for_strangers(const KeeperGroup& keepers, const KeeperAnswers& answers,
                                     Founding founding) {
  NodeSet strangers;
  for (const auto& [node, answer] : answers)
    if (!may_join(answer.founding(), founding)) strangers.insert(node);
  fail(Fault::kUnreachable, "the data folder of {} belongs to another catalogue: {}",
       names_of(keepers, strangers), kForeignFolderAdvice);
}

[[noreturn]] void fail_for_absent(const KeeperGroup& keepers, const keeper::Config& config,
                                  KeeperAnswers answers) {
  NodeSet absent;
  for (const NodeId keeper : members_of(config)) {
    if (answers.contains(keeper) && answers[keeper].accepted()) continue;
    absent.insert(keeper);
    // As if it were given up, to see whether that would help.
    for (auto& [node, answer] : answers) answer.add_lost(keeper);
  }
  const std::string names = names_of(keepers, absent);
  if (!absent.empty() && !keepers.is_in_file(*absent.rbegin())) {
    fail(Fault::kUnreachable,
         "the catalogue's latest records may be on {}, but the cluster file lacks {}. If that file is out of "
         "date, "
         "run `prefixsort cluster sync`. After a move, give each missing node an address with `prefixsort "
         "cluster "
         "add`, even if it is gone for good",
         names, keepers.name(*absent.rbegin()));
  }
  const bool is_one = absent.size() == 1;
  fail(Fault::kUnreachable, "the catalogue's latest records may be on {}: start {}{}", names,
       is_one ? "it, even with an empty disk" : "them, even with empty disks",
       is_read_quorum(config, answers)
           ? fmt::format(". If {} gone for good, run `prefixsort cluster recover --without {}`",
                         is_one ? "it is" : "they are", names)
           : "");
}

[[noreturn]] void fail_for_fork(const KeeperGroup& keepers, const Fork& fork) {
  fail(Fault::kUnreachable,
       "{} and {} have two histories of this catalogue, as after a restore, and nothing shows which is in "
       "use: "
       "start any keepers that are down. Or else stop the nodes whose history was abandoned, move their data "
       "and etcd folders away, and start them again",
       fork.higher.empty() ? "etcd" : names_of(keepers, fork.higher), names_of(keepers, fork.lower));
}

// Copies cannot know who became a keeper after the backup, so the cluster file's keepers need a quorum too.
keeper::Config config_to_hear(keeper::Config known, const keeper::Config& in_file,
                              const KeeperAnswers& answers) {
  const bool has_copy = std::ranges::any_of(
      answers, [](const auto& entry) { return entry.second.standing() == keeper::DOUBTFUL; });
  if (has_copy && !std::ranges::includes(members_of(known), members_of(in_file)) &&
      !is_sure_of_last_write(known, answers))
    *known.add_rules() = in_file.rules(0);
  return known;
}

// The command checks this too, but a keeper that is restored or behind may start after it.
void require_consent(const KeeperGroup& keepers, const keeper::Config& config, const KeeperAnswers& answers) {
  if (std::ranges::any_of(answers, [](const auto& entry) { return entry.second.accepts_loss(); })) return;
  if (const Doubt doubt = find_doubt(config, answers); !doubt.forgetful.empty())
    fail(Fault::kUnreachable, "{}",
         describe_refusal(names_of(keepers, doubt.forgetful), names_of(keepers, doubt.lost)));
  NodeSet lost;
  KeeperAnswers unaided = answers;
  for (auto& [node, answer] : unaided) {
    lost.insert(answer.lost().begin(), answer.lost().end());
    answer.clear_lost();
  }
  if (!shows_last_write(config, unaided))
    fail(Fault::kUnreachable,
         "confirmed writes may be on {0} alone. Start {0} if you can. To go on and lose such writes, run "
         "`prefixsort cluster recover --without {0} --accept-loss`",
         names_of(keepers, lost));
}

// A keeper of another founding counts as absent. Empties `in_etcd` if that is of an abandoned history.
KeeperAnswers ask_read_quorum(const KeeperGroup& keepers, const keeper::Request& request,
                              CatalogState& in_etcd, const keeper::Config& in_file, KnownConfig& known) {
  Sifted sifted;
  const auto without_strangers = [&](KeeperAnswers answers) {
    std::erase_if(answers,
                  [&](const auto& entry) { return !may_join(entry.second.founding(), request.founding()); });
    sifted = discount_other_histories(answers, in_etcd);
    doubt_watchers(answers, known.config, in_etcd.stamp);
    return answers;
  };
  const auto is_enough = [&](const KeeperAnswers& all) {
    const KeeperAnswers answers = without_strangers(all);
    return !sifted.undecided && is_read_quorum(config_to_hear(known.config, in_file, answers), answers);
  };
  KeeperAnswers all;
  KeeperAnswers answers;
  do {
    NodeSet members = members_of(known.config);
    members.merge(members_of(in_file));
    // A sole keeper is enough at once, so others would have no time to show that they have gone on.
    const bool hears_all =
        !request.has_fence() && has_sole_keeper(known.config) && known.config.gaps_size() > 0;
    all = keepers.ask_all(members, request,
                          [&](const KeeperAnswers& some) { return !hears_all && is_enough(some); });
    answers = without_strangers(all);
    if (sifted.undecided) fail_for_fork(keepers, *sifted.undecided);
    if (sifted.has_discounted_etcd) {
      in_etcd = {};
      known = {in_file, {}};
    }
    known.has_other_history |= sifted.has_discounted;
  } while (known.learn(answers));
  if (is_enough(answers)) {
    require_consent(keepers, known.config, answers);
    return answers;
  }
  if (answers.size() < all.size()) fail_for_strangers(keepers, all, request.founding());
  fail_for_absent(keepers, config_to_hear(known.config, in_file, answers), answers);
}

struct FoundingToLead {
  Founding founding = kNoFounding;
  uint64_t epoch = 0;     // that no leader of another has used
  KeeperAnswers answers;  // by which it was chosen
};

FoundingToLead find_founding(const KeeperGroup& keepers, const ClusterFile& cluster, Founding own,
                             Founding in_etcd) {
  if (own == in_etcd && own > kUnnamedFounding) return {own, 0, {}};
  const size_t size = cluster.keepers.size();
  const KeeperAnswers answers =
      keepers.ask_all({cluster.keepers.begin(), cluster.keepers.end()}, {}, [&](const KeeperAnswers& some) {
        return std::ranges::any_of(some, [&](const auto& entry) {
          const Founding one = entry.second.founding();
          return one != kNoFounding && 2 * count_founding(some, one) > size;
        });
      });
  const Founding founding = choose_founding(answers, size, in_etcd);
  if (founding == kNoFounding) fail_for_strangers(keepers, answers, founding);
  if (!may_join(own, founding))
    fail(Fault::kUnreachable, "the data folder of {} belongs to another catalogue: {}", keepers.own_name(),
         kForeignFolderAdvice);
  uint64_t epoch = 0;
  for (const auto& [node, answer] : answers) epoch = std::max(epoch, answer.promised_epoch() + 1);
  return {founding, epoch, answers};
}

bool has_served(const ClusterFile& cluster, const KeeperAnswers& answers) {
  return read_founding(served_file(cluster)) != kNoFounding ||
         std::ranges::any_of(answers, [](const auto& entry) {
           return entry.second.served() != kNoFounding || entry.second.founding() != kNoFounding;
         });
}

// All keepers of a backup may have been replaced since. Only copies count: any former keeper has old records.
KeeperAnswers find_restored_keepers(const KeeperGroup& keepers, const ClusterFile& cluster,
                                    Founding founding) {
  NodeSet nodes;
  for (NodeId node = 0; node < cluster.nodes.size(); ++node) nodes.insert(node);
  KeeperAnswers copies = keepers.ask_all(nodes, {}, [](const KeeperAnswers&) { return false; });
  std::erase_if(copies, [&](const auto& entry) {
    const bool is_copy = entry.second.standing() == keeper::DOUBTFUL || entry.second.has_gone_back();
    return !is_copy || !may_join(entry.second.founding(), founding);
  });
  if (copies.empty()) return {};
  // A single one may only be damaged. Any majority will do, whichever keepers were the last to be stopped.
  const NodeSet restored(std::views::keys(copies).begin(), std::views::keys(copies).end());
  const keeper::Config config = parse_config(newest_of(copies).second.config());
  keeper::Config by_majority = config;
  for (keeper::Rule& rule : *by_majority.mutable_rules()) rule.clear_required();
  const bool are_enough = is_write_quorum(config, restored) || is_write_quorum(by_majority, restored);
  return are_enough ? copies : KeeperAnswers();
}

// Disks that are not mounted look like those of a new cluster.
void require_new_cluster(const KeeperGroup& keepers, const ClusterFile& cluster,
                         const KeeperAnswers& answers) {
  if (!has_served(cluster, answers)) return;
  fail(Fault::kUnreachable,
       "this cluster has served, but its catalogue is neither in etcd nor on {}: mount or restore their data "
       "folders, "
       "and restart them. To begin again with no tables, empty all data folders and delete {} on every host",
       names_of(keepers, {cluster.keepers.begin(), cluster.keepers.end()}), served_file(cluster).string());
}

bool may_pass_over_writes(const KnownConfig& known, const KeeperAnswers& answers) {
  for (const auto& [node, answer] : answers)
    if (std::ranges::any_of(answer.lost(), [&](NodeId lost) { return !answers.contains(lost); })) return true;
  return !known.age.is_named || known.has_other_history || !is_sure_of_last_write(known.config, answers);
}

// Keepers that have all started anew, as after a restore, leave nobody to wait for.
void require_old_leader_ended(const keeper::Config& config, const KeeperAnswers& fenced) {
  const bool are_all_here =
      std::ranges::all_of(members_of(config), [&](NodeId keeper) { return fenced.contains(keeper); });
  for (const auto& [node, answer] : fenced)
    if (answer.led_ago_ms() < kLeaderTrustMs && (answer.was_led() || !are_all_here))
      fail(Fault::kUnreachable,
           "etcd has started anew, and the leader of the old one may answer for up to {} s more",
           kLeaderTrustMs / 1000);
}

RecordMap fetch_records(const KeeperGroup& keepers, NodeId keeper, keeper::Request request, Stamp stamp) {
  std::string bytes;
  for (;;) {
    request.set_fetch_offset(bytes.size());
    const keeper::Answer answer = keepers.ask(keeper, request);
    if (answer.log_piece().empty()) return RecordLog::replay(bytes, stamp);
    bytes += answer.log_piece();
  }
}

void give_up_records(OrderedRecords::Contents& in_etcd, const std::string& keeper, Stamp newest) {
  log("etcd_repaired", "etcd is at write {}.{} and keeper {} at {}.{}: rebuilding etcd from the keeper",
      in_etcd.head.epoch, in_etcd.head.sequence, keeper, newest.epoch, newest.sequence);
  in_etcd.records.clear();
}

void rebuild(OrderedRecords& store, Stamp etcd_head, const Recovered& result) {
  // No earlier head was this one, so no delayed request can take effect in the emptied store.
  const Stamp emptied{0, result.head.epoch};
  store.clear(etcd_head, emptied);
  store.write(emptied, result.head, result.records, {}, {});
}

void write_difference(OrderedRecords& store, const OrderedRecords::Contents& in_etcd,
                      const Recovered& result) {
  RecordMap changes;
  std::ranges::set_difference(result.records, in_etcd.records, std::inserter(changes, changes.end()));
  for (const auto& [key, value] : in_etcd.records)
    if (!result.records.contains(key)) changes[key] = "";
  store.write(in_etcd.head, result.head, changes, {}, in_etcd.leftovers);
}

void add_config(Recovered& result) {
  const std::string config = result.config.SerializeAsString();
  if (std::exchange(result.records[kConfigKey], config) != config) result.changes[kConfigKey] = config;
}

// A host's copy is ahead only if the data folders have gone back. Sequence numbers keep up with the clock,
// and so also show that across the gaps of two restores.
void revive_lasting_records(const KeeperGroup& keepers, keeper::Request request, const KeeperAnswers& fenced,
                            const Catalog::Lasting& lasting, Recovered& result) {
  if (!lasting.revive) return;
  std::multimap<std::pair<uint64_t, Stamp>, NodeId> ahead;
  for (const auto& [node, answer] : fenced)
    if (const Stamp stamp = to_stamp(answer.host_stamp());
        stamp > result.previous || stamp.sequence > result.previous.sequence)
      ahead.emplace(std::pair(stamp.sequence, stamp), node);
  request.set_of_host(true);
  for (const auto& [age, node] : std::views::reverse(ahead)) {
    try {
      RecordMap now;
      for (const auto& record : result.records)
        if (lasting.has(record.first)) now.insert(record);
      RecordMap later = fetch_records(keepers, node, request, age.second);
      later.erase(kConfigKey);
      for (const auto& [key, value] : lasting.revive(std::move(now), std::move(later)))
        result.records[key] = result.changes[key] = value;
      // Earlier releases gave all pages of a catch-up one stamp, so the first alone look like the whole.
      if (!fenced.at(node).is_host_copy_damaged()) return;
    } catch (const Error& error) {
      if (error.fault() != Fault::kCorrupt && error.fault() != Fault::kMissing) throw;
      log("takedowns_not_read", "the copy on the host of {} is damaged: {}", keepers.name(node),
          error.what());
    }
  }
}

}  // namespace

void refuse_second_founding(const KeeperGroup& keepers, const ClusterFile& cluster,
                            const keeper::Config& config) {
  constexpr int64_t kAnswerMs = 300;
  constexpr size_t kFewestElders = 2;  // one may only have a wrong disk
  const NodeSet members = members_of(config);
  NodeSet others(cluster.keepers.begin(), cluster.keepers.end());
  std::erase_if(others, [&](NodeId node) { return members.contains(node); });
  if (others.size() < kFewestElders) return;
  NodeSet elders;
  for (const auto& [node, answer] :
       keepers.ask_all(others, {}, [](const KeeperAnswers&) { return false; }, kAnswerMs)) {
    const keeper::Config theirs = parse_config(answer.config());
    if (!may_join(answer.founding(), config.founding()) && members_of(theirs).contains(node) &&
        theirs.file_revision() > config.file_revision() && theirs.file_revision() <= cluster.revision)
      elders.insert(node);
  }
  if (elders.size() >= kFewestElders)
    fail(Fault::kUnreachable,
         "{0} began a new catalogue under an outdated cluster file, while {1} have the cluster's own: stop "
         "{0}, move their data and etcd folders and {2} away, and start them again",
         names_of(keepers, members), names_of(keepers, elders), served_file(cluster).filename().string());
}

Recovered recover(const KeeperGroup& keepers, OrderedRecords& store, const ClusterFile& cluster, Founding own,
                  const Catalog::Lasting& lasting) {
  OrderedRecords::Contents in_etcd = store.load();
  const uint64_t etcd_epoch = in_etcd.is_damaged ? 0 : in_etcd.head.epoch;
  const std::string etcd_config = in_etcd.records.contains(kConfigKey) ? in_etcd.records[kConfigKey] : "";
  const Founding etcd_founding =
      etcd_epoch == 0 ? kNoFounding : std::max(parse_config(etcd_config).founding(), kUnnamedFounding);
  auto [founding, epoch, first_answers] = find_founding(keepers, cluster, own, etcd_founding);
  bool is_own_etcd = !in_etcd.is_damaged && may_join(etcd_founding, founding);
  Age etcd_age = is_own_etcd ? Age(in_etcd.head, etcd_config) : Age();
  const keeper::Config in_file = majority_config(cluster.keepers);
  KnownConfig known{in_file, {}};
  known.learn(etcd_age, etcd_config);

  keeper::Request request;
  request.set_founding(founding);
  CatalogState of_etcd{etcd_age.stamp, parse_config(is_own_etcd ? etcd_config : "")};
  const auto ask = [&] { return ask_read_quorum(keepers, request, of_etcd, in_file, known); };
  KeeperAnswers asked = ask();
  if (known.age.stamp.epoch == 0 && has_served(cluster, asked) &&
      known.learn(find_restored_keepers(keepers, cluster, founding)))
    asked = ask();
  is_own_etcd = is_own_etcd && of_etcd.stamp == etcd_age.stamp;
  if (!is_own_etcd) etcd_age = {};
  const bool is_new = known.age.stamp.epoch == 0;
  if (is_new) {
    // A host's note may have been deleted since, and a new catalogue must not take the founding that it
    // named.
    for (const auto* answers : {&first_answers, &asked}) require_new_cluster(keepers, cluster, *answers);
  }
  if (!is_new) refuse_second_founding(keepers, cluster, known.config);
  // Disks that were restored, cloned or moved block by block look sound. Only the new etcd shows it.
  const bool is_new_etcd = !in_etcd.is_damaged && etcd_epoch == 0;
  const bool has_gap = is_new_etcd || may_pass_over_writes(known, asked);
  for (const auto& [node, answer] : asked) epoch = std::max(epoch, answer.promised_epoch() + 1);
  epoch = std::max(epoch, etcd_epoch + 1);
  // The random part makes it rare that two gaps after the same write share an epoch.
  if (has_gap && !is_new && epoch < kLastEpochOfGap)
    epoch = std::max(epoch, known.age.stamp.epoch + kEpochsInGap + (random_id() % kEpochsInGap));

  request.set_epoch(epoch);
  request.set_fence(true);
  const KeeperAnswers fenced = ask();
  const auto& [source, newest] = newest_of(fenced);
  // The config names the history, so it must not be of other records than those that are taken.
  if (known.age != std::max(Age(newest), etcd_age) || of_etcd.stamp != etcd_age.stamp)
    fail(Fault::kUnreachable, "the keepers' answers changed during the election");
  if (is_new_etcd && !is_new) require_old_leader_ended(known.config, fenced);
  Recovered result{.previous = std::max(Age(newest), etcd_age).stamp,
                   .config = without_lost_keepers(known.config, fenced)};
  result.config.set_founding(founding);
  // A cluster that was moved may have a new cluster file, whose revisions begin again.
  if (is_new_etcd || !has_sound_keeper(fenced)) result.config.clear_file_revision();
  result.head = {epoch, result.previous.sequence + 1};
  add_term(result.config, result.head);
  if (has_gap && !is_new && epoch > result.previous.epoch + kEpochsInGap / 2)
    add_gap(result.config, result.previous, epoch, unix_ms());
  const auto complete = [&] {
    revive_lasting_records(keepers, request, fenced, lasting, result);
    add_config(result);
  };
  // The keepers' records have checksums, so they also replace any of the same age that are in doubt.
  const bool is_as_good = etcd_age == Age(newest) && (in_etcd.is_proven || is_new);
  if (is_own_etcd && (etcd_age > Age(newest) || is_as_good)) {
    result.records = std::move(in_etcd.records);
    complete();
    store.write(in_etcd.head, result.head, result.changes, {}, in_etcd.leftovers);
  } else {
    // It only lags if the last leader wrote ahead of it.
    const bool lags = is_own_etcd && in_etcd.is_proven && in_etcd.head.epoch == result.previous.epoch;
    if (!lags) give_up_records(in_etcd, keepers.name(source), result.previous);
    result.records = fetch_records(keepers, source, request, result.previous);
    complete();
    lags ? write_difference(store, in_etcd, result) : rebuild(store, in_etcd.head, result);
  }
  result.records.erase(kConfigKey);
  return result;
}

}  // namespace prefixsort
