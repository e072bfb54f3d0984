// A member's folder holds:
//
//   member/             etcd's own files
//   joined              "1 " | this file's identity | LF; written once the member has served from them
//   id                  its id in etcd's member list
//   reserve             disk space for etcd: see etcd_reserve.h
//   member.old/         the last files that had served and were set aside
//   member.unfinished/  the last that were set aside before they had served
#include "cluster/etcd/etcd_setup.h"

#include <fcntl.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <functional>

#include "base/log.h"
#include "catalog/config/host_port.h"
#include "catalog/file_identity.h"
#include "cluster/etcd/etcd_reserve.h"

namespace prefixsort {
namespace {

using Json = nlohmann::json;

constexpr int64_t kMembershipMs = 5000;
constexpr const char* kMarkName = "joined";
constexpr const char* kIdName = "id";
constexpr const char* kDataName = "member";

std::string mark_text(const File& file) { return fmt::format("1 {}\n", file_identity(file)); }

std::string url(const std::string& address) { return "https://" + address; }

// etcd binds only to numbers.
std::string listen_url(const std::string& address) {
  HostPort place = HostPort::parse(address);
  if (!place.is_number() && !place.is_loopback()) place.host = "0.0.0.0";
  return url(place.text());
}

bool is_entry_of(const Json& entry, const EtcdConfig& member) {
  return entry.at("peerURLs").at(0) == url(member.peer_address);
}

}  // namespace

EtcdSetup::EtcdSetup(const ClusterFile& cluster, size_t index)
    : cluster_(cluster), index_(index), access_(cluster, nullptr), etcd_(access_) {}

EtcdDisk inspect_etcd_disk(const Path& folder) {
  const Path mark = folder / kMarkName;
  const Path log = folder / kDataName / "wal";
  if (!exists(mark) || !exists(log) || is_empty(log)) return EtcdDisk::kEmpty;
  return read_file(mark) == mark_text(File::open(mark)) ? EtcdDisk::kOwn : EtcdDisk::kCopy;
}

bool EtcdSetup::mark_disk_as_own() {
  if (!exists(config().dir / kIdName)) {
    try {
      claim_member_list(index_);
      const Json status = etcd_.call_member(index_, "maintenance/status", Json::object(), kMembershipMs);
      write_file(config().dir / kIdName, status.at("header").at("member_id").get<std::string>());
    } catch (const Error& error) {
      if (error.fault() != Fault::kUnreachable) throw;
      return false;
    }
  }
  if (disk() == EtcdDisk::kOwn) return true;
  const Path draft = config().dir / "joined.draft";
  const File file = File::create(draft);
  file.write_at(0, mark_text(file));
  publish_file(draft, config().dir / kMarkName);
  return true;
}

void EtcdSetup::set_disk_aside() const {
  const Path& folder = config().dir;
  make_folder(folder);
  permissions(folder, std::filesystem::perms::owner_all);
  if (exists(folder / kDataName)) {
    const Path aside = folder / (disk() == EtcdDisk::kEmpty ? "member.unfinished" : "member.old");
    remove_all(aside);
    delete_unused_logs(folder);
    rename(folder / kDataName, aside);
    log("etcd_files_set_aside", "in {}, which may be deleted once the cluster is healthy", aside.string());
  }
  remove(folder / kMarkName);
  remove(folder / kIdName);
  sync_folder(folder);
}

void EtcdSetup::reserve_space() {
  constexpr uint64_t kAheadBytes = 4 << 20;
  const Path path = config().dir / kDataName / "snap" / "db";
  const File file(::open(path.c_str(), O_WRONLY | O_CLOEXEC), path);
  if (!file.is_open()) return;
  const std::pair state(file_identity(file), file.size());
  if (state != reserved_for_ && ::fallocate(file.descriptor(), FALLOC_FL_KEEP_SIZE, 0,
                                            static_cast<off_t>(state.second + kAheadBytes)) == 0)
    reserved_for_ = state;
}

void EtcdSetup::clear_space_alarm() {
  constexpr int64_t kShrinkMs = 60'000;
  const auto call = [&](const std::string& method, const Json& request, int64_t timeout_ms = kEtcdProbeMs) {
    return etcd_.call_member(index_, method, request, timeout_ms);
  };
  bool is_raised = false;
  try {
    // Unlike the list of alarms, the status costs no entry in etcd's log.
    const Json status = call("maintenance/status", Json::object());
    is_raised = status.value("errors", Json()).dump().find("NOSPACE") != std::string::npos;
    if (std::exchange(has_shrunk_, false) && is_raised) {
      for (Json alarm : call("maintenance/alarm", {{"action", "GET"}}).value("alarms", Json::array())) {
        alarm["action"] = "DEACTIVATE";
        if (alarm.value("alarm", "") == "NOSPACE") call("maintenance/alarm", alarm);
      }
      log("etcd_alarm_cleared", "its database now has {} bytes", number_field(status, "dbSize"));
    } else if (is_raised) {
      try {
        call("kv/compaction", {{"revision", status.at("header").at("revision")}, {"physical", true}},
             kShrinkMs);
      } catch (const Error& error) {
        if (error.fault() != Fault::kFailed) throw;  // else another member has done it
      }
      call("maintenance/defragment", Json::object(), kShrinkMs);
      has_shrunk_ = true;
    }
  } catch (const Error& error) {
    if (is_raised) log("etcd_alarm_stays", "{}", error.what());
  }
}

bool EtcdSetup::serves() { return etcd_.member_serves(index_); }

void EtcdSetup::refuse_twin() const {
  if (history_.answers_peers(index_))
    fail(
        Fault::kFailed,
        "this cluster's etcd member at {} already runs, but was not started from {}: if one is a copy of the "
        "other, only one can run at a time, so use that one, or stop it first",
        config().peer_address, cluster_.path.parent_path().string());
}

std::optional<size_t> EtcdSetup::find_serving_peer() {
  for (size_t peer = 0; peer < cluster_.etcd.size(); ++peer)
    if (peer != index_ && etcd_.member_serves(peer)) return peer;
  return std::nullopt;
}

bool EtcdSetup::was_removed(size_t peer) {
  if (!exists(config().dir / kIdName)) return false;
  const std::string id = read_file(config().dir / kIdName);
  const Json list = call_membership(peer, "list", Json::object());
  return std::ranges::none_of(list.at("members"), [&](const Json& entry) { return entry.at("ID") == id; });
}

void EtcdSetup::announce_address() try {
  if (is_announced_ || config().since_revision == 0 || !exists(config().dir / kIdName)) return;
  const std::optional<size_t> through = serves() ? index_ : find_serving_peer();
  if (!through) return;
  const std::string id = read_file(config().dir / kIdName);
  const Json list = call_membership(*through, "list", Json::object());
  for (const Json& entry : list.at("members")) {
    if (entry.at("ID") != id || is_entry_of(entry, config())) continue;
    claim_member_list(*through);
    call_membership(*through, "update",
                    {{"ID", id}, {"peerURLs", Json::array({url(config().peer_address)})}});
    log("etcd_moved", "this member is now at {}", config().peer_address);
  }
  is_announced_ = true;
} catch (const Error& error) {
  log("etcd_address_not_announced", "{}", error.what());
}

void EtcdSetup::expel() {
  if (const std::optional<size_t> peer = find_serving_peer(); peer && !serves())
    remove_members(*peer, [&](const Json& entry) { return is_entry_of(entry, config()); });
}

void EtcdSetup::remove_members(size_t peer, const std::function<bool(const Json& entry)>& is_meant) {
  const Json list = call_membership(peer, "list", Json::object());
  for (const Json& entry : list.at("members"))
    if (is_meant(entry)) call_membership(peer, "remove", {{"ID", entry.at("ID")}});
}

bool EtcdSetup::leads_in_vain() {
  if (serves() || !exists(config().dir / kIdName)) return false;
  for (size_t peer = 0; peer < cluster_.etcd.size(); ++peer) {
    try {
      if (peer != index_ &&
          etcd_.call_member(peer, "maintenance/status", Json::object(), kEtcdProbeMs).value("leader", "") ==
              read_file(config().dir / kIdName))
        return !etcd_.member_serves(peer);
    } catch (const Error&) {
      // No answer is no evidence.
    }
  }
  return false;
}

bool EtcdSetup::has_turn_to_restart() {
  for (size_t member = 0; member < cluster_.etcd.size(); ++member)
    if (!(member < index_ ? etcd_.member_serves_without_old_authorities(member)
                          : etcd_.member_serves(member)))
      return false;
  return true;
}

size_t EtcdSetup::count_running() {
  const Beacons beacons = count_beacons(cluster_);
  size_t running = 0;
  for (size_t member = 0; member < cluster_.etcd.size(); ++member)
    if (member == index_ || beacons.members.contains(member) || history_.answers_peers(member)) ++running;
  return running;
}

void EtcdSetup::hand_over() {
  constexpr int64_t kStepMs = 400;
  const auto status_of = [&](size_t member) {
    return etcd_.call_member(member, "maintenance/status", Json::object(), kStepMs);
  };
  for (size_t peer = 0; peer < cluster_.etcd.size(); ++peer) {
    try {
      const Json own = status_of(index_);
      if (own.value("leader", "") != own.at("header").value("member_id", "")) return;
      if (peer != index_)
        etcd_.call_member(index_, "maintenance/transfer-leadership",
                          {{"targetID", status_of(peer).at("header").at("member_id")}}, kStepMs);
    } catch (const Error&) {
      // Another may take it. If none does, they elect one when this member has gone.
    }
  }
}

// etcd's key "members" holds the last revision of the cluster file that replaced a member. So a machine that
// returns with an older file cannot put itself back.
void EtcdSetup::claim_member_list(size_t through) {
  const uint64_t revision = std::ranges::max(cluster_.etcd, {}, &EtcdConfig::since_revision).since_revision;
  const std::string key = to_base64("members");
  const std::string value = to_base64(fmt::format("{:020}", revision));
  const Json is_later = {{"key", key}, {"target", "VALUE"}, {"result", "GREATER"}, {"value", value}};
  Json request = {{"compare", Json::array({is_later})}};
  if (revision > 0) request["failure"] = Json::array({{{"request_put", {{"key", key}, {"value", value}}}}});
  if (etcd_.call_member(through, "kv/txn", request, kMembershipMs).value("succeeded", false))
    fail(Fault::kStale, "etcd's members have changed since {} was written: waiting for the new one",
         cluster_.path.string());
}

Json EtcdSetup::call_membership(size_t peer, const std::string& method, const Json& request) {
  return etcd_.call_member(peer, "cluster/member/" + method, request, kMembershipMs);
}

EtcdSetup::Command EtcdSetup::command(int minor_version) const {
  std::vector<const EtcdConfig*> members;
  members.reserve(cluster_.etcd.size());
  for (const EtcdConfig& member : cluster_.etcd) members.push_back(&member);
  return command_for(members, "new", minor_version);
}

EtcdSetup::Command EtcdSetup::rejoin(size_t peer, int minor_version) {
  refuse_twin();
  // etcd would find this out only after the old member has gone: see its `isCompatibleWithCluster`.
  if (const int needed = etcd_.cluster_minor_version(peer, kMembershipMs); minor_version < needed)
    fail(Fault::kFailed,
         "etcd 3.{0} cannot join members that run as 3.{1}: install etcd 3.{1} on this machine",
         minor_version, needed);
  claim_member_list(peer);
  set_disk_aside();
  remove_members(peer, [&](const Json& entry) {
    return is_entry_of(entry, config()) ||
           std::ranges::none_of(cluster_.etcd, std::bind_front(is_entry_of, entry));
  });
  const Json after = call_membership(peer, "add", {{"peerURLs", Json::array({url(config().peer_address)})}});
  std::vector<const EtcdConfig*> members;
  for (const Json& entry : after.at("members"))
    for (const EtcdConfig& member : cluster_.etcd)
      if (is_entry_of(entry, member)) members.push_back(&member);
  return command_for(members, "existing", minor_version);
}

EtcdSetup::Command EtcdSetup::command_for(const std::vector<const EtcdConfig*>& members,
                                          const std::string& state, int minor_version) const {
  std::vector<std::string> peers;
  peers.reserve(members.size());
  for (const EtcdConfig* member : members) peers.push_back(member->machine + "=" + url(member->peer_address));
  const int election_ms = cluster_.local ? 500 : 1000;
  Command command = {
      "etcd", "--name=" + config().machine, "--data-dir=" + config().dir.string(),
      "--listen-client-urls=" + listen_url(config().address),
      "--advertise-client-urls=" + url(config().address),
      "--listen-peer-urls=" + listen_url(config().peer_address),
      "--initial-advertise-peer-urls=" + url(config().peer_address),
      fmt::format("--initial-cluster={}", fmt::join(peers, ",")), "--initial-cluster-state=" + state,
      fmt::format("--election-timeout={}", election_ms),
      fmt::format("--heartbeat-interval={}", election_ms / 10), "--pre-vote",
      // The check would hold up a rejoin for five seconds after any member's start.
      "--strict-reconfig-check=false", "--auto-compaction-mode=periodic", "--auto-compaction-retention=5m",
      "--snapshot-count=5000", "--max-wals=2", "--quota-backend-bytes=8589934592", "--max-txn-ops=1000000",
      "--max-request-bytes=67108864",
      // A host's packets may leave from an address that the certificate doesn't name.
      fmt::format("--{}peer-skip-client-san-verification", minor_version < 6 ? "experimental-" : ""),
      "--logger=zap", "--log-outputs=stderr", "--log-level=error"};
  for (const std::string side : {"--", "--peer-"})
    command.insert(command.end(),
                   {side + "client-cert-auth", side + "trusted-ca-file=" + cluster_.authority_file().string(),
                    side + "cert-file=" + cluster_.certificate_file().string(),
                    side + "key-file=" + cluster_.key_file().string()});
  return command;
}

}  // namespace prefixsort
