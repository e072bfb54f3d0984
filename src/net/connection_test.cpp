#include "net/connection.h"

#include <gtest/gtest.h>

#include "base/clock.h"
#include "net/accepted_connection.h"
#include "net/test_nodes.h"
#include "net/test_proxy.h"

namespace prefixsort {
namespace {

// One accepted connection, driven by hand so that the test sets the time.
class ConnectionTest : public testing::Test {
 protected:
  ConnectionTest() {
    boost::asio::ip::tcp::acceptor acceptor(*context.io, loopback(0));
    remote.connect(acceptor.local_endpoint());
    tune_connection(remote);  // or Nagle's rule holds a lone byte back
    Socket socket = acceptor.accept();
    socket.non_blocking(true);
    serve_connection(context, std::move(socket));
    connection = *context.connections.begin();
    context.io->poll();
  }

  void exchange(const std::string& bytes) {
    boost::asio::write(remote, boost::asio::buffer(bytes));
    context.io->run_one();
    context.io->poll();
  }

  void shake_hands() {
    Handshake handshake(context.options, 1, {});
    std::string output;
    std::string_view input;
    handshake.advance(input, output);
    exchange(std::exchange(output, {}));
    std::string welcome(100, '\0');
    welcome.resize(remote.read_some(boost::asio::buffer(welcome)));
    input = welcome;
    ASSERT_TRUE(handshake.advance(input, output));
    exchange(output);
  }

  bool survives(int64_t silence_ms) {
    connection->watch(steady_ms() + silence_ms);
    return !connection->closed();
  }

  NetworkContext context{test_options(1, false)};
  Socket remote{*context.io};
  std::shared_ptr<Connection> connection;
};

TEST_F(ConnectionTest, ASilentStrangerHasADeadline) {
  EXPECT_TRUE(survives(kSilenceLimitMs / 2));
  EXPECT_FALSE(survives(kSilenceLimitMs + 1));
}

TEST_F(ConnectionTest, APeerMayIdleBetweenFramesButNotInsideOne) {
  shake_hands();
  EXPECT_TRUE(survives(int64_t{100} * kSilenceLimitMs));
  exchange("\5");
  EXPECT_TRUE(survives(kSilenceLimitMs / 2));
  EXPECT_FALSE(survives(kSilenceLimitMs + 1));
}

}  // namespace
}  // namespace prefixsort
