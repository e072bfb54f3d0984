#include "log/replica/replica.h"

#include <gtest/gtest.h>

#include "base/test_folder.h"
#include "log/line_batch.h"
#include "log/log_host.h"

namespace prefixsort {
namespace {

constexpr Fault kNoFault{};

class LogReplicaTest : public testing::Test {
 protected:
  LogReplicaTest() {
    file_.set_epoch(2);
    file_.set_serial(5);
    file_.set_start(1000);
    file_.set_end(1000);
  }

  Fault serve(const wal::Request& request) { return error_in(reply_ = replica_->serve(request)).fault(); }
  void restart() { replica_.emplace(disk_.emplace(folder_.path() / "log")); }
  Path path() const { return folder_.path() / "log" / "2-5"; }

  wal::Request next_write(const std::string& lines) {
    wal::Request request;
    request.set_epoch(2);
    *request.mutable_write()->mutable_file() = file_;
    request.mutable_write()->set_from(file_.end());
    file_.set_end(
        append_frame(*request.mutable_write()->mutable_frames(), 2, file_.end(), encode_post({1, lines})));
    return request;
  }

  Fault read(LogPosition from, wal::Read::Form form) {
    wal::Request request;
    *request.mutable_read()->mutable_file() = file_;
    request.mutable_read()->set_from(from);
    request.mutable_read()->set_form(form);
    wal::Span& span = *request.mutable_read()->add_spans();
    span.set_table(1);
    span.set_from("b");
    span.set_to("d");
    return serve(request);
  }
  Fault check() { return read(file_.start(), wal::Read::CHECK); }

  std::string lines_read() const {
    std::string lines;
    for (ByteReader batch(reply_.piece()); !batch.done(); lines += '|')
      for_each_line(take_batch_part(batch), [&](std::string_view line, bool) { lines += line; });
    return lines;
  }

  TestFolder folder_;
  std::optional<LogFolder> disk_{folder_.path() / "log"};
  std::optional<LogReplica> replica_{*disk_};
  wal::File file_;
  wal::Reply reply_;
};

TEST_F(LogReplicaTest, GivesASpansLinesAndNothingBeyondTheEnd) {
  for (const char* lines : {"a\nb\nc\n", "d\n", "c\n"}) ASSERT_EQ(serve(next_write(lines)), kNoFault);
  const LogPosition committed = file_.end();
  ASSERT_EQ(serve(next_write("b\n")), kNoFault);
  file_.set_end(committed);
  File::open_for_writing(path()).write_at(offset_in(file_, committed) + 3, "torn");
  restart();
  ASSERT_EQ(read(file_.start(), wal::Read::LINES), kNoFault);
  EXPECT_EQ(lines_read(), "bc|c|");
  EXPECT_EQ(reply_.through(), committed);
  EXPECT_EQ(check(), kNoFault);
}

TEST_F(LogReplicaTest, ContinuesNoFileThatThisProcessHasNotWrittenFromItsStart) {
  ASSERT_EQ(serve(next_write("a\n")), kNoFault);
  restart();
  EXPECT_EQ(serve(next_write("b\n")), Fault::kMissing);
}

TEST_F(LogReplicaTest, LosesNothingToAWriteThatComesAgain) {
  const wal::Request first = next_write("b\n");
  ASSERT_EQ(serve(first), kNoFault);
  ASSERT_EQ(serve(next_write("c\n")), kNoFault);
  restart();
  ASSERT_EQ(serve(first), kNoFault);
  EXPECT_EQ(check(), kNoFault);
}

TEST_F(LogReplicaTest, FindsACopyThatIsDamagedShortOrGoneAndGivesWhatPrecedesTheDamage) {
  ASSERT_EQ(serve(next_write("b\n")), kNoFault);
  const LogPosition second = file_.end();
  ASSERT_EQ(serve(next_write("c\n")), kNoFault);
  File::open_for_writing(path()).write_at(offset_in(file_, file_.end()) - 2, "x");
  EXPECT_EQ(check(), Fault::kCorrupt);
  ASSERT_EQ(read(file_.start(), wal::Read::LINES), kNoFault);
  EXPECT_EQ(lines_read(), "b|");
  EXPECT_EQ(read(second, wal::Read::LINES), Fault::kCorrupt);
  resize_file(path(), offset_in(file_, second));
  EXPECT_EQ(check(), Fault::kCorrupt);
  remove(path());
  EXPECT_EQ(check(), Fault::kMissing);
}

TEST_F(LogReplicaTest, SweepsOnlyItsOwnEarlierFilesThatAreNotKeptAndThenRefusesEarlierLeaders) {
  for (const LogFileId file : {LogFileId{1, 9}, {2, 5}, {2, 6}, {3, 1}, {4, 1}}) disk_->write(file, 0, "x");
  write_file(folder_.path() / "log" / "1-1.other", "x");
  wal::Request request;
  request.set_epoch(3);
  request.mutable_sweep()->mutable_horizon()->set_epoch(3);
  request.mutable_sweep()->mutable_horizon()->set_serial(1);
  *request.mutable_sweep()->add_kept() = file_;
  ASSERT_EQ(serve(request), kNoFault);
  std::set<std::string> left;
  for (const Path& path : std::filesystem::directory_iterator(folder_.path() / "log"))
    left.insert(path.filename());
  EXPECT_EQ(left, (std::set<std::string>{"1-1.other", "2-5", "3-1", "4-1"}));
  EXPECT_EQ(serve(next_write("a\n")), Fault::kStale);
}

}  // namespace
}  // namespace prefixsort
