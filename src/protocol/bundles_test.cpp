#include "protocol/bundles.h"

#include <gtest/gtest.h>

namespace prefixsort {
namespace {

class BundlesTest : public testing::Test {
 protected:
  using Positions = std::vector<uint32_t>;

  void call(int commands) {
    pb::Request request;
    request.set_serial(++serial_);
    if (commands == 0) request.mutable_bundle()->set_continues(1);
    for (int at = 0; at < commands; ++at) request.mutable_bundle()->add_requests();
    bundles_.take(
        request, [this](Reply reply) { replies_.push_back(std::move(reply)); },
        [this](const pb::Request&, Bundles::Respond end) { ends_.push_back(std::move(end)); });
  }
  Positions answered(size_t reply) const {
    Positions positions;
    const auto all = parse<pb::BundleAnswers>(replies_.at(reply).body);
    for (const auto& answer : all.answers()) positions.push_back(answer.position());
    return positions;
  }

  Bundles bundles_;
  uint64_t serial_ = 0;
  std::vector<Bundles::Respond> ends_;
  std::vector<Reply> replies_;
};

TEST_F(BundlesTest, CommandsThatKeepEndingShareOneReply) {
  call(3);
  for (int64_t at = 0; at < 3; ++at) {
    ends_[at]({.error = Error(Fault::kDisk, "full")});
    for (const int64_t now_ms : {100 * at, (100 * at) + 99}) bundles_.reply_if_stalled(now_ms, 100);
  }
  ASSERT_EQ(replies_.size(), 1U);
  EXPECT_EQ(answered(0), (Positions{0, 1, 2}));
  EXPECT_EQ(parse<pb::BundleAnswers>(replies_[0].body).answers(1).body(), "full");
}

TEST_F(BundlesTest, AStuckCommandKeepsNoOtherAnswerBack) {
  call(3);
  for (const int64_t now_ms : {0, 500}) bundles_.reply_if_stalled(now_ms, 100);
  EXPECT_TRUE(replies_.empty());
  ends_[2]({.body = "outcome"});
  for (const int64_t now_ms : {600, 700}) bundles_.reply_if_stalled(now_ms, 100);
  EXPECT_EQ(answered(0), Positions{2});
  ends_[1]({});
  ends_[0]({});
  call(0);
  EXPECT_EQ(answered(1), (Positions{1, 0}));
  EXPECT_THROW(call(0), Error);
}

TEST_F(BundlesTest, ADroppedBundleIsAnsweredOnce) {
  call(1);
  bundles_.drop_all({.error = Error(Fault::kCancelled, "dropped")});
  ends_[0]({});
  ASSERT_EQ(replies_.size(), 1U);
  EXPECT_TRUE(replies_[0].error);
}

}  // namespace
}  // namespace prefixsort
