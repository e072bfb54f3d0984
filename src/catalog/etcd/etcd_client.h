#pragma once

#include <atomic>
#include <functional>
#include <nlohmann/json.hpp>

#include "base/base64.h"
#include "catalog/etcd/etcd_connection.h"
#include "net/meter.h"

namespace prefixsort {

// etcd_store.cpp and lease.cpp describe their values.
constexpr std::string_view kEtcdHeadKey = "1/h";
constexpr std::string_view kEtcdLeaderKey = "leader";

// The time that a member gets to show that it is there.
constexpr int64_t kEtcdProbeMs = 1000;

// What the etcd clients of one process share.
struct EtcdAccess {
  EtcdAccess(const ClusterFile& cluster, Meter* meter);
  // Whether the file still names the same members.
  bool matches(const ClusterFile& cluster) const;

  EtcdCredentials credentials;
  std::vector<std::string> addresses;
  Meter* meter;                       // may be null
  std::atomic<size_t> preferred = 0;  // the member to ask first
};

// Calls etcd's JSON gateway over one kept-alive connection, which moves on to the next member when one
// fails or is slow. For one thread at a time.
class EtcdClient {
 public:
  using Json = nlohmann::json;
  using KeepTrying = std::function<bool()>;

  explicit EtcdClient(EtcdAccess& access) : access_(access) {}

  // Asks at least once, and again while `keep_trying` says so: the request must be safe to repeat.
  // Throws kUnreachable if no member answered, and kFailed if etcd refuses the request for good.
  Json call(const std::string& method, const Json& request, const KeepTrying& keep_trying,
            Charge charge = {});
  // Asks one member once.
  Json call_member(size_t member, const std::string& method, const Json& request, int64_t timeout_ms,
                   Charge charge = {}, uint32_t most_bytes = UINT32_MAX);
  // Asks the preferred member once. Nothing if its answer is late, or longer than `most_bytes`.
  std::optional<Json> try_call(const std::string& method, const Json& request, uint32_t most_bytes);
  // The x of the version 3.x that the members have agreed on. Throws kUnreachable until they have.
  int cluster_minor_version(size_t member, int64_t timeout_ms);
  // Whether the member answers a read that needs a quorum.
  bool member_serves(size_t member, int64_t timeout_ms = kEtcdProbeMs);
  // The same, but a member that runs gets the time to elect a new leader.
  bool member_serves_after_election(size_t member);
  // Whether it serves, and has restarted since an authority was last dropped from ca.pem.
  bool member_serves_without_old_authorities(size_t member);

  uint64_t wire_bytes() const { return wire_bytes_; }

 private:
  Json ask(size_t member, const std::string& target, std::string body, int64_t timeout_ms, Charge charge,
           uint32_t most_bytes);
  bool member_reads(size_t member, bool needs_quorum, int64_t timeout_ms);
  void count_bytes(Charge charge);

  EtcdAccess& access_;
  std::unique_ptr<EtcdConnection> connection_;
  size_t connected_member_ = 0;
  uint64_t wire_bytes_ = 0;
};

EtcdClient::KeepTrying for_ms(int64_t duration_ms);

// The gateway writes bytes as base64 and 64-bit numbers as strings, and leaves out empty fields.
std::string bytes_field(const nlohmann::json& object, const char* name);
uint64_t number_field(const nlohmann::json& object, const char* name);

}  // namespace prefixsort
