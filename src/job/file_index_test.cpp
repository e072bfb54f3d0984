#include "job/file_index.h"

#include <gtest/gtest.h>
#include <malloc.h>

namespace prefixsort {
namespace {

pb::FileInfo delta(uint32_t range) {
  pb::FileInfo info;
  *info.mutable_name() = file_name(2, pb::KIND_SEGMENT, range);
  pb::SegmentMetadata& metadata = *info.mutable_segment();
  metadata.set_range(range);
  *metadata.mutable_source_set() = to_id_set({1, 2, 3});
  *metadata.mutable_parent() = file_name(1, pb::KIND_SEGMENT, range);
  for (pb::Totals* totals :
       {metadata.mutable_read(), metadata.mutable_kept(), metadata.mutable_input()->mutable_totals(),
        metadata.mutable_change()->mutable_left_out()})
    totals->set_keys(1);
  for (pb::EdgeKey* key : {metadata.mutable_first(), metadata.mutable_last()}) key->set_length(1);
  return info;
}

// The leader's memory is mostly this, for every range of every kept version.
TEST(FileIndexTest, AMirroredRangeOfAnEndedJobTakesUnderAKibibyte) {
  constexpr uint32_t kRanges = 20'000;
  const size_t before = ::mallinfo2().uordblks;
  FileIndex index;
  for (uint32_t range = 0; range < kRanges; ++range) {
    for (const NodeId node : {range % 100, 100 + (range % 100)}) index.add(node, delta(range));
  }
  index.of_job(2).abridge();
  EXPECT_LE(::mallinfo2().uordblks, before + (kRanges * size_t{1024}));
  EXPECT_EQ(index.holders(delta(7).name()), (std::vector<NodeId>{107, 7}));
  EXPECT_EQ(to_ids(index.of_job(2).attempts.at(7).metadata().source_set()), (Ids{1, 2, 3}));
}

}  // namespace
}  // namespace prefixsort
