#include "cluster/approvals.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/test_folder.h"
#include "catalog/config/grants.h"
#include "cluster/layout.h"
#include "cluster/secrets.h"

namespace prefixsort {
namespace {

TEST(KnownIssue, ARevokedTokenCannotBeBroughtBackWithItsOldApproval) {
  const TestFolder folder;
  const ClusterFile cluster = lay_out_local_cluster({.folder = folder.path(), .nodes = 3}).cluster;
  const pb::ConfigBundle bundle = installed_bundle(cluster);
  Secrets secrets(bundle.secrets().begin(), bundle.secrets().end());
  const auto set_grants = [&](const Grants& grants) {
    const Secrets earlier = secrets;
    secrets[kGrantsName] = format_grants(grants);
    approve_change(openings_of(cluster, earlier), earlier, cluster, secrets, {});
  };
  const auto unapproved = [&](Secrets some) {
    return approve_all(cluster, some, find_authority_key(cluster, {})).size();
  };
  set_grants({{"hash", Grant{.name = "crawler"}}});
  const Secrets old_copy = secrets;
  set_grants({});
  secrets[kGrantsName] = old_copy.at(kGrantsName);
  EXPECT_EQ(unapproved(secrets), 1);
  secrets[kApprovalsName] = old_copy.at(kApprovalsName);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unapproved(secrets), 1), "unapproved");
}

}  // namespace
}  // namespace prefixsort
