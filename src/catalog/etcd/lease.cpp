// The key "leader" is bound to an etcd lease. Its value is text: "1 " | node id | " " | epoch.
// So is the key "holder". It has the id of the holder's first lease, in decimal, and fences its writes.
#include "catalog/etcd/lease.h"

#include <sstream>

#include "base/error.h"
#include "base/log.h"
#include "catalog/boot_clock.h"

namespace prefixsort {
namespace {

using Json = nlohmann::json;

constexpr int kVersion = 1;
constexpr int64_t kLeaseSeconds = 4;
// We stop trusting the lease a little before etcd does, in case its clock runs faster.
constexpr int64_t kTrustedMs = kLeaseSeconds * 1000 - 100;
constexpr int64_t kRenewalGapMs = 500;
constexpr int64_t kPatienceMs = 2000;
constexpr int64_t kQuorumPatienceMs = 2 * kPatienceMs;  // for twice the round trips
constexpr int64_t kResignMs = 500;

std::string leader_key() { return to_base64(kEtcdLeaderKey); }
std::string holder_key() { return to_base64("holder"); }

std::string leader_value(NodeId node, uint64_t epoch) {
  return to_base64(fmt::format("{} {} {}", kVersion, node, epoch));
}

std::string holder_value(uint64_t first_id) { return to_base64(std::to_string(first_id)); }

uint64_t raft_term_of(const Json& response) { return number_field(response.at("header"), "raft_term"); }

Json put_leased(const std::string& key, const std::string& value, uint64_t lease_id) {
  return {{"request_put", {{"key", key}, {"value", value}, {"lease", std::to_string(lease_id)}}}};
}

Json rebind(const std::string& key, uint64_t lease_id) {
  return {{"request_put", {{"key", key}, {"ignore_value", true}, {"lease", std::to_string(lease_id)}}}};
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
  const uint64_t raft_term =
      raft_term_of(etcd.call("kv/range", {{"key", leader_key()}}, for_ms(kPatienceMs)));
  const int64_t asked_ms = boot_ms();
  const uint64_t id =
      number_field(etcd.call("lease/grant", {{"TTL", kLeaseSeconds}}, for_ms(kPatienceMs)), "ID");
  // The inner test succeeds if an attempt that timed out had taken the key after all.
  const Json already_ours = {{"request_txn", {{"compare", Json::array({leader_lease_is(id)})}}}};
  const Json response =
      etcd.call("kv/txn",
                {{"compare", Json::array({leader_lease_is(left_over ? left_over->lease_id : 0)})},
                 {"success", Json::array({put_leased(leader_key(), leader_value(self, 0), id),
                                          put_leased(holder_key(), holder_value(id), id)})},
                 {"failure", Json::array({already_ours})}},
                for_ms(kPatienceMs));
  const bool won = response.value("succeeded", false) ||
                   response.value("/responses/0/response_txn/succeeded"_json_pointer, false);
  return won ? std::make_unique<Lease>(access, self, Grant{id, raft_term, asked_ms}) : nullptr;
}

Lease::Lease(EtcdAccess& access, NodeId self, const Grant& first)
    : etcd_(access),
      self_(self),
      first_id_(first.id),
      grants_{{first.id, first}},
      id_(first.id),
      good_until_ms_(first.asked_ms + kTrustedMs),
      led_until_ms_(good_until_ms_),
      confirmed_ms_(first.asked_ms) {
  for (size_t member = 0; member < access.addresses.size(); ++member) {
    for (const Step step : {&Lease::renew, &Lease::confirm})
      threads_.emplace_back([=, this, &access] { repeat_until_ended(access, member, step); });
  }
  member_ = access.preferred;
  etcd_.member_serves(member_, kResignMs);
}

Lease::~Lease() {
  end({});
  const Json request = {{"ID", std::to_string(current_id())}};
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
  return boot_ms() < good_until_ms_;
}

std::function<bool()> Lease::proof() const {
  return [this, now_ms = boot_ms(), doubted_ms = clock_doubted_ms.load()] {
    const std::scoped_lock lock(mutex_);
    return now_ms < led_until_ms_ && confirmed_ms_ > doubted_ms;
  };
}

bool Lease::falters() const {
  const std::scoped_lock lock(mutex_);
  return good_until_ms_ - boot_ms() < kTrustedMs / 2;
}

void Lease::end(std::string_view reason) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(good_until_ms_, 0) != 0 && !reason.empty()) log("term_ended", "{}", reason);
  ended_.notify_all();
}

Json Lease::guard() const {
  return {{"key", holder_key()}, {"target", "VALUE"}, {"value", holder_value(first_id_)}};
}

void Lease::announce(EtcdClient& etcd, uint64_t epoch) const {
  const Json put = {{"key", leader_key()}, {"value", leader_value(self_, epoch)}, {"ignore_lease", true}};
  const Json request = {{"compare", Json::array({guard()})},
                        {"success", Json::array({{{"request_put", put}}})}};
  if (!holds() || !etcd.call("kv/txn", request, while_held()).value("succeeded", false))
    fail(Fault::kStale, "this node no longer leads");
}

// On a saturated link one lost packet can hold a connection up for seconds, and a new one costs several
// round trips. So each step goes through every member at once, each on a connection that is kept.
void Lease::repeat_until_ended(EtcdAccess& access, size_t member, Step step) {
  try {
    for (EtcdClient etcd(access);;) {
      const auto next = std::chrono::steady_clock::now() + std::chrono::milliseconds(kRenewalGapMs);
      try {
        (this->*step)(etcd, member);
      } catch (const Error& error) {
        if (error.fault() == Fault::kStale) throw;
      }
      if (!holds()) fail(Fault::kStale, "the lease ran out");
      std::unique_lock lock(mutex_);
      if (ended_.wait_until(lock, next, [&] { return good_until_ms_ == 0; })) return;
    }
  } catch (const std::exception& error) {
    end(error.what());
  }
}

// etcd's leader answers from its own memory, even if it was deposed and has not noticed. So its no ends
// nothing, and its yes is only enough to go on with work that etcd or the epoch fences.
void Lease::renew(EtcdClient& etcd, size_t member) {
  const int64_t asked_ms = boot_ms();
  const uint64_t id = current_id();
  const Json kept = etcd.call_member(member, "lease/keepalive", {{"ID", std::to_string(id)}}, kPatienceMs);
  if (number_field(kept.at("result"), "TTL") == 0) return;
  const std::scoped_lock lock(mutex_);
  int64_t& renewed_ms = grants_.at(id).asked_ms;
  renewed_ms = std::max(renewed_ms, asked_ms);
  if (boot_ms() < good_until_ms_) good_until_ms_ = std::max(good_until_ms_, asked_ms + kTrustedMs);
}

// A read through a quorum shows who has the key. If etcd has held no election since the lease was granted, it
// also shows that the renewals before it reached etcd's true leader.
void Lease::confirm(EtcdClient& etcd, size_t member) {
  std::unique_lock lock(mutex_);
  const Grant before = grants_.at(id_);
  lock.unlock();
  const int64_t asked_ms = boot_ms();
  const Json read = etcd.call_member(member, "kv/range", {{"key", leader_key()}}, kQuorumPatienceMs);
  const uint64_t id = read.contains("kvs") ? number_field(read["kvs"].at(0), "lease") : 0;
  const uint64_t raft_term = raft_term_of(read);
  lock.lock();
  if (!grants_.contains(id)) fail(Fault::kStale, "the lease ran out");
  const uint64_t granted_in = grants_.at(id).raft_term;
  if (granted_in > grants_.at(id_).raft_term) id_ = id;
  confirmed_ms_ = std::max(confirmed_ms_, asked_ms);
  const bool is_renewed = id == before.id && raft_term == granted_in;
  led_until_ms_ = std::max({led_until_ms_, asked_ms, is_renewed ? before.asked_ms + kTrustedMs : 0});
  lock.unlock();
  // Over a slow link a new lease could run out before its first renewal.
  if (raft_term > granted_in && boot_ms() - asked_ms < kRenewalGapMs && holds())
    replace(etcd, member, id, raft_term);
}

// A deposed leader of etcd sees no more renewals, and may still revoke the leases that it knew, whatever its
// successor has promised (https://github.com/etcd-io/etcd/issues/15247). So each election brings a new lease.
void Lease::replace(EtcdClient& etcd, size_t member, uint64_t old_id, uint64_t raft_term) {
  const int64_t asked_ms = boot_ms();
  const uint64_t id =
      number_field(etcd.call_member(member, "lease/grant", {{"TTL", kLeaseSeconds}}, kPatienceMs), "ID");
  if (boot_ms() - asked_ms >= kRenewalGapMs || !holds()) return;
  std::unique_lock lock(mutex_);
  grants_[id] = {id, raft_term, asked_ms};
  lock.unlock();
  const Json request = {{"compare", Json::array({leader_lease_is(old_id)})},
                        {"success", Json::array({rebind(leader_key(), id), rebind(holder_key(), id)})}};
  if (!etcd.call_member(member, "kv/txn", request, kPatienceMs).value("succeeded", false)) return;
  lock.lock();
  if (raft_term > grants_.at(id_).raft_term) id_ = id;
  led_until_ms_ = std::max(led_until_ms_, asked_ms + kTrustedMs);
}

uint64_t Lease::current_id() const {
  const std::scoped_lock lock(mutex_);
  return id_;
}

}  // namespace prefixsort
