// The key "leader" is bound to an etcd lease. Its value is text: "1 " | node id | " " | epoch.
#include "catalog/lease.h"

#include <sstream>

#include "base/clock.h"
#include "base/error.h"
#include "base/log.h"

namespace prefixsort {
namespace {

using Json = nlohmann::json;

constexpr int kVersion = 1;
constexpr int64_t kLeaseSeconds = 4;
// We stop trusting the lease a little before etcd does, in case its clock runs faster.
constexpr int64_t kTrustedMs = kLeaseSeconds * 1000 - 100;
constexpr std::chrono::milliseconds kRenewalGap{500};
constexpr int64_t kPatienceMs = 2000;
constexpr int64_t kResignMs = 500;

std::string leader_key() { return to_base64(kEtcdLeaderKey); }

Json put_leader(NodeId node, uint64_t epoch, uint64_t lease_id) {
  const Json put = {{"key", leader_key()},
                    {"value", to_base64(fmt::format("{} {} {}", kVersion, node, epoch))},
                    {"lease", std::to_string(lease_id)}};
  return {{"request_put", put}};
}

// An absent key has lease 0.
Json leader_lease_is(uint64_t lease_id) {
  return {{"key", leader_key()}, {"target", "LEASE"}, {"lease", std::to_string(lease_id)}};
}

}  // namespace

std::optional<LeaderKey> read_leader_key(EtcdClient& etcd) {
  const Json response = etcd.call("kv/range", {{"key", leader_key()}}, for_ms(kPatienceMs));
  if (!response.contains("kvs")) return std::nullopt;
  const Json& entry = response["kvs"].at(0);
  LeaderKey key{.lease_id = number_field(entry, "lease")};
  int version = 0;
  std::istringstream text(bytes_field(entry, "value"));
  if (!(text >> version >> key.node >> key.epoch) || version != kVersion)
    fail(Fault::kCorrupt, "the leader runs another version of prefixsort: run the same one on every node");
  return key;
}

std::unique_ptr<Lease> Lease::acquire(EtcdAccess& access, EtcdClient& etcd, NodeId self,
                                      const std::optional<LeaderKey>& left_over) {
  const int64_t asked_ms = steady_ms();
  const uint64_t id =
      number_field(etcd.call("lease/grant", {{"TTL", kLeaseSeconds}}, for_ms(kPatienceMs)), "ID");
  // The inner test succeeds if an attempt that timed out had taken the key after all.
  const Json already_ours = {{"request_txn", {{"compare", Json::array({leader_lease_is(id)})}}}};
  const Json response =
      etcd.call("kv/txn",
                {{"compare", Json::array({leader_lease_is(left_over ? left_over->lease_id : 0)})},
                 {"success", Json::array({put_leader(self, 0, id)})},
                 {"failure", Json::array({already_ours})}},
                for_ms(kPatienceMs));
  const bool won = response.value("succeeded", false) ||
                   response.value("/responses/0/response_txn/succeeded"_json_pointer, false);
  return won ? std::make_unique<Lease>(access, self, id, asked_ms) : nullptr;
}

Lease::Lease(EtcdAccess& access, NodeId self, uint64_t id, int64_t asked_ms)
    : etcd_(access), self_(self), id_(id), good_until_ms_(asked_ms + kTrustedMs) {
  for (size_t member = 0; member < access.addresses.size(); ++member)
    renewers_.emplace_back([this, &access, member] { renew_until_ended(access, member); });
  member_ = access.preferred;
  etcd_.member_serves(member_, kResignMs);
}

Lease::~Lease() {
  end({});
  const Json request = {{"ID", std::to_string(id_)}};
  try {
    try {
      etcd_.call_member(member_, "lease/revoke", request, kPatienceMs);
    } catch (const Error&) {
      etcd_.call("lease/revoke", request, for_ms(kResignMs));
    }
  } catch (const Error& error) {
    log("lease_left_to_expire", "{}", error.what());
  }
}

bool Lease::holds() const {
  const std::scoped_lock lock(mutex_);
  return steady_ms() < good_until_ms_;
}

bool Lease::falters() const {
  const std::scoped_lock lock(mutex_);
  return good_until_ms_ - steady_ms() < kTrustedMs / 2;
}

void Lease::end(std::string_view reason) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(good_until_ms_, 0) != 0 && !reason.empty()) log("term_ended", "{}", reason);
  ended_.notify_all();
}

Json Lease::guard() const { return leader_lease_is(id_); }

void Lease::announce(EtcdClient& etcd, uint64_t epoch) const {
  const Json request = {{"compare", Json::array({guard()})},
                        {"success", Json::array({put_leader(self_, epoch, id_)})}};
  if (!holds() || !etcd.call("kv/txn", request, while_held()).value("succeeded", false))
    fail(Fault::kStale, "this node no longer leads");
}

// On a saturated link one lost packet can hold a connection up for seconds, and a new one costs several
// round trips. So the lease is renewed through every member at once, each on a connection that is kept.
void Lease::renew_until_ended(EtcdAccess& access, size_t member) {
  try {
    for (EtcdClient etcd(access);;) {
      renew(etcd, member);
      std::unique_lock lock(mutex_);
      if (ended_.wait_for(lock, kRenewalGap, [&] { return good_until_ms_ == 0; })) return;
    }
  } catch (const std::exception& error) {
    end(error.what());
  }
}

void Lease::renew(EtcdClient& etcd, size_t member) {
  const int64_t asked_ms = steady_ms();
  Json response;
  try {
    response = etcd.call_member(member, "lease/keepalive", {{"ID", std::to_string(id_)}}, kPatienceMs);
  } catch (const Error& error) {
    if (error.fault() != Fault::kUnreachable || !holds()) throw;
    return;
  }
  const std::scoped_lock lock(mutex_);
  if (number_field(response.at("result"), "TTL") == 0 || steady_ms() >= good_until_ms_)
    fail(Fault::kStale, "the lease ran out");
  good_until_ms_ = std::max(good_until_ms_, asked_ms + kTrustedMs);
}

}  // namespace prefixsort
