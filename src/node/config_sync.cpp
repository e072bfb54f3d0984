#include "node/config_sync.h"

#include "base/log.h"
#include "catalog/config/config_bundle.h"
#include "catalog/config/reloading.h"
#include "protocol/calls.h"

namespace prefixsort {
namespace {

pb::Request offer_of(pb::ConfigBundle bundle) {
  pb::Request request;
  *request.mutable_exchange_config()->mutable_bundle() = std::move(bundle);
  return request;
}

// Changes that no keeper has agreed to count only if they were made on top of what this host has.
bool replaces(const pb::ConfigBundle& bundle, const pb::ConfigBundle& own) {
  const bool is_from_stale_copy = bundle.confirmed() == 0 && own.ancestors().empty() &&
                                  !bundle.ancestors().empty() && !includes(bundle, own.cluster_file()) &&
                                  bundle.revision() < own.revision() + bundle.ancestors_size();
  return outranks(bundle, own) && !is_from_stale_copy;
}

// This node runs on its file, which a revision that was made from the record would silently undo.
void refuse_to_undo_edit(const ConfigFolder& folder, const pb::ConfigBundle& next) {
  if (includes(folder.bundle(), folder.text()) || includes(next, folder.text())) return;
  fail(Fault::kFailed,
       "its {} has an edit that has not been sent: run `prefixsort cluster sync` on that host",
       folder.cluster().path.string());
}

void take(ConfigFolder& folder, const pb::ConfigBundle& bundle) {
  if (bundle.cluster_file().empty() || folder.cluster().local) return;
  if (bundle.checksum() == folder.bundle().checksum()) return folder.install_under_edit(bundle);
  if (replaces(bundle, folder.bundle())) folder.install(bundle);
}

void take_agreed(ClusterWatch& watch, ConfigFolder& folder, const pb::ConfigBundle& bundle) {
  const bool is_news = replaces(bundle, folder.bundle());
  try {
    take(folder, bundle);
  } catch (const std::exception&) {
    if (!is_news) throw;
    watch.note_revision(bundle.revision());
    // Or it could not call an added node, which may lead.
    if (is_intact(bundle)) watch.follow(ClusterFile::parse(folder.cluster().path, bundle.cluster_file()));
    throw;
  }
  watch.poll();
  if (is_news) watch.note_revision(bundle.revision());
}

// Takes what a node has answered with.
void take(ClusterWatch& watch, const pb::ConfigBundle& bundle) {
  if (bundle.cluster_file().empty()) return;
  ConfigFolder folder(watch.get()->path);
  take_agreed(watch, folder, bundle);
}

}  // namespace

pb::ConfigBundle ConfigSync::own_summary() {
  const auto cluster = node_.cluster.get();
  const std::scoped_lock lock(mutex_);
  if (std::vector<uint64_t> versions = file_versions(bundle_files(*cluster)); versions != versions_) {
    summary_ = without_files(ConfigFolder(cluster->path).bundle());
    versions_ = std::move(versions);
  }
  return summary_;
}

pb::ConfigExchange ConfigSync::exchange(const pb::ConfigExchange& offer) {
  const pb::ConfigBundle& theirs = offer.bundle();
  pb::ConfigExchange answer;
  // The usual case, which must be cheap for the leader of thousands.
  if (!offer.has_claim() && theirs.cluster_file().empty() && offer.has_bundle()) {
    *answer.mutable_bundle() = own_summary();
    if (!outranks(answer.bundle(), theirs)) return answer;
  }
  const Path path = node_.cluster.get()->path;
  ConfigFolder folder(path);
  // A claim of no revision asks for the file itself, with any edit.
  if (offer.has_claim() && offer.claim().revision() == 0) {
    answer.mutable_bundle()->set_cluster_file(folder.text());
    return answer;
  }
  if (offer.has_claim() && theirs.cluster_file().empty()) refuse_to_undo_edit(folder, theirs);
  *answer.mutable_claim() = folder.claim(offer.claim());
  if (!offer.has_claim() && !theirs.cluster_file().empty() && theirs.confirmed() == theirs.revision()) {
    take_agreed(node_.cluster, folder, theirs);
  } else if (!offer.has_claim() || answer.claim().command() == offer.claim().command()) {
    take(folder, theirs);
  }
  // The command may be cut off from the leader, or be killed before it gets there.
  if (offer.has_claim()) next_ms_ = 0;
  const bool is_news = !offer.has_bundle() || outranks(folder.bundle(), theirs);
  *answer.mutable_bundle() = is_news ? folder.bundle() : without_files(folder.bundle());
  if (theirs.cluster_file().empty()) return answer;
  check_secrets(folder.cluster());
  node_.cluster.poll();
  if (node_.cluster.get()->revision != folder.cluster().revision)
    fail(Fault::kFailed, "it cannot change to revision {} of {} while it runs: restart it",
         folder.cluster().revision, path.string());
  return answer;
}

void ConfigSync::step(NodeId leader) {
  constexpr int64_t kHeartbeatsPerCheck = 25;
  const auto cluster = node_.cluster.get();
  finish_install(*cluster);  // of a command that was run in this folder
  const size_t nodes = cluster->nodes.size();
  // The leader may be a node that this file does not have yet, or be gone with no successor.
  const NodeId peer = leader < nodes && !has_missed_ ? leader : static_cast<NodeId>(random_id() % nodes);
  // One that seems absent may run, on a file so old that it names no node to ask.
  Ids peers = leader == node_.self.node ? long_absent_() : Ids{peer};
  std::erase(peers, node_.self.node);
  if (peers.empty() || steady_ms() < next_ms_) return;
  const auto wait_heartbeats = [&](int64_t count) {
    next_ms_ = steady_ms() + count * heartbeat_gap_ms(nodes);
  };
  wait_heartbeats(leader == node_.self.node ? kHeartbeatsPerCheck : 1);
  const CallOptions options{{}, silence_limit_ms(nodes), Lane::kControl};
  const pb::ConfigBundle own = own_summary();
  has_missed_ = true;
  Calls calls(node_.network, [] {});
  for (const NodeId one : peers) calls.start(one, static_cast<NodeId>(one), offer_of(own), options);
  while (calls.in_flight() > 0) {
    try {
      const Calls::Finished answer = calls.next_success();
      has_missed_ = false;
      const pb::ConfigBundle theirs = parse<pb::ConfigExchange>(answer.reply.body).bundle();
      if (outranks(own, theirs)) {
        const pb::Request whole = offer_of(ConfigFolder(cluster->path).bundle());
        call<pb::ConfigExchange>(node_.network, static_cast<NodeId>(answer.tag), whole, options);
      }
      take(node_.cluster, theirs);
      if (next_ms_ != 0) wait_heartbeats(kHeartbeatsPerCheck);
    } catch (const Error& error) {
      if (error.fault() != Fault::kUnreachable) log("cluster_file_not_shared", "{}", error.what());
    }
  }
}

bool catch_up_with_keepers(Network& network, ClusterWatch& watch) try {
  constexpr int64_t kAnswerMs = 2000;
  const ClusterFile cluster = *watch.get();
  if (cluster.local) return true;
  const pb::Request request = offer_of(without_files(ConfigFolder(cluster.path).bundle()));
  Calls calls(network, [] {});
  for (const NodeId keeper : cluster.keepers)
    calls.start(keeper, keeper, request, {{}, kAnswerMs, Lane::kControl});
  size_t answers = 0;
  for (size_t open = cluster.keepers.size(); open > 0 && 2 * answers <= cluster.keepers.size(); --open) {
    const Reply reply = calls.next().reply;
    if (reply.error) continue;
    take(watch, parse<pb::ConfigExchange>(reply.body).bundle());
    ++answers;
  }
  return !watch.is_behind();
} catch (const std::exception& error) {
  log("cluster_file_not_shared", "{}", error.what());
  return false;
}

}  // namespace prefixsort
