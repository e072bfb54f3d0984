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

}  // namespace
}  // namespace prefixsort
