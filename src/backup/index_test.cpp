#include "backup/index.h"

#include <gtest/gtest.h>

#include <fstream>

#include "backup/chain.h"
#include "base/test_folder.h"

namespace prefixsort {
namespace {

using Counts = std::map<std::string, uint64_t>;

// A place with backups of one span.
class Backups : public testing::Test {
 protected:
  void SetUp() override { place_.make_folders(); }

  void add(const Counts& stored) {
    const Path draft = folder_.new_path();
    KeyFileWriter out(File::create(draft), {}, KeyModel::none());
    for (std::string_view last; const auto& [key, count] : stored)
      out.add({key, static_cast<uint32_t>(common_prefix(std::exchange(last, key), std::string_view(key))),
               count});
    out.finish();
    add_piece(place_, newest().number() + 1, KeyFile(File::open(draft)), span_);
  }

  pb::BackupStep::Publish next(uint64_t id) const {
    pb::BackupStep::Publish step;
    pb::Backup& backup = *step.mutable_index()->add_backups();
    backup.set_number(newest().number() + 1);
    backup.set_id(id);
    *step.mutable_spans()->add_spans() = span_;
    return step;
  }

  void back_up(const Counts& stored) {
    add(stored);
    publish_backup(place_, next(1));
  }

  Counts restore() const {
    const pb::BackupSpan span = read_backup(place_, newest()).spans().spans(0);
    Chain chain(place_, span);
    KeyFileCursor first(*chain.fetch());
    Counts counts;
    for (Chain::Cursor<KeyFileCursor> keys(chain, first); keys.next();)
      if (keys.entry().count > 0) counts[std::string(keys.entry().key)] = keys.entry().count;
    return counts;
  }

  pb::Backup newest() const { return newest_backup(read_backup_index(place_).index()); }
  Path top() const { return place_.path() + BackupPlace::name_of(span_.top()); }

  TestFolder folder_;
  BackupPlace place_{folder_.path() / "place", {Roots({folder_.path()}), folder_.path()}};
  pb::BackupSpan span_;
};

TEST_F(Backups, AChainAddsUpItsChangesThoughTheirBackupsAreDropped) {
  back_up({{"", 1}, {"a", 2}, {"ab", 1}});
  back_up({{"a", count_of_change(-2)}, {"b", count_of_change(3)}});
  back_up({{"", count_of_change(-1)}, {"a", count_of_change(1)}, {"b", count_of_change(-1)}});
  EXPECT_EQ(restore(), (Counts{{"a", 1}, {"ab", 1}, {"b", 2}}));
  back_up({{"ab", count_of_change(-2)}});
  EXPECT_THROW(restore(), Error);
}

TEST_F(Backups, OfTwoRivalsTheFirstWinsAndTheOthersPieceGoes) {
  back_up({{"a", 1}});
  const pb::BackupSpan before = span_;
  add({{"loser", 1}});
  const Path lost = top();
  const pb::BackupStep::Publish late = next(2);
  span_ = before;
  back_up({{"winner", 1}});
  EXPECT_EQ(newest_backup(publish_backup(place_, late).index()).id(), 1);
  EXPECT_FALSE(std::filesystem::exists(lost));
  EXPECT_EQ(restore(), (Counts{{"a", 1}, {"winner", 1}}));
}

TEST_F(Backups, AnUntouchedChainIsInDoubtOnceARound) {
  add({{"a", 1}});
  int doubts = 0;
  for (uint64_t night = 0; night < 2 * kBackupsPerRound; ++night) {
    publish_backup(place_, next(1));
    doubts += survey_backup(place_, newest()).doubted_chains_size();
  }
  EXPECT_EQ(doubts, 2);
}

TEST_F(Backups, NoneIsPublishedWithoutItsPieceAndTheLastStays) {
  back_up({{"a", 1}});
  span_.Clear();
  add({{"b", 1}});
  std::filesystem::remove(top());
  EXPECT_THROW(publish_backup(place_, next(2)), Error);
  EXPECT_EQ(restore(), (Counts{{"a", 1}}));
}

TEST_F(Backups, NoneIsPublishedWhoseSpansLackKeys) {
  add({{"a", 1}});
  pb::BackupStep::Publish step = next(1);
  step.mutable_index()->mutable_backups(0)->mutable_totals()->set_keys(2);
  EXPECT_THROW(publish_backup(place_, step), Error);
  EXPECT_EQ(newest().number(), 0);
}

TEST_F(Backups, ThePiecesOfEarlierTriesStayBelowTheLast) {
  add({{"a", 1}});
  add({{"b", 1}});
  back_up({{"c", 1}});
  EXPECT_EQ(restore(), (Counts{{"a", 1}, {"b", 1}, {"c", 1}}));
}

TEST_F(Backups, ClearingSparesAnOperatorsCopies) {
  back_up({{"a", 1}});
  const std::string piece = top();
  const std::vector<std::string> copies = {piece + ".bad", place_.path() + "index-1.bak",
                                           place_.path() + "index-1.20270109120000"};
  for (const std::string& path : copies) std::ofstream(path) << "mine";
  span_.Clear();
  back_up({{"b", 1}});
  EXPECT_FALSE(std::filesystem::exists(piece));
  for (const std::string& path : copies) EXPECT_TRUE(std::filesystem::exists(path)) << path;
}

TEST_F(Backups, AStrayPieceHidesNoMissingOne) {
  back_up({{"a", 1}});
  const Path first = top();
  back_up({{"b", 1}});
  pb::BackupFile stray = span_.top();
  stray.set_checksum(0);
  std::ofstream(place_.path() + BackupPlace::name_of(stray)) << std::string(span_.stored_bytes(), 'x');
  std::filesystem::remove(first);
  EXPECT_EQ(survey_backup(place_, newest()).doubted_chains_size(), 1);
}

}  // namespace
}  // namespace prefixsort
