#include "job/copies/move_plan.h"

#include <algorithm>
#include <optional>
#include <ranges>

namespace prefixsort {
namespace {

// Of the mean. Moves begin outside the wide band, and end within the narrow one.
constexpr double kBeginAbove = 1.35;
constexpr double kBeginBelow = 0.5;
constexpr double kEndWithin = 0.15;
// Less than this off the mean is not worth a call.
constexpr double kLeastExcessBytes = 1 << 20;
// A move must narrow the gap between its two nodes even if its size has been guessed too low.
constexpr double kSizeMargin = 1.25;
constexpr size_t kMostStrangers = 256;
// In one plan, which holds up the leader. A node of a deep table has thousands of ranges.
constexpr unsigned kMostMovesFromNode = 64;
constexpr size_t kMostSharesOfNode = 1024;

struct Share : Reconciler::Share {
  std::shared_ptr<Reconciler> table;

  double size() const { return static_cast<double>(bytes); }
};

class Planner {
 public:
  Planner(const World& world, const FileIndex& index, const Reconcilers& tables,
          const std::set<NodeId>& resting)
      : world_(world), index_(index), tables_(tables), resting_(resting), bytes_(world.nodes.size()) {
    for (NodeId node = 0; node < bytes_.size(); ++node) {
      if (!world.keeps(node)) continue;
      bytes_[node] = static_cast<double>(index.bytes_on(node));
      if (node == world.spared) continue;
      by_bytes_.emplace(bytes_[node], node);
      mean_ += bytes_[node];
    }
    mean_ /= static_cast<double>(std::max<size_t>(1, by_bytes_.size()));
  }

  bool is_uneven() const {
    return !by_bytes_.empty() && (is_above(by_bytes_.rbegin()->first, kBeginAbove) ||
                                  is_below(by_bytes_.begin()->first, kBeginBelow));
  }

  MovePlan plan(bool begun) {
    if (by_bytes_.empty()) return {};
    for (const auto& table : tables_.all()) {
      for (const FileKey& file : table->files_not_apart()) take_apart(file);
    }
    MovePlan plan;
    const size_t parting_moves = moves_.size();
    if (begun || is_uneven()) even_out();
    plan.evens_out = moves_.size() > parting_moves;
    plan.moves = std::move(moves_);
    return plan;
  }

 private:
  bool is_above(double bytes, double share) const {
    return bytes > std::max(share * mean_, mean_ + kLeastExcessBytes);
  }
  bool is_below(double bytes, double share) const {
    return bytes < std::min(share * mean_, mean_ - kLeastExcessBytes);
  }

  std::optional<Share> share_of(const FileKey& file, NodeId node) const {
    const auto table = tables_.of(file);
    const auto share = table ? table->share_of(file, node) : std::nullopt;
    return share ? std::optional(Share{*share, table}) : std::nullopt;
  }

  // Largest first.
  std::vector<Share> shares_on(NodeId node) const {
    std::vector<Share> shares;
    std::set<std::pair<const Reconciler*, RangeId>> seen;
    for (const FileKey& file : index_.files(node) | std::views::keys) {
      const pb::Kind kind = std::get<pb::Kind>(file);
      if (shares.size() == kMostSharesOfNode) break;
      auto share = kind == pb::KIND_SEGMENT || kind == pb::KIND_CHUNK ? share_of(file, node) : std::nullopt;
      if (share && seen.emplace(share->table.get(), share->range).second) shares.push_back(std::move(*share));
    }
    std::ranges::stable_sort(shares, std::greater(), &Share::bytes);
    return shares;
  }

  bool is_planned(const Share& share) const { return planned_.contains({share.table.get(), share.range}); }

  // The emptiest node that is `wanted`, among the partners of the node that keeps its copy, or else among
  // all. A stranger makes one more pair of machines that must not fail together.
  NodeId target_for(const Share& share, bool strangers, const std::function<bool(NodeId)>& wanted) const {
    NodeId best = kNoNode;
    const auto consider = [&](NodeId node) {
      if ((best == kNoNode || bytes_[node] < bytes_[best]) && world_.keeps(node) && node != world_.spared &&
          !resting_.contains(node) && !world_.nodes[node].is_slow() && wanted(node) &&
          std::ranges::all_of(share.others,
                              [&](NodeId other) { return world_.copy_sets.apart(other, node); }))
        best = node;
    };
    std::ranges::for_each(world_.copy_sets.partners(*share.others.begin()), consider);
    if (strangers && best == kNoNode)
      std::ranges::for_each(by_bytes_ | std::views::take(kMostStrangers) | std::views::values, consider);
    return best;
  }

  void add_bytes(NodeId node, double bytes) {
    const bool is_listed = by_bytes_.erase({bytes_[node], node}) > 0;
    bytes_[node] += bytes;
    if (is_listed) by_bytes_.emplace(bytes_[node], node);
  }

  void add_move(const Share& share, NodeId from, NodeId to) {
    moves_.push_back({share.table, share.range, from, to});
    planned_.emplace(share.table.get(), share.range);
    ++moves_from_[from];
    add_bytes(from, -share.size());
    add_bytes(to, share.size());
  }

  // The fullest holder that can gives its copy away. The other copies of its share may lie in so many racks
  // that no node is apart from them all. Then just the files that gain by it move, though they then share
  // less.
  void take_apart(const FileKey& file) {
    std::vector<NodeId> holders = index_.holders(to_name(file));
    std::erase_if(holders, [&](NodeId node) { return !world_.keeps(node); });
    std::ranges::sort(holders, std::greater(), [&](NodeId node) { return std::pair(bytes_[node], node); });
    if (moves_from_[holders.front()] >= kMostMovesFromNode) return;
    for (const bool may_split : {false, true}) {
      for (const NodeId node : holders) {
        std::optional<Share> share = share_of(file, node);
        if (!share || is_planned(*share)) continue;
        if (may_split)
          std::erase_if(share->others, [&](NodeId other) { return std::ranges::count(holders, other) == 0; });
        const NodeId to = target_for(*share, true, [&](NodeId other) { return other != node; });
        if (to != kNoNode) return add_move(*share, node, to);
      }
    }
  }

  // Whether it has found a move away from the node.
  bool lighten(NodeId node, const std::vector<Share>& shares) {
    for (const bool strangers : {false, true}) {
      for (const Share& share : shares) {
        const auto gains = [&](NodeId to) {
          return bytes_[to] < mean_ && bytes_[node] - bytes_[to] > kSizeMargin * share.size() &&
                 (is_above(bytes_[node], 1 + kEndWithin) || is_below(bytes_[to], 1 - kEndWithin));
        };
        if (share.bytes == 0 || !gains(by_bytes_.begin()->second) || is_planned(share)) continue;
        const NodeId to = target_for(share, strangers, gains);
        if (to == kNoNode) continue;
        add_move(share, node, to);
        return true;
      }
    }
    return false;
  }

  // The fullest node gives one range at a time, until none above the mean can.
  void even_out() {
    std::map<NodeId, std::vector<Share>> shares;
    std::set<std::pair<double, NodeId>> givers = by_bytes_;
    while (!givers.empty() && givers.rbegin()->first > mean_) {
      const NodeId node = givers.extract(std::prev(givers.end())).value().second;
      if (!shares.contains(node)) shares[node] = shares_on(node);
      if (lighten(node, shares[node]) && moves_from_[node] < kMostMovesFromNode) {
        givers.emplace(bytes_[node], node);
      } else {
        shares.erase(node);
      }
    }
  }

  const World& world_;
  const FileIndex& index_;
  const Reconcilers& tables_;
  const std::set<NodeId>& resting_;
  std::vector<double> bytes_;  // once the moves so far are made
  std::vector<unsigned> moves_from_ = std::vector<unsigned>(bytes_.size());
  std::set<std::pair<double, NodeId>> by_bytes_;
  double mean_ = 0;
  std::list<Move> moves_;
  std::set<std::pair<const Reconciler*, RangeId>> planned_;
};

}  // namespace

MovePlan plan_moves(const World& world, const FileIndex& index, const Reconcilers& tables,
                    const std::set<NodeId>& resting, bool begun) {
  return Planner(world, index, tables, resting).plan(begun);
}

}  // namespace prefixsort
