#include "node/origin/middle.h"

#include "base/log.h"
#include "exchange/owner/groups.h"
#include "protocol/calls.h"

namespace prefixsort {

void Middle::take(const std::shared_ptr<Incoming>& call, const pb::Parcels& requests) {
  const Account account(call->charge.job, call->charge.tag());
  const std::lock_guard lock(mutex_);
  waiting_[account].push_back({call, requests});
  if (waiting_[account].size() > 1) return arrived_.notify_all();
  rounds_.post([this, account] {
    const int64_t began_ms = steady_ms();
    std::vector<Holder> holders = gather(account);
    const int64_t gathered_ms = steady_ms();
    fetch(holders);
    for (Holder& holder : holders) holder.call->answer(std::exchange(holder.parcels, {}).SerializeAsString());
    log("slices_passed_on", "job {}: {} holders gathered in {} ms, and their slices fetched in {} ms",
        job_name(account.first), holders.size(), gathered_ms - began_ms, steady_ms() - gathered_ms);
  });
}

// A holder that comes too late starts another round. Among many nodes the leader has no ranges.
std::vector<Middle::Holder> Middle::gather(Account account) {
  const size_t nodes = node_.cluster.get()->nodes.size();
  const Groups groups(nodes);
  size_t expected = 0;
  for (NodeId holder = 0; holder < nodes; ++holder)
    expected +=
        holder != node_.commander && groups.middle(holder, node_.self.node) == node_.self.node ? 1 : 0;
  std::unique_lock lock(mutex_);
  const std::vector<Holder>& holders = waiting_.at(account);
  for (size_t seen = 0; holders.size() > seen && holders.size() < expected;) {
    seen = holders.size();
    arrived_.wait_for(lock, std::chrono::milliseconds(groups.gathering_ms()),
                      [&] { return holders.size() > seen; });
  }
  return std::move(waiting_.extract(account).mapped());
}

void Middle::fetch(std::vector<Holder>& holders) {
  struct Origin {
    pb::Request request;
    std::vector<pb::Parcel*> replies;
  };
  std::map<NodeId, Origin> origins;
  for (Holder& holder : holders) {
    for (pb::Parcel& parcel : *holder.parcels.mutable_parcels()) {
      Origin& origin = origins[parcel.node()];
      pb::Parcel& onward = *origin.request.mutable_from_middle()->add_parcels() = std::exchange(parcel, {});
      onward.set_node(holder.call->from.node);
      onward.set_incarnation(holder.call->from.incarnation);
      origin.replies.push_back(&parcel);
    }
  }
  // No relay may add a third hop, which nobody has paid for.
  const CallOptions options{holders.front().call->charge,
                            Groups(node_.cluster.get()->nodes.size()).origin_patience_ms(), Lane::kMain,
                            kNoNode};
  Calls calls(node_.network, [] {});
  for (const auto& [node, origin] : origins) calls.start(node, node, origin.request, options);
  while (calls.in_flight() > 0) {
    const auto [node, reply] = calls.next();
    const std::vector<pb::Parcel*>& places = origins.at(static_cast<NodeId>(node)).replies;
    pb::Parcels replies;
    if (reply.error || !replies.ParseFromString(reply.body) || replies.parcels_size() != std::ssize(places))
      continue;
    for (int at = 0; at < replies.parcels_size(); ++at) places[at]->Swap(replies.mutable_parcels(at));
  }
}

}  // namespace prefixsort
