#pragma once

#include <vector>

#include "catalog/keepers/quorum.h"

namespace prefixsort {

// The keepers that have answered a command which changes the cluster file or the secrets.
struct ConfigVoters {
  std::set<std::vector<NodeId>> groups;  // the file's keepers, and any former ones that must agree too
  NodeSet present;
  NodeSet lost{};  // that `cluster recover` gives up

  bool are_all() const;
  bool are_most() const;
  // Whether they are sure to have the last confirmed change, and may confirm the next. `catalogs` is what
  // they say of the catalogue. See journal/agreed-configuration.md.
  bool are_quorum(KeeperAnswers catalogs, bool has_leader) const;
};

// The catalogue's config in the newest records, or none if no keeper has any.
std::optional<keeper::Config> newest_config(const KeeperAnswers& catalogs);

}  // namespace prefixsort
