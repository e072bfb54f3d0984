#include <gtest/gtest.h>

#include <thread>

#include "format/key_file_layout.h"
#include "node/store/test_store.h"

namespace prefixsort {
namespace {

using Files = std::set<std::string>;

// A second flip undoes the first.
void flip_bit(const Path& path, uint64_t offset) {
  const File file = File::open_for_writing(path);
  file.write_at(offset, std::string(1, static_cast<char>(file.read_at(offset, 1)[0] ^ 2)));
}

class StoreDamageTest : public testing::Test {
 protected:
  StoreDamageTest() {
    store_.add_whole(1);
    store_.add_delta(2);
    store_.add_delta(3);
  }
  static pb::FileName name_of(uint64_t version) { return VersionedStore::name_of(version); }
  Path path_of(uint64_t version, const char* file = "segment-51-0") const {
    return store_.folder() / "data" / job_name(version) / file;
  }
  size_t set_aside() const { return store_.listed(pb::KIND_DAMAGED).size(); }

  VersionedStore store_;
};

TEST_F(StoreDamageTest, AReaderKeepsItsLayersThroughFlatteningAndRemoval) {
  const Segment segment = store_->open_segment(name_of(3));
  store_.remove(name_of(1));
  store_.flatten(2);
  store_.remove(name_of(2));
  store_.remove(name_of(3));
  EXPECT_EQ(store_.on_disk(), Files());
  size_t keys = 0;
  for (SegmentCursor cursor(segment); cursor.next();) ++keys;
  EXPECT_EQ(keys, 3U);
}

TEST_F(StoreDamageTest, AnErrorFromElsewhereIsNotHeldAgainstAFile) {
  for (const Fault fault : {Fault::kCorrupt, Fault::kMissing, Fault::kDisk})
    EXPECT_THROW(store_->check_on_failure(name_of(3), [&] { fail(fault, "another file"); }), Error);
  EXPECT_EQ(set_aside(), 0U);
  EXPECT_TRUE(store_.reads_right(3));
}

TEST_F(StoreDamageTest, DamageSetsAsideTheDeltasAboveAndKeepsTheLayersBelow) {
  flip_bit(path_of(2), 10);
  EXPECT_THROW(store_.reads_right(3), Error);
  EXPECT_TRUE(store_.reads_right(1));
  EXPECT_EQ(set_aside(), 2U);
  // The leader drops the first two versions, with all that is in their folders.
  for (const pb::FileName& name : store_->names()) {
    if (name.job() < 3) store_.remove(name);
  }
  store_.restart();
  EXPECT_EQ(store_.on_disk(), (Files{"1/layer-51-0", "2/damaged-layer-51-0", "3/segment-51-0"}));
  EXPECT_THROW(store_.reads_right(3), Error);
  store_.add_whole(3);
  EXPECT_EQ(store_.on_disk(), Files{"3/segment-51-0"});
  EXPECT_TRUE(store_.reads_right(3));
}

TEST_F(StoreDamageTest, ANewCopyOfADamagedParentBringsItsDeltasBack) {
  flip_bit(path_of(1), 10);
  EXPECT_THROW(store_->check(name_of(3)), Error);
  EXPECT_EQ(set_aside(), 3U);
  EXPECT_THROW(store_.add_delta(4), Error);
  store_.add_whole(1);
  EXPECT_EQ(store_.on_disk(), (Files{"1/segment-51-0", "2/segment-51-0", "3/segment-51-0"}));
  EXPECT_TRUE(store_.reads_right(3));
}

TEST_F(StoreDamageTest, OneCheckFindsEveryDamagedLayer) {
  for (const uint64_t version : {1, 3}) flip_bit(path_of(version), 10);
  EXPECT_THROW(store_->check(name_of(3)), Error);
  EXPECT_EQ(store_.on_disk(), (Files{"1/damaged-segment-51-0", "2/segment-51-0", "3/damaged-segment-51-0"}));
}

TEST_F(StoreDamageTest, AFileThatPassesItsChecksIsTakenBack) {
  flip_bit(path_of(1), 10);
  store_->scrub(name_of(1));
  store_.restart();
  const std::vector<pb::FileName> names = store_.listed(pb::KIND_DAMAGED);
  ASSERT_EQ(names.size(), 3U);
  store_->scrub(names.front());
  EXPECT_EQ(set_aside(), 3U);
  flip_bit(path_of(1, "damaged-segment-51-0"), 10);
  store_->scrub(names.front());
  // An order to delete that was on its way no longer applies.
  for (const pb::FileName& name : names) store_.remove(name);
  store_.restart();
  EXPECT_TRUE(store_.reads_right(3));
}

TEST_F(StoreDamageTest, AFileThatWasAwayForAWhileIsTakenBack) {
  rename(path_of(2), store_.folder() / "away");
  EXPECT_THROW(store_.reads_right(3), Error);
  EXPECT_EQ(set_aside(), 2U);
  rename(store_.folder() / "away", path_of(2));
  store_->scrub(store_.listed(pb::KIND_DAMAGED).front());
  EXPECT_TRUE(store_.reads_right(3));
}

TEST_F(StoreDamageTest, ADeltaThatCannotNameItsParentKeepsEveryLayer) {
  store_.remove(name_of(1));
  const uint64_t last_byte = file_size(path_of(3)) - 1;
  flip_bit(path_of(3), last_byte);
  store_.restart();
  store_.remove(name_of(2));
  flip_bit(path_of(3, "damaged-segment-51-0"), last_byte);
  store_->scrub(store_.listed(pb::KIND_DAMAGED).at(0));
  EXPECT_TRUE(store_.reads_right(3));

  flip_bit(path_of(3), last_byte);
  store_.restart();
  store_.remove(store_.listed(pb::KIND_DAMAGED).at(0));
  EXPECT_EQ(store_.on_disk(), Files());
}

TEST_F(StoreDamageTest, ACrashMayLeaveAFileBesideItsReplacement) {
  copy_file(path_of(1), path_of(1, "damaged-segment-51-0"));
  copy_file(path_of(2), path_of(2, "layer-51-0"));
  store_.restart();
  for (const pb::FileName& name : store_.listed(pb::KIND_DAMAGED)) store_.remove(name);
  EXPECT_EQ(store_.on_disk(), (Files{"1/segment-51-0", "2/segment-51-0", "3/segment-51-0"}));
  EXPECT_TRUE(store_.reads_right(3));
}

TEST_F(StoreDamageTest, ANewerFormatStopsTheStartButAFlippedVersionIsDamage) {
  using key_file_layout::Footer;
  store_.remove(name_of(2));
  const Files before = store_.on_disk();
  const std::string stored = read_file(path_of(3));
  const size_t footer_offset = stored.size() - sizeof(Footer);
  ByteReader reader(std::string_view(stored).substr(footer_offset));
  auto footer = take_record<Footer>(reader);
  footer.version = 100;
  constexpr size_t kDirectoryBytes = 16;  // a page of blocks, and one of metadata
  footer.checksum = checksum_of(footer, stored.substr(footer_offset - kDirectoryBytes, kDirectoryBytes));
  File::open_for_writing(path_of(3)).write_at(footer_offset, bytes_of(footer));
  EXPECT_THROW(store_.restart(), Error);
  EXPECT_EQ(store_.on_disk(), before);

  write_file(path_of(3), stored);
  flip_bit(path_of(3), footer_offset + offsetof(Footer, version) + 1);
  store_.restart();
  EXPECT_EQ(set_aside(), 1U);
}

TEST_F(StoreDamageTest, NothingIsSetAsideWhileAllWorkRunsAtOnce) {
  constexpr uint64_t kVersions = 300;
  std::atomic<uint64_t> oldest = 1;
  std::atomic<uint64_t> newest = 3;
  // A version that is missing must have been dropped.
  const auto repeat = [&](const std::function<void(uint64_t)>& work) {
    return std::jthread([&, work](const std::stop_token& stop) {
      for (uint64_t turn = 0; !stop.stop_requested(); ++turn, std::this_thread::yield()) {
        const uint64_t version = newest - (turn % 2);
        try {
          work(version);
        } catch (const Error& error) {
          ASSERT_TRUE(error.fault() == Fault::kMissing && version < oldest) << error.what();
        }
      }
    });
  };
  {
    const auto reader = repeat([&](uint64_t version) { EXPECT_TRUE(store_.reads_right(version)); });
    const auto verifier = repeat([&](uint64_t version) { store_->check(name_of(version)); });
    const auto compactor = repeat([&](uint64_t version) {
      if (version % 3 == 0) store_.flatten(version);
    });
    const auto leader = repeat([&](uint64_t) { EXPECT_EQ(set_aside(), 0U); });
    while (newest < kVersions && !HasFailure()) {
      store_.add_delta(newest + 1);
      // A repair's copy arrives, of a segment that is here already.
      if (newest % 7 == 0) store_.add_whole(newest);
      ++newest;
      store_.remove(name_of(oldest++));
    }
  }
  store_.restart();
  EXPECT_TRUE(store_.reads_right(kVersions));
  for (uint64_t version = oldest; version <= newest; ++version) store_.remove(name_of(version));
  EXPECT_EQ(store_.on_disk(), Files());
}

}  // namespace
}  // namespace prefixsort
