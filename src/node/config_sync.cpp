#include "node/config_sync.h"

#include <unistd.h>

#include <algorithm>

#include "base/log.h"
#include "catalog/boot_clock.h"
#include "catalog/config/tokens.h"
#include "catalog/number_file.h"
#include "protocol/calls.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

constexpr int64_t kAnswerMs = 2000;
// Others get only what is left of a keeper's lease.
constexpr int64_t kKeeperRenewalMs = 2000;

pb::Request request_of(pb::ConfigExchange offer) {
  pb::Request request;
  *request.mutable_exchange_config() = std::move(offer);
  return request;
}

bool has_files(const pb::ConfigExchange& offer) { return !offer.bundle().cluster_file().empty(); }

// A revision's number counts only if a command gave it. Otherwise it takes a lease to overrule a bundle.
bool prevails(const pb::ConfigExchange& offer, const pb::ConfigBundle& other) {
  if (replaces(offer.bundle(), other)) return true;
  return offer.current_ms() > 0 && offer.bundle().checksum() != other.checksum() &&
         (!is_from_command(other) || outranks(offer.bundle(), other)) &&
         !lacks_confirmed_change(offer.bundle(), other);
}

bool is_keeper(const ClusterFile& cluster, NodeId node) {
  return std::ranges::count(cluster.keepers, node) > 0;
}

void raise_to(std::atomic<NodeId>& number, NodeId least) {
  for (NodeId now = number; now < least && !number.compare_exchange_weak(now, least);) {
  }
}

// Hosts that were added without a quorum know nothing of what the keepers before them have confirmed.
bool has_confirmed_keepers(const pb::ConfigBundle& bundle, const std::set<NodeId>& nodes) {
  if (bundle.confirmed() == bundle.revision() || bundle.former_keepers().empty()) return true;
  return 2 * std::ranges::count_if(bundle.former_keepers(),
                                   [&](NodeId node) { return nodes.contains(node); }) >
         bundle.former_keepers_size();
}

}  // namespace

pb::ConfigExchange ConfigSync::own_offer(bool with_files) const {
  pb::ConfigExchange offer;
  offer.set_current_ms(agreed_.current_ms());
  const auto state = agreed_.get();
  *offer.mutable_bundle() = with_files ? state->bundle : summary_of(state->bundle);
  return offer;
}

bool ConfigSync::needs_disk(const pb::ConfigExchange& offer) {
  return offer.claim().revision() != 0 || has_files(offer) || !offer.has_bundle();
}

void ConfigSync::consider(const pb::ConfigExchange& offer, NodeId sender) {
  if (!has_files(offer)) return;
  const std::scoped_lock lock(mutex_);
  if (prevails(offer, agreed_.get()->bundle)) {
    agreed_.take(offer.bundle());
    contested_ms_.clear();
    contested_until_ms_ = 0;
  } else if (sender != self_ && are_of_two_histories(offer.bundle(), agreed_.get()->bundle)) {
    note_other_history(offer.bundle(), sender);
  }
}

// One keeper may only have a wrong disk. With two, it may be this node's side that has gone back in time.
void ConfigSync::note_other_history(const pb::ConfigBundle& bundle, NodeId sender) {
  constexpr int64_t kContestMs = 10'000;
  if (!is_keeper(ClusterFile::parse(agreed_.cluster()->path, bundle.cluster_file()), sender)) return;
  for (const auto& [other, at_ms] : contested_ms_)
    if (other != sender && at_ms + kContestMs > contested_until_ms_) contested_until_ms_ = at_ms + kContestMs;
  contested_ms_[sender] = boot_ms();
}

bool ConfigSync::is_contested() const { return boot_ms() < contested_until_ms_; }

bool ConfigSync::is_storing() {
  return is_tending_folder_ || !std::unique_lock(mutex_, std::try_to_lock).owns_lock();
}

void ConfigSync::extend_lease(int64_t asked_ms, int64_t lease_ms) {
  if (!is_contested()) agreed_.extend_lease(asked_ms, lease_ms);
}

pb::ConfigExchange ConfigSync::exchange(const pb::ConfigExchange& offer, NodeId caller) {
  const bool is_local = agreed_.cluster()->local;
  if (is_local && needs_disk(offer)) agreed_.follow_files();
  // A claim of no revision asks for the cluster file alone.
  if (offer.has_claim() && offer.claim().revision() == 0) {
    pb::ConfigExchange answer;
    answer.mutable_bundle()->set_cluster_file(agreed_.get()->bundle.cluster_file());
    return answer;
  }
  // An older token may have been stolen. A node that has only that gets the new one at its own address.
  const auto state = agreed_.get();
  const bool is_trusted =
      proves_any(offer, is_local ? state->tokens : std::vector{latest_token(state->bundle)});
  if (!is_trusted && caller < state->cluster.nodes.size()) {
    const std::scoped_lock lock(laggards_mutex_);
    for (const std::string& token : state->tokens)
      if (proves_any(offer, {token})) laggards_[caller] = token;
  }
  if (caller < state->cluster.nodes.size() && !is_keeper(state->cluster, caller))
    raise_to(first_unheard_, caller + 1);
  if (!needs_disk(offer)) {
    pb::ConfigExchange answer = own_offer(false);
    return is_trusted && prevails(answer, offer.bundle()) ? own_offer(true) : answer;
  }
  if (!is_trusted)
    fail(Fault::kFailed,
         "the secrets are being rotated, so it takes only the latest token: copy the cluster's folder from a "
         "host, or from where the rotation was begun");
  pb::ConfigClaim claim;
  if (!is_local && has_files(offer) && !offer.has_claim()) {
    consider(offer, caller);
    // An earlier try may have failed to store it.
    const std::scoped_lock lock(mutex_);
    if (const auto own = agreed_.get(); own->bundle.checksum() == offer.bundle().checksum())
      agreed_.take(own->bundle);
    if (is_keeper(*agreed_.cluster(), self_)) next_ms_ = 0;  // the command may die before it tells the others
  } else if (!is_local) {
    const std::scoped_lock lock(mutex_);
    const auto own = agreed_.get();
    claim = offer.claim();
    if (has_files(offer) && replaces(offer.bundle(), own->bundle)) {
      require_whole(offer.bundle());
      *claim.mutable_accepted() = offer.bundle();
    }
    claim = agreed_.grant_claim(claim);
    // Since then, release 0.6.0 may have made changes, or a new cluster's folder been copied over this one.
    if (claim.accepted().revision() <= own->bundle.revision() ||
        identity_of(claim.accepted()) != identity_of(own->bundle))
      claim.clear_accepted();
  }
  if (has_files(offer)) check_secrets(*agreed_.cluster());
  pb::ConfigExchange answer =
      own_offer(!offer.has_bundle() || outranks(agreed_.get()->bundle, offer.bundle()));
  *answer.mutable_claim() = claim;
  answer.set_first_unheard(first_unheard_);
  return answer;
}

void ConfigSync::send_under(const std::string& token, NodeId peer) {
  const auto state = agreed_.get();
  Network network({.secrets = [&] { return std::vector{token}; },
                   .tls = state->cluster.tls,
                   .address_of = [&](NodeId node) { return state->cluster.nodes.at(node).address; }});
  call<pb::ConfigExchange>(network, peer, request_of(with_proofs(own_offer(true), state->tokens)),
                           {.timeout_ms = kAnswerMs});
}

void ConfigSync::send_to_laggard() try {
  std::unique_lock lock(laggards_mutex_);
  if (laggards_.empty()) return;
  const auto laggard =
      laggards_.extract(std::next(laggards_.begin(), static_cast<ptrdiff_t>(random_id() % laggards_.size())));
  lock.unlock();
  send_under(laggard.mapped(), laggard.key());
} catch (const Error& error) {
  if (error.fault() != Fault::kUnreachable) log("cluster_file_not_shared", "{}", error.what());
}

void ConfigSync::weigh(NodeId peer, const Reply& reply, int64_t asked_ms, Tally& tally) try {
  // The peer may have missed a rotation.
  if (const auto state = agreed_.get(); reply.refused && state->tokens.size() > 1 && !agreed_.is_current())
    send_under(state->tokens[1], peer);
  if (reply.error) throw Error(*reply.error);
  const auto answer = parse<pb::ConfigExchange>(reply.body);
  const bool votes = is_keeper(*agreed_.cluster(), peer);
  tally.answers += votes ? 1 : 0;
  consider(answer, peer);
  const auto own = agreed_.get();
  if (!has_files(answer) && prevails(answer, own->bundle)) withholder_ = peer;
  if (are_of_two_histories(answer.bundle(), own->bundle) &&
      std::exchange(other_history_, answer.bundle().checksum()) != answer.bundle().checksum())
    log("cluster_files_differ", "{}",
        describe_two_histories(own->cluster.nodes.at(self_).name, own->cluster.nodes.at(peer).name));
  const bool is_ahead = prevails(own_offer(false), answer.bundle());
  if (is_ahead)
    network_.call(peer, request_of(with_proofs(own_offer(true), own->tokens)).SerializeAsString(),
                  {{}, silence_limit_ms(own->cluster.nodes.size()), Lane::kControl}, [](const Reply&) {});
  if (own->bundle.checksum() != answer.bundle().checksum() && !replaces(own->bundle, answer.bundle())) return;
  if (votes) tally.consents.insert(peer);
  extend_lease(asked_ms, answer.current_ms());
  // Keepers that went by one another's leases would only see them run down.
  tally.has_renewed |= !is_keeper(own->cluster, self_) &&
                       2 * answer.current_ms() > secrets_lease_ms(own->cluster.nodes.size());
} catch (const std::exception& error) {
  if (fault_of(error) != Fault::kUnreachable) log("cluster_file_not_shared", "{}", error.what());
}

// Returns as soon as the lease is renewed.
bool ConfigSync::renew(const Ids& peers, int64_t timeout_ms) {
  const int64_t asked_ms = boot_ms();
  const auto before = agreed_.get();
  const ClusterFile& cluster = before->cluster;
  const pb::Request request = request_of(with_proofs(own_offer(false), before->tokens));
  Calls calls(network_, [] {});
  // Such a refusal counts even if it comes after those who have missed the rotation too.
  calls.on_each_reply([&agreed = agreed_, token = before->tokens[0]](const Reply& reply) {
    if (reply.has_ended_secret) agreed.note_ended(token);
  });
  for (const NodeId peer : std::set<NodeId>(peers.begin(), peers.end()))
    if (peer != self_ && peer < cluster.nodes.size())
      calls.start(peer, peer, request, {{}, timeout_ms, Lane::kControl});
  Tally tally = is_keeper(cluster, self_) ? Tally{.answers = 1, .consents = {self_}} : Tally();
  const auto has_most = [&] { return 2 * tally.consents.size() > cluster.keepers.size(); };
  while (calls.in_flight() > 0 && !tally.has_renewed) {
    const Calls::Finished finished = calls.next();
    weigh(static_cast<NodeId>(finished.tag), finished.reply, asked_ms, tally);
    // Another bundle may name other keepers.
    if (const auto now = agreed_.get(); now->bundle.checksum() != before->bundle.checksum())
      return tally.has_renewed ||
             renew({now->cluster.keepers.begin(), now->cluster.keepers.end()}, timeout_ms);
    if (!has_most() || !has_confirmed_keepers(before->bundle, tally.consents)) continue;
    extend_lease(asked_ms, secrets_lease_ms(cluster.nodes.size()));
    tally.has_renewed = true;
  }
  is_disputed_ = !tally.has_renewed && !has_most() && 2 * tally.answers > cluster.keepers.size();
  return tally.has_renewed;
}

void ConfigSync::catch_up() {
  const auto cluster = agreed_.cluster();
  if (cluster->local) return agreed_.follow_files();
  send_to_laggard();
  withholder_ = kNoNode;
  renew({cluster->keepers.begin(), cluster->keepers.end()}, kAnswerMs);
}

std::optional<ClusterFile> ConfigSync::find_withheld_file() try {
  if (withholder_ == kNoNode) return std::nullopt;
  pb::ConfigExchange question;
  question.mutable_claim()->set_revision(0);
  const auto answer =
      call<pb::ConfigExchange>(network_, withholder_, request_of(question), {.timeout_ms = kAnswerMs});
  const auto own = agreed_.get();
  if (answer.bundle().cluster_file() == own->bundle.cluster_file()) return std::nullopt;
  const ClusterFile file = ClusterFile::parse(own->cluster.path, answer.bundle().cluster_file());
  return self_ < file.nodes.size() ? std::optional(file) : std::nullopt;
} catch (const Error& error) {
  log("cluster_file_not_shared", "{}", error.what());
  return std::nullopt;
}

void ConfigSync::step(const Office& office) {
  is_tending_folder_ = false;  // the last step may have thrown
  const int64_t began_ms = boot_ms();
  send_to_laggard();
  const int64_t doubted_ms = clock_doubted_ms;
  const bool has_new_doubt = began_ms > doubted_ms && std::exchange(doubted_ms_, doubted_ms) != doubted_ms;
  if (began_ms < next_ms_ && !has_new_doubt) return;
  const auto cluster = agreed_.cluster();
  const size_t nodes = cluster->nodes.size();
  next_ms_ = began_ms + jittered(heartbeat_ms(nodes) / 2);
  if (cluster->local) return agreed_.follow_files();

  const bool leads = office.leader == self_;
  const bool asks_all = leads || is_keeper(*cluster, self_) || has_new_doubt;
  Ids peers(cluster->keepers.begin(), cluster->keepers.end());
  if (office.leader < nodes) peers.push_back(office.leader);
  const NodeId informant = informant_ != kNoNode ? informant_ : peers[random_id() % peers.size()];
  if (!asks_all) peers = {informant};
  // The keepers may be others by now.
  if (!agreed_.is_current()) peers.push_back(random_id() % nodes);
  renew(peers, asks_all ? silence_limit_ms(kKeeperPace) : silence_limit_ms(nodes));
  // A cluster serves without most of the file's keepers after `recover`, or before added ones have started.
  if (office.is_held() && !is_disputed_) extend_lease(began_ms, secrets_lease_ms(nodes));

  const bool is_fresh = 2 * agreed_.current_ms() > secrets_lease_ms(nodes) && !agreed_.is_in_doubt();
  informant_ = is_fresh ? informant : kNoNode;
  if (is_fresh && next_ms_ != 0)
    next_ms_ = began_ms + (asks_all ? kKeeperRenewalMs : secrets_lease_ms(nodes) / 4);
  // One that seems absent may run, on a file so old that it names no node to ask.
  if (const Ids absent = leads ? office.long_absent() : Ids(); !absent.empty())
    ask(absent[random_id() % absent.size()]);
  is_tending_folder_ = true;
  if (is_keeper(*cluster, self_)) store_first_unheard(*cluster);
  mend_folder(*cluster);
  is_tending_folder_ = false;
}

// Each node calls the keepers as it starts. So they can tell one that has died from one that has yet to
// start.
void ConfigSync::store_first_unheard(const ClusterFile& cluster) try {
  const Path path = fmt::format("{}.heard-{}", cluster.path.string(), self_);
  if (!stored_unheard_)
    stored_unheard_ = std::min<uint64_t>(read_number_file(path).value_or(0), cluster.nodes.size());
  raise_to(first_unheard_, static_cast<NodeId>(*stored_unheard_));
  if (first_unheard_ == *stored_unheard_) return;
  stored_unheard_ = first_unheard_;
  write_number_file(path, *stored_unheard_, 0644);
} catch (const Error&) {
  // The folder may be read-only. Any keeper that has not restarted since still knows.
}

// A command may have been cut short in this folder, or the operator may have copied another one here.
void ConfigSync::mend_folder(const ClusterFile& cluster) {
  const auto differs = [&](const char* name) {
    const Path path = cluster.secrets / name;
    const auto own = agreed_.get();
    const auto agreed = own->bundle.secrets().find(name);
    return agreed != own->bundle.secrets().end() && ::access(path.c_str(), R_OK) == 0 &&
           read_file(path) != agreed->second;
  };
  const bool has_other_certificate =
      std::ranges::any_of(std::array{kAuthorityName, kCertificateName, kKeyName}, differs);
  if (!finish_install(cluster) && agreed_.is_current() && !has_other_certificate) return;
  pb::ConfigExchange cached;
  *cached.mutable_bundle() = ConfigFolder(cluster.path).bundle();
  // A node may have dropped the created tokens of that very bundle: see agreed_config.cpp.
  if (!descends_from(agreed_.get()->bundle, cached.bundle())) consider(cached, self_);
  // etcd and HTTPS read the certificates from there. Another cluster's folder is meant for the next start.
  const std::scoped_lock lock(mutex_);
  if (const auto own = agreed_.get(); has_other_certificate && agreed_.is_current() &&
                                      identity_of(cached.bundle()) == identity_of(own->bundle))
    agreed_.take(own->bundle);
}

// Levels the two nodes' bundles.
void ConfigSync::ask(NodeId peer) {
  const int64_t asked_ms = boot_ms();
  Calls calls(network_, [] {});
  calls.start(peer, peer, request_of(with_proofs(own_offer(false), agreed_.get()->tokens)),
              {{}, kAnswerMs, Lane::kControl});
  Tally ignored;
  weigh(peer, calls.next().reply, asked_ms, ignored);
}

}  // namespace prefixsort
