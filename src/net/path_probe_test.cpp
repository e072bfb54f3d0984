#include <gtest/gtest.h>
#include <linux/filter.h>

#include "base/clock.h"
#include "net/test_nodes.h"
#include "net/test_proxy.h"

namespace prefixsort {
namespace {

// A port whose process never reads.
class DeadPathTest : public testing::Test {
 protected:
  DeadPathTest() : caller_(options()) {}

  NetworkOptions options() const {
    NetworkOptions options = test_options(0, false, acceptor_.local_endpoint().port());
    options.dead_path_ms = 600;
    return options;
  }

  static void drop_all_packets(int descriptor) {
    sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
    const sock_fprog program{1, &drop};
    ASSERT_EQ(setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
  }

  static void expect_given_up_soon(std::future<Reply> reply) {
    ASSERT_EQ(reply.wait_for(std::chrono::seconds(6)), std::future_status::ready);
    const Error error = error_of(std::move(reply));
    EXPECT_EQ(error.fault(), Fault::kUnreachable);
    EXPECT_NE(std::string(error.what()).find("nothing gets through"), std::string::npos) << error.what();
  }

  boost::asio::io_context io_;
  boost::asio::ip::tcp::acceptor acceptor_{io_, loopback(0)};
  Network caller_;
};

TEST_F(DeadPathTest, APeerThatCannotBeDialledIsGivenUp) {
  drop_all_packets(acceptor_.native_handle());
  expect_given_up_soon(start_call(caller_, 1, "request"));
}

TEST_F(DeadPathTest, ASilentConnectionIsGivenUpOnlyWhenNewOnesFailToo) {
  std::future<Reply> reply = start_call(caller_, 1, "request");
  Socket accepted = acceptor_.accept();
  drop_all_packets(accepted.native_handle());
  EXPECT_EQ(reply.wait_for(std::chrono::seconds(3)), std::future_status::timeout);
  drop_all_packets(acceptor_.native_handle());
  expect_given_up_soon(std::move(reply));
}

}  // namespace
}  // namespace prefixsort
