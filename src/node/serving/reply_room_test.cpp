#include "node/serving/reply_room.h"

#include <gtest/gtest.h>

#include <future>

namespace prefixsort {
namespace {

class ReplyRoomTest : public testing::Test {
 protected:
  // The reply is on its way for as long as the result is kept.
  std::future<Reply> ask(size_t reply_bytes) {
    const auto promise = std::make_shared<std::promise<Reply>>();
    std::future<Reply> future = promise->get_future();
    const auto respond = [promise](Reply reply) { std::exchange(*promise, {}).set_value(std::move(reply)); };
    room_.serve(make_incoming({}, {}, connection_, respond), true,
                [=](const ReplyRoom::Call& call) { call->answer(std::string(reply_bytes, 'x')); });
    return future;
  }
  static bool is_ready(const std::future<Reply>& reply) {
    return reply.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  }

  std::shared_ptr<int> connection_ = std::make_shared<int>();
  ReplyRoom room_{2 << 20};
};

TEST_F(ReplyRoomTest, ALongReplyWaitsForASlowReaderAndShorterOnesDoNot) {
  Reply slow = ask(3 << 20).get();
  std::future<Reply> waiting = ask(1 << 20);
  EXPECT_FALSE(is_ready(waiting));
  EXPECT_TRUE(is_ready(ask(100)));
  EXPECT_TRUE(is_ready(ask(room_.page_bytes() + (64 << 10))));
  slow = {};
  EXPECT_EQ(waiting.get().body.size(), 1 << 20);
}

}  // namespace
}  // namespace prefixsort
