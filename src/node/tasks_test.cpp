#include "node/tasks.h"

#include <gtest/gtest.h>

namespace prefixsort {
namespace {

constexpr uint64_t kJob = 7;

class TasksTest : public testing::Test {
 protected:
  // A leader's call, whose reply goes to `replies_`.
  Tasks::Call call() {
    return make_incoming({}, {kJob}, {}, [this](const Reply& reply) {
      replies_.push_back(reply.error ? "dropped" : parse<pb::RangeOutcome>(reply.body).error());
    });
  }
  std::shared_ptr<Task> add_attempt(uint64_t id) {
    pb::RunRange command;
    command.set_attempt(id);
    return tasks_.add_attempt(command, call());
  }
  void finish(Task& task) {
    pb::RangeOutcome outcome;
    outcome.set_error("ended");
    tasks_.finish_attempt(task, outcome);
  }
  int running() {
    pb::AuditReply reply;
    tasks_.list_attempts(kJob, reply);
    return reply.running_size();
  }

  std::vector<std::string> replies_;
  Tasks tasks_;
};

TEST_F(TasksTest, AnAttemptWaitsForTheNextLeaderAndOtherWorkStops) {
  const auto attempt = add_attempt(1);
  const auto sort = tasks_.add(kJob, 2);
  tasks_.cancel_all(std::array{kJob});
  EXPECT_THROW(sort->check(), Error);
  EXPECT_NO_THROW(attempt->check());
  tasks_.resume_awaited(kJob);
  EXPECT_TRUE(attempt->suspended());
  EXPECT_EQ(running(), 1);

  tasks_.await(1, call());
  EXPECT_FALSE(attempt->suspended());
  finish(*attempt);
  EXPECT_EQ(running(), 0);
  tasks_.await(1, call());
  EXPECT_EQ(replies_, (std::vector<std::string>{"dropped", "ended", "ended"}));
}

TEST_F(TasksTest, NothingIsKeptOfAJobThatHasEnded) {
  finish(*add_attempt(1));
  const auto late = add_attempt(2);
  tasks_.end_job(kJob);
  EXPECT_THROW(late->check(), Error);
  finish(*late);
  for (const uint64_t id : {1, 2}) EXPECT_THROW(tasks_.await(id, call()), Error);
}

TEST_F(TasksTest, AnAttemptOfAJobThatTheNextLeaderLacksStops) {
  const auto attempt = add_attempt(1);
  tasks_.cancel_all({});
  EXPECT_THROW(attempt->check(), Error);
}

}  // namespace
}  // namespace prefixsort
