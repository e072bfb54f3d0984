#include "leader/jobs/job_history.h"

#include "leader/test_records.h"

namespace prefixsort {
namespace {

constexpr uint64_t kMemoryBytes = 1 << 20;

class JobHistoryTest : public RecordsTest {
 protected:
  // Each builds on the one before.
  void commit_jobs(uint64_t count, bool with_ids = false) {
    for (; count > 0; --count) {
      pb::JobRecord record;
      record.set_base_job(last_job_);
      record.set_id(++last_job_);
      record.set_sequence(last_job_);
      record.set_state(pb::JOB_COMMITTED);
      record.set_ended_unix_ms(static_cast<int64_t>(last_job_));
      record.set_submitted_unix_ms(record.ended_unix_ms());
      record.mutable_spec()->set_request_id(with_ids ? std::to_string(last_job_) : "");
      records_.write(Records::Change().put_job(record), {});
      advance();
    }
  }
  void advance() {
    history_.advance(world_, [] { return std::set<uint64_t>{2}; });
  }
  void add_file(uint64_t job) {
    pb::FileInfo info;
    *info.mutable_name() = file_name(job, pb::KIND_CHUNK, 1);
    files_.add(0, info);
  }

  World world_{.nodes = {{.up = true}, {.up = true}}};
  FileIndex files_;
  JobHistory history_{records_, files_, kMemoryBytes};
  uint64_t last_job_ = 0;
};

TEST_F(JobHistoryTest, MemoryStaysBoundedAndWhatIsNeededStays) {
  add_file(5);
  records_.write(Records::Change().put("chunks", 3, pb::Dataset()), {});
  commit_jobs(20'000);
  EXPECT_LT(records_.memory_bytes(), kMemoryBytes / 4);
  for (const uint64_t job : {2, 3, 5, 19'900}) EXPECT_TRUE(records_.jobs().contains(job)) << job;
  uint64_t job = last_job_;
  while (job > 5) job = records_.job(job).base_job();
  EXPECT_EQ(job, 5U);
}

TEST_F(JobHistoryTest, HoweverMuchMemoryThereIsTheRecordsFitOneMessage) {
  JobHistory history(records_, files_, uint64_t{16} << 30);
  pb::JobRecord record;
  record.set_state(pb::JOB_COMMITTED);
  record.mutable_spec()->set_input(std::string(64 << 10, 'x'));
  for (uint64_t job = 1; job <= 1200; ++job) {
    record.set_id(job);
    records_.write(Records::Change().put_job(record), {});
    history.advance(world_, [] { return std::set<uint64_t>(); });
  }
  EXPECT_LT(records_.jobs().size() * record.ByteSizeLong(), kMaxMessageBytes * 2 / 3);
}

TEST_F(JobHistoryTest, ARequestIdStaysTakenForGoodAtNineBytes) {
  commit_jobs(20'000, true);
  EXPECT_LT(records_.memory_bytes(), (kMemoryBytes * 3 / 16) + (9 * 20'000) + (32 << 10));
  pb::JobSpec spec;
  for (uint64_t id = 1; id < 19'000; id += 97) {
    spec.set_request_id(std::to_string(id));
    EXPECT_THROW(history_.find_request(spec, {}), Error) << id;
  }
  spec.set_request_id("new");
  EXPECT_EQ(history_.find_request(spec, {}), 0U);
}

TEST_F(JobHistoryTest, FilesThatComeBackFindTheirJobEndedUnlessItIsUnheardOf) {
  commit_jobs(1000);
  ASSERT_FALSE(records_.jobs().contains(7));
  add_file(7);
  add_file(5000);
  advance();
  EXPECT_GT(records_.job(7).state(), pb::JOB_RUNNING);
  EXPECT_THROW(history_.check_known(7), Error) << "its verdict is made up";
  history_.check_known(1000);
  EXPECT_FALSE(records_.jobs().contains(5000));
}

TEST_F(JobHistoryTest, SoTheyDoHoweverLongTheirNodeWasAway) {
  for (NodeView& node : world_.nodes) {
    commit_jobs(1000);
    node.up = false;
    commit_jobs(9000);
  }
  for (const uint64_t job : {999, 5000, 10'999}) add_file(job);
  advance();
  EXPECT_TRUE(records_.jobs().contains(999));
  EXPECT_TRUE(records_.jobs().contains(10'999));
  EXPECT_FALSE(records_.jobs().contains(5000)) << "no node can have its files";
}

}  // namespace
}  // namespace prefixsort
