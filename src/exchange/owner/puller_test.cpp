#include "exchange/owner/puller.h"

#include <gtest/gtest.h>

#include "net/test_nodes.h"
#include "protocol/rpc.h"

namespace prefixsort {
namespace {

// Asks each origin once. The position is the origin's id.
class OneStep : public Puller::Pull {
 public:
  OneStep(Puller& puller, uint32_t range, uint64_t job = 1) : puller_(puller), range_(range) {
    puller.join(*this, job);
  }
  OneStep(const OneStep&) = delete;
  OneStep& operator=(const OneStep&) = delete;
  ~OneStep() override {
    const auto lock = puller_.lock();
    puller_.leave(*this);
  }

  bool has_room() const override { return !is_full; }
  Charge charge_of(size_t /*position*/) const override { return {1, Counter::kSort}; }
  bool pay(size_t /*position*/, const Puller::Way& /*way*/, pb::SliceCall& call) override {
    call.add_slices()->set_range(range_);
    ++requests;
    return true;
  }
  void settle(size_t position, const Puller::Result& result) override {
    wire_bytes += result.wire_bytes;
    if (result.reply != nullptr) {
      EXPECT_EQ(result.reply->packet(), std::to_string(range_));
      ++answers;
    } else if (!result.lost) {
      puller_.ask(*this, position, static_cast<NodeId>(position), 0);
    }
  }
  bool gives_up(size_t /*position*/) override { return false; }

  bool is_full = false;
  int requests = 0;
  std::atomic<int> answers = 0;
  std::atomic<uint64_t> wire_bytes = 0;

 private:
  Puller& puller_;
  uint32_t range_;
};

// Node 0 pulls from nodes 1 and 2.
class PullerTest : public testing::Test {
 protected:
  struct Origin {
    explicit Origin(NodeId id) : network(test_options(id, false)) {
      network.serve([this](const std::shared_ptr<Incoming>& call) {
        const std::lock_guard lock(mutex);
        ++calls;
        for (const auto request = parse<pb::Request>(call->body);
             const auto& slice : request.slices().slices())
          ranges.push_back(slice.range());
        paused ? held.push_back(call) : answer(*call);
      });
    }
    void answer(Incoming& call) const {
      const auto request = parse<pb::Request>(call.body);
      pb::SliceReplies replies;
      for (const pb::SliceRequest& slice : request.slices().slices()) {
        if (replies.slices_size() < most_replies)
          replies.add_slices()->set_packet(std::to_string(slice.range()));
      }
      call.answer(replies.SerializeAsString());
    }
    void resume() {
      const std::lock_guard lock(mutex);
      paused = false;
      for (const auto& call : std::exchange(held, {})) answer(*call);
    }

    std::mutex mutex;
    std::atomic<bool> paused = false;
    std::atomic<int> calls = 0;
    std::atomic<int> most_replies = 1000;
    std::vector<uint32_t> ranges;  // as they were asked for
    std::vector<std::shared_ptr<Incoming>> held;
    Network network;
  };

  PullerTest() {
    NetworkOptions options = test_options(0, false);
    options.address_of = [this](NodeId node) {
      return fmt::format("127.0.0.1:{}", origins_[node - 1].network.port());
    };
    puller_.emplace(network_.emplace(options), 0, 64, 1 << 20, 1);
  }
  void TearDown() override {
    pulls_.clear();
    network_.reset();
  }

  void open_ranges(int count, const std::vector<NodeId>& origins) {
    const auto lock = puller_->lock();
    for (int left = count; left > 0; --left) {
      OneStep& pull = pulls_.emplace_back(*puller_, pulls_.size());
      for (const NodeId origin : origins) puller_->ask(pull, origin, origin, 0);
    }
    puller_->pump();
  }
  // Ends a step's computing.
  void ask_as(Puller::Update& update) {
    const auto lock = puller_->lock();
    OneStep& pull = pulls_.emplace_back(*puller_, pulls_.size());
    update.hold_back(pull);
    for (const NodeId origin : {1, 2}) puller_->ask(pull, origin, origin, 0);
    puller_->pump();
    update.wait();
  }
  bool answers_reach(int wanted) {
    return eventually([&] {
      const auto lock = puller_->lock();
      puller_->pump();
      int answers = 0;
      for (const OneStep& pull : pulls_) answers += pull.answers;
      return answers == wanted;
    });
  }

  std::array<Origin, 2> origins_{Origin(1), Origin(2)};
  std::optional<Network> network_;
  std::optional<Puller> puller_;
  std::deque<OneStep> pulls_;
};

TEST_F(PullerTest, SmallRequestsShareACallAndItsBytes) {
  open_ranges(10, {1, 2});
  ASSERT_TRUE(answers_reach(20));
  EXPECT_EQ(origins_[0].calls + origins_[1].calls, 2);
  uint64_t wire_bytes = 0;
  for (const OneStep& pull : pulls_) wire_bytes += pull.wire_bytes;
  const Traffic traffic = network_->meter().of_job(1);
  EXPECT_EQ(wire_bytes, traffic.sent[0] + traffic.received[0]);
}

TEST_F(PullerTest, UpdatesThatAreReadyAtDifferentTimesShareTheirCalls) {
  std::deque<Puller::Update> updates;
  for (int left = 5; left > 0; --left) updates.emplace_back(*puller_);
  for (Puller::Update& update : updates) ask_as(update);
  ASSERT_TRUE(answers_reach(10));
  EXPECT_EQ(origins_[0].calls + origins_[1].calls, 2);
}

TEST_F(PullerTest, AnUpdateThatIsStuckDelaysOthersOnlyForAWhile) {
  const Puller::Update stuck(*puller_);
  Puller::Update ready(*puller_);
  ask_as(ready);
  EXPECT_TRUE(answers_reach(2));
}

TEST_F(PullerTest, JobsTakeTurnsWhicheverCameFirst) {
  {
    const auto lock = puller_->lock();
    for (const uint64_t job : {1, 1, 1, 1, 2, 2, 1, 3})
      puller_->ask(pulls_.emplace_back(*puller_, pulls_.size(), job), 1, 1, 0);
  }
  ASSERT_TRUE(answers_reach(8));
  const std::lock_guard lock(origins_[0].mutex);
  EXPECT_EQ(origins_[0].ranges, std::vector<uint32_t>({7, 4, 0, 5, 1, 2, 3, 6}));
}

// Each packet's successor is asked for at once, so nothing else keeps a long slice out of memory.
TEST_F(PullerTest, ACallToThisNodeWaitsForRoomToo) {
  const auto lock = puller_->lock();
  OneStep& pull = pulls_.emplace_back(*puller_, 0);
  pull.is_full = true;
  puller_->ask(pull, 0, 0, 0);
  puller_->pump();
  EXPECT_EQ(pull.requests, 0);
  pull.is_full = false;
  puller_->pump();
  EXPECT_EQ(pull.requests, 1);
}

TEST_F(PullerTest, RequestsBeyondTheCreditGoAgain) {
  origins_[0].most_replies = 3;
  open_ranges(10, {1});
  ASSERT_TRUE(answers_reach(10));
  EXPECT_EQ(origins_[0].calls, 4);
}

TEST_F(PullerTest, ALateOriginGetsNoMoreCallsAndHoldsUpNoOther) {
  origins_[0].paused = true;
  open_ranges(1, {1, 2});
  ASSERT_TRUE(answers_reach(1));
  std::this_thread::sleep_for(std::chrono::milliseconds(WindowSize::kLateMs + 100));
  for (int range = 1; range < 10; ++range) open_ranges(1, {1, 2});
  ASSERT_TRUE(answers_reach(10));
  EXPECT_EQ(origins_[0].calls, 1);
  origins_[0].resume();
  ASSERT_TRUE(answers_reach(20));
  EXPECT_EQ(origins_[0].calls, 2);
}

}  // namespace
}  // namespace prefixsort
