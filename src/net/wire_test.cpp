#include <gtest/gtest.h>

#include <boost/asio/read.hpp>
#include <numeric>
#include <random>

#include "net/test_nodes.h"
#include "net/test_proxy.h"

namespace prefixsort {
namespace {

uint64_t sum(const ByteCounts& counts) { return std::accumulate(counts.begin(), counts.end(), uint64_t{0}); }

// Node 0 calls node 1 through a proxy.
struct Link {
  explicit Link(bool tls) : server(test_options(1, tls)) {
    server.serve([this](const std::shared_ptr<Incoming>& incoming) {
      ++served;
      echo(incoming);
    });
    proxy.emplace(server.port());
    caller.emplace(test_options(0, tls, proxy->port()));
  }

  void hang_up() {
    caller->disconnect(1);
    proxy->join();
  }

  std::atomic<int> served = 0;
  Network server;
  std::optional<TestProxy> proxy;
  std::optional<Network> caller;
};

// Sends raw bytes, and returns what came back before the server hung up.
std::string send_raw(uint16_t port, const std::string& bytes) {
  boost::asio::io_context io;
  Socket socket(io);
  socket.connect(loopback(port));
  boost::system::error_code error;
  boost::asio::write(socket, boost::asio::buffer(bytes), error);
  std::string answer;
  boost::asio::read(socket, boost::asio::dynamic_buffer(answer), error);
  return answer;
}

class WireTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Tls, WireTest, testing::Bool());

TEST_P(WireTest, TheMeterEqualsTheWireAndEachChargeItsCalls) {
  Link link(GetParam());
  std::mt19937_64 random(2);
  std::vector<std::pair<Charge, std::future<Reply>>> calls;
  std::array<Traffic, 3> expected{};
  for (int call = 0; call < 400; ++call) {
    const Charge charge{random() % expected.size(), static_cast<Counter>(random() % kCounters)};
    const std::string body(random() % (size_t{1} << (random() % 20)), 'x');
    calls.emplace_back(charge, start_call(*link.caller, 1, body, {charge}));
  }
  for (auto& [charge, future] : calls) {
    const Reply reply = future.get();
    expected[charge.job].sent[static_cast<size_t>(charge.counter)] += reply.request_wire_bytes;
    expected[charge.job].received[static_cast<size_t>(charge.counter)] += reply.reply_wire_bytes;
  }
  link.hang_up();
  EXPECT_EQ(sum(link.caller->meter().total().sent), link.proxy->requests.bytes);
  EXPECT_EQ(sum(link.server.meter().total().sent), link.proxy->replies.bytes);
  for (uint64_t job = 0; job < expected.size(); ++job) {
    EXPECT_EQ(link.caller->meter().of_job(job).sent, expected[job].sent);
    EXPECT_EQ(link.caller->meter().of_job(job).received, expected[job].received);
    EXPECT_EQ(link.server.meter().of_job(job).sent, expected[job].received);
    EXPECT_EQ(link.server.meter().senders(job), (Meter::Senders{{{0, 1000}, expected[job].sent}}));
  }
}

TEST_P(WireTest, BytesAreCountedBeforeThePeerSeesThem) {
  Link link(GetParam());
  for (int call = 0; call < 2000; ++call) {
    link.caller->call(1, "hello", {});
    ASSERT_EQ(sum(link.server.meter().total().sent), link.proxy->replies.bytes);
  }
}

TEST_P(WireTest, ACutFrameCountsAsFarAsItWent) {
  Link link(GetParam());
  link.caller->call(1, "hello", {});
  const uint64_t before = link.proxy->requests.bytes;
  link.proxy->requests.cut_at = before + 100'001;
  const std::string body(kMaxMessageBytes, 'x');
  EXPECT_EQ(error_of(start_call(*link.caller, 1, body, {{9, Counter::kSort}})).fault(), Fault::kUnreachable);
  link.hang_up();
  EXPECT_EQ(sum(link.server.meter().of_job(9).received), 100'001);
  EXPECT_EQ(sum(link.caller->meter().of_job(9).sent), link.proxy->requests.bytes - before);
}

TEST_P(WireTest, ABrokenFrameIsNotChargedToTheJobBeforeIt) {
  for (const auto fault : {&TestProxy::Direction::cut_at, &TestProxy::Direction::flip_at}) {
    for (const uint64_t offset : {2, 700, 70'000}) {
      Link link(GetParam());
      link.caller->call(1, "hello", {{8, Counter::kSort}});
      link.proxy->requests.*fault = link.proxy->requests.bytes + offset;
      EXPECT_TRUE(start_call(*link.caller, 1, std::string(200'000, 'x'), {{9, Counter::kSort}}).get().error);
      link.hang_up();
      EXPECT_EQ(link.server.meter().of_job(8).received, link.caller->meter().of_job(8).sent) << offset;
    }
  }
}

TEST_P(WireTest, AFlippedBitKillsTheConnection) {
  for (const auto direction : {&TestProxy::requests, &TestProxy::replies}) {
    for (const uint64_t offset : {0, 9, 20, 30, 700, 20'000}) {
      Link link(GetParam());
      ((*link.proxy).*direction).flip_at = offset;
      const Error error = error_of(start_call(*link.caller, 1, std::string(50'000, 'x')));
      EXPECT_EQ(error.fault(), Fault::kUnreachable) << offset << ": " << error.what();
      if (direction == &TestProxy::requests) EXPECT_EQ(link.served, 0);
    }
  }
}

TEST_P(WireTest, ARecordingHoldsNoSecretAndCannotBeReplayed) {
  Link link(GetParam());
  link.caller->call(1, "a private key", {});
  link.hang_up();
  const std::string& record = link.proxy->requests.record;
  EXPECT_EQ((record + link.proxy->replies.record).find(test_options(0, false).secrets()[0]),
            std::string::npos);
  EXPECT_EQ(record.find("a private key") == std::string::npos, GetParam());
  send_raw(link.server.port(), record);
  EXPECT_EQ(link.served, 1);
}

TEST_P(WireTest, AReplayedHelloCostsItsJobNothing) {
  Link link(GetParam());
  link.caller->call(1, "keys", {{7, Counter::kSort}});
  link.hang_up();
  const Traffic before = link.server.meter().total();
  send_raw(link.server.port(), link.proxy->requests.record);
  EXPECT_EQ(link.server.meter().total().sent, before.sent);
  EXPECT_EQ(link.server.meter().total().received, before.received);
}

TEST_P(WireTest, StrangersAreTurnedAway) {
  Link link(GetParam());
  EXPECT_EQ(send_raw(link.server.port(), "GET / HTTP/1.1\r\n\r\n"), "");
  std::mt19937_64 random(3);
  for (int round = 0; round < 300; ++round) {
    std::string noise(300, '\0');
    std::ranges::generate(noise, [&] { return static_cast<char>(random()); });
    EXPECT_LE(send_raw(link.server.port(), "ps\1" + noise).size(), 1);
  }
  EXPECT_EQ(link.server.meter().total().received, ByteCounts{});
  EXPECT_EQ(link.caller->call(1, "hello", {}).body, "hello");
  EXPECT_EQ(link.served, 1);
}

}  // namespace
}  // namespace prefixsort
