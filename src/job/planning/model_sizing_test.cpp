#include <gtest/gtest.h>

#include "job/planning/sizing.h"

namespace prefixsort {
namespace {

constexpr ClusterShape kCluster{.nodes = 16, .keepers = 3, .memory_bytes = 1 << 30};

pb::SourceMetadata metadata_of(uint64_t bytes, uint64_t credit) {
  pb::SourceMetadata metadata;
  metadata.set_front_coded_bytes(bytes);
  metadata.set_prefix_credit(credit);
  metadata.mutable_input()->mutable_totals()->set_keys(bytes / 100);
  return metadata;
}

// A job whose first source is `first`, and whose others are all `rest`.
SourceSet job_of(const pb::SourceMetadata& first, const pb::SourceMetadata& rest) {
  SourceSet source_set;
  for (uint64_t source = 0; source < kCluster.nodes; ++source) {
    const pb::SourceMetadata& metadata = source == 0 ? first : rest;
    source_set.sources.push_back(source);
    source_set.extents.push_back({.bytes = metadata.front_coded_bytes()});
    source_set.front_coded_bytes += metadata.front_coded_bytes();
    source_set.prefix_credit += metadata.prefix_credit();
  }
  return source_set;
}

TEST(ModelRequest, AnEarlyOneServesOnlyAJobOfLikeSources) {
  const pb::SourceMetadata first = metadata_of(100'000'000, 40'000'000);
  const auto serves = [early = guess_model(0, first, kCluster, false).value()](const SourceSet& job) {
    return serves_as(early, size_job(job, kCluster).training, job);
  };
  EXPECT_TRUE(serves(job_of(first, metadata_of(95'000'000, 38'000'000))));
  EXPECT_TRUE(serves(job_of(first, metadata_of(130'000'000, 50'000'000))));
  EXPECT_FALSE(serves(job_of(first, metadata_of(300'000'000, 120'000'000)))) << "too small a sample";
  EXPECT_FALSE(serves(job_of(first, metadata_of(100'000'000, 0)))) << "the job cannot pay for it";
}

TEST(ModelRequest, AGuessIsMadeOnlyIfTheSourcesOwnCreditPaysForIt) {
  size_t guesses = 0;
  for (uint64_t bytes = 0; bytes < uint64_t{1} << 36; bytes = (3 * bytes) + 1) {
    for (uint64_t credit = 0; credit <= bytes; credit = (3 * credit) + 1) {
      const auto early = guess_model(0, metadata_of(bytes, credit), kCluster, false);
      guesses += early ? 1 : 0;
      EXPECT_LE(early ? early->max_bytes() : 0, credit / 8) << bytes;
    }
  }
  EXPECT_GT(guesses, 0);
}

}  // namespace
}  // namespace prefixsort
