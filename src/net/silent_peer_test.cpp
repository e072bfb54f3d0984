#include <gtest/gtest.h>
#include <linux/filter.h>

#include "net/test_nodes.h"
#include "net/test_proxy.h"

namespace prefixsort {
namespace {

using namespace std::chrono_literals;

void drop_all_packets(int descriptor) {
  sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog program{1, &drop};
  ASSERT_EQ(setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
}

// Node 0 dials a port whose process never reads, in place of node 1. Node 2 may reach the real node 1.
class SilentPeerTest : public testing::Test {
 protected:
  NetworkOptions options(NodeId self) {
    NetworkOptions options = test_options(self, false);
    options.node_count = [] { return 3; };
    options.address_of = [this, self](NodeId node) {
      const uint16_t to_peer = self == 0 ? acceptor_.local_endpoint().port() : peer_.port();
      return fmt::format("127.0.0.1:{}", node == 1 ? to_peer : third_.port());
    };
    return options;
  }

  boost::asio::io_context io_;
  boost::asio::ip::tcp::acceptor acceptor_{io_, loopback(0)};
  Network peer_{options(1)};
  Network third_{options(2)};
  Network caller_{options(0)};
};

TEST_F(SilentPeerTest, ADialThatGetsNoAnswerGoesRound) {
  peer_.serve(echo);
  third_.serve(echo);
  drop_all_packets(acceptor_.native_handle());
  std::future<Reply> pending = start_call(caller_, 1, "request");
  ASSERT_EQ(pending.wait_for(6s), std::future_status::ready);
  const Reply reply = pending.get();
  EXPECT_EQ(reply.body, "request");
  EXPECT_TRUE(reply.relayed);
}

TEST_F(SilentPeerTest, SilenceOpensNoSecondConnectionAndFailsNoCall) {
  const std::future<Reply> pending = start_call(caller_, 1, "request");
  Socket accepted = acceptor_.accept();
  drop_all_packets(accepted.native_handle());
  EXPECT_EQ(pending.wait_for(4s), std::future_status::timeout);
  acceptor_.non_blocking(true);
  boost::system::error_code error;
  acceptor_.accept(error);
  EXPECT_EQ(error, boost::asio::error::would_block);
}

// This process's socket that is connected to the port, if there is one.
int socket_towards(uint16_t port) {
  for (int descriptor = 0; descriptor < 1024; ++descriptor) {
    Endpoint remote;
    auto size = static_cast<socklen_t>(remote.capacity());
    if (getpeername(descriptor, remote.data(), &size) == 0 && remote == loopback(port)) return descriptor;
  }
  return -1;
}

// As in a power cut, the peer's end of a connection goes, and no word of that reaches the caller.
TEST(ReturningPeer, TheFirstCallAfterAPowerCutGetsThroughOnce) {
  std::optional<Network> peer(std::in_place, test_options(1, false));
  peer->serve(echo);
  const uint16_t port = peer->port();
  Network caller(test_options(0, false, port));
  caller.call(1, "before", {});
  const int descriptor = socket_towards(port);
  Endpoint local;
  auto size = static_cast<socklen_t>(local.capacity());
  ASSERT_EQ(getsockname(descriptor, local.data(), &size), 0);
  const linger abruptly{1, 0};
  ASSERT_EQ(setsockopt(socket_towards(local.port()), SOL_SOCKET, SO_LINGER, &abruptly, sizeof abruptly), 0);
  drop_all_packets(descriptor);
  peer.reset();
  std::this_thread::sleep_for(2200ms);
  const int unused = 0;
  ASSERT_EQ(setsockopt(descriptor, SOL_SOCKET, SO_DETACH_FILTER, &unused, sizeof unused), 0);

  NetworkOptions options = test_options(1, false);
  options.listen = fmt::format("127.0.0.1:{}", port);
  peer.emplace(options).serve(echo);
  const Reply reply = start_call(caller, 1, "after", {{7, Counter::kMirror}}).get();
  EXPECT_EQ(reply.body, "after");
  EXPECT_EQ(peer->statistics().messages_sent, 1);
  EXPECT_EQ(caller.meter().of_job(7).repeated, reply.request_wire_bytes);
}

}  // namespace
}  // namespace prefixsort
