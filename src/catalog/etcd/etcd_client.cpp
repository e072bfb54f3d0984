#include "catalog/etcd/etcd_client.h"

#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <sstream>
#include <thread>

#include "base/clock.h"
#include "base/error.h"

namespace prefixsort {
namespace {

// Short at first, to get past a paused member. It grows with each round, in case all are merely slow.
constexpr int64_t kFirstTimeoutMs = 600;
constexpr int64_t kLongestTimeoutMs = 2400;
constexpr std::chrono::milliseconds kPauseBetweenRounds{50};
// Members notice a dead leader within two seconds, and a split vote takes as long again.
constexpr int64_t kElectionMs = 4000;
constexpr unsigned kHttpOk = 200;

// Whether every member would refuse the request, however often it is asked. The gateway maps gRPC's codes to
// these statuses, and two of them also stand for a member that is behind or has just started: see etcd's
// api/v3rpc/rpctypes/error.go.
bool is_final_refusal(const EtcdConnection::Response& response) {
  constexpr std::array kRefusals = {400U, 404U, 412U, 429U};
  const auto says = [&](std::string_view words) { return response.body.find(words) != std::string::npos; };
  return std::ranges::count(kRefusals, response.status) > 0 && !says("etcdserver: too many requests") &&
         !says("etcdserver: not capable");
}

}  // namespace

EtcdAccess::EtcdAccess(const ClusterFile& cluster, Meter* meter) : credentials(cluster), meter(meter) {
  for (const EtcdConfig& member : cluster.etcd) addresses.push_back(member.address);
}

bool EtcdAccess::matches(const ClusterFile& cluster) const {
  return std::ranges::equal(addresses, cluster.etcd, {}, {}, &EtcdConfig::address);
}

EtcdClient::Json EtcdClient::call(const std::string& method, const Json& request,
                                  const KeepTrying& keep_trying, Charge charge) {
  const size_t members = access_.addresses.size();
  const size_t first = access_.preferred;
  int64_t timeout_ms = kFirstTimeoutMs;
  for (size_t attempt = 0;; ++attempt) {
    const size_t member = (first + attempt) % members;
    const int64_t start_ms = steady_ms();
    try {
      Json response = call_member(member, method, request, timeout_ms, charge);
      access_.preferred = member;
      return response;
    } catch (const Error& error) {
      if (error.fault() != Fault::kUnreachable) throw;
      access_.preferred = (member + 1) % members;
      if (!keep_trying())
        fail(Fault::kUnreachable,
             "etcd has no quorum ({}): see `prefixsort cluster status`, and start its members, or name those "
             "that are gone for good to `prefixsort cluster recover`",
             error.what());
    }
    if ((attempt + 1) % members != 0) continue;
    if (steady_ms() - start_ms >= timeout_ms) timeout_ms = std::min(2 * timeout_ms, kLongestTimeoutMs);
    std::this_thread::sleep_for(kPauseBetweenRounds);
  }
}

std::optional<EtcdClient::Json> EtcdClient::try_call(const std::string& method, const Json& request,
                                                     uint32_t most_bytes) try {
  return call_member(access_.preferred, method, request, kFirstTimeoutMs, {}, most_bytes);
} catch (const Error&) {
  // The gateway of an early etcd 3.4 refuses to pass on more than 4 MiB.
  return std::nullopt;
}

EtcdClient::Json EtcdClient::call_member(size_t member, const std::string& method, const Json& request,
                                         int64_t timeout_ms, Charge charge, uint32_t most_bytes) {
  return ask(member, "/v3/" + method, request.dump(), timeout_ms, charge, most_bytes);
}

int EtcdClient::cluster_minor_version(size_t member, int64_t timeout_ms) {
  const std::string version =
      ask(member, "/version", "", timeout_ms, {}, UINT32_MAX).value("etcdcluster", "");
  int minor = 0;
  if (!version.starts_with("3.") || !(std::istringstream(version.substr(2)) >> minor))
    fail(Fault::kUnreachable, "etcd at {} gives its cluster's version as '{}'", access_.addresses[member],
         version);
  return minor;
}

EtcdClient::Json EtcdClient::ask(size_t member, const std::string& target, std::string body,
                                 int64_t timeout_ms, Charge charge, uint32_t most_bytes) {
  const std::string& address = access_.addresses.at(member);
  if (!connection_ || connected_member_ != member)
    connection_ = std::make_unique<EtcdConnection>(access_.credentials, address);
  connected_member_ = member;
  EtcdConnection::Response response;
  try {
    response = connection_->ask(target, std::move(body), timeout_ms, most_bytes);
  } catch (const Error&) {
    count_bytes(charge);
    connection_.reset();
    throw;
  }
  count_bytes(charge);
  Json answer = Json::parse(response.body, nullptr, false);
  // A streaming method reports failure inside a successful response.
  if (response.status != kHttpOk || !answer.is_object() || answer.contains("error"))
    fail(is_final_refusal(response) ? Fault::kFailed : Fault::kUnreachable, "etcd at {} answered {}", address,
         response.body);
  return answer;
}

bool EtcdClient::member_serves(size_t member, int64_t timeout_ms) {
  return member_reads(member, true, timeout_ms);
}

bool EtcdClient::member_serves_after_election(size_t member) {
  constexpr int64_t kAnswerMs = 1500;
  const KeepTrying keep_trying = for_ms(kElectionMs);
  while (member_reads(member, false, kAnswerMs)) {
    if (member_serves(member, kAnswerMs)) return true;
    if (!keep_trying()) break;
    std::this_thread::sleep_for(kPauseBetweenRounds);
  }
  return false;
}

bool EtcdClient::member_serves_without_old_authorities(size_t member) {
  connection_.reset();
  return member_serves(member) && connection_->trusts_no_other_authority();
}

bool EtcdClient::member_reads(size_t member, bool needs_quorum, int64_t timeout_ms) {
  try {
    const Json request = {{"key", to_base64("health")}, {"serializable", !needs_quorum}};
    call_member(member, "kv/range", request, timeout_ms);
    return true;
  } catch (const Error&) {
    return false;
  }
}

void EtcdClient::count_bytes(Charge charge) {
  const auto [sent, received] = connection_->take_wire_bytes();
  wire_bytes_ += sent + received;
  if (access_.meter == nullptr) return;
  access_.meter->count_sent_to_etcd(charge, sent);
  access_.meter->count_received(charge, Peer{}, received);
}

EtcdClient::KeepTrying for_ms(int64_t duration_ms) {
  return [deadline_ms = steady_ms() + duration_ms] { return steady_ms() < deadline_ms; };
}

std::string bytes_field(const nlohmann::json& object, const char* name) {
  const std::string text = object.value(name, "");
  std::string bytes(text.size() / 4 * 3, '\0');
  if (text.size() % 4 != 0 ||
      EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                      reinterpret_cast<const unsigned char*>(text.data()), static_cast<int>(text.size())) < 0)
    fail(Fault::kCorrupt, "etcd sent a field '{}' that is not base64", name);
  bytes.resize(bytes.size() - (text.ends_with("==") ? 2 : static_cast<size_t>(text.ends_with('='))));
  return bytes;
}

uint64_t number_field(const nlohmann::json& object, const char* name) {
  return std::stoull(object.value(name, "0"));
}

}  // namespace prefixsort
