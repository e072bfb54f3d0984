#include "net/network.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <random>

#include "base/clock.h"
#include "net/test_nodes.h"
#include "net/test_proxy.h"

namespace prefixsort {
namespace {

bool mentions(const Error& error, std::string_view text) {
  return std::string_view(error.what()).find(text) != std::string_view::npos;
}

// Node 1 serves and node 0 calls. "hold" is left unanswered in `held`, and one that starts with "hang" for
// good.
class NetworkTest : public testing::TestWithParam<bool> {
 protected:
  NetworkTest() {
    server->serve([this](const std::shared_ptr<Incoming>& incoming) {
      if (incoming->body == "hold") return info.set_value(incoming);
      if (incoming->body.starts_with("hang")) return hanging.push_back(incoming);
      if (incoming->body == "throw") fail(Fault::kMissing, "no such table");
      if (incoming->body == "who") return incoming->answer(std::to_string(incoming->from.incarnation));
      if (incoming->body != "drop") echo(incoming);
    });
    caller = std::make_unique<Network>(caller_options());
  }

  NetworkOptions caller_options() const { return test_options(0, GetParam(), server->port()); }

  static Error error_with(NetworkOptions options, NodeId target = 1) {
    Network network(std::move(options));
    return error_of(start_call(network, target, "hello"));
  }

  std::promise<std::shared_ptr<Incoming>> info;
  std::future<std::shared_ptr<Incoming>> held = info.get_future();
  std::vector<std::shared_ptr<Incoming>> hanging;
  std::unique_ptr<Network> server = std::make_unique<Network>(test_options(1, GetParam()));
  std::unique_ptr<Network> caller;
};

INSTANTIATE_TEST_SUITE_P(Tls, NetworkTest, testing::Bool());

TEST_P(NetworkTest, ManyCallsGetTheirOwnReplies) {
  std::mt19937_64 random(1);
  std::vector<std::pair<std::string, std::future<Reply>>> calls;
  std::vector<size_t> sizes = {0, 1, 3'000'000};
  for (size_t offset = 0; offset < 12; ++offset) sizes.insert(sizes.end(), {16375 + offset, 65527 + offset});
  while (sizes.size() < 500) sizes.push_back(random() % (size_t{1} << (random() % 19)));
  for (const size_t size : sizes) {
    std::string body(size, '\0');
    std::ranges::generate(body, [&] { return static_cast<char>(random()); });
    calls.emplace_back(body, start_call(*caller, 1, body));
  }
  for (auto& [body, future] : calls) {
    const Reply reply = future.get();
    ASSERT_FALSE(reply.error);
    ASSERT_TRUE(reply.body == body);
  }
  EXPECT_EQ(caller->statistics().connections, 1);
  EXPECT_EQ(server->statistics().messages_sent, sizes.size());
}

TEST_P(NetworkTest, AHungReadTimesOutWhileLaterOnesKeepItsLinkBusy) {
  constexpr int64_t kTimeoutMs = 400;
  TestProxy proxy(server->port());
  proxy.replies.pause_ms = 5;
  Network client(test_options(kNoNode, GetParam(), proxy.port()));
  std::deque<std::future<Reply>> others;
  const auto keep_busy = [&](int64_t ms) {
    const int64_t end_ms = steady_ms() + ms;
    for (int late_replies = 0; late_replies < 4; others.pop_front()) {
      late_replies += steady_ms() > end_ms ? 1 : 0;
      while (others.size() < 3) others.push_back(start_call(client, 1, std::string(1'000'000, 'x')));
      ASSERT_FALSE(others.front().get().error);
    }
  };
  keep_busy(0);
  std::future<Reply> hung = start_call(client, 1, "hang", {.timeout_ms = kTimeoutMs});
  keep_busy(2 * kTimeoutMs);
  keep_busy(2 * kTimeoutMs);
  ASSERT_EQ(hung.wait_for(std::chrono::seconds(0)), std::future_status::ready);
  EXPECT_PRED2(mentions, error_of(std::move(hung)), "no reply within");
}

TEST_P(NetworkTest, EachEndLearnsWhoTheOtherIs) {
  const Reply reply = caller->call(1, "who", {});
  EXPECT_EQ(reply.body, "1000");
  EXPECT_EQ(reply.from, (Peer{1, 1001}));
}

TEST_P(NetworkTest, HandlersErrorsReachTheCaller) {
  const Error thrown = error_of(start_call(*caller, 1, "throw"));
  EXPECT_EQ(thrown.fault(), Fault::kMissing);
  EXPECT_STREQ(thrown.what(), "no such table");
  EXPECT_PRED2(mentions, error_of(start_call(*caller, 1, "drop")), "unanswered");
}

TEST_P(NetworkTest, MismatchesAreNamed) {
  NetworkOptions options = caller_options();
  options.secrets = [] { return std::vector<std::string>{"another"}; };
  EXPECT_PRED2(mentions, error_with(options), "secret differs");
  EXPECT_PRED2(mentions, error_with(test_options(0, !GetParam(), server->port())), "one end uses TLS");
  EXPECT_PRED2(mentions, error_with(caller_options(), 2), "another node listens");
  options.address_of = [](NodeId) { return "nonsense"; };
  EXPECT_PRED2(mentions, error_with(options), "host:port");
  options.address_of = [](NodeId) -> std::string { fail(Fault::kMissing, "not in the cluster file"); };
  EXPECT_PRED2(mentions, error_with(options), "not in the cluster file");
  EXPECT_EQ(server->statistics().messages_sent, 0);
}

TEST_P(NetworkTest, ResolvesHostNames) {
  NetworkOptions options = caller_options();
  options.address_of = [&](NodeId) { return fmt::format("localhost:{}", server->port()); };
  EXPECT_EQ(Network(options).call(1, "hello", {}).body, "hello");
}

TEST_P(NetworkTest, ATakenAddressThrows) {
  NetworkOptions options = caller_options();
  options.listen = fmt::format("127.0.0.1:{}", server->port());
  EXPECT_THROW(Network(options).serve(echo), Error);
}

TEST_P(NetworkTest, ATimeoutKeepsTheConnectionAndChargesTheLateReply) {
  caller->call(1, "hello", {});
  const Charge charge{7, Counter::kMirror};
  EXPECT_PRED2(mentions, error_of(start_call(*caller, 1, "hold", {charge, 100})), "no reply within 100 ms");
  held.get()->answer("late");
  EXPECT_LT(caller->call(1, "again", {}).request_wire_bytes, 40) << "it shook hands again";
  EXPECT_EQ(caller->meter().of_job(7).received, server->meter().of_job(7).sent);
  EXPECT_NE(caller->meter().of_job(7).received, ByteCounts{});
}

TEST_P(NetworkTest, ADeadPeerFailsCallsAndItsSuccessorIsDialled) {
  auto reply = start_call(*caller, 1, "hold");
  const auto incoming = held.get();
  NetworkOptions options = test_options(1, GetParam());
  options.listen = fmt::format("127.0.0.1:{}", server->port());
  options.self.incarnation = 5;
  server.reset();
  incoming->answer("too late");
  EXPECT_EQ(error_of(std::move(reply)).fault(), Fault::kUnreachable);
  EXPECT_EQ(error_of(start_call(*caller, 1, "hello")).fault(), Fault::kUnreachable);
  Network successor(options);
  successor.serve(echo);
  EXPECT_EQ(caller->call(1, "hello", {}).from.incarnation, 5);
}

TEST_P(NetworkTest, DisconnectAndShutdownFailOpenCalls) {
  auto reply = start_call(*caller, 1, "hold");
  const auto incoming = held.get();
  caller->disconnect(1);
  EXPECT_EQ(error_of(std::move(reply)).fault(), Fault::kUnreachable);
  reply = start_call(*caller, 1, "hang" + std::string(kMaxMessageBytes - 4, 'x'));
  caller.reset();
  EXPECT_PRED2(mentions, error_of(std::move(reply)), "shutting down");
}

TEST_P(NetworkTest, AnOversizedRequestFailsAlone) {
  EXPECT_PRED2(mentions, error_of(start_call(*caller, 1, std::string(kMaxMessageBytes + 1, 'x'))), "limit");
  EXPECT_EQ(caller->call(1, std::string(kMaxMessageBytes, 'x'), {}).body.size(), kMaxMessageBytes);
}

TEST_P(NetworkTest, SmallFramesOvertakeLargeOnes) {
  // Calls made in a callback are all queued before the first is written.
  std::vector<size_t> sizes;
  std::promise<void> finished;
  caller->call(1, "hello", {}, [&](const Reply&) {
    for (const size_t size : {1'000'000, 1'000'000, 1'000'000, 10}) {
      caller->call(1, std::string(size, 'x'), {}, [&](const Reply& reply) {
        sizes.push_back(reply.body.size());
        if (sizes.size() == 4) finished.set_value();
      });
    }
  });
  finished.get_future().wait();
  EXPECT_EQ(sizes.front(), 10);
}

TEST_P(NetworkTest, HeartbeatsHaveTheirOwnConnection) {
  caller->call(1, "hello", {});
  caller->call(1, "hello", {.lane = Lane::kControl});
  EXPECT_EQ(server->statistics().connections, 2);
}

TEST_P(NetworkTest, ClientsAndCallsToSelfAreNotMetered) {
  Network client(test_options(kNoNode, GetParam(), server->port()));
  EXPECT_EQ(client.call(1, "hello", {}).body, "hello");
  EXPECT_EQ(server->call(1, "hello", {}).body, "hello");
  for (Network* network : {&client, server.get()}) {
    EXPECT_EQ(network->meter().total().sent, ByteCounts{});
    EXPECT_EQ(network->meter().total().received, ByteCounts{});
  }
}

}  // namespace
}  // namespace prefixsort
