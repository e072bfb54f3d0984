// The keepers hold the bundle as one register, which commands change by Paxos, with the revision as its
// ballot. It cannot be in the catalogue, since mending that takes changes to the bundle.
//
//   1. Fetch the keepers' highest bundle, and make the next from it. If they have accepted a higher one,
//      which some node may run, first take that through the other steps.
//   2. Claim a revision above all that they know of. Each grants it to one command, and says what it has now.
//   3. Have them accept the bundle, which each does only while that claim is its highest. It is now agreed.
//   4. Have them run it.
//   5. Install it here, and send it to all nodes.
//
// A command that is overtaken at any keeper starts again. config_quorum.h says which keepers are enough.
//
// After a change of keepers, a majority of the old ones and one of the new may share no node. The next
// revision then needs both, as in Raft's joint consensus, and the command makes one at once.
#include "cluster/edit.h"

#include <fmt/ranges.h>

#include <thread>

#include "base/clock.h"
#include "base/size.h"
#include "catalog/config/agreed_config.h"
#include "catalog/config/tokens.h"
#include "catalog/config/topology.h"
#include "client/status.h"
#include "cluster/approvals.h"
#include "cluster/call_nodes.h"
#include "cluster/config_quorum.h"
#include "cluster/keeper_calls.h"
#include "cluster/layout.h"
#include "cluster/local_cluster.h"
#include "cluster/replace.h"
#include "cluster/secrets.h"
#include "protocol/ids.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

constexpr int64_t kPullMs = 2000;
constexpr int64_t kPushMs = 5000;
constexpr int64_t kLeaderMs = 10'000;
constexpr int64_t kRivalryMs = 60'000;
constexpr int64_t kRetryMs = 200;

const pb::ConfigBundle& last_accepted(const pb::ConfigExchange& answer) {
  return answer.claim().has_accepted() ? answer.claim().accepted() : answer.bundle();
}

// What some nodes have said.
struct Answers {
  std::map<NodeId, pb::ConfigExchange> of;
  std::vector<std::string> errors;  // of those that run

  std::vector<NodeId> nodes() const { return {std::views::keys(of).begin(), std::views::keys(of).end()}; }
  const pb::ConfigBundle* newest() const {
    // The revision of a file that neither a command nor the keepers stand behind may be anything.
    const auto rank = [](const auto& entry) {
      const pb::ConfigBundle& bundle = entry.second.bundle();
      return std::tuple(is_from_command(bundle) || entry.second.current_ms() > 0, bundle.confirmed(),
                        bundle.revision());
    };
    return of.empty() ? nullptr : &std::ranges::max_element(of, {}, rank)->second.bundle();
  }
  // The highest bundle, if it has only been accepted.
  const pb::ConfigBundle* unfinished() const {
    const pb::ConfigBundle* highest = newest();
    for (const auto& [node, answer] : of)
      if (replaces(answer.claim().accepted(), *highest)) highest = &answer.claim().accepted();
    return highest == newest() ? nullptr : highest;
  }
  uint64_t highest_revision() const {
    uint64_t highest = 0;
    for (const auto& [node, answer] : of)
      highest = std::max({highest, answer.bundle().revision(), answer.claim().revision()});
    return highest;
  }
};

template <typename Nodes>
Answers exchange(const ClusterFile& cluster, const Nodes& nodes, const pb::ConfigExchange& offer,
                 int64_t timeout_ms) {
  ClusterClient client(cluster);
  pb::Request request;
  *request.mutable_exchange_config() = with_proofs(
      with_proofs(offer, tokens_of(cluster)()), watch_tokens(cluster.secrets / kOfferedTokensName, false)());
  Answers answers;
  for (const auto& [node, reply] : call_nodes(client, nodes, request, timeout_ms)) {
    if (!reply.error) {
      answers.of[node] = parse<pb::ConfigExchange>(reply.body);
    } else if (reply.refused || reply.error->fault() != Fault::kUnreachable) {
      answers.errors.emplace_back(reply.error->what());
    }
  }
  return answers;
}

// The bundle's cluster file, with the secrets where `own` has them.
ClusterFile file_of(const pb::ConfigBundle& bundle, const ClusterFile& own) {
  ClusterFile cluster = ClusterFile::parse(own.path, bundle.cluster_file());
  cluster.secrets = own.secrets;
  cluster.agreed = own.agreed;
  return cluster;
}

bool majorities_overlap(const std::vector<NodeId>& some, const std::vector<NodeId>& others) {
  std::set<NodeId> all(some.begin(), some.end());
  all.insert(others.begin(), others.end());
  return (some.size() / 2) + (others.size() / 2) + 2 > all.size();
}

// What a command knows that lets it do with fewer keepers.
struct Leeway {
  NodeSet lost{};
  bool has_leader = false;  // as seen before the keepers are asked
  bool vouches = false;     // for this folder's created tokens, if the nodes have put them in doubt
};

// The keepers' answers, and the file by which they were reached.
struct Pulled : Answers {
  ClusterFile route;
  std::set<std::vector<NodeId>> joint{};  // the old and new keepers, while both must agree
  bool is_moving = false;  // some may wait for this edit, and do not serve the catalogue until then
  bool is_quorum = false;

  ConfigVoters voters(const Answers& answers, const std::vector<NodeId>& keepers) const {
    const std::vector<NodeId> present = answers.nodes();
    ConfigVoters all{joint, {present.begin(), present.end()}};
    all.groups.insert(keepers);
    return all;
  }
};

void find_quorum(Pulled& pulled, const std::vector<NodeId>& keepers, const Leeway& leeway) {
  ConfigVoters voters = pulled.voters(pulled, keepers);
  voters.lost = leeway.lost;
  KeeperAnswers catalogs;
  if (!voters.are_all()) {
    ClusterClient client(pulled.route);
    catalogs = ask_keepers(client, voters.present);
    if (catalogs.empty()) return;
    // The catalogue keeps its keepers until those of the file have been filled.
    NodeSet others = members_of(newest_config(catalogs).value_or(keeper::Config()));
    for (const NodeId node : std::views::join(voters.groups)) others.erase(node);
    std::erase_if(others, [&](NodeId node) { return node >= pulled.route.nodes.size(); });
    for (auto& [node, answer] : exchange(pulled.route, others, {}, kPullMs).of) {
      // One that is ahead passes its bundle on.
      if (replaces(answer.bundle(), *pulled.newest())) return;
      voters.present.insert(node);
      catalogs.merge(ask_keepers(client, {node}));
      pulled.of[node] = std::move(answer);
    }
    // The one that has fallen silent may be the only one with records.
    if (!newest_config(catalogs) && catalogs.size() < voters.present.size()) return;
  }
  pulled.is_quorum = voters.are_quorum(std::move(catalogs), leeway.has_leader);
}

// With a leader the keepers may be enough after all, but only if they are asked afresh.
bool finds_leader(const Pulled& pulled, Leeway& leeway) {
  if (leeway.has_leader || pulled.of.empty()) return false;
  ClusterClient client(pulled.route);
  leeway.has_leader = try_status(client, kLeaderMs).has_value();
  if (leeway.has_leader)
    std::this_thread::sleep_for(std::chrono::milliseconds(kRetryMs));  // it verifies them
  return leeway.has_leader;
}

std::string advise_on_absent(const Pulled& pulled, const ClusterFile& cluster) {
  std::set<std::string> names;
  const ConfigVoters voters = pulled.voters(pulled, cluster.keepers);
  for (const NodeId node : std::views::join(voters.groups))
    if (!pulled.of.contains(node) && node < cluster.nodes.size()) names.insert(cluster.nodes[node].name);
  return fmt::format("start {}, or see `prefixsort cluster status`", fmt::join(names, ", "));
}

void ask_joint_keepers(Pulled& pulled, std::set<NodeId> asked) {
  pulled.joint.clear();
  for (const pb::ConfigBundle* bundle : {pulled.newest(), pulled.unfinished()}) {
    if (bundle == nullptr || bundle->former_keepers().empty()) continue;
    const ClusterFile file = file_of(*bundle, pulled.route);
    pulled.joint.insert({file.keepers, {bundle->former_keepers().begin(), bundle->former_keepers().end()}});
    for (auto& nodes = pulled.route.nodes; nodes.size() < file.nodes.size();)
      nodes.push_back(file.nodes[nodes.size()]);
  }
  std::vector<NodeId> further;
  for (const NodeId node : std::views::join(pulled.joint))
    if (asked.insert(node).second) further.push_back(node);
  if (further.empty()) return;
  pulled.of.merge(exchange(pulled.route, further, {}, kPullMs).of);
  ask_joint_keepers(pulled, std::move(asked));
}

void refuse_two_histories(const Pulled& pulled) {
  std::array<std::vector<std::string>, 2> names;
  for (const auto& [node, answer] : pulled.of)
    names[are_of_two_histories(*pulled.newest(), answer.bundle()) ? 1 : 0].push_back(
        pulled.route.nodes.at(node).name);
  if (!names[1].empty())
    fail(Fault::kFailed, "{}",
         describe_two_histories(fmt::format("{}", fmt::join(names[0], ",")),
                                fmt::format("{}", fmt::join(names[1], ","))));
}

// Nodes that have been started on an edit which moves them wait at their new addresses.
Pulled ask_for_bundles(const ClusterFile& agreed, const ClusterFile& edited) {
  Pulled pulled{exchange(agreed, agreed.keepers, {}, kPullMs), agreed};
  if (pulled.of.size() < agreed.keepers.size() &&
      (edited.nodes != agreed.nodes || edited.tls != agreed.tls)) {
    ClusterFile route = edited;
    for (const NodeId node : pulled.nodes()) route.nodes[node].address = agreed.nodes[node].address;
    if (Answers more = exchange(route, agreed.keepers, {}, kPullMs); more.of.size() > pulled.of.size())
      pulled = {std::move(more), route};
    pulled.is_moving = edited.tls != agreed.tls || std::ranges::any_of(pulled.nodes(), [&](NodeId node) {
                         return edited.nodes[node].address != agreed.nodes[node].address ||
                                edited.nodes[node].dir != agreed.nodes[node].dir;
                       });
  }
  // This copy may be so old that the keepers are others by now.
  if (pulled.of.empty() && agreed.nodes.size() > agreed.keepers.size())
    pulled = {exchange(agreed, all_nodes(agreed), {}, kPullMs), agreed};
  ask_joint_keepers(pulled, {agreed.keepers.begin(), agreed.keepers.end()});
  refuse_two_histories(pulled);
  return pulled;
}

// The cluster file of the folder's bundle, whatever has been edited since.
ClusterFile unedited(const ConfigFolder& folder) { return file_of(folder.bundle(), folder.cluster()); }

// Step 1 without a folder.
Pulled ask_quorum(const ClusterFile& cluster, Leeway leeway = {}) {
  Pulled pulled = ask_for_bundles(cluster, cluster);
  if (const pb::ConfigBundle* newest = pulled.newest()) {
    const ClusterFile latest = file_of(*newest, cluster);
    if (latest.keepers != cluster.keepers && latest.revision > cluster.revision)
      return ask_quorum(latest, leeway);
    find_quorum(pulled, latest.keepers, leeway);
    if (pulled.is_quorum) return pulled;
    if (finds_leader(pulled, leeway)) return ask_quorum(cluster, leeway);
  }
  fail(Fault::kUnreachable, "too few keepers answer: {}",
       pulled.errors.empty() ? advise_on_absent(pulled, cluster) : pulled.errors[0]);
}

// Whether nodes have made `bundle` from `own` by dropping its created tokens: see agreed_config.cpp.
bool doubts_tokens_of(const pb::ConfigBundle& bundle, const pb::ConfigBundle& own) {
  return outranks(own, bundle) && descends_from(bundle, own) && bundle.checksum() != own.checksum();
}

// Makes the cluster's bundle this folder's, unless the folder's is ahead of it.
void adopt(ConfigFolder& folder, const pb::ConfigBundle& newest) {
  const pb::ConfigBundle& own = folder.bundle();
  if (outranks(own, newest) && lacks_confirmed_change(own, newest))
    fail(Fault::kFailed,
         "{} has changes that the cluster has gone on without, as after it went back in time: copy a host's "
         "folder here, and repeat those changes, above all revocations",
         folder.cluster().path.parent_path().string());
  if (own.checksum() == newest.checksum()) {
    if (const std::optional<Path> secret = folder.find_edited_secret())
      fail(Fault::kFailed,
           "{} has been changed by hand, but only `prefixsort cluster rotate` changes secrets: move it away, "
           "and run this again",
           secret->string());
  } else if (is_from_command(own) && own.cluster_file() != newest.cluster_file()) {
    const bool is_later = !is_from_command(newest) && newest.revision() > own.revision();  // by release 0.6.0
    if ((own.confirmed() > newest.confirmed() && !is_later) || includes(own, newest.cluster_file())) return;
    if (own.confirmed() < own.revision() && !includes(newest, own.cluster_file())) folder.set_edit_aside();
  }
  folder.cache(newest);
}

void refuse_unsent_edit(const ConfigFolder& folder) {
  if (const std::optional<Path> kept = folder.take_unsent_edit())
    fail(Fault::kFailed,
         "{} had a change that was not made on the cluster's latest revision, so nothing was sent. It now "
         "has "
         "revision {}: make the change again, from {}",
         folder.cluster().path.string(), folder.cluster().revision, kept->string());
}

// A change in the making.
struct Proposal {
  explicit Proposal(const ConfigFolder& folder)
      : base(folder.bundle()), text(folder.text()), cluster(folder.cluster()), last(unedited(folder)) {}

  pb::ConfigBundle make(uint64_t revision, const ConfigChange& change,
                        const std::optional<Path>& authority_key) const {
    ClusterFile next = cluster;
    Secrets secrets = base_secrets();
    const ClusterFile before = ClusterFile::parse(cluster.path, base.cluster_file());
    // A token cannot have sent files that no command has made.
    if (!is_from_command(base)) approve_change({}, secrets, before, secrets, authority_key);
    next.revision = revision - 1;
    change(next, secrets);
    next.revision = revision;
    next.check_follows(last);
    if (before.secrets != cluster.secrets && !cluster.local)
      fail(Fault::kUsage,
           "the edit of {} moves \"secrets\", which running nodes and etcd cannot follow: take it back. To "
           "keep them elsewhere, make that folder a symbolic link",
           cluster.path.string());
    check_hosts();
    if (std::ranges::mismatch(last.nodes, next.nodes, {}, &NodeConfig::rack, &NodeConfig::rack).in1 !=
        last.nodes.end())
      spread_keepers(next);
    move_members_with_nodes(last, next);
    name_new_hosts(last, next, secrets);
    even_out_keepers(next);
    approve_change(openings_of(before, base_secrets()), base_secrets(), next, secrets, authority_key);
    return next_bundle(base, text, next, secrets);
  }
  void refuse_edit() const {
    if (text != base.cluster_file() && cluster != last)
      fail(Fault::kFailed,
           "{} has an edit that has not been sent: send it with `prefixsort cluster sync`, or take it back, "
           "and run this again",
           cluster.path.string());
  }
  Secrets base_secrets() const { return {base.secrets().begin(), base.secrets().end()}; }
  void check_hosts() const {
    if (!is_from_command(base)) check_moved_nodes({}, cluster);  // nothing has checked that one
    check_moved_nodes(last, cluster);
  }

  pb::ConfigBundle base;
  std::string text;
  ClusterFile cluster;
  ClusterFile last;  // the file of `base`
};

// Steps 2 to 4. False if another command has got ahead, or if the answers are no longer enough.
bool agree(const ClusterFile& cluster, const Pulled& pulled, const pb::ConfigBundle& base,
           const pb::ConfigBundle& next) {
  pb::ConfigExchange offer;
  offer.mutable_claim()->set_revision(next.revision());
  offer.mutable_claim()->set_command(random_id());
  const auto all_grant = [&](const auto& is_expected) {
    const Answers answers = exchange(pulled.route, pulled.nodes(), offer, kPushMs);
    const bool are_enough =
        pulled.voters(answers, cluster.keepers).are_most() || answers.of.size() == pulled.of.size();
    if (!are_enough && !answers.errors.empty())
      fail(Fault::kFailed, "too few keepers can store the change ({}): mend that, and run this again",
           answers.errors[0]);
    return are_enough && std::ranges::all_of(answers.of, [&](const auto& entry) {
             return entry.second.claim().command() == offer.claim().command() &&
                    is_expected(entry.first, last_accepted(entry.second).checksum());
           });
  };
  *offer.mutable_bundle() = summary_of(next);
  if (!all_grant([&](NodeId node, uint64_t has) {
        return has == base.checksum() || has == last_accepted(pulled.of.at(node)).checksum();
      }))
    return false;
  *offer.mutable_bundle() = next;
  if (!all_grant([&](NodeId, uint64_t has) { return has == next.checksum(); })) return false;
  offer.clear_claim();
  return all_grant([](NodeId, uint64_t) { return true; });
}

// The keepers of the last confirmed bundle. Hosts that were added since cannot stand in for them.
std::vector<NodeId> confirmed_keepers(const pb::ConfigBundle& bundle, const ClusterFile& own) {
  if (bundle.confirmed() == bundle.revision() || bundle.former_keepers().empty())
    return file_of(bundle, own).keepers;
  return {bundle.former_keepers().begin(), bundle.former_keepers().end()};
}

void name_former_keepers(const ClusterFile& own, const pb::ConfigBundle& base, pb::ConfigBundle& next) {
  const std::vector<NodeId> former = confirmed_keepers(base, own);
  if (next.confirmed() < next.revision() || !majorities_overlap(former, file_of(next, own).keepers))
    next.mutable_former_keepers()->Assign(former.begin(), former.end());
}

pb::ConfigBundle with_secrets(const ClusterFile& own, const pb::ConfigBundle& base, uint64_t revision,
                              const std::function<void(Secrets&)>& change) {
  // Not `file_of`, since a node beside a read-only folder has its secrets elsewhere than the file says.
  ClusterFile file = ClusterFile::parse(own.path, base.cluster_file());
  file.revision = revision;
  Secrets secrets(base.secrets().begin(), base.secrets().end());
  const Secrets earlier = secrets;
  change(secrets);
  // What a node does, it does for any holder of the token.
  if (own.agreed == nullptr)
    approve_change(is_from_command(base) ? openings_of(file, earlier) : Openings(), earlier, file, secrets,
                   {});
  pb::ConfigBundle next = next_bundle(base, base.cluster_file(), file, secrets);
  next.set_confirmed(revision);
  return next;
}

void pause_for_rivals() { std::this_thread::sleep_for(std::chrono::milliseconds(jittered(kRetryMs))); }

// One try, by the answers of most keepers. It also finishes what a command was cut short in.
std::optional<pb::ConfigBundle> agree_on_secrets(const Pulled& pulled,
                                                 const std::function<void(Secrets&)>& change) {
  invariant(pulled.newest() != nullptr, "secrets change only on a bundle that keepers have sent");
  const pb::ConfigBundle& base = pulled.unfinished() != nullptr ? *pulled.unfinished() : *pulled.newest();
  pb::ConfigBundle next = with_secrets(pulled.route, base, pulled.highest_revision() + 1, change);
  name_former_keepers(pulled.route, base, next);
  if (pulled.unfinished() != nullptr) *next.mutable_former_keepers() = base.former_keepers();
  if (agree(file_of(*pulled.newest(), pulled.route), pulled, base, next)) return next;
  pause_for_rivals();
  return std::nullopt;
}

[[noreturn]] void fail_of_rivalry() {
  fail(Fault::kFailed,
       "other commands keep changing the cluster: see `prefixsort cluster status`, and run this again");
}

Pulled pull(const Path& path, const Leeway& leeway = {}) {
  for (const int64_t deadline_ms = steady_ms() + kRivalryMs; steady_ms() < deadline_ms;) {
    const Proposal own{ConfigFolder(path)};
    if (own.cluster.local) {
      refuse_running_copy(own.cluster);
      refuse_unsent_edit(ConfigFolder(path));
      return {};
    }
    Pulled pulled = ask_for_bundles(own.last, own.cluster);
    if (pulled.of.empty() && !pulled.errors.empty())
      fail(Fault::kFailed, "the nodes refuse {}, so nothing has changed ({})", path.parent_path().string(),
           pulled.errors[0]);
    {
      ConfigFolder folder(path);
      const pb::ConfigBundle* newest = pulled.newest();
      if (newest != nullptr && !(leeway.vouches && doubts_tokens_of(*newest, folder.bundle())))
        adopt(folder, *newest);
      refuse_unsent_edit(folder);
      if (unedited(folder).keepers != own.last.keepers) continue;
      pulled.joint.insert(confirmed_keepers(folder.bundle(), folder.cluster()));
    }
    find_quorum(pulled, own.last.keepers, leeway);
    if (pulled.unfinished() == nullptr || !pulled.is_quorum) return pulled;
    agree_on_secrets(pulled, [](Secrets&) {});
  }
  fail_of_rivalry();
}

// Only a leader knows how much the tables and takedowns need.
void check_lowered_memory(const ClusterFile& last, const ClusterFile& next) try {
  if (next.memory_bytes >= last.memory_bytes) return;
  ClusterClient client(last);
  const uint64_t least_bytes = fetch_status(client, {.patience_ms = kLeaderMs}).least_memory_bytes();
  if (next.memory_bytes < least_bytes)
    fail(Fault::kFailed,
         "the cluster's tables and takedowns need a memory_bytes of at least {} ({}), so nothing was sent: "
         "raise it in {}, or first lift takedowns or remove tables",
         least_bytes, format_size(least_bytes), next.path.string());
} catch (const Error& error) {
  if (error.fault() != Fault::kUnreachable) throw;
  fail(Fault::kUnreachable,
       "memory_bytes can be lowered only while the cluster has a leader, so nothing was sent: {}",
       error.what());
}

// A node listens as it began, and would make its own calls the new way.
void check_changed_tls(const ClusterFile& last, const pb::ConfigBundle& next) {
  if (file_of(next, last).tls == last.tls) return;
  if (const Answers running = exchange(last, all_nodes(last), {}, kPullMs); !running.of.empty())
    fail(Fault::kFailed,
         "TLS cannot be turned on or off while {} runs, so nothing was sent: stop all nodes, and start them "
         "on the edited file",
         last.nodes[running.nodes()[0]].name);
}

struct Terms {
  Consent consent = Consent::kOfQuorum;
  NodeSet lost{};
  bool sends_edit = false;
  bool vouches = false;                 // as in Leeway
  std::optional<Path> authority_key{};  // if it is not in its usual place
};

// Steps 1 to 4. Returns the bundle on which the keepers have agreed.
pb::ConfigBundle change_register(const Path& path, const ConfigChange& change, const Terms& terms) {
  std::vector<pb::ConfigBundle> offered;
  Leeway leeway{.lost = terms.lost, .vouches = terms.vouches};
  const int64_t deadline_ms = steady_ms() + kRivalryMs;
  for (; steady_ms() < deadline_ms; pause_for_rivals()) {
    const Pulled pulled = pull(path, leeway);
    const Proposal proposal{ConfigFolder(path)};
    if (!terms.sends_edit) proposal.refuse_edit();
    check_lowered_memory(proposal.last, proposal.cluster);
    // An earlier try may have taken effect after all, and must then only be confirmed.
    const bool is_made =
        std::ranges::any_of(offered, std::bind_front(descends_from, std::cref(proposal.base)));
    const uint64_t revision = std::max(pulled.highest_revision(), proposal.base.revision()) +
                              (terms.lost.empty() ? 1 : kRevisionsInGap);
    pb::ConfigBundle next =
        proposal.make(revision, is_made ? [](ClusterFile&, Secrets&) {} : change, terms.authority_key);
    const ClusterFile& cluster = proposal.last;
    check_changed_tls(cluster, next);
    // Nodes that wait for the edit cannot yet say what they may have forgotten. So they run it unconfirmed.
    const bool starts_nodes =
        terms.sends_edit && pulled.is_moving && pulled.voters(pulled, cluster.keepers).are_most();
    if (pulled.is_quorum) {
      next.set_confirmed(revision);
    } else if (terms.consent == Consent::kOfQuorum && !starts_nodes) {
      if (finds_leader(pulled, leeway)) continue;
      fail(Fault::kUnreachable, "too few keepers answer, so {}: {}",
           offered.empty() ? "the cluster has not been changed"
                           : "a later command may finish the change or drop it",
           advise_on_absent(pulled, cluster));
    }
    if (terms.lost.empty()) name_former_keepers(cluster, proposal.base, next);
    offered.push_back(summary_of(next));
    if (agree(cluster, pulled, proposal.base, next)) return next;
  }
  fail_of_rivalry();
}

void install_agreed(const Path& path, const pb::ConfigBundle& agreed) {
  ConfigFolder folder(path);
  if (!descends_from(folder.bundle(), agreed) && !outranks(folder.bundle(), agreed)) folder.install(agreed);
}

void release_former_keepers(const Path& path) try {
  if (const auto next = agree_on_secrets(ask_quorum(ClusterFile::load(path)), [](Secrets&) {}))
    install_agreed(path, *next);
} catch (const Error&) {
  // The change stands, and the next one releases them.
}

Edited push_bundle(const ClusterFile& cluster, const pb::ConfigBundle& bundle) {
  Edited edited{.cluster = cluster, .bundle = bundle, .absent = {}, .refusals = {}};
  pb::Request request;
  *request.mutable_exchange_config() = with_proofs({}, tokens_of(cluster)());
  *request.mutable_exchange_config()->mutable_bundle() = bundle;
  ClusterClient client(edited.cluster);
  const int64_t deadline_ms = steady_ms() + kPushMs;
  std::vector<NodeId> left(all_nodes(edited.cluster).begin(), all_nodes(edited.cluster).end());
  while (!left.empty()) {
    for (const auto& [node, reply] : call_nodes(client, std::exchange(left, {}), request, kPushMs)) {
      if (!reply.error) {
        const pb::ConfigBundle theirs = parse<pb::ConfigExchange>(reply.body).bundle();
        if (!descends_from(theirs, bundle) && !edited.cluster.local)
          edited.refusals.push_back(client.node_name(node) + " has another change");
        // A copy of a running cluster's folder has its pid files too.
        if (edited.cluster.local && theirs.revision() < bundle.revision())
          edited.refusals.push_back(client.node_name(node) + " runs from another copy of the folder");
        continue;
      }
      const bool is_unreachable = reply.error->fault() == Fault::kUnreachable;
      if (is_unreachable && edited.cluster.nodes[node].drained) {
        edited.lacks_drained = true;
      } else if (is_unreachable && !reply.refused) {
        edited.absent.push_back(client.node_name(node));
      } else if (reply.refused && steady_ms() < deadline_ms) {
        left.push_back(node);  // it may have just started, and be fetching new secrets
      } else {
        edited.refusals.emplace_back(reply.error->what());
        if (reply.error->fault() == Fault::kDisk) ++edited.full_disks;
      }
    }
    if (!left.empty()) std::this_thread::sleep_for(std::chrono::milliseconds(kRetryMs));
  }
  return edited;
}

void change_folder(const Path& path, const ConfigChange& change, const Terms& terms) {
  refuse_running_copy(ClusterFile::load(path));
  // All nodes share this folder, so its lock is enough.
  ConfigFolder folder(path);
  const Proposal proposal(folder);
  if (!terms.sends_edit) proposal.refuse_edit();
  pb::ConfigBundle next = proposal.make(std::max(proposal.cluster.revision, proposal.last.revision) + 1,
                                        change, terms.authority_key);
  check_lowered_memory(proposal.last, ClusterFile::parse(path, next.cluster_file()));
  check_changed_tls(proposal.last, next);
  next.set_confirmed(next.revision());
  folder.install(next);
}

Edited change_cluster(const Path& path, const ConfigChange& change, const Terms& terms) {
  if (ClusterFile::load(path).local) {
    change_folder(path, change, terms);
  } else {
    const pb::ConfigBundle agreed = change_register(path, change, terms);
    install_agreed(path, agreed);
    if (!agreed.former_keepers().empty() && agreed.confirmed() == agreed.revision())
      release_former_keepers(path);
  }
  return push_config(path);
}

bool revive_doubted_tokens(Secrets& secrets, bool even_superseded) {
  if (secrets.contains(kSupersededName) && !even_superseded) return false;
  secrets.erase(kSupersededName);
  const auto doubted = secrets.extract(kDoubtedGrantsName);
  if (!doubted) return false;
  Grants grants = parse_grants(secrets[kGrantsName]);
  grants.merge(parse_grants(doubted.mapped()));
  secrets[kGrantsName] = format_grants(grants);
  return true;
}

std::string describe_doubted_tokens(const std::string& list) {
  std::set<std::string> names;
  for (const auto& [hash, grant] : parse_grants(list)) names.insert(grant.name);
  return fmt::format(
      "These tokens are refused since the nodes started on copies of their data folders: {}. Revoke those "
      "that must stay ended, such as any that were revoked after the copies were made. To make the rest "
      "valid "
      "again, run `prefixsort cluster sync --revive-tokens --authority-key FILE`",
      fmt::join(names, ", "));
}

// The nodes that have waited for a move are starting now.
Edited confirm_move(const Path& path) {
  for (const int64_t deadline_ms = steady_ms() + kLeaderMs;; pause_for_rivals()) {
    const Pulled pulled = pull(path);
    if (pulled.is_quorum) return change_cluster(path, [](ClusterFile&, Secrets&) {}, {});
    if (steady_ms() > deadline_ms)
      fail(Fault::kUnreachable,
           "the nodes that answer run the edit, but it gives way to any change that only an absent keeper "
           "has: "
           "{}, and run this again",
           advise_on_absent(pulled, ClusterFile::load(path)));
  }
}

}  // namespace

ClusterFile pull_config(const Path& path) {
  pull(path);
  return ClusterFile::load(path);
}

ClusterFile peek_config(const ClusterFile& cluster) {
  const Answers answers = exchange(cluster, cluster.keepers, {}, kNodeProbeMs);
  const pb::ConfigBundle* newest = answers.newest();
  if (newest == nullptr || newest->revision() <= cluster.revision) return cluster;
  return ClusterFile::parse(cluster.path, newest->cluster_file());
}

NodeId find_first_unheard(const ClusterFile& cluster) {
  NodeId first = 0;
  for (const auto& [node, answer] : exchange(cluster, cluster.keepers, {}, kNodeProbeMs).of)
    first = std::max(first, answer.first_unheard());
  return first;
}

std::optional<std::string> find_refusal(const ClusterFile& cluster) {
  try {
    if (cluster.local) refuse_running_copy(cluster);
  } catch (const Error& error) {
    return error.what();
  }
  const Answers answers = exchange(cluster, cluster.keepers, {}, kNodeProbeMs);
  return answers.of.empty() && !answers.errors.empty() ? std::optional(answers.errors[0]) : std::nullopt;
}

Edited push_config(const Path& path) {
  const Proposal own{ConfigFolder(path)};
  return push_bundle(own.last, own.base);
}

pb::ConfigBundle fetch_bundle(const ClusterFile& cluster) {
  return cluster.local ? installed_bundle(cluster) : *ask_quorum(cluster).newest();
}

Edited edit_secrets(const ClusterFile& cluster, const std::function<void(Secrets&)>& change) {
  std::optional<pb::ConfigBundle> next;
  if (cluster.local) {
    refuse_running_copy(cluster);
    ConfigFolder folder(cluster.path);
    folder.install(
        next.emplace(with_secrets(cluster, folder.bundle(), folder.cluster().revision + 1, change)));
  }
  bool has_sent_own = cluster.agreed != nullptr;
  for (const int64_t deadline_ms = steady_ms() + kRivalryMs; !next;) {
    if (steady_ms() > deadline_ms) fail_of_rivalry();
    const Pulled pulled = ask_quorum(cluster);
    // After a restore the folder may be ahead, and the change would begin a second history.
    if (!std::exchange(has_sent_own, true)) {
      const pb::ConfigBundle own = installed_bundle(cluster);
      if (own.confirmed() > pulled.newest()->revision() && replaces(own, *pulled.newest())) {
        push_bundle(file_of(own, cluster), own);
        continue;
      }
    }
    next = agree_on_secrets(pulled, change);
  }
  return push_bundle(file_of(*next, cluster), *next);
}

// A leader renews its lease by itself, so the wait begins once one has the change. One that cannot be found
// has by the end of the search either fetched it from a keeper, or lost its quorum and its office.
void outlast_leases(const Edited& edited) {
  constexpr int64_t kElectionMs = 90'000;
  constexpr int64_t kSearchMs = 40'000;
  constexpr int64_t kClockSlackMs = 500;
  ClusterClient client(edited.cluster);
  pb::ConfigExchange offer;
  *offer.mutable_bundle() = edited.bundle;
  for (const int64_t deadline_ms = steady_ms() + kElectionMs;; pause_for_rivals()) {
    const int64_t searched_ms = steady_ms() + kSearchMs;
    std::optional<pb::StatusReply> status;
    for (; !status && steady_ms() < searched_ms; pause_for_rivals()) status = try_status(client, kLeaderMs);
    if (!status) break;
    const std::vector<NodeId> leader = {status->leader()};
    if (!exchange(edited.cluster, leader, offer, kPushMs).of.empty()) break;
    if (steady_ms() > deadline_ms)
      fail(Fault::kUnreachable,
           "{} leads, and may still accept the ended tokens: see its log, and run this again",
           client.node_name(leader[0]));
  }
  std::this_thread::sleep_for(
      std::chrono::milliseconds(secrets_lease_ms(edited.cluster.nodes.size()) + kClockSlackMs));
}

void edit_local_cluster(const Path& path, const ConfigChange& change) {
  change_folder(path, change, {.sends_edit = true});
}

Edited edit_cluster(const Path& path, const ConfigChange& change, Consent consent,
                    const std::optional<Path>& authority_key) {
  return change_cluster(path, change, {.consent = consent, .authority_key = authority_key});
}

Edited edit_cluster_without(const Path& path, const NodeSet& lost, const ConfigChange& change) {
  return change_cluster(path, change, {.lost = lost});
}

Synced sync_cluster(const Path& path, const std::optional<Path>& authority_key, bool revives) {
  // Any client may sync, but only the operator knows whether the data folders were moved or restored.
  const bool has_key = has_authority_key(ClusterFile::load(path), authority_key);
  if (revives && !has_key)
    fail(Fault::kUsage, "--revive-tokens needs the authority's key: name it with --authority-key FILE");
  const Pulled pulled = pull(path, {.vouches = has_key});
  const Proposal own{ConfigFolder(path)};
  if (!own.cluster.local && pulled.of.empty())
    fail(Fault::kUnreachable,
         "no node answers, so nothing was fetched or sent: start the nodes, or copy {} to every host",
         path.parent_path().string());
  own.check_hosts();
  const bool is_asked = revives || !own.base.secrets().contains(kSupersededName);
  const bool vouches = has_key && !own.cluster.local &&
                       (doubts_tokens_of(*pulled.newest(), own.base) ||
                        (is_asked && own.base.secrets().contains(kDoubtedGrantsName)));
  // Only a new revision settles two bundles of which neither replaces the other.
  const bool needs_revision = std::ranges::any_of(pulled.of, [&](const auto& entry) {
    const pb::ConfigBundle& theirs = entry.second.bundle();
    return !replaces(own.base, theirs) && !replaces(theirs, own.base) &&
           theirs.checksum() != own.base.checksum();
  });
  // A command that moved keepers, or added hosts without a quorum, has left the rest to a later one.
  const bool can_release = pulled.is_quorum && !own.base.former_keepers().empty();
  // Files that no command has made need no consent, since a token cannot have sent them.
  const bool mends = authority_key || (has_key && !is_from_command(own.base) &&
                                       describe_unnamed_host(own.cluster, own.base_secrets()));
  Synced synced{.edited = {}, .has_sent = true, .has_vouched = vouches};
  const auto mend = [&](const ClusterFile& cluster, Secrets& secrets) {
    const bool has_revived = vouches && revive_doubted_tokens(secrets, revives);
    if (authority_key)
      synced.approved = approve_all(cluster, secrets, find_authority_key(cluster, authority_key));
    const bool has_mended =
        mends && mend_certificate(cluster, secrets, find_authority_key(cluster, authority_key));
    return has_mended || has_revived || !synced.approved.empty();
  };
  if (Secrets trial = own.base_secrets();
      own.text == own.base.cluster_file() && !needs_revision && !can_release && !mend(own.cluster, trial)) {
    synced.edited = push_config(path);
    synced.has_sent = own.cluster.local || outranks(own.base, *pulled.newest());
  } else {
    synced.edited =
        change_cluster(path, mend, {.sends_edit = true, .vouches = has_key, .authority_key = authority_key});
    if (synced.edited.bundle.confirmed() != synced.edited.bundle.revision())
      synced.edited = confirm_move(path);
  }
  const auto& secrets = synced.edited.bundle.secrets();
  synced.doubt = describe_unnamed_host(synced.edited.cluster, {secrets.begin(), secrets.end()});
  if (!synced.doubt && secrets.contains(kDoubtedGrantsName))
    synced.doubt = describe_doubted_tokens(secrets.at(kDoubtedGrantsName));
  return synced;
}

}  // namespace prefixsort
