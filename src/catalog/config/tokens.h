#pragma once

#include <functional>
#include <string>
#include <vector>

#include "catalog/config/cluster_file.h"
#include "protocol/messages.pb.h"

namespace prefixsort {

// While a token is being rotated, files with these endings beside its own hold tokens that are valid too.
constexpr const char* kNextEnding = ".next";
constexpr const char* kOldEnding = ".old";
// Such a file has several tokens, with this between them, once a rotation has been repeated.
constexpr std::string_view kTokenSeparator = "\n--\n";

// The last full tokens that rotations have ended, by which nodes prove that to a host which still has one.
constexpr const char* kEndedTokensName = "ended-tokens";
// In the folder from which a rotation was begun, and in no bundle: the new tokens that it has offered.
constexpr const char* kOfferedTokensName = "offered-tokens";

constexpr const char* kNoLeaseMessage =
    "this node cannot reach most keepers, so it cannot tell whether the token is still valid: ask another "
    "node, or see `prefixsort cluster status`";

// Returns the valid tokens as they are now, the one in the file itself first. Thread-safe.
using TokenSource = std::function<std::vector<std::string>()>;

// Throws if a token is too short or others may read it, or if the file is missing but `required`.
TokenSource watch_tokens(const Path& file, bool required = true);
// Throws as that does, for either kind of token.
void check_tokens(const ClusterFile& cluster);
// The full tokens: in a node's process the agreed ones, and elsewhere those on disk.
TokenSource tokens_of(const ClusterFile& cluster);

// The valid tokens of the file of this name, in the same order.
std::vector<std::string> tokens_in(const pb::ConfigBundle& bundle, const std::string& name);
// The start that all tokens of a cluster have, such as "ps_0123456789abcdef_". `cluster init` draws it. It is
// empty if release 0.7.0 or an earlier one made the cluster.
constexpr std::string_view kIdentityMark = "ps_";
std::string identity_of(std::string_view token);
std::string identity_of(const pb::ConfigBundle& bundle);
// The full token that was made last.
std::string latest_token(const pb::ConfigBundle& bundle);

// A connection proves just one token. These show a node which others its caller has, and give none away.
pb::ConfigExchange with_proofs(pb::ConfigExchange offer, const std::vector<std::string>& tokens);
bool proves_any(const pb::ConfigExchange& offer, const std::vector<std::string>& tokens);

}  // namespace prefixsort
