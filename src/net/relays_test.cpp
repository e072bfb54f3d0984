#include "net/relays.h"

#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "net/second_hop.h"

namespace prefixsort {
namespace {

constexpr NodeId kNodes = 4;
constexpr Charge kCharge{7, Counter::kSort};

// Four nodes that answer with their caller's name, on links that a test can cut.
class RelaysTest : public testing::Test {
 protected:
  struct Request final : Incoming {
    void answer(std::string text) override {
      done({.body = std::move(text), .from = replier, .request_wire_bytes = 300, .reply_wire_bytes = 20});
    }
    void refuse(const Error& error) override { done({.error = error, .from = replier}); }
    Peer replier;
    Network::Callback done;
  };

  RelaysTest() {
    for (NodeId node = 0; node < kNodes; ++node) {
      options_.push_back({.self = {node, 100U + node}, .node_count = [] { return kNodes; }});
      const auto call = [this, node](NodeId peer, std::string body, CallOptions options,
                                     Network::Callback done) {
        events_.emplace_back([=, this] { deliver(node, peer, body, options.charge, done); });
      };
      relays_.emplace_back(
          options_.back(), meter_,
          Relays::Links{
              call, [this](NodeId, Lane) { return connected_; },
              [this, node](NodeId peer, int64_t) { return node == 0 && peer == 1 && !silent_.empty(); },
              [this](NodeId) { fail_silent_calls(); },
              [this, node](NodeId peer, int64_t) { return !cut_.contains(std::minmax(node, peer)); }});
    }
  }

  void deliver(NodeId from, NodeId to, const std::string& body, Charge charge,
               const Network::Callback& done) {
    pings_ += charge.job == 0 && from == 0 ? 1 : 0;
    if (cut_.contains(std::minmax(from, to))) {
      if (patient_ && charge.job != 0) return silent_.push_back(done);
      return done(silence());
    }
    if (charge.job != 0) hops_.push_back(charge);
    const auto request = std::make_shared<Request>();
    request->from = options_[from].self;
    request->charge = charge;
    request->body = body;
    request->replier = options_[to].self;
    request->done = done;
    if (!relays_[to].accept(request) || request->body == "hang") return;
    if (request->body == "fail") return request->refuse({Fault::kDisk, "full"});
    request->answer(
        fmt::format("{} from {}/{}", request->body, request->from.node, request->from.incarnation));
  }
  static Reply silence() {
    return {.error = Error(Fault::kUnreachable, "silence"), .outage = Outage::kSilence};
  }
  void fail_silent_calls() {
    for (const Network::Callback& done : std::exchange(silent_, {})) done(silence());
  }
  void pass(int64_t ms) {
    relays_[0].tick(now_ms_ += ms);
    run();
  }
  void run() {
    for (; !events_.empty(); events_.pop_front()) events_.front()();
  }
  std::shared_ptr<Reply> call(const std::string& body) {
    hops_.clear();
    const auto result = std::make_shared<Reply>();
    relays_[0].call(1, body, {kCharge}, [result](Reply reply) { *result = std::move(reply); });
    run();
    return result;
  }

  std::deque<NetworkOptions> options_;
  Meter meter_;
  std::deque<Relays> relays_;
  std::deque<std::function<void()>> events_;
  std::set<std::pair<NodeId, NodeId>> cut_{{0, 1}, {1, 2}};
  std::vector<Charge> hops_;
  bool patient_ = false;  // a job's calls on a cut link stay open
  bool connected_ = true;
  std::vector<Network::Callback> silent_;
  size_t pings_ = 0;  // from node 0
  int64_t now_ms_ = 0;
};

TEST_F(RelaysTest, ACallGoesRoundADeadLinkAndBothHopsAreCharged) {
  EXPECT_TRUE(call("keys")->error);
  ASSERT_EQ(relays_[0].relay_for(1), 3U);
  const Reply reply = *call("keys");
  EXPECT_EQ(reply.body, "keys from 0/100");
  EXPECT_EQ(reply.from, (Peer{1, 101}));
  EXPECT_TRUE(reply.relayed);
  ASSERT_EQ(hops_.size(), 2U);
  for (const Charge& hop : hops_) EXPECT_TRUE(hop.job == kCharge.job && hop.counter == kCharge.counter);
  EXPECT_TRUE(!hops_[0].repeated && hops_[1].repeated);
}

TEST_F(RelaysTest, RelaysTakeTurns) {
  cut_ = {{0, 1}};
  call("keys");
  EXPECT_EQ((std::set{relays_[0].relay_for(1), relays_[0].relay_for(1)}), (std::set<NodeId>{2, 3}));
}

TEST_F(RelaysTest, BookkeepingKeepsToOneRelayAndItsCallerMetersTheSecondHop) {
  cut_ = {{0, 1}};
  call("keys");
  for (int calls = 0; calls < 2; ++calls) {
    relays_[0].call(1, "report", {{7, Counter::kSort, true}},
                    [](const Reply& reply) { EXPECT_EQ(reply.body, "report from 0/100"); });
    run();
  }
  const std::map<NodeId, Traffic> hops{
      {1 | kSecondHop, {.sent = {40}, .received = {600}}},
      {relays_[0].relay_for(1, false) | kSecondHop, {.sent = {600}, .received = {40}}}};
  EXPECT_EQ(meter_.bookkeeping(7), hops);
  EXPECT_EQ(meter_.total(), Traffic());
}

TEST_F(RelaysTest, ThePeersOwnErrorKeepsTheRoute) {
  call("keys");
  const Reply reply = *call("fail");
  EXPECT_EQ(reply.error.value_or(Error(Fault::kUsage, "")).fault(), Fault::kDisk);
  EXPECT_EQ(relays_[0].relay_for(1), 3U);
}

TEST_F(RelaysTest, ARelayThatFailsIsReplaced) {
  call("keys");
  cut_ = {{0, 1}, {1, 3}};
  const Reply failed = *call("keys");
  EXPECT_EQ(failed.from.node, kNoNode);
  EXPECT_EQ(failed.outage, Outage::kSilence);
  EXPECT_EQ(relays_[0].relay_for(1), 2U);
}

TEST_F(RelaysTest, TheLinkIsUsedAgainOnceItWorks) {
  call("keys");
  cut_.clear();
  pass(1000);
  EXPECT_FALSE(call("keys")->relayed);
  EXPECT_EQ(hops_.size(), 1U);
}

TEST_F(RelaysTest, ALinkThatFailsAgainStaysOutOfUseForLonger) {
  call("keys");
  const auto cut = std::exchange(cut_, {});
  pass(1000);
  cut_ = cut;
  call("keys");
  cut_.clear();
  pass(1000);
  EXPECT_TRUE(call("keys")->relayed);
  pass(1000);
  EXPECT_FALSE(call("keys")->relayed);
}

TEST_F(RelaysTest, ANodeThatGoesRoundALinkDoesNotRelayOverIt) {
  relays_[2].call(1, "keys", {kCharge}, [](const Reply&) {});
  run();
  cut_ = {{0, 1}};
  call("keys");
  EXPECT_EQ((std::set{relays_[0].relay_for(1), relays_[0].relay_for(1)}), std::set<NodeId>{3});
}

TEST_F(RelaysTest, ASilentLinkIsGivenUpAsSoonAsAThirdNodeGetsThrough) {
  patient_ = true;
  const std::shared_ptr<Reply> reply = call("keys");
  EXPECT_FALSE(reply->error);
  relays_[0].note_silence(1);
  run();
  EXPECT_TRUE(reply->error && reply->rerouted);
}

TEST_F(RelaysTest, ARequestThatNeverLeftGoesRoundByItself) {
  patient_ = true;
  connected_ = false;
  const std::shared_ptr<Reply> reply = call("keys");
  relays_[0].note_silence(1);
  run();
  EXPECT_EQ(reply->body, "keys from 0/100");
}

TEST_F(RelaysTest, TheWayThatThePeerHasFoundNeedsNoSearch) {
  for (int tries = 0; tries < 2; ++tries, run()) relays_[1].call(0, "keys", {kCharge}, [](const Reply&) {});
  patient_ = true;
  call("keys");
  relays_[0].note_silence(1);
  EXPECT_EQ(relays_[0].relay_for(1), 3U);
}

TEST_F(RelaysTest, ALinkThatAnswersBeforeTheThirdNodeIsKept) {
  patient_ = true;
  call("keys");
  relays_[0].note_silence(1);
  silent_.clear();
  run();
  EXPECT_EQ(relays_[0].relay_for(1), kNoNode);
}

TEST_F(RelaysTest, SilenceEverywhereSetsOffFewPings) {
  patient_ = true;
  constexpr NodeId kPeers = 1000;
  for (NodeId peer = 1; peer < kPeers; ++peer) {
    cut_.emplace(0, peer);
    relays_[0].call(peer, "keys", {kCharge}, [](const Reply&) {});
  }
  for (int ticks = 0; ticks < 50; ++ticks) {
    pass(200);
    for (NodeId peer = 1; peer < kPeers; ++peer) relays_[0].note_silence(peer);
  }
  EXPECT_GT(pings_, 0U);
  EXPECT_LT(pings_, 80U);
}

TEST_F(RelaysTest, PingsStartNoSearch) {
  relays_[0].note_silence(1);
  run();
  EXPECT_EQ(pings_, 0U);
}

TEST_F(RelaysTest, GivingAPeerUpEndsItsRelayedCalls) {
  call("keys");
  const std::shared_ptr<Reply> reply = call("hang");
  EXPECT_FALSE(reply->error);
  relays_[0].abandon(1);
  EXPECT_TRUE(reply->error);
}

}  // namespace
}  // namespace prefixsort
