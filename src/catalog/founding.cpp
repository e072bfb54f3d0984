#include "catalog/founding.h"

#include <algorithm>

#include "catalog/number_file.h"
#include "protocol/ids.h"

namespace prefixsort {

bool may_join(Founding own, Founding founding) {
  return own == kNoFounding || own == founding || (own == kUnnamedFounding && founding % 2 == 1);
}

Path founding_file(const Path& data_folder) { return data_folder / "founding"; }

Path served_file(const ClusterFile& cluster) { return cluster.path.string() + ".served"; }

Path gap_file(const ClusterFile& cluster, NodeId node) {
  return fmt::format("{}.gap-{}", cluster.path.string(), node);
}

Path sequence_file(const ClusterFile& cluster, NodeId node) {
  return fmt::format("{}.sequence-{}", cluster.path.string(), node);
}

Path host_copy_file(const ClusterFile& cluster, NodeId node) {
  return fmt::format("{}.takedowns-{}", cluster.path.string(), node);
}

Founding read_founding(const Path& file) { return read_number_file(file).value_or(kNoFounding); }

size_t count_founding(const KeeperAnswers& answers, Founding founding) {
  return std::ranges::count(answers, founding, [](const auto& entry) { return entry.second.founding(); });
}

Founding choose_founding(const KeeperAnswers& answers, size_t keepers, Founding in_etcd) {
  Founding expected = in_etcd;
  for (const auto& [node, answer] : answers)
    if (answer.served() != kNoFounding) expected = answer.served();
  const auto weight = [&](Founding founding) {
    return std::pair(founding == kNoFounding ? 0 : count_founding(answers, founding), founding == expected);
  };
  Founding chosen = expected;
  for (const auto& [node, answer] : answers)
    if (weight(answer.founding()) > weight(chosen)) chosen = answer.founding();
  // One stray folder among empty ones is no cluster. Many are one that was restored or moved here.
  if (expected != kNoFounding && !may_join(chosen, expected) && 2 * count_founding(answers, chosen) < keepers)
    return kNoFounding;
  if (chosen > kUnnamedFounding) return chosen;
  for (const Founding named : {in_etcd, expected})
    if (named > kUnnamedFounding && may_join(chosen, named)) return named;
  return ((random_id() | 2) & ~Founding{1}) | chosen;
}

}  // namespace prefixsort
