#include "node/command_log.h"

#include <gtest/gtest.h>

namespace prefixsort {
namespace {

constexpr Peer kSelf{1, 77};

struct Heard final : Incoming {
  void answer(std::string text) override { reply = std::move(text); }
  void refuse(const Error& error) override { reply = error.what(); }
  std::string reply;
};

pb::Request command(uint64_t serial, std::optional<uint64_t> repeated_for = std::nullopt) {
  pb::Request request;
  request.set_epoch(3);
  request.set_serial(serial);
  if (repeated_for) request.set_repeated_for(*repeated_for);
  return request;
}

TEST(CommandLog, ARepeatGetsTheAnswerOfTheFirst) {
  CommandLog orders(kSelf);
  const auto running = orders.admit(command(1), std::make_shared<Heard>());
  ASSERT_TRUE(running);
  const auto early = std::make_shared<Heard>();
  EXPECT_FALSE(orders.admit(command(1, kSelf.incarnation), early));
  running->answer("done");
  EXPECT_EQ(early->reply, "done");
  const auto late = std::make_shared<Heard>();
  EXPECT_FALSE(orders.admit(command(1, kSelf.incarnation), late));
  EXPECT_EQ(late->reply, "done");
}

TEST(CommandLog, ARepeatThatOvertakesTheFirstKeepsTheAnswer) {
  CommandLog orders(kSelf);
  const auto repeat = std::make_shared<Heard>();
  const auto running = orders.admit(command(1, kSelf.incarnation), repeat);
  ASSERT_TRUE(running);
  EXPECT_FALSE(orders.admit(command(1), std::make_shared<Heard>()));
  running->answer("done");
  EXPECT_EQ(repeat->reply, "done");
}

TEST(CommandLog, ARepeatThatMayHaveBeenCarriedOutIsRefused) {
  CommandLog orders(kSelf);
  EXPECT_THROW(orders.admit(command(1, kSelf.incarnation + 1), std::make_shared<Heard>()), Error);
  for (uint64_t serial = 2; serial < 1000; ++serial)
    orders.admit(command(serial), std::make_shared<Heard>())->answer({});
  EXPECT_THROW(orders.admit(command(2, kSelf.incarnation), std::make_shared<Heard>()), Error);
}

}  // namespace
}  // namespace prefixsort
