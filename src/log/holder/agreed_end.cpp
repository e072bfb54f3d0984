#include "log/holder/agreed_end.h"

#include <ranges>

namespace prefixsort {

// Within a term the end only grows. So a quorum of the latest keepers proves a commit, and a quorum of the
// earliest disproves all later ones, since any two quorums share a keeper. Across terms ends cannot be
// compared: a new leader may give other posts the positions of a write that it has not found.
std::optional<AgreedEnd> agree_on_end(const KeeperAnswers& answers) {
  using Heads = std::multimap<LogPosition, std::pair<NodeId, wal::Head>>;
  std::map<std::pair<uint64_t, std::string_view>, Heads> by_term;  // a config names its term, and its rules
  for (const auto& [keeper, answer] : answers)
    if (wal::Head head; answer.accepted() && head.ParseFromString(answer.log_head()))
      by_term[{answer.stamp().epoch(), answer.config()}].emplace(head.end(), std::pair(keeper, head));
  for (const auto& [term, heads] : std::views::reverse(by_term)) {
    const keeper::Config config = parse_config(std::string(term.second));
    const auto completing_quorum = [&](const auto& in_order) -> const wal::Head* {
      for (NodeSet so_far; const auto& [end, answer] : in_order) {
        so_far.insert(answer.first);
        if (config.rules_size() > 0 && is_write_quorum(config, so_far)) return &answer.second;
      }
      return nullptr;
    };
    if (const wal::Head* most = completing_quorum(heads))
      return AgreedEnd{term.first, completing_quorum(std::views::reverse(heads))->end(), *most};
  }
  return std::nullopt;
}

}  // namespace prefixsort
