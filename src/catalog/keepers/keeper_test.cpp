#include "catalog/keepers/keeper.h"

#include <gtest/gtest.h>

#include <random>

#include "catalog/boot_clock.h"

namespace prefixsort {
namespace {

class KeeperTest : public testing::Test {
 protected:
  KeeperTest() {
    std::string name = std::filesystem::temp_directory_path() / "prefixsort-keeper-XXXXXX";
    folder_ = ::mkdtemp(name.data());
    restart();
  }
  ~KeeperTest() override { remove_all(folder_); }

  void restart() { keeper_.emplace(folder_); }
  KeeperWatch& watch() { return keeper_->watch(); }
  keeper::Answer inspect() { return keeper_->serve({}); }
  keeper::Answer serve(const keeper::Request& request) { return keeper_->serve(request); }
  void scrub() { keeper_->scrub(); }
  Stamp stamp() { return to_stamp(inspect().stamp()); }

  bool fence(uint64_t epoch) {
    keeper::Request request;
    request.set_epoch(epoch);
    request.set_fence(true);
    return keeper_->serve(request).accepted();
  }

  bool install(Stamp stamp, const RecordMap& records, uint64_t page = 0, bool last = true) {
    keeper::Request request;
    request.mutable_install()->set_page(page);
    request.mutable_install()->set_last(last);
    return send(request, request.mutable_install()->mutable_entry(), stamp, records);
  }

  bool append(Stamp previous, Stamp stamp, const RecordMap& changes) {
    keeper::Request request;
    set_stamp(request.mutable_append()->mutable_previous(), previous);
    return send(request, request.mutable_append()->mutable_entry(), stamp, changes);
  }

  RecordMap records() { return RecordLog::replay(read_file(log_file()), stamp()); }
  Path log_file() const { return folder_ / "records"; }
  void overwrite_log(const std::string& bytes) const { File::create(log_file()).write_at(0, bytes); }

 private:
  bool send(keeper::Request& request, keeper::Entry* entry, Stamp stamp, const RecordMap& changes) {
    request.set_epoch(stamp.epoch);
    set_stamp(entry->mutable_stamp(), stamp);
    for (const auto& [key, value] : changes) add_change(entry, key, value);
    return keeper_->serve(request).accepted();
  }

  Path folder_;
  std::optional<Keeper> keeper_;
};

TEST_F(KeeperTest, OneOfThreeIsBelievedOnlyInTheWatchInWhichItWasVerified) {
  const std::vector<NodeId> keepers = {0, 1, 2};
  ASSERT_TRUE(install({1, 1}, {{kConfigKey, majority_config(keepers).SerializeAsString()}}));
  const auto verify = [&](uint64_t incarnation) {
    keeper::Request request;
    request.set_epoch(1);
    request.set_verify(incarnation);
    return serve(request).verified();
  };
  const uint64_t unwatched = inspect().incarnation();
  EXPECT_FALSE(verify(unwatched));
  watch().note_answer(1, inspect(), boot_ms(), boot_ms());
  EXPECT_FALSE(verify(unwatched));
  EXPECT_TRUE(verify(inspect().incarnation()));
  const int64_t later_ms = boot_ms() + KeeperWatch::kLeaseMs;
  watch().note_answer(1, inspect(), later_ms, later_ms);
  EXPECT_FALSE(inspect().verified());
}

TEST_F(KeeperTest, GrantsAnEpochOnceAndThenRefusesEarlierLeaders) {
  ASSERT_TRUE(install({1, 1}, {{"a", "1"}}));
  EXPECT_TRUE(fence(2));
  restart();
  EXPECT_FALSE(fence(2));
  EXPECT_FALSE(append({1, 1}, {1, 2}, {{"a", "late"}}));
  EXPECT_FALSE(install({1, 9}, {{"a", "late"}}));
  EXPECT_TRUE(append({1, 1}, {2, 2}, {}));
  EXPECT_EQ(records(), (RecordMap{{"a", "1"}}));
}

TEST_F(KeeperTest, TakesWritesOnlyInOrderAndCataloguesOnlyWhole) {
  EXPECT_FALSE(append({}, {1, 1}, {{"a", "1"}}));
  ASSERT_TRUE(install({1, 1}, {{"a", "1"}}, 0, false));
  EXPECT_EQ(inspect().standing(), keeper::EMPTY);
  EXPECT_FALSE(install({1, 1}, {{"c", "3"}}, 2));
  ASSERT_TRUE(install({1, 1}, {{"b", "2"}}, 1));
  EXPECT_FALSE(append({1, 2}, {1, 3}, {{"a", "gap"}}));
  EXPECT_TRUE(append({1, 1}, {1, 2}, {{"a", ""}}));
  EXPECT_FALSE(install({1, 1}, {{"a", "delayed"}}));
  EXPECT_EQ(records(), (RecordMap{{"b", "2"}}));
}

TEST_F(KeeperTest, AnAppendCutShortAnywhereLosesOnlyItself) {
  ASSERT_TRUE(install({1, 1}, {{"a", "1"}}));
  const size_t synced_bytes = file_size(log_file());
  ASSERT_TRUE(append({1, 1}, {1, 2}, {{"b", "2"}}));
  const std::string whole = read_file(log_file());
  for (size_t size = synced_bytes; size < whole.size(); ++size) {
    overwrite_log(whole.substr(0, size));
    restart();
    EXPECT_EQ(inspect().standing(), keeper::SOUND) << size;
    EXPECT_TRUE(append({1, 1}, {1, 2}, {{"c", "3"}})) << size;
    EXPECT_EQ(records(), (RecordMap{{"a", "1"}, {"c", "3"}})) << size;
  }
}

TEST_F(KeeperTest, AnAppendWithAnUnwrittenSectorLosesOnlyItself) {
  ASSERT_TRUE(install({1, 1}, {{"a", "1"}}));
  ASSERT_TRUE(append({1, 1}, {1, 2}, {{"b", std::string(2000, 'b')}}));
  overwrite_log(read_file(log_file()).replace(512, 512, 512, '\0'));
  restart();
  EXPECT_EQ(inspect().standing(), keeper::SOUND);
  EXPECT_EQ(records(), (RecordMap{{"a", "1"}}));
}

TEST_F(KeeperTest, AFlippedBitAnywhereMakesItDoubtful) {
  ASSERT_TRUE(install({1, 1}, {{"a", "1"}}));
  ASSERT_TRUE(append({1, 1}, {1, 2}, {{"b", "2"}}));
  const std::string whole = read_file(log_file());
  for (size_t at = 0; at < whole.size(); ++at) {
    std::string damaged = whole;
    damaged[at] ^= 4;
    overwrite_log(damaged);
    restart();
    EXPECT_EQ(inspect().standing(), keeper::DOUBTFUL) << at;
    EXPECT_FALSE(append(stamp(), {1, 3}, {}));
  }
  ASSERT_TRUE(install({1, 3}, {{"a", "1"}}));
  EXPECT_EQ(inspect().standing(), keeper::SOUND);
}

TEST_F(KeeperTest, TheScrubFindsAFlippedBitOrAMissingFile) {
  for (const Path& path : {log_file(), log_file().replace_filename("promise")}) {
    ASSERT_TRUE(install({1, 1}, {{"a", "1"}}));
    for (size_t at = 0, size = file_size(path); at <= size; ++at) {
      scrub();
      ASSERT_EQ(inspect().standing(), keeper::SOUND);
      std::string damaged = read_file(path);
      if (at == size) {
        remove(path);
      } else {
        damaged[at] ^= 4;
        File::create(path).write_at(0, damaged);
      }
      scrub();
      EXPECT_EQ(inspect().standing(), keeper::DOUBTFUL) << path << at;
      ASSERT_TRUE(install({1, 1}, {{"a", "1"}}));
    }
  }
}

TEST_F(KeeperTest, TheLogStaysSmallAndMatchesAModel) {
  std::mt19937 random(1);
  RecordMap model;
  ASSERT_TRUE(install({1, 1}, {}));
  for (uint64_t sequence = 2; sequence < 300; ++sequence) {
    const std::string key = std::to_string(random() % 8);
    const std::string value(random() % 4 * 50'000, static_cast<char>(sequence));
    ASSERT_TRUE(append({1, sequence - 1}, {1, sequence}, {{key, value}}));
    model[key] = value;
    std::erase_if(model, [](const auto& record) { return record.second.empty(); });
    if (sequence % 70 == 0) restart();
    ASSERT_TRUE(records() == model);
    ASSERT_LT(file_size(log_file()), 7 << 20);
  }
}

TEST_F(KeeperTest, IsVerifiedOnlyUntilItRestarts) {
  ASSERT_TRUE(install({1, 1}, {{kConfigKey, "config"}}));
  keeper::Request verify;
  verify.set_epoch(1);
  verify.set_verify(inspect().incarnation());
  EXPECT_FALSE(inspect().verified());
  EXPECT_TRUE(serve(verify).verified());
  restart();
  EXPECT_FALSE(serve(verify).verified());
  EXPECT_EQ(inspect().config(), "config");
}

}  // namespace
}  // namespace prefixsort
