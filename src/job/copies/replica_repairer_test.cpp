#include "job/copies/replica_repairer.h"

#include <gtest/gtest.h>

#include "catalog/config/cluster_file.h"
#include "job/copies/deletion_guard.h"
#include "job/file_index.h"
#include "protocol/disk_refusal.h"

namespace prefixsort {
namespace {

constexpr uint64_t kJob = 1;
constexpr uint64_t kAttempt = 7;
constexpr NodeId kNodes = 8;
constexpr NodeId kOwner = 0;
constexpr NodeId kRecoveryHolder = 1;

// One spread range. Nodes obey at once, and a full one fails all that would write to its disk.
class ReplicaRepairerTest : public testing::Test {
 protected:
  ReplicaRepairerTest() {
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
    repairer_.emplace(version, world_, index_.of_job(kJob));
  }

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
      for (const NodeCommand& command : repairer_->advance(ReplicaRepairer::RepairLevel::kFull)) {
        Outcome outcome;
        if (!obey(command)) outcome = {.error = Error(Fault::kDisk, "no room"), .culprit = command.target};
        command.settled(outcome);
      }
    }
    return repairer_->assess(0).safety;
  }

  // Returns how many commands there were.
  int refuse_after(int64_t ms) {
    world_.now_ms += 100;
    const std::vector<NodeCommand> commands = repairer_->advance(ReplicaRepairer::RepairLevel::kWhole);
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
  std::optional<ReplicaRepairer> repairer_;
  NodeId full_ = kNodes;
  NodeId unreadable_ = kNodes;
};

TEST_F(ReplicaRepairerTest, ARunThatComesBackRestoresItsRange) {
  index_.remove(kOwner, segment_.name());
  index_.remove(3, run_of(3).name());
  ASSERT_EQ(after_a_minute(), Safety::kLost);
  index_.add(3, run_of(3));
  EXPECT_LE(after_a_minute(), Safety::kSpread);
}

TEST_F(ReplicaRepairerTest, VersionsShareTheirCopiesAndAHurriedOneGoesBesideThem) {
  constexpr size_t kRanges = 8;
  const auto lines = std::make_shared<pb::Manifest>();
  const auto splitters = std::make_shared<KeyList>();
  for (uint64_t attempt = 100; attempt < 100 + kRanges; ++attempt) {
    if (attempt > 100) splitters->add(std::to_string(attempt), 0);
    pb::Manifest::Range& line = *lines->add_ranges();
    line.set_job(kJob);
    line.set_attempt(attempt);
    line.set_parts(1);
    segment_.mutable_name()->set_id(attempt);
    index_.add(kOwner, segment_);
  }
  const auto version_of = [&](uint64_t job) {
    StoredVersion version{.shared_splitters = splitters, .files = {{kJob, &index_.of_job(kJob)}}};
    version.record.set_id(job);
    version.record.mutable_spec();
    version.record.set_is_append(true);
    version.manifest.add({job, lines});
    return version;
  };
  constexpr auto kSafe = ReplicaRepairer::RepairLevel::kSafe;
  ReplicaRepairer replaced(version_of(kJob + 1), world_, index_.of_job(kJob + 1));
  ReplicaRepairer current(version_of(kJob + 2), world_, index_.of_job(kJob + 2));
  const std::vector<NodeCommand> begun = replaced.advance(kSafe);
  const auto go_on = [&] {
    ReplicaRepairer::Underway underway;
    replaced.add_shared_work(current.subject(), underway);
    Ids copied;
    for (const NodeCommand& command : current.advance(kSafe, underway))
      copied.push_back(command.request.copy_file().name().id());
    return copied;
  };
  ASSERT_EQ(begun.size(), 3U);
  EXPECT_EQ(go_on(), Ids());
  current.hurry(begun.front().request.copy_file().name().id() - 100);
  EXPECT_EQ(go_on(), Ids());
  current.hurry(4);
  EXPECT_EQ(go_on(), Ids{104});
}

TEST_F(ReplicaRepairerTest, ALaterVersionFollowsTheCopiesOfASegmentThatItShares) {
  const NodeId partner = world_.copy_sets.partners(kOwner).front();
  index_.add(partner, segment_);
  StoredVersion version{.files = {{kJob, &index_.of_job(kJob)}}};
  version.record.set_id(kJob + 1);
  version.record.mutable_spec();
  const auto lines = std::make_shared<pb::Manifest>(*repairer_->subject().manifest.layers().front().lines);
  lines->mutable_ranges(0)->set_job(kJob);
  version.manifest.add({kJob, lines});
  repairer_.emplace(version, world_, index_.of_job(kJob + 1));
  EXPECT_TRUE(repairer_->mirrored());

  index_.remove(partner, segment_.name());
  EXPECT_EQ(repairer_->health().at_risk, 1);
  EXPECT_EQ(after_a_minute(), Safety::kMirrored);
  EXPECT_TRUE(repairer_->mirrored());

  lose(kOwner);
  EXPECT_EQ(repairer_->health().at_risk, 1);
  EXPECT_EQ(after_a_minute(), Safety::kMirrored);
}

TEST_F(ReplicaRepairerTest, AnOwnerWithNoRoomForARecoveryFileSendsTheSegment) {
  full_ = kOwner;
  lose(3);
  EXPECT_EQ(after_a_minute(), Safety::kMirrored);
}

TEST_F(ReplicaRepairerTest, ARangeIsRebuiltElsewhereIfItsRecoveryFileIsOnAFullDisk) {
  full_ = kRecoveryHolder;
  lose(kOwner);
  EXPECT_LE(after_a_minute(), Safety::kSpread);
}

TEST_F(ReplicaRepairerTest, ACopyThatMayYetArriveEndsNoWait) {
  for (int refused = 0; refused < 30;) refused += refuse_after(0);
  ASSERT_TRUE(has_lasted(repairer_->refusal(), world_.now_ms, 1000));
  const int64_t began_ms = world_.now_ms += 10'000;
  ASSERT_EQ(repairer_->advance(ReplicaRepairer::RepairLevel::kWhole).size(), 1);
  world_.now_ms += 600'000;
  EXPECT_FALSE(has_lasted(repairer_->refusal(), world_.now_ms - began_ms, 1000));
  EXPECT_FALSE(has_lasted(repairer_->refusal(), world_.now_ms, 30'000));
}

TEST_F(ReplicaRepairerTest, OneLateRefusalEndsNoWait) {
  ASSERT_EQ(refuse_after(600'000), 1);
  EXPECT_FALSE(has_lasted(repairer_->refusal(), world_.now_ms, 30'000));
}

TEST_F(ReplicaRepairerTest, ACopyThatGetsADisksLastRoomRestartsNoWait) {
  while (world_.now_ms < 60'000) refuse_after(0);
  world_.now_ms += 10'000;
  const std::vector<NodeCommand> copies = repairer_->advance(ReplicaRepairer::RepairLevel::kWhole);
  ASSERT_EQ(copies.size(), 1);
  copies[0].settled({});
  EXPECT_TRUE(has_lasted(repairer_->refusal(), world_.now_ms, 30'000));
}

TEST_F(ReplicaRepairerTest, AWaitEndsHoweverLongEachRefusalTakes) {
  for (int64_t copy_ms = 100; world_.now_ms < 60'000;) copy_ms <<= 2 * refuse_after(copy_ms);
  EXPECT_TRUE(has_lasted(repairer_->refusal(), world_.now_ms, 30'000));
  EXPECT_EQ(repairer_->refusal().error(), "no room");
}

TEST_F(ReplicaRepairerTest, TheSpreadCopyStaysUntilTheMirrorsSenderHasReadItsDisk) {
  const auto advance = [&] { return repairer_->advance(ReplicaRepairer::RepairLevel::kWhole); };
  for (const NodeCommand& copy : advance()) {
    ASSERT_TRUE(obey(copy));
    copy.settled({});
  }
  ASSERT_TRUE(repairer_->mirrored());
  EXPECT_TRUE(repairer_->take_garbage().empty());
  const std::vector<NodeCommand> checks = advance();
  ASSERT_EQ(checks.size(), 1);
  EXPECT_EQ(checks[0].node, kOwner);
  checks[0].settled({});
  advance();
  EXPECT_FALSE(repairer_->take_garbage().empty());
}

TEST_F(ReplicaRepairerTest, ADrainedNodeSendsTheCopyThatItsPartnerCannot) {
  index_.add(4, segment_);
  for (NodeId node = 0; node < kNodes; ++node) index_.remove(node, run_of(node).name());
  world_.nodes[4].drained = true;
  unreadable_ = kOwner;
  EXPECT_EQ(after_a_minute(), Safety::kMirrored);
}

TEST_F(ReplicaRepairerTest, TheGuardLetsNoDeletionEndangerARange) {
  const auto count_allowed = [&](const std::vector<PlacedFile>& files) {
    DeletionGuard guard(world_, index_, files);
    if (repairer_) guard.spare_for(*repairer_);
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
