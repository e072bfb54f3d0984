#include "leader/records.h"

#include "job/versions.h"
#include "leader/test_records.h"

namespace prefixsort {
namespace {

TEST_F(RecordsTest, NoChangeLeavesAKeptVersionWithoutItsLayers) {
  using Change = Records::Change;
  pb::Table table;
  add_version(table, 1);
  add_version(table, 2);
  pb::Manifest first;
  first.add_ranges();
  pb::Manifest above;
  above.add_layers(1);
  const auto second = [&] { return Change().put_table("t", table).put("manifest", 2, above); };
  EXPECT_THROW(records_.write(second(), {}), Error);
  records_.write(second().put("manifest", 1, first), {});
  EXPECT_THROW(records_.write(Change().drop("manifest", 1).put("layer", 1, first), {}), Error);

  table.mutable_versions()->DeleteSubrange(0, 1);
  records_.write(Change().put_table("t", table), {});
  EXPECT_THROW(records_.write(Change().drop("manifest", 1), {}), Error);
  records_.write(Change().drop("manifest", 1).put("layer", 1, first), {});
  EXPECT_THROW(records_.write(Change().drop("layer", 1), {}), Error);

  records_.write(Change().put_table("t", {}).drop("manifest", 2).drop("layer", 1), {});
  EXPECT_TRUE(records_.sound());
  EXPECT_FALSE(records_.has("layer", 1));
}

TEST_F(RecordsTest, ARecordThatCouldNotBeReadBackIsNeverWritten) {
  pb::Report report;
  report.set_longest_wait(std::string(kMaxMessageBytes, 'x'));
  EXPECT_THROW(Records::Change().put_report(1, report), Error);
}

}  // namespace
}  // namespace prefixsort
