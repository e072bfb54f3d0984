#include "cluster/etcd/etcd_history.h"

#include <algorithm>

#include "base/clock.h"
#include "base/error.h"

namespace prefixsort {
namespace {

using Json = nlohmann::json;

constexpr int64_t kStuckMs = 15'000;

// When the member last took an entry, or a piece of a snapshot. Its database is written regardless.
std::filesystem::file_time_type last_progress(const Path& folder) {
  auto latest = std::filesystem::file_time_type::min();
  for (const auto& entry : std::filesystem::recursive_directory_iterator(folder / "member"))
    if (entry.path().filename() != "db") latest = std::max(latest, entry.last_write_time());
  return latest;
}

}  // namespace

EtcdHistoryCheck::EtcdHistoryCheck(const ClusterFile& cluster, size_t index, EtcdAccess& access)
    : cluster_(cluster), index_(index), access_(access), moved_ms_(steady_ms()) {
  for (size_t member = 0; member < cluster.etcd.size(); ++member) members_.emplace_back(access);
}

std::optional<std::string> EtcdHistoryCheck::find_split() {
  size_t contradicting = 0;
  for (size_t peer = 0; peer < members_.size(); ++peer) {
    try {
      if (peer != index_ && contradicts(peer)) ++contradicting;
    } catch (const Error&) {
      // No answer is no evidence.
    }
  }
  if (contradicting > members_.size() / 2) return "its keys differ from those of the other members";
  if (!is_stuck()) moved_ms_ = steady_ms();
  if (steady_ms() - moved_ms_ > kStuckMs)
    return "it runs and reaches the other members, but takes none of their entries";
  return std::nullopt;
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
bool EtcdHistoryCheck::contradicts(size_t peer) {
  const uint64_t before = read(peer, true).revision;
  const bool serves = members_[index_].member_serves(index_);
  const View own = read(index_, serves);
  if ((serves && own.revision < before) || own.revision > read(peer, true).revision) return true;
  return read(peer, false, own.revision).keys != own.keys;
}

// A member never gives up entries that it has committed, so the leader's cannot follow them.
bool EtcdHistoryCheck::is_stuck() {
  if (members_[index_].member_serves(index_) || !answers_peers(index_)) return false;
  size_t serving = 0;
  for (size_t peer = 0; peer < members_.size(); ++peer)
    if (peer != index_ && members_[peer].member_serves(peer) && answers_peers(peer)) ++serving;
  const auto progress = last_progress(cluster_.etcd[index_].dir);
  return std::exchange(last_write_, progress) == progress && serving > members_.size() / 2;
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
