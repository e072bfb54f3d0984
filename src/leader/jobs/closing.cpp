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

// Adds the counts of `other`, or takes them away.
ByPeer combined(ByPeer counts, const ByPeer& other, int sign) {
  const auto add = [&](uint64_t& count, uint64_t more) {
    count = sign > 0 ? count + more : count - std::min(count, more);
  };
  for (const auto& [peer, traffic] : other) {
    add(counts[peer].to_etcd, traffic.to_etcd);
    for (size_t counter = 0; counter < kCounters; ++counter) {
      add(counts[peer].sent[counter], traffic.sent[counter]);
      add(counts[peer].received[counter], traffic.received[counter]);
    }
  }
  return counts;
}

}  // namespace

// The last closing of the same size suggests the price, and else the first write shows it. More are needed if
// a keeper is late, or a number grows longer.
void store_closing(LeaderContext& context, Charge charge) {
  constexpr int kMostWrites = 6;
  constexpr size_t kMostPrices = 16;
  ByPeer before = context.host.meter().bookkeeping(charge.job);
  if (before.empty()) return;
  if (context.closing_prices.size() > kMostPrices) context.closing_prices.clear();
  ByPeer& usual =
      context.closing_prices[(to_closing(0, before).ByteSizeLong() * kCounters) + index_of(charge.counter)];
  ByPeer price = usual;
  for (int writes = 0; writes < kMostWrites; ++writes) {
    const ByPeer said = combined(before, price, 1);
    context.records.write(Records::Change().put("closing", charge.job, to_closing(context.host.self, said)),
                          charge);
    if (context.host.meter().take_bookkeeping_if(charge.job, said)) return;
    context.records.amend(Records::Change().drop("closing", charge.job));
    const ByPeer now = context.host.meter().bookkeeping(charge.job);
    price = combined(now, std::exchange(before, now), -1);
    std::erase_if(price, [](const auto& entry) { return entry.second == Traffic(); });
    if (writes == 0) usual = price;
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
