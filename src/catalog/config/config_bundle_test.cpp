#include "catalog/config/config_bundle.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace prefixsort {
namespace {

ClusterFile three_hosts() {
  ClusterFile cluster;
  cluster.path = "/cluster.json";
  cluster.secrets = "/secrets";
  for (const NodeId node : {0, 1, 2}) {
    const auto numbered = [&](std::string_view start) { return fmt::format("{}{}", start, node); };
    cluster.nodes.push_back({numbered("n"), numbered("m"), numbered("h:1"), numbered("h:2"), numbered("/n")});
    cluster.etcd.push_back(
        {numbered("m"), numbered("h:3"), numbered("h:4"), numbered("/e"), numbered("h:5")});
    cluster.keepers.push_back(node);
  }
  return cluster;
}

pb::ConfigBundle after(const pb::ConfigBundle& base, const std::string& change, uint64_t step = 1) {
  ClusterFile cluster = three_hosts();
  cluster.revision = base.revision() + step;
  const Secrets secrets = {{kTokenName, fmt::format("{} {}", change, base.checksum())},
                           {kAuthorityName, "a"},
                           {kKeyName, "k"},
                           {kCertificateName, "c"}};
  pb::ConfigBundle next = next_bundle(base, base.cluster_file(), cluster, secrets);
  next.set_confirmed(next.revision());
  return next;
}

pb::ConfigBundle after_many(pb::ConfigBundle bundle, int changes) {
  while (changes-- > 0) bundle = after(bundle, "more");
  return bundle;
}

TEST(ConfigBundle, AnotherHistoryReplacesAConfirmedChangeOnlyAfterARecovery) {
  for (const int age : {1, 300}) {
    const pb::ConfigBundle fork = after_many({}, age);
    const pb::ConfigBundle own = after(fork, "revoke");
    pb::ConfigBundle unconfirmed = after(own, "add");
    unconfirmed.set_confirmed(own.confirmed());
    const pb::ConfigBundle other = after_many(fork, 3);
    for (const pb::ConfigBundle& held : {own, summary_of(own), unconfirmed, summary_of(unconfirmed)}) {
      EXPECT_FALSE(replaces(other, held));
      EXPECT_TRUE(are_of_two_histories(held, other));
      EXPECT_TRUE(replaces(after(other, "recover", kRevisionsInGap), held));
      EXPECT_TRUE(replaces(after_many(own, 2), held));
    }
  }
}

TEST(ConfigBundle, ANodeMayBeAnyNumberOfChangesBehind) {
  const pb::ConfigBundle own = after_many({}, 200);
  pb::ConfigBundle later = own;
  for (int behind = 1; behind < 400; ++behind) {
    later = after(later, "more");
    for (const pb::ConfigBundle& held : {own, summary_of(own)})
      ASSERT_TRUE(replaces(later, held) && !are_of_two_histories(later, held)) << behind;
  }
}

TEST(ConfigBundle, NoFlippedBitOfAStoredBundleGoesUnseen) {
  pb::ConfigBundle bundle = after_many({}, 3);
  bundle.add_former_keepers(2);
  const auto state_of = [](const pb::ConfigBundle& one) { return seal_for(one).seal(); };
  const std::string stored = stored_form(bundle);
  const google::protobuf::LogSilencer silencer;
  for (size_t bit = 0; bit < 8 * stored.size(); ++bit) {
    std::string bytes = stored;
    bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ (1 << (bit % 8)));
    pb::ConfigBundle read;
    EXPECT_TRUE(!read.ParseFromString(bytes) || !is_intact(read) || state_of(read) == state_of(bundle))
        << bit;
  }
}

}  // namespace
}  // namespace prefixsort
