#include "cluster/etcd/etcd_history.h"

#include <algorithm>
#include <fstream>

#include "base/clock.h"
#include "base/error.h"
#include "cluster/etcd/etcd_setup.h"

namespace prefixsort {
namespace {

using Json = nlohmann::json;

// When the member last took an entry, or a piece of a snapshot. Its database is written regardless.
std::filesystem::file_time_type last_progress(const Path& folder) {
  auto latest = std::filesystem::file_time_type::min();
  for (const auto& entry : std::filesystem::recursive_directory_iterator(folder / "member"))
    if (entry.path().filename() != "db") latest = std::max(latest, entry.last_write_time());
  return latest;
}

// Whether the member began empty, has yet to serve, and has taken part of a long log. Then the leader knows
// it, and all that it holds is the leader's. etcd makes each file of its log in advance, full of zeros.
bool is_catching_up(const Path& folder) {
  constexpr std::streamsize kShortLogBytes = 64 << 10;
  if (inspect_etcd_disk(folder) != EtcdDisk::kEmpty) return false;
  std::error_code no_log_yet;
  for (const auto& entry : std::filesystem::directory_iterator(folder / "member" / "wal", no_log_yet)) {
    std::string bytes(kShortLogBytes, '\0');
    std::ifstream(entry.path(), std::ios::binary).seekg(kShortLogBytes).read(bytes.data(), kShortLogBytes);
    if (bytes.find_first_not_of('\0') != std::string::npos) return true;
  }
  return false;
}

}  // namespace

EtcdHistoryCheck::EtcdHistoryCheck(const ClusterFile& cluster, size_t index, EtcdAccess& access)
    : cluster_(cluster), index_(index), access_(access) {
  for (size_t member = 0; member < cluster.etcd.size(); ++member) members_.emplace_back(access);
}

std::optional<std::string> EtcdHistoryCheck::find_split(bool serves) {
  if (contradicts_most(serves)) return "its keys differ from those of the other members";
  if (is_stuck(serves)) return "it runs and reaches the other members, but takes none of their entries";
  return std::nullopt;
}

bool EtcdHistoryCheck::contradicts_most(bool serves) {
  try {
    if (!serves) read(index_, false);  // a silent one is waited for only once
  } catch (const Error&) {
    return false;
  }
  size_t contradicting = 0;
  for (size_t peer = 0; peer < members_.size(); ++peer) {
    try {
      if (peer != index_ && contradicts(peer, serves)) ++contradicting;
    } catch (const Error&) {
      // No answer is no evidence.
    }
  }
  return contradicting > members_.size() / 2;
}

// The catalogue's head and the leader key: each change to etcd shows in one of them.
EtcdHistoryCheck::View EtcdHistoryCheck::read(size_t member, bool needs_quorum, uint64_t revision) {
  Json reads = Json::array();
  for (const std::string_view key : {kEtcdHeadKey, kEtcdLeaderKey})
    reads.push_back({{"request_range",
                      {{"key", to_base64(key)},
                       {"serializable", !needs_quorum},
                       {"revision", std::to_string(revision)}}}});
  const Json response = members_[member].call_member(member, "kv/txn", {{"success", reads}}, kEtcdProbeMs);
  View view{number_field(response.at("header"), "revision"), Json::array()};
  for (const Json& range : response.at("responses"))
    for (const Json& entry : range.at("response_range").value("kvs", Json::array()))
      view.keys.push_back({entry.at("mod_revision"), entry.at("value"), number_field(entry, "lease")});
  return view;
}

// Reads that a quorum confirms never go back in time, and one revision has one content on all members.
bool EtcdHistoryCheck::contradicts(size_t peer, bool serves) {
  const uint64_t before = read(peer, true).revision;
  const View own = read(index_, serves);
  if ((serves && own.revision < before) || own.revision > read(peer, true).revision) return true;
  return read(peer, false, own.revision).keys != own.keys;
}

// A member never gives up entries that it has committed, so the leader's cannot follow them.
bool EtcdHistoryCheck::is_stuck(bool serves) {
  if (serves) standstill_.end();
  if (serves || !answers_peers(index_)) return false;
  size_t serving = 0;
  for (size_t peer = 0; peer < members_.size(); ++peer)
    if (peer != index_ && members_[peer].member_serves(peer) && answers_peers(peer)) ++serving;
  const Path& folder = cluster_.etcd[index_].dir;
  const auto progress = last_progress(folder);
  if (std::exchange(last_write_, progress) != progress) standstill_.end();
  return serving > members_.size() / 2 && standstill_.goes_on(steady_ms(), is_catching_up(folder));
}

// The client port stays silent until the member has joined in. The peer port answers while it runs.
bool EtcdHistoryCheck::answers_peers(size_t member) const {
  try {
    EtcdConnection(access_.credentials, cluster_.etcd[member].peer_address).ask("/version", "", kEtcdProbeMs);
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace prefixsort
