#include "job/copies/layer_salvage.h"

#include <gtest/gtest.h>

#include "catalog/config/cluster_file.h"
#include "job/copies/deletion_guard.h"
#include "job/copies/reconcilers.h"

namespace prefixsort {
namespace {

// Job 1 made whole files, and job 2 a delta on each.
class LayerSalvageTest : public testing::Test {
 protected:
  LayerSalvageTest() {
    ClusterFile cluster;
    for (NodeId node = 0; node < 3; ++node) {
      world_.nodes.push_back({.machine = node, .up = true});
      cluster.nodes.push_back({.machine = std::to_string(node)});
    }
    world_.copy_sets = CopySets(cluster);
  }

  PlacedFile add(NodeId node, uint64_t job, pb::Kind kind, uint64_t id) {
    pb::FileInfo info;
    *info.mutable_name() = file_name(job, kind, id);
    if (job == 2) *info.mutable_segment()->mutable_parent() = file_name(1, pb::KIND_SEGMENT, id);
    index_.add(node, info);
    return {node, info.name()};
  }

  World world_;
  FileIndex index_;
};

TEST_F(LayerSalvageTest, ABareLayerStaysUntilTheRangeAboveItHasTwoCopies) {
  const std::vector doomed{add(0, 1, pb::KIND_SEGMENT, 7), add(1, 1, pb::KIND_SEGMENT, 7)};
  add(0, 2, pb::KIND_SEGMENT, 7);
  StoredVersion version;
  version.record.set_id(2);
  version.record.mutable_spec()->set_table("t");
  const auto lines = std::make_shared<pb::Manifest>();
  lines->add_ranges()->set_attempt(7);
  lines->mutable_ranges(0)->set_parts(1);
  version.manifest.add({2, lines});
  Reconcilers tables(world_, index_, 2, [](const FileKey&) {});
  KeptVersion& kept = tables.add(version);
  const auto deleting_nodes = [&] {
    DeletionGuard guard(world_, index_, doomed);
    guard.spare_for(kept);
    std::set<NodeId> nodes;
    for (const PlacedFile& file : guard.allowed()) nodes.insert(file.node);
    return nodes;
  };
  EXPECT_EQ(deleting_nodes(), std::set<NodeId>{0});
  add(2, 2, pb::KIND_SEGMENT, 7);
  EXPECT_EQ(deleting_nodes(), (std::set<NodeId>{0, 1}));
}

TEST_F(LayerSalvageTest, ALayerThatNeverArrivesHoldsUpNoOther) {
  for (const uint64_t id : {7, 8}) {
    add(0, 2, pb::KIND_DAMAGED, id);
    add(1, 1, pb::KIND_SEGMENT, id);
  }
  LayerSalvage salvage(world_, index_);
  std::map<uint64_t, int> tries;
  for (; world_.now_ms < 60'000; world_.now_ms += 100) {
    for (const NodeCommand& copy : salvage.advance()) {
      ++tries[copy.request.copy_file().name().id()];
      copy.settled({Error(Fault::kDisk, "the disk is full")});
    }
    ASSERT_TRUE(salvage.is_busy());
  }
  for (const uint64_t id : {7, 8}) EXPECT_EQ(tries[id], 12) << id;
}

}  // namespace
}  // namespace prefixsort
