#include "leader/jobs/closing.h"

namespace prefixsort {
namespace {

using ByPeer = std::map<NodeId, Traffic>;

pb::Closing to_closing(NodeId leader, const ByPeer& by_peer) {
  pb::Closing closing;
  closing.set_leader(leader);
  for (const auto& [peer, traffic] : by_peer) {
    closing.set_etcd_bytes(closing.etcd_bytes() + static_cast<uint32_t>(traffic.to_etcd));
    for (uint32_t counter = 0; counter < kCounters; ++counter) {
      if (traffic.sent[counter] + traffic.received[counter] == 0) continue;
      pb::Closing::Line& line = *closing.add_lines();
      line.set_peer(peer);
      line.set_counter(counter);
      line.set_sent(static_cast<uint32_t>(traffic.sent[counter]));
      line.set_received(static_cast<uint32_t>(traffic.received[counter]));
    }
  }
  return closing;
}

// What there will be if the step from `before` to `now` is taken once more.
ByPeer extrapolate(ByPeer before, ByPeer now) {
  const auto again = [](uint64_t earlier, uint64_t& count) { count += count - std::min(count, earlier); };
  for (auto& [peer, traffic] : now) {
    again(before[peer].to_etcd, traffic.to_etcd);
    for (size_t counter = 0; counter < kCounters; ++counter) {
      again(before[peer].sent[counter], traffic.sent[counter]);
      again(before[peer].received[counter], traffic.received[counter]);
    }
  }
  return now;
}

}  // namespace

void store_closing(LeaderContext& context, Charge charge) {
  // The first write shows the price. More than two are needed if a keeper is late, or a number grows longer.
  constexpr int kMostWrites = 6;
  ByPeer before = context.host.meter().bookkeeping(charge.job);
  ByPeer said = before;
  for (int writes = 0; writes < kMostWrites && !said.empty(); ++writes) {
    context.records.write(Records::Change().put("closing", charge.job, to_closing(context.host.self, said)),
                          charge);
    if (context.host.meter().take_bookkeeping_if(charge.job, said)) return;
    context.records.amend(Records::Change().drop("closing", charge.job));
    const ByPeer now = context.host.meter().bookkeeping(charge.job);
    said = extrapolate(std::exchange(before, now), now);
  }
}

ByPeer traffic_of(const pb::Closing& closing) {
  ByPeer by_peer;
  for (const pb::Closing::Line& line : closing.lines()) {
    by_peer[line.peer()].sent.at(line.counter()) = line.sent();
    by_peer[line.peer()].received.at(line.counter()) = line.received();
  }
  if (closing.etcd_bytes() > 0) by_peer[kNoNode].to_etcd = closing.etcd_bytes();
  return by_peer;
}

}  // namespace prefixsort
