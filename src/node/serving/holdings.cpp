#include "node/serving/holdings.h"

#include "base/clock.h"
#include "protocol/ids.h"
#include "protocol/segment_names.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

constexpr int64_t kListedMs = 5'000;
constexpr int64_t kGraceMs = 20;

CallOptions options_of(NodeContext& node) {
  return {{}, silence_limit_ms(node.cluster.get()->nodes.size()) / 2, Lane::kControl};
}

}  // namespace

Holdings::Holdings(NodeContext& node) : node_(node), calls_(node.network, [] {}), asked_ms_(steady_ms()) {
  pb::Request request;
  request.mutable_list_segments();
  const auto cluster = node.cluster.get();
  for (NodeId peer = 0; peer < cluster->nodes.size(); ++peer)
    calls_.start(peer, peer, request, options_of(node));
}

bool Holdings::is_old() const { return steady_ms() - asked_ms_ > kListedMs; }

bool Holdings::take_answer(bool waits) {
  if (calls_.in_flight() == 0) return false;
  const auto finished =
      waits ? calls_.next() : calls_.next_within(std::max<int64_t>(0, asked_ms_ + kGraceMs - steady_ms()));
  if (!finished) return false;
  const auto peer = static_cast<NodeId>(finished->tag);
  if (!finished->reply.error) answered_.insert(peer);
  for (const pb::FileName& name : unpack_names(parse<pb::SegmentNames>(finished->reply.body)))
    holders_[to_key(name)].insert(peer);
  return true;
}

void Holdings::place(bool waits, pb::RangeView& range) {
  const pb::FileName& segment = range.segment();
  const std::set<NodeId>& holders = holders_[to_key(segment)];
  const std::set<NodeId>& recovery_holders =
      holders_[to_key(file_name(segment.job(), pb::KIND_RECOVERY, segment.id()))];
  while (take_answer(waits && holders.empty() && range.parts() > 0)) continue;
  range.mutable_holders()->Assign(holders.begin(), holders.end());
  range.mutable_recovery_holders()->Assign(recovery_holders.begin(), recovery_holders.end());
}

// As the leader would choose: recovery files that are not beside the segment stand in for every source that
// they can. A refusal is not final, since the leader may know more.
pb::SpreadView Holdings::find_spread_copy(const pb::RangeView& range) {
  const auto cluster = node_.cluster.get();
  pb::Request request;
  *request.mutable_list_recovery_files() = range.segment();
  Calls calls(node_.network, [] {});
  for (const NodeId peer : range.recovery_holders()) {
    const auto is_beside = [&](NodeId holder) {
      return cluster->nodes[holder].machine == cluster->nodes[peer].machine;
    };
    if (answered_.contains(peer) && std::ranges::none_of(range.holders(), is_beside))
      calls.start(peer, peer, request, options_of(node_));
  }
  pb::SpreadView view;
  std::optional<Ids> sources;
  while (calls.in_flight() > 0) {
    const auto [peer, reply] = calls.next();
    if (reply.error) answered_.erase(static_cast<NodeId>(peer));
    const auto listed = parse<pb::Inventory>(reply.body);
    for (const pb::FileInfo& recovery : listed.added()) {
      if (!sources) sources = to_ids(recovery.segment().source_set());
      const Ids covers = to_ids(recovery.covers());
      const auto is_covered = [&](uint64_t source) { return std::ranges::binary_search(covers, source); };
      if (std::erase_if(*sources, is_covered) == 0) continue;
      pb::TableView::Placed& placed = *view.add_recovery_files();
      placed.set_node(static_cast<NodeId>(peer));
      *placed.mutable_name() = recovery.name();
    }
  }
  if (!sources) fail(Fault::kStale, "no recovery file of that range is within reach");
  *view.mutable_sources() = to_id_set(*sources);
  return view;
}

}  // namespace prefixsort
