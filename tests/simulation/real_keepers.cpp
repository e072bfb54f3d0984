#include "simulation/real_keepers.h"

#include "base/clock.h"
#include "catalog/boot_clock.h"
#include "catalog/keepers/descent.h"

namespace prefixsort {
namespace {

ClusterFile on_hosts(ClusterFile file, const Path& folder) {
  file.path = folder / "cluster.toml";
  return file;
}

}  // namespace

void RealKeepers::Etcd::write(Stamp from, Stamp to, const RecordMap& changes, Charge /*charge*/,
                              const std::vector<std::string>& /*leftovers*/) {
  invariant(std::exchange(contents.head, to) == from, "a leader is deposed when etcd goes back");
  for (const auto& [key, value] : changes) {
    contents.records.erase(key);
    if (!value.empty()) contents.records[key] = value;
  }
}

void RealKeepers::Etcd::clear(Stamp from, Stamp to) {
  contents.records.clear();
  write(from, to, {}, {}, {});
}

RealKeepers::RealKeepers(Timeline& time, const SimulatedNodes& nodes, ClusterFile file)
    : time_(time),
      nodes_(nodes),
      file_(std::make_shared<ClusterFile>(on_hosts(std::move(file), nodes.folder()))) {}

Keeper& RealKeepers::keeper_on(NodeId node) {
  Process& process = processes_[node];
  if (std::exchange(process.life, nodes_[node].life) != nodes_[node].life) {
    // The host may have gone back with its data disk.
    if (time_.below(2) == 0) std::filesystem::remove(sequence_file(*file_, node));
    // A sparse reserve is taken for a full one, and saves filling megabytes.
    const Path folder = nodes_.folder_of(node) / "catalog";
    make_folder(folder);
    std::filesystem::resize_file(File::open_for_writing(folder / "reserve").path(), 64 << 20);
    process.keeper =
        std::make_unique<Keeper>(folder, node, gap_file(*file_, node), sequence_file(*file_, node));
  }
  return *process.keeper;
}

RecordMap RealKeepers::elect(NodeId node) {
  const auto call = [this](NodeId peer, const std::string& request, Charge, const Network::Callback& done) {
    if (!nodes_[peer].answers()) return done({.error = Error(Fault::kUnreachable, "it is away")});
    done({.body = keeper_on(peer).serve(parse<keeper::Request>(request)).SerializeAsString()});
  };
  const Catalog::Options options{.cluster = [this] { return file_; }, .self = node, .call_peer = call};
  Recovered found = recover(KeeperGroup(options), etcd_, *file_, keeper_on(node).founding(), {});
  config_ = found.config;
  head_ = found.previous;
  add(found.head, found.changes);
  if (!feed(false)) fail(Fault::kUnreachable, "too few keepers have taken the first write");
  return std::move(found.records);
}

keeper::Request RealKeepers::new_request() const {
  keeper::Request request;
  request.set_epoch(head_.epoch);
  request.set_founding(config_.founding());
  return request;
}

void RealKeepers::add(Stamp stamp, const RecordMap& changes) {
  const Stamp previous = std::exchange(head_, stamp);
  last_write_ = new_request();
  set_stamp(last_write_.mutable_append()->mutable_previous(), previous);
  keeper::Entry* entry = last_write_.mutable_append()->mutable_entry();
  set_stamp(entry->mutable_stamp(), stamp);
  for (const auto& [key, value] : changes) add_change(entry, key, value);
}

bool RealKeepers::bring_level(NodeId node) {
  if (!nodes_[node].answers()) return false;
  Keeper& keeper = keeper_on(node);
  keeper::Answer answer = keeper.serve(last_write_);
  keeper::Request request = new_request();
  if (answer.standing() != keeper::SOUND || to_stamp(answer.stamp()) != head_) {
    request.mutable_install()->set_last(true);
    keeper::Entry* entry = request.mutable_install()->mutable_entry();
    set_stamp(entry->mutable_stamp(), head_);
    for (const auto& [key, value] : etcd_.contents.records) add_change(entry, key, value);
    answer = keeper.serve(request);
    invariant(answer.accepted(), "no keeper is ahead of the leader");
  }
  request.set_verify(answer.incarnation());
  if (!answer.verified()) keeper.serve(request);
  return true;
}

// Often it stops at a bare quorum, and the last keeper lags until it is probed.
bool RealKeepers::feed(bool breaks_off) {
  NodeSet level;
  const size_t keepers = file_->keepers.size();
  const size_t first = time_.below(keepers);
  for (size_t at = 0; at < (breaks_off ? time_.below(keepers) : keepers); ++at) {
    if (is_write_quorum(config_, level) && time_.below(2) == 0) break;
    if (const NodeId node = file_->keepers[(first + at) % keepers]; bring_level(node)) level.insert(node);
  }
  is_in_doubt_ = breaks_off || !is_write_quorum(config_, level);
  return !is_in_doubt_;
}

bool RealKeepers::write(const RecordMap& changes, bool breaks_off) {
  const Stamp next{head_.epoch, next_sequence(head_.sequence, unix_ms())};
  etcd_.write(head_, next, changes, {}, {});
  add(next, changes);
  return feed(breaks_off);
}

bool RealKeepers::tick(bool has_leader) {
  constexpr int64_t kProbeGapMs = 1000;
  const int64_t now_ms = boot_ms();
  for (const NodeId node : file_->keepers) {
    if (!nodes_[node].answers()) continue;
    KeeperWatch& watch = keeper_on(node).watch();
    const KeeperWatch::Round round = watch.next_round(now_ms);
    for (const NodeId peer : round.keepers) {
      if (nodes_[peer].answers())
        watch.note_answer(peer, keeper_on(peer).watch().serve(round.request, now_ms), now_ms, now_ms);
    }
  }
  if (!has_leader || now_ms < next_probe_ms_) return true;
  next_probe_ms_ = now_ms + kProbeGapMs;
  KeeperHealth health;
  for (const NodeId node : file_->keepers) (bring_level(node) ? health.level : health.failed).insert(node);
  while (auto next = next_config(config_, file_->keepers, file_->revision, health)) {
    config_ = std::move(*next);
    if (!write({{kConfigKey, config_.SerializeAsString()}})) return false;
  }
  return true;
}

std::function<bool()> RealKeepers::back_up_etcd() {
  return [this, earlier = time_.below(2) == 0 ? etcd_.contents : Etcd().contents] {
    if (!is_in_doubt_) etcd_.contents = earlier;
    return !is_in_doubt_;
  };
}

}  // namespace prefixsort
