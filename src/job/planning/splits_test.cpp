#include "job/planning/splits.h"

#include <gtest/gtest.h>

namespace prefixsort {
namespace {

// A job may give up its base. The next leader must mean the same files by the splits of a saved source.
TEST(Splits, AreNumberedAlikeWithAndWithoutABase) {
  const World world;
  JobFiles files;
  for (const uint64_t base : {0, 7}) {
    JobSetting job{.world = world, .files = files};
    job.record.set_nodes(3);
    job.record.set_base_job(base);
    job.record.mutable_spec()->set_input_kind(pb::INPUT_LOCAL);
    *job.record.mutable_local_nodes() = to_id_set(Ids{0, 1, 2});
    job.input.add_listings()->set_megabytes(1000);
    const Splits splits(job);
    ASSERT_EQ(splits.count(), 3 * kMostStages) << base;
    EXPECT_EQ(splits.holders(kMostStages), std::vector<NodeId>{1});
  }
}

}  // namespace
}  // namespace prefixsort
