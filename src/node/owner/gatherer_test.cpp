#include "node/owner/gatherer.h"

#include "exchange/test_exchange.h"
#include "net/test_nodes.h"
#include "node/origin/slice_server.h"

namespace prefixsort {
namespace {

constexpr uint64_t kJob = 7;
constexpr uint64_t kPlanEpoch = 1;
constexpr uint32_t kRanges = 12;
constexpr NodeId kOrigins = 3;  // nodes 1 to 3. The owner is node 0, and node 1 also leads

constexpr uint64_t source_of(NodeId origin) { return source_id(1, 1, origin); }

// Each range has the keys of one first letter.
std::string plan_with(std::string_view more_splitters = {}) {
  std::set<std::string> bounds;
  for (uint32_t range = 1; range < kRanges; ++range) bounds.emplace(1, static_cast<char>('a' + range));
  if (!more_splitters.empty()) bounds.emplace(more_splitters);
  KeyList splitters;
  for (const std::string& bound : bounds) splitters.add(bound, 0);
  pb::SharedPlan plan;
  plan.set_splitters(splitters.stored());
  plan.mutable_models()->set_whole_keys(true);
  return plan.SerializeAsString();
}

// Keys with random tails go by heads, and the others whole. Each slice takes several replies.
KeyCounts keys_of(uint64_t seed, bool have_tails) {
  std::mt19937_64 random(seed);
  KeyCounts keys;
  for (uint32_t range = 0; range < kRanges; ++range) {
    for (int left = 6000; left > 0; --left) {
      const std::string stem = fmt::format("{}{:x<40}{:016x}", static_cast<char>('a' + range), "", random());
      ++keys[have_tails ? stem.front() + random_text(random, 60) : stem];
    }
  }
  return keys;
}

class Gathering : public testing::Test {
 protected:
  struct Origin {
    Origin(const ClusterFile& cluster, NodeId id, const KeyCounts& keys) : node(cluster, id) {
      const Path run = node.store.draft_path();
      KeyFileWriter writer(File::create(run), {});
      for (const Entry& entry : entries_of(keys)) writer.add(entry);
      writer.finish();
      node.store.add_source(file_name(kJob, pb::KIND_SOURCE, source_of(id)), {}, {run});
      node.plans.put(kJob, kPlanEpoch, plan_with());
      node.network.serve([this](const std::shared_ptr<Incoming>& call) {
        const std::lock_guard lock(mutex);
        paused ? held.push_back(call) : answer(call);
      });
    }
    void answer(const std::shared_ptr<Incoming>& call) {
      serving.post([this, call] {
        const auto request = parse<pb::Request>(call->body);
        if (request.has_ask_funds()) {
          granted_bytes += request.ask_funds().bytes();
          return call->answer(request.ask_funds().SerializeAsString());
        }
        for (const pb::SliceRequest& slice : request.slices().slices()) {
          openings += slice.turn() == 0 && slice.from_byte() == 0 ? 1 : 0;
          if ((slice.turn() > 0 || slice.from_byte() > 0) && forgets.exchange(false)) server.close_job(kJob);
        }
        call->answer(server.answer(request.slices(), call->charge, call->from).SerializeAsString());
      });
    }
    void resume() {
      const std::lock_guard lock(mutex);
      paused = false;
      for (const auto& call : std::exchange(held, {})) answer(call);
    }

    NodeContext node;
    SliceServer server{node};
    std::mutex mutex;
    std::atomic<bool> paused = false;
    std::atomic<bool> forgets = false;  // its sessions, in the middle of the next reply
    std::atomic<uint32_t> openings = 0;
    std::atomic<uint64_t> granted_bytes = 0;
    std::vector<std::shared_ptr<Incoming>> held;
    Workers serving{1};
  };

  explicit Gathering(bool have_tails = false) {
    ClusterFile cluster{.secrets = folder_.path()};
    for (NodeId id = 0; id <= kOrigins; ++id) {
      const std::string name = fmt::format("n{}", id);
      cluster.nodes.push_back({.name = name, .address = "127.0.0.1:0", .dir = folder_.path() / name});
    }
    write_file(cluster.token_file(), std::string(64, 'a'));
    permissions(cluster.token_file(), std::filesystem::perms::owner_read);
    for (NodeId id = 1; id <= kOrigins; ++id) {
      origins_[id] = std::make_unique<Origin>(cluster, id, keys_[id] = keys_of(id, have_tails));
      cluster.nodes[id].address = fmt::format("127.0.0.1:{}", origins_[id]->node.network.port());
    }
    owner_.emplace(cluster, 0).plans.put(kJob, kPlanEpoch, plan_with());
    owner_->commander = 1;
    gatherer_.emplace(*owner_, mergers_);
  }
  // No call may be open when the owner goes.
  void TearDown() override {
    owner_->tasks.end_job(kJob);
    gatherer_.reset();
    for (const auto& [id, origin] : origins_) owner_->network.disconnect(id);
    owner_->network.call(1, pb::Request().SerializeAsString(), {});
  }

  static pb::IdSet sources(const Ids& origins) {
    Ids ids;
    for (const uint64_t origin : origins) ids.push_back(source_of(static_cast<NodeId>(origin)));
    return to_id_set(ids);
  }

  void start_all(const Ids& origins, bool awaits_sources) {
    for (uint32_t range = 0; range < kRanges; ++range) {
      pb::RunRange command;
      command.set_attempt(attempt_id(1, range));
      command.set_range(range);
      command.set_plan_epoch(kPlanEpoch);
      *command.mutable_source_set() = sources(origins);
      command.mutable_layout()->set_part_bytes(1 << 30);
      command.set_follows_sources(true);
      command.set_awaits_sources(awaits_sources);
      const auto call = make_incoming({}, {kJob}, {}, [](const Reply&) {});
      gatherer_->add(std::make_shared<RangeAttempt>(kJob, command, owner_->tasks.add_attempt(command, call),
                                                    [this, range](Task&, const pb::RangeOutcome& outcome) {
                                                      const std::lock_guard lock(mutex_);
                                                      outcomes_[range] = outcome;
                                                    }));
    }
  }
  void complete_sources(const Ids& origins, uint64_t plan_epoch = 0) {
    pb::SetSources message;
    message.set_version(attempt_id(1, kRanges));
    *message.mutable_source_set() = sources(origins);
    message.mutable_input();
    message.set_plan_epoch(plan_epoch);
    gatherer_->set_sources(kJob, message);
  }

  size_t ended() {
    const std::lock_guard lock(mutex_);
    return outcomes_.size();
  }
  // A busy machine may take its time.
  static bool at_last(const std::function<bool()>& holds) {
    return std::ranges::any_of(std::array<int, 4>{}, [&](int) { return eventually(holds); });
  }
  bool all_wait() {
    return at_last([&] { return owner_->waiting_ranges == kRanges; });
  }
  void expect_segments(const Ids& origins, uint32_t first_range = 0) {
    ASSERT_TRUE(at_last([&] { return ended() == kRanges; }));
    for (uint32_t range = first_range; range < kRanges; ++range) {
      ASSERT_EQ(outcomes_[range].error(), "");
      Origins all;
      for (const uint64_t origin : origins) all.push_back(keys_[origin]);
      const Bounds bounds = Bounds::of_range(owner_->plan(kJob, kPlanEpoch)->plan.splitters, range);
      const KeyFile segment(owner_->store.open_keys(file_name(kJob, pb::KIND_SEGMENT, attempt_id(1, range))));
      expect_entries(KeyFileCursor(segment), keys_within(all, bounds));
    }
    EXPECT_TRUE(at_last([&] { return owner_->waiting_ranges == 0; }));
  }

  TestFolder folder_;
  std::map<uint64_t, KeyCounts> keys_;  // by origin
  std::map<NodeId, std::unique_ptr<Origin>> origins_;
  std::mutex mutex_;
  std::map<uint32_t, pb::RangeOutcome> outcomes_;  // by range
  std::optional<NodeContext> owner_;
  Workers mergers_{1};
  std::optional<Gatherer> gatherer_;
};

using WholeSlices = Gathering;
struct GathererTest : Gathering, testing::WithParamInterface<bool> {
  GathererTest() : Gathering(GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(WholeOrByHeads, GathererTest, testing::Bool());

TEST_P(GathererTest, ALateOriginHoldsUpNoOtherOriginsSlices) {
  origins_[3]->paused = true;
  start_all({1, 2, 3}, false);
  ASSERT_TRUE(all_wait());
  ASSERT_TRUE(at_last([&] { return origins_[1]->openings == kRanges && origins_[2]->openings == kRanges; }));
  EXPECT_EQ(ended(), 0U);
  origins_[3]->resume();
  expect_segments({1, 2, 3});
  for (const auto& [id, origin] : origins_) EXPECT_EQ(origin->openings, kRanges);
}

TEST_P(GathererTest, SlicesWaitOnDiskForSourcesThatAreStillRead) {
  const int64_t all_bytes = owner_->buffers.free_bytes.exchange(0);
  start_all({1}, true);
  ASSERT_TRUE(all_wait());
  EXPECT_EQ(ended(), 0U);
  EXPECT_EQ(owner_->buffers.free_bytes.fetch_add(all_bytes), 0);
  complete_sources({1, 2, 3});
  expect_segments({1, 2, 3});
  EXPECT_EQ(origins_[1]->openings, kRanges);
  EXPECT_EQ(owner_->buffers.free_bytes, all_bytes);
}

TEST_P(GathererTest, ADiskThatTakesNoSlicesEndsTheAttemptsWithItsError) {
  owner_->buffers.free_bytes = 0;
  std::filesystem::remove_all(owner_->store.scratch());
  start_all({1, 2}, true);
  ASSERT_TRUE(at_last([&] { return ended() == kRanges && owner_->waiting_ranges == 0; }));
  for (const auto& [range, outcome] : outcomes_) {
    EXPECT_TRUE(outcome.error().starts_with("n0: ")) << outcome.error();
    EXPECT_FALSE(outcome.has_culprit());
    EXPECT_GT(outcome.spending().sort_bytes(), 0U);
  }
}

TEST_P(GathererTest, WhatADroppedSourceSentIsPaidForBeforeItsKeysComeAgain) {
  start_all({2}, true);
  ASSERT_TRUE(at_last([&] { return owner_->network.meter().of_job(kJob).received[0] > 200'000; }));
  complete_sources({1, 3});
  expect_segments({1, 3});
  EXPECT_EQ(origins_[1]->openings, kRanges);
  uint64_t dropped_bytes = 0;
  for (const auto& [range, outcome] : outcomes_) dropped_bytes += outcome.spending().dropped_bytes();
  EXPECT_GT(dropped_bytes, 100'000U);
  EXPECT_GE(origins_[1]->granted_bytes, dropped_bytes);
}

TEST_P(GathererTest, ASourceIsDroppedWithItsCallsOpen) {
  origins_[2]->paused = true;
  start_all({1, 2}, false);
  ASSERT_TRUE(all_wait());
  complete_sources({1, 3});
  origins_[2]->resume();
  expect_segments({1, 3});
}

TEST_F(WholeSlices, ALostSessionCostsOnlyItsOwnSlice) {
  origins_[2]->forgets = true;
  start_all({1, 2}, false);
  expect_segments({1, 2});
  EXPECT_EQ(origins_[1]->openings, kRanges);
  EXPECT_GT(origins_[2]->openings, kRanges);
}

TEST_P(GathererTest, ASplitEndsOnlyItsOwnRangeAndRenumbersTheLaterOnes) {
  start_all({1}, true);
  ASSERT_TRUE(all_wait());
  owner_->plans.put(kJob, kPlanEpoch + 1, plan_with("am"));
  complete_sources({1, 2}, kPlanEpoch + 1);
  expect_segments({1, 2}, 1);
  EXPECT_EQ(outcomes_[0].fault(), static_cast<uint32_t>(Fault::kCancelled));
  for (uint32_t range = 1; range < kRanges; ++range) {
    const pb::FileName name = file_name(kJob, pb::KIND_SEGMENT, attempt_id(1, range));
    EXPECT_EQ(owner_->store.info(name).segment().range(), range + 1);
  }
}

}  // namespace
}  // namespace prefixsort
