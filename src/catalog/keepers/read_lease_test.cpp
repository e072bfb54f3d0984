#include "catalog/keepers/read_lease.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace prefixsort {
namespace {

constexpr Stamp kOld{1, 1};
constexpr Stamp kNew{1, 2};
constexpr int64_t kLeaseMs = read_lease_ms(4);
constexpr std::array<NodeId, 4> kKeepers = {0, 1, 2, 3};

keeper::Answer grant(Stamp visible) {
  keeper::Answer answer;
  answer.set_accepted(true);
  answer.set_config(majority_config(kKeepers).SerializeAsString());
  set_stamp(answer.mutable_stamp(), visible);
  set_stamp(answer.mutable_visible(), visible);
  answer.add_lessees()->set_left_ms(kLeaseMs);
  return answer;
}

TEST(ReadLease, NeedsAQuorumAndCountsFromTheQuestion) {
  ReadLease lease(7, 1);
  for (const NodeId keeper : {0, 1}) lease.note_answer(keeper, grant(kOld), 100, 1000);
  EXPECT_FALSE(lease.covers(kOld, 1000));
  lease.note_answer(2, grant(kOld), 100, 1000);
  EXPECT_TRUE(lease.covers(kOld, 1000));
  EXPECT_FALSE(lease.covers({2, 5}, 1000));
  EXPECT_FALSE(lease.covers(kOld, 100 + kLeaseMs - 1));
}

TEST(ReadLease, CountsOnlyIfAskedForAfterTheClockWasDoubted) {
  ReadLease lease(7, 1);
  for (const NodeId keeper : kKeepers) lease.note_answer(keeper, grant(kOld), 100, 200);
  EXPECT_FALSE(lease.covers(kOld, 200, 100));
  for (const NodeId keeper : kKeepers) lease.note_answer(keeper, grant(kOld), 101, 200);
  EXPECT_TRUE(lease.covers(kOld, 200, 100));
}

TEST(ReadLease, AWriteThatOneKeeperHasDoesNotEndIt) {
  ReadLease lease(7, 1);
  for (const NodeId keeper : kKeepers) lease.note_answer(keeper, grant(keeper == 0 ? kNew : kOld), 0, 0);
  EXPECT_TRUE(lease.covers(kOld, 0));
}

TEST(ReadLease, ARecallOutlastsTheAnswersThatItOvertook) {
  ReadLease lease(7, 1);
  lease.recall(kNew, 10);
  for (const NodeId keeper : kKeepers) lease.note_answer(keeper, grant(kOld), 5, 20);
  EXPECT_FALSE(lease.covers(kOld, 20));
  EXPECT_TRUE(lease.covers(kNew, 20));
}

TEST(ReadLease, ANodeWithoutReadersPollsNobody) {
  ReadLease lease(7, 1);
  EXPECT_TRUE(lease.next_round(kKeepers, 8, 1).keepers.empty());
  lease.covers(kOld, 1);
  EXPECT_EQ(lease.next_round(kKeepers, 8, 1).keepers.size(), 4);
  EXPECT_TRUE(lease.next_round(kKeepers, 8, 1 + ReadLease::kIdleMs).keepers.empty());
}

OpenedVersions opened_in(const keeper::Answer& answer) {
  OpenedVersions opened;
  for (const keeper::Opened& one : answer.opened()) opened[{one.job(), one.reader()}] = one.ago_ms();
  return opened;
}

TEST(LeaseGrants, CountAgainAfterABreakOnlyIfNoKeeperHasALaterWrite) {
  const auto serves = [](bool was_verified, const std::map<NodeId, Stamp>& others) {
    KeeperWatch watch(0, 0);
    watch.follow(1, kOld, majority_config(std::vector<NodeId>{0, 1, 2}), 0);
    LeaseGrants grants(0);
    keeper::Answer answer;
    answer.set_accepted(true);
    answer.set_verified(was_verified);
    set_stamp(answer.mutable_stamp(), kOld);
    for (const NodeId keeper : {1, 2}) watch.note_answer(keeper, answer, 0, 0);
    grants.follow({}, watch.state(0).spell, answer, 0);
    for (const auto& [keeper, stamp] : others) {
      set_stamp(answer.mutable_stamp(), stamp);
      watch.note_answer(keeper, answer, 9'000, 9'000);
    }
    return grants.serve({}, watch.state(9'000), 9'000).accepted();
  };
  EXPECT_TRUE(serves(true, {{1, kOld}, {2, kOld}}));
  EXPECT_FALSE(serves(true, {{1, kOld}}));
  EXPECT_FALSE(serves(true, {{1, kOld}, {2, kNew}}));
  EXPECT_FALSE(serves(false, {{1, kOld}, {2, kOld}}));
}

TEST(LeaseGrants, NameAnOpenedVersionUntilTheNextVisibleWriteIsSettled) {
  LeaseGrants grants(0);
  const auto follow = [&](Stamp stamp, Stamp settled, int64_t now_ms) {
    keeper::Request request;
    request.set_epoch(settled.epoch);
    request.set_settled(settled.sequence);
    keeper::Answer answer;
    answer.set_verified(true);
    set_stamp(answer.mutable_stamp(), stamp);
    grants.follow(request, 0, answer, now_ms);
    return opened_in(answer);
  };
  follow(kOld, kOld, 0);
  ASSERT_TRUE(grants.serve({}, {.is_unbroken = true}, 100, {{7, 1}}).accepted());
  follow(kOld, kOld, 200);
  EXPECT_EQ(follow(kNew, kOld, 300), (OpenedVersions{{{7, 1}, 200}}));
  EXPECT_EQ(follow(kNew, kOld, 400), (OpenedVersions{{{7, 1}, 300}}));  // that answer may have been lost
  // A leader that is very late to settle has not heard of those that were opened after its write.
  ASSERT_TRUE(grants.serve({}, {.is_unbroken = true}, 20'000, {{8}}).is_settled());
  follow(kNew, kNew, 20'100);
  EXPECT_EQ(follow({1, 3}, kNew, 20'200), (OpenedVersions{{{8}, 200}}));
}

TEST(LeaseGrants, TakeALoadedLogForVisible) {
  LeaseGrants grants(0);
  keeper::Answer answer;
  answer.set_accepted(true);
  answer.set_verified(true);
  set_stamp(answer.mutable_stamp(), kNew);
  grants.follow({}, 0, answer, 0);
  EXPECT_EQ(to_stamp(grants.serve({}, {.is_unbroken = true}, 0).visible()), kNew);
}

TEST(LeaseGrants, NameLeasesAgainAfterAChangeOfKeepers) {
  LeaseGrants grants(0);
  const auto count_lessees = [&](const std::vector<NodeId>& keepers, int64_t now_ms) {
    keeper::Request request;
    request.set_epoch(kOld.epoch);
    request.set_settled(kOld.sequence);
    keeper::Answer answer;
    answer.set_verified(true);
    answer.set_config(majority_config(keepers).SerializeAsString());
    set_stamp(answer.mutable_stamp(), kOld);
    grants.follow(request, 0, answer, now_ms);
    return answer.lessees_size();
  };
  count_lessees({0, 1, 2}, 10'000);
  keeper::Lessee reader;
  reader.set_life(1);
  reader.set_left_ms(kLeaseMs);
  ASSERT_TRUE(grants.serve(reader, {.is_unbroken = true}, 10'000).accepted());
  EXPECT_EQ(count_lessees({0, 1, 3}, 10'100), 1);
  EXPECT_EQ(count_lessees({0, 1, 3}, 10'200), 1);
}

TEST(LeaseGrants, TellAFenceWhenTheyLastAnsweredALeader) {
  LeaseGrants grants(0);
  const auto follow = [&](uint64_t epoch, bool is_fence, int64_t now_ms) {
    keeper::Request request;
    request.set_epoch(epoch);
    if (is_fence) request.set_fence(true);
    keeper::Answer answer;
    answer.set_promised_epoch(5);
    grants.follow(request, 0, answer, now_ms);
    return std::pair(answer.was_led(), static_cast<int>(answer.led_ago_ms()));
  };
  EXPECT_EQ(follow(5, true, 100), std::pair(false, 100));
  follow(5, false, 200);
  follow(4, false, 300);  // that leader has learnt of the later one
  follow(0, false, 400);
  EXPECT_EQ(follow(6, true, 500), std::pair(true, 300));
}

// They start with `kOld` settled. The leader is on keeper 0.
class ThreeKeepers {
 public:
  ThreeKeepers() {
    for (const NodeId keeper : kAll) restart(keeper, 0);
  }
  void restart(NodeId keeper, int64_t now_ms) {
    grants_[keeper] = std::make_unique<LeaseGrants>(now_ms);
    lead({keeper}, kOld, kOld, now_ms);
  }
  // Returns the versions that the leader hears of.
  OpenedVersions lead(const NodeSet& keepers, Stamp written, Stamp settled, int64_t now_ms) {
    keeper::Request request;
    request.set_epoch(settled.epoch);
    request.set_settled(settled.sequence);
    OpenedVersions heard;
    for (const NodeId keeper : keepers) {
      keeper::Answer answer;
      answer.set_verified(true);
      answer.set_config(config_);
      set_stamp(answer.mutable_stamp(), written);
      grants_[keeper]->follow(request, 0, answer, now_ms);
      heard.merge(opened_in(answer));
    }
    return heard;
  }
  bool open_without_leader(uint64_t job, Stamp state, int64_t now_ms) {
    KeeperAnswers answers;
    for (const NodeId keeper : {1, 2})
      answers[keeper] = grants_[keeper]->serve({}, {.is_unbroken = true}, now_ms, {{job}});
    return vouch_for({{}, config_, state, state}, answers);
  }

 private:
  static constexpr std::array<NodeId, 3> kAll = {0, 1, 2};
  std::string config_ = majority_config(kAll).SerializeAsString();
  std::array<std::unique_ptr<LeaseGrants>, kAll.size()> grants_;
};

TEST(LeaseGrants, TellALateLeaderOfAnOpenedVersion) {
  ThreeKeepers keepers;
  EXPECT_TRUE(keepers.open_without_leader(7, kOld, 100));
  EXPECT_TRUE(keepers.lead({0, 1}, kNew, kOld, 300).contains({7}));
}

TEST(KnownIssue, KeepersOpenATableAlthoughTheLeaderDiedBeforeItSettledAWrite) {
  const auto opens = [](Stamp settled, int64_t now_ms) {
    ThreeKeepers keepers;
    keepers.lead({0, 1, 2}, kNew, settled, 100);
    return keepers.open_without_leader(7, kOld, now_ms) || keepers.open_without_leader(8, kNew, now_ms);
  };
  EXPECT_TRUE(opens(kNew, 200));
  EXPECT_TRUE(opens(kOld, 10'200));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(opens(kOld, 200 + kLeaseMs)), "opens");
}

}  // namespace
}  // namespace prefixsort
