#include "log/holder/agreed_end.h"

#include <ranges>

namespace prefixsort {

// Within an epoch the end only grows. So a quorum of the latest keepers proves a commit, and a quorum of the
// earliest disproves all later ones, since any two quorums share a keeper. Across epochs ends cannot be
// compared: a new leader may give other posts the positions of a write that it has not found.
std::optional<AgreedEnd> agree_on_end(const std::map<NodeId, KeeperEnd>& answers,
                                      const std::function<bool(const std::set<NodeId>&)>& is_write_quorum) {
  std::map<uint64_t, std::multimap<LogPosition, NodeId>> by_epoch;
  for (const auto& [keeper, end] : answers) by_epoch[end.epoch].emplace(end.head.end(), keeper);
  const auto completing_quorum = [&](const auto& keepers) -> const wal::Head* {
    for (std::set<NodeId> so_far; const auto& [end, keeper] : keepers) {
      so_far.insert(keeper);
      if (is_write_quorum(so_far)) return &answers.at(keeper).head;
    }
    return nullptr;
  };
  for (const auto& [epoch, keepers] : std::views::reverse(by_epoch)) {
    if (const wal::Head* most = completing_quorum(keepers))
      return AgreedEnd{epoch, completing_quorum(std::views::reverse(keepers))->end(), *most};
  }
  return std::nullopt;
}

}  // namespace prefixsort
