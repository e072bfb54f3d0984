#pragma once

#include <functional>

#include "catalog/config/config_bundle.h"

namespace prefixsort {

// Brings this host's cluster file and secrets up to the running keepers', and returns the file. Throws if the
// nodes refuse this host, or if the cluster has changed since an edit here was begun, which is then set
// aside.
ClusterFile pull_config(const Path& path);

// The keepers' cluster file if it is newer than this one, or else this one. Writes nothing.
ClusterFile peek_config(const ClusterFile& cluster);

// The nodes from this one on have not been heard to run by the keepers that answer, unless they are keepers.
NodeId find_first_unheard(const ClusterFile& cluster);

// Why nodes that run may seem down: the keepers turn this host away, or run from a copy of this folder.
std::optional<std::string> find_refusal(const ClusterFile& cluster);

struct Edited {
  ClusterFile cluster;
  pb::ConfigBundle bundle;
  std::vector<std::string> absent;    // nodes that did not answer; they fetch it when they return
  std::vector<std::string> refusals;  // why others that run do not have it
  size_t full_disks = 0;              // how many of those run it, but have no disk to store it
  bool lacks_drained = false;         // a drained node did not answer, which is not named as absent
};

// Sends the revision that this host has to the nodes that lack it.
Edited push_config(const Path& path);

enum class Consent : uint8_t {
  kOfQuorum,  // see config_quorum.h
  // For hosts that a cluster needs in order to get a leader again. That gives way to any confirmed change.
  kOfThoseThatAnswer,
};

// Is called again if another command gets ahead of this one, so it must write nothing that cannot be redone.
using ConfigChange = std::function<void(ClusterFile&, Secrets&)>;

// Applies `change` to the newest revision, and sends the result to every node. Of two commands at once, one
// goes on from the other's result. Throws if this host's file has an edit that has not been sent.
Edited edit_cluster(const Path& path, const ConfigChange& change, Consent consent = Consent::kOfQuorum,
                    const std::optional<Path>& authority_key = {});
// The same without the `lost` nodes, whose own revisions the result outranks.
Edited edit_cluster_without(const Path& path, const std::set<NodeId>& lost, const ConfigChange& change);

// Applies `change` and any edit to a local cluster, whose nodes find the result in their folder. They need
// not run.
void edit_local_cluster(const Path& path, const ConfigChange& change);

// Changes only secrets, with the consent of most keepers. It sends no edit of a cluster file, and on real
// hosts it needs no folder, so a node may call it.
Edited edit_secrets(const ClusterFile& cluster, const std::function<void(Secrets&)>& change);
// The bundle that most keepers have. Writes nothing.
pb::ConfigBundle fetch_bundle(const ClusterFile& cluster);
// Waits until the nodes that have missed this change no longer accept the tokens from before it.
void outlast_leases(const Edited& edited);

struct Synced {
  Edited edited;
  bool has_sent = false;
  bool has_vouched = false;             // for created tokens that the nodes had put in doubt
  std::optional<std::string> doubt{};   // of a host or of tokens, for the operator
  std::vector<std::string> approved{};  // see approvals.h
};

// Fetches, and makes a new revision only if this host's file was edited, or the authority's key mends
// or approves something. With `revives`, it vouches for doubted tokens even if others were created since.
Synced sync_cluster(const Path& path, const std::optional<Path>& authority_key, bool revives);

}  // namespace prefixsort
