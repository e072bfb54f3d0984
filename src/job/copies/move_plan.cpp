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
// In one plan. Each takes a pass over the node's files, of which a deep table has thousands.
constexpr unsigned kMostMovesFromNode = 64;

// The files on one node that move together, since they rest on one whole file.
struct Family {
  uint64_t job = 0;
  double bytes = 0;
  std::multimap<size_t, FileKey> files;  // by depth
  std::set<NodeId> others;               // that have the second copies
  bool movable = true;
};

class Planner {
 public:
  Planner(const World& world, const FileIndex& index, const LiveFiles& live, const std::set<NodeId>& resting)
      : world_(world), index_(index), live_(live), resting_(resting), bytes_(world.nodes.size()) {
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
    std::set<NodeId> too_close;
    for (const auto& live : live_) {
      const std::vector<NodeId> two = keepers_of(live.first);
      for (const NodeId node : two) live_on_[node].push_back(&live);
      if (two.size() == 2 && !world_.copy_sets.apart(two[0], two[1]))
        too_close.insert(two.begin(), two.end());
    }
    for (const NodeId node : too_close) take_apart(node);
    for (const bool may_split : {false, true}) {
      for (const NodeId node : too_close) take_rest_apart(node, may_split);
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

  std::vector<NodeId> keepers_of(const FileKey& file) const {
    std::vector<NodeId> nodes = index_.holders(to_name(file));
    std::erase_if(nodes, [&](NodeId node) { return !world_.keeps(node); });
    return nodes;
  }

  // Largest first.
  std::vector<Family> families_on(NodeId node) const {
    const FileIndex::Files& held = index_.files(node);
    std::map<FileKey, Family> by_base;
    std::map<FileKey, std::pair<FileKey, size_t>> counted;  // with the whole file below, and the depth
    for (const auto* live : live_on_[node]) {
      const auto file = held.find(live->first);
      std::vector<FileKey> chain;
      uint64_t bytes = 0;
      auto at = file;
      for (; at != held.end() && !counted.contains(at->first); at = FileIndex::parent_of(held, at->first)) {
        chain.push_back(at->first);
        bytes += at->second.bytes;
      }
      auto [base, depth] = at == held.end() ? std::pair(chain.back(), size_t{0}) : counted.at(at->first);
      for (const FileKey& key : chain | std::views::reverse) counted[key] = {base, ++depth};
      Family& family = by_base[base];
      family.job = live->second;
      family.bytes += static_cast<double>(bytes);
      family.files.emplace(depth, file->first);
      const std::vector<NodeId> two = keepers_of(file->first);
      family.movable &= two.size() == 2;
      family.others.insert(two.begin(), two.end());
      family.others.erase(node);
    }
    std::vector<Family> families;
    for (auto& [base, family] : by_base) {
      if (family.movable) families.push_back(std::move(family));
    }
    std::ranges::sort(families, std::greater(), &Family::bytes);
    return families;
  }

  bool is_planned(const Family& family) const {
    return std::ranges::any_of(family.files,
                               [&](const auto& file) { return planned_.contains(file.second); });
  }

  // The emptiest node that is `wanted`, among the partners of the node that keeps its copy, or else among
  // all. A stranger makes one more pair of machines that must not fail together.
  NodeId target_for(const Family& family, bool strangers, const std::function<bool(NodeId)>& wanted) const {
    NodeId best = kNoNode;
    const auto consider = [&](NodeId node) {
      if ((best == kNoNode || bytes_[node] < bytes_[best]) && world_.keeps(node) && node != world_.spared &&
          !resting_.contains(node) && wanted(node) && std::ranges::all_of(family.others, [&](NodeId other) {
            return world_.copy_sets.apart(other, node);
          }))
        best = node;
    };
    std::ranges::for_each(world_.copy_sets.partners(*family.others.begin()), consider);
    if (strangers && best == kNoNode)
      std::ranges::for_each(by_bytes_ | std::views::take(kMostStrangers) | std::views::values, consider);
    return best;
  }

  void add_bytes(NodeId node, double bytes) {
    const bool is_listed = by_bytes_.erase({bytes_[node], node}) > 0;
    bytes_[node] += bytes;
    if (is_listed) by_bytes_.emplace(bytes_[node], node);
  }

  void add_move(const Family& family, NodeId from, NodeId to) {
    Move& move = moves_.emplace_back(family.job, from, to);
    for (const auto& [depth, file] : family.files) {
      move.files.push_back(to_name(file));
      planned_.insert(file);
    }
    add_bytes(from, -family.bytes);
    add_bytes(to, family.bytes);
  }

  void move_apart(const Family& family, NodeId node) {
    const NodeId to = target_for(family, true, [&](NodeId other) { return other != node; });
    if (to != kNoNode) add_move(family, node, to);
  }

  // The fuller of the two nodes gives its copy away. The later of them is the last to get the chance.
  void take_apart(NodeId node) {
    for (const Family& family : families_on(node)) {
      const auto yields_to = [&](NodeId other) {
        return !world_.copy_sets.apart(node, other) && (other < node || bytes_[node] >= bytes_[other]);
      };
      if (!is_planned(family) && std::ranges::any_of(family.others, yields_to)) move_apart(family, node);
    }
  }

  // A family's second copies may lie in so many racks that no node is apart from them all. Then the other
  // node's family goes, and failing that just the files that are too close, though they then share less.
  void take_rest_apart(NodeId node, bool may_split) {
    for (const Family& family : families_on(node)) {
      const auto too_close = std::ranges::find_if(
          family.others, [&](NodeId other) { return !world_.copy_sets.apart(node, other); });
      if (too_close == family.others.end() || is_planned(family)) continue;
      Family moved = family;
      if (may_split) {
        moved.others = {*too_close};
        std::erase_if(moved.files, [&](const auto& file) {
          return std::ranges::count(keepers_of(file.second), *too_close) == 0;
        });
      }
      move_apart(moved, node);
    }
  }

  // Whether it has found a move away from the node.
  bool lighten(NodeId node, const std::vector<Family>& families) {
    for (const bool strangers : {false, true}) {
      for (const Family& family : families) {
        const auto gains = [&](NodeId to) {
          return bytes_[to] < mean_ && bytes_[node] - bytes_[to] > kSizeMargin * family.bytes &&
                 (is_above(bytes_[node], 1 + kEndWithin) || is_below(bytes_[to], 1 - kEndWithin));
        };
        if (family.bytes == 0 || !gains(by_bytes_.begin()->second) || is_planned(family)) continue;
        const NodeId to = target_for(family, strangers, gains);
        if (to == kNoNode) continue;
        add_move(family, node, to);
        return true;
      }
    }
    return false;
  }

  // The fullest node gives one family at a time, until none above the mean can.
  void even_out() {
    std::map<NodeId, std::vector<Family>> families;
    std::set<std::pair<double, NodeId>> givers = by_bytes_;
    std::vector<unsigned> moves(bytes_.size());
    while (!givers.empty() && givers.rbegin()->first > mean_) {
      const NodeId node = givers.extract(std::prev(givers.end())).value().second;
      if (!families.contains(node)) families[node] = families_on(node);
      if (lighten(node, families[node]) && ++moves[node] < kMostMovesFromNode) {
        givers.emplace(bytes_[node], node);
      } else {
        families.erase(node);
      }
    }
  }

  const World& world_;
  const FileIndex& index_;
  const LiveFiles& live_;
  const std::set<NodeId>& resting_;
  std::vector<double> bytes_;  // once the moves so far are made
  std::vector<std::vector<const LiveFiles::value_type*>> live_on_{bytes_.size()};  // by node
  std::set<std::pair<double, NodeId>> by_bytes_;
  double mean_ = 0;
  std::list<Move> moves_;
  std::set<FileKey> planned_;
};

}  // namespace

bool is_uneven(const World& world, const FileIndex& index) {
  return Planner(world, index, {}, {}).is_uneven();
}

MovePlan plan_moves(const World& world, const FileIndex& index, const LiveFiles& live,
                    const std::set<NodeId>& resting, bool begun) {
  return Planner(world, index, live, resting).plan(begun);
}

}  // namespace prefixsort
