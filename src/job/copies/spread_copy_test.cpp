#include "job/copies/spread_copy.h"

#include <gtest/gtest.h>

#include "catalog/config/cluster_file.h"
#include "job/copies/deletion_guard.h"
#include "job/copies/reconcilers.h"
#include "protocol/disk_refusal.h"

namespace prefixsort {
namespace {

constexpr uint64_t kJob = 1;
constexpr uint64_t kAttempt = 7;
constexpr NodeId kNodes = 8;
constexpr NodeId kOwner = 0;
constexpr NodeId kRecoveryHolder = 1;

// One spread range. Nodes obey at once, and a full one fails all that would write to its disk.
class SpreadCopyTest : public testing::Test {
 protected:
  SpreadCopyTest() {
    ClusterFile cluster;
    Ids sources;
    for (NodeId node = 0; node < kNodes; ++node) {
      world_.nodes.push_back({.machine = node, .up = true});
      cluster.nodes.push_back({.machine = std::to_string(node)});
      sources.push_back(source_id(1, 0, node));
      index_.add(node, run_of(node));
    }
    world_.copy_sets = CopySets(cluster);
    *segment_.mutable_name() = file_name(kJob, pb::KIND_SEGMENT, kAttempt);
    *segment_.mutable_segment()->mutable_source_set() = to_id_set(sources);
    recovery_ = segment_;
    *recovery_.mutable_name() = file_name(kJob, pb::KIND_RECOVERY, kAttempt, 5);
    *recovery_.mutable_covers() = to_id_set({source_id(1, 0, kOwner)});
    index_.add(kOwner, segment_);
    index_.add(kRecoveryHolder, recovery_);

    StoredVersion version;
    version.record.set_id(kJob);
    version.record.mutable_spec()->set_mirror(pb::MIRROR_NEVER);
    const auto lines = std::make_shared<pb::Manifest>();
    lines->add_ranges()->set_attempt(kAttempt);
    lines->mutable_ranges(0)->set_parts(1);
    version.manifest.add({kJob, lines});
    kept_ = &tables_.add(version);
  }

  std::vector<NodeCommand> advance(Effort effort) {
    kept_->table().set_effort(*kept_, effort, 0, true);
    std::vector<NodeCommand> commands;
    for (Reconciler::Order& order : tables_.advance()) commands.push_back(std::move(order.command));
    return commands;
  }
  std::vector<PlacedFile> take_garbage() { return kept_->table().take_garbage(*kept_); }

  static pb::FileInfo run_of(NodeId node) {
    pb::FileInfo info;
    *info.mutable_name() = file_name(kJob, pb::KIND_SOURCE, source_id(1, 0, node));
    info.mutable_source()->set_durable(true);
    return info;
  }

  bool obey(const NodeCommand& command) {
    const pb::Request& order = command.request;
    if (command.target == full_ || command.node == unreadable_) return false;
    if (order.has_copy_file()) {
      const bool is_segment = order.copy_file().name().kind() == pb::KIND_SEGMENT;
      index_.add(command.target, is_segment ? segment_ : recovery_);
      return true;
    }
    if (command.node == full_) return false;
    if (order.has_rebuild()) {
      EXPECT_TRUE(index_.files(command.node).contains(to_key(recovery_.name())));
      index_.add(command.node, segment_);
      return true;
    }
    pb::FileInfo more = recovery_;
    more.mutable_name()->set_serial(world_.now_ms);
    *more.mutable_covers() = order.protect().sources();
    index_.add(command.target, more);
    return true;
  }

  Safety after_a_minute() {
    for (int steps = 0; steps < 600; ++steps) {
      world_.now_ms += 100;
      for (const NodeCommand& command : advance(Effort::kFull)) {
        Outcome outcome;
        if (!obey(command)) outcome = {.error = Error(Fault::kDisk, "no room"), .culprit = command.target};
        command.settled(outcome);
      }
    }
    return kept_->assess(0).safety;
  }

  // Returns how many commands there were.
  int refuse_after(int64_t ms) {
    world_.now_ms += 100;
    const std::vector<NodeCommand> commands = advance(Effort::kWhole);
    for (const NodeCommand& command : commands) {
      world_.now_ms += ms;
      command.settled({.error = Error(Fault::kDisk, "no room"), .culprit = command.target});
    }
    return static_cast<int>(commands.size());
  }

  void lose(NodeId node) {
    world_.nodes[node].up = false;
    ++world_.version;
  }

  World world_;
  FileIndex index_;
  pb::FileInfo segment_;
  pb::FileInfo recovery_;
  Reconcilers tables_{world_, index_, 2, [](const FileKey&) {}};
  KeptVersion* kept_ = nullptr;
  NodeId full_ = kNodes;
  NodeId unreadable_ = kNodes;
};

TEST_F(SpreadCopyTest, ARunThatComesBackRestoresItsRange) {
  index_.remove(kOwner, segment_.name());
  index_.remove(3, run_of(3).name());
  ASSERT_EQ(after_a_minute(), Safety::kLost);
  index_.add(3, run_of(3));
  EXPECT_LE(after_a_minute(), Safety::kSpread);
}

TEST_F(SpreadCopyTest, AnOwnerWithNoRoomForARecoveryFileSendsTheSegment) {
  full_ = kOwner;
  lose(3);
  EXPECT_EQ(after_a_minute(), Safety::kMirrored);
}

TEST_F(SpreadCopyTest, ARangeIsRebuiltElsewhereIfItsRecoveryFileIsOnAFullDisk) {
  full_ = kRecoveryHolder;
  lose(kOwner);
  EXPECT_LE(after_a_minute(), Safety::kSpread);
}

TEST_F(SpreadCopyTest, ACopyThatMayYetArriveEndsNoWait) {
  for (int refused = 0; refused < 30;) refused += refuse_after(0);
  ASSERT_TRUE(has_lasted(kept_->refusal(), world_.now_ms, 1000));
  const int64_t began_ms = world_.now_ms += 10'000;
  ASSERT_EQ(advance(Effort::kWhole).size(), 1);
  world_.now_ms += 600'000;
  EXPECT_FALSE(has_lasted(kept_->refusal(), world_.now_ms - began_ms, 1000));
  EXPECT_FALSE(has_lasted(kept_->refusal(), world_.now_ms, 30'000));
}

TEST_F(SpreadCopyTest, OneLateRefusalEndsNoWait) {
  ASSERT_EQ(refuse_after(600'000), 1);
  EXPECT_FALSE(has_lasted(kept_->refusal(), world_.now_ms, 30'000));
}

TEST_F(SpreadCopyTest, ACopyThatGetsADisksLastRoomRestartsNoWait) {
  while (world_.now_ms < 60'000) refuse_after(0);
  world_.now_ms += 10'000;
  const std::vector<NodeCommand> copies = advance(Effort::kWhole);
  ASSERT_EQ(copies.size(), 1);
  copies[0].settled({});
  EXPECT_TRUE(has_lasted(kept_->refusal(), world_.now_ms, 30'000));
}

TEST_F(SpreadCopyTest, AWaitEndsHoweverLongEachRefusalTakes) {
  for (int64_t copy_ms = 100; world_.now_ms < 60'000;) copy_ms <<= 2 * refuse_after(copy_ms);
  EXPECT_TRUE(has_lasted(kept_->refusal(), world_.now_ms, 30'000));
  EXPECT_EQ(kept_->refusal().error(), "no room");
}

TEST_F(SpreadCopyTest, ItGoesAtOnceAfterACopyThatBothEndsHaveRead) {
  for (const NodeCommand& copy : advance(Effort::kWhole)) {
    ASSERT_EQ(copy.counter, Counter::kMirror);  // which has the sender check its file
    ASSERT_TRUE(obey(copy));
    copy.settled({});
  }
  EXPECT_FALSE(take_garbage().empty());
}

TEST_F(SpreadCopyTest, OtherwiseItStaysUntilBothHoldersHaveReadTheirDisks) {
  index_.add(4, segment_);
  ASSERT_TRUE(kept_->mirrored());
  EXPECT_TRUE(take_garbage().empty());
  const std::vector<NodeCommand> checks = advance(Effort::kWhole);
  ASSERT_EQ(checks.size(), 2);
  for (const NodeCommand& check : checks) {
    EXPECT_TRUE(take_garbage().empty());
    check.settled({});
    world_.now_ms += 2000;
    advance(Effort::kWhole);
  }
  EXPECT_FALSE(take_garbage().empty());
}

TEST_F(SpreadCopyTest, NorDoADrainedNodesRunsAndRecoveryFileGoBeforeThat) {
  index_.add(4, segment_);
  world_.nodes[kRecoveryHolder].drained = true;
  ++world_.version;
  EXPECT_TRUE(take_garbage().empty());
}

TEST_F(SpreadCopyTest, ADrainedNodesCopyStaysIfALaterVersionHasNoRunsToRestOn) {
  index_.add(4, segment_);
  StoredVersion later{.files = {{kJob, &index_.of_job(kJob)}}};
  later.record.set_id(kJob + 1);
  later.record.mutable_spec();
  const auto lines = std::make_shared<pb::Manifest>(*kept_->subject().manifest.layers().front().lines);
  lines->mutable_ranges(0)->set_job(kJob);
  later.manifest.add({kJob + 1, lines});
  const KeptVersion& sharer = tables_.add(later);
  index_.remove(4, run_of(4).name());
  recovery_.mutable_name()->set_serial(6);
  *recovery_.mutable_covers() = to_id_set({source_id(1, 0, 4)});
  index_.add(kRecoveryHolder, recovery_);
  world_.nodes[4].drained = true;
  ++world_.version;
  ASSERT_EQ(kept_->assess(0).safety, Safety::kSpread);
  const auto garbage_after_checks = [&] {
    take_garbage();
    for (const NodeCommand& check : advance(Effort::kFull)) check.settled({});
    advance(Effort::kFull);
    return take_garbage().size();
  };
  EXPECT_EQ(garbage_after_checks(), 0U);
  tables_.remove(sharer);
  EXPECT_EQ(garbage_after_checks(), 1U);
}

TEST_F(SpreadCopyTest, ADrainedNodeSendsTheCopyThatItsPartnerCannot) {
  index_.add(4, segment_);
  for (NodeId node = 0; node < kNodes; ++node) index_.remove(node, run_of(node).name());
  world_.nodes[4].drained = true;
  ++world_.version;
  unreadable_ = kOwner;
  EXPECT_EQ(after_a_minute(), Safety::kMirrored);
}

TEST_F(SpreadCopyTest, TheGuardLetsNoDeletionEndangerARange) {
  const auto count_allowed = [&](const std::vector<PlacedFile>& files) {
    DeletionGuard guard(world_, index_, files);
    guard.spare_for(*kept_);
    return guard.allowed().size();
  };
  const pb::FileName& name = segment_.name();
  EXPECT_EQ(count_allowed({{kOwner, name}, {kOwner, file_name(kJob, pb::KIND_SEGMENT, kAttempt + 1)}}), 1U);
  index_.add(2, segment_);
  EXPECT_EQ(count_allowed({{2, name}}), 0U);
  index_.add(3, segment_);
  EXPECT_EQ(count_allowed({{2, name}}), 1U);
  EXPECT_EQ(count_allowed({{2, name}, {3, name}}), 0U);
}

}  // namespace
}  // namespace prefixsort
