// Files that people and file systems have moved, swapped, hidden or put back.
#include <gtest/gtest.h>

#include "load/chunk_file.h"
#include "node/store/test_store.h"

namespace prefixsort {
namespace {

namespace fs = std::filesystem;
using Files = std::set<std::string>;

class StoreContentTest : public testing::Test {
 protected:
  static pb::FileName name_of(uint64_t version) { return VersionedStore::name_of(version); }
  Path path_of(uint64_t version, const char* file = "segment-51-0") const {
    return store_.folder() / "data" / job_name(version) / file;
  }
  Path backup() const { return store_.folder() / "backup"; }
  size_t set_aside() const { return store_.listed(pb::KIND_DAMAGED).size(); }
  uint64_t digest(uint64_t version) const { return digest_of(store_->info(name_of(version))).value_or(0); }
  void exchange(const Path& one, const Path& other) const {
    rename(one, backup());
    rename(other, one);
    rename(backup(), other);
  }
  // Without signposts, a run has no digest, as up to release 0.6.0.
  void add_source(uint64_t id, const std::string& key, size_t signpost_bytes = 0) const {
    const Draft run(store_->draft_path());
    KeyFileWriter writer(File::create(run.path()), {.signpost_bytes = signpost_bytes});
    writer.add({key});
    writer.finish();
    pb::SourceMetadata metadata;
    *metadata.mutable_input()->mutable_totals() = to_message(totals_of(key + "\n"));
    store_->add_source(file_name(9, pb::KIND_SOURCE, id), metadata, {run.path()});
    store_->sync_source(file_name(9, pb::KIND_SOURCE, id));
  }

  VersionedStore store_;
};

TEST_F(StoreContentTest, WhatNoNodeNamedIsNeverTouched) {
  store_.add_whole(1);
  const Path job = path_of(1).parent_path();
  const Path copy = Path(job) += ".bak";
  fs::copy(job, copy);
  const std::vector<Path> strangers = {copy / "run-1-0", job / "run-1-0.bak", job / "segment-51-0~",
                                       job / "segment-51-1", job / "unknown-1-0"};
  for (const Path& path : strangers) write_file(path, "mine");
  store_.restart();
  store_->rescan();
  ASSERT_EQ(store_->names().size(), 1U);
  store_.remove(name_of(1));
  store_.restart();
  for (const Path& path : strangers) EXPECT_TRUE(exists(path)) << path;
  EXPECT_TRUE(exists(copy / "segment-51-0"));
}

TEST_F(StoreContentTest, FilesThatSwapNamesUnderARunningNodeAreNotRead) {
  store_.add_whole(1);
  store_.add_whole(2);
  exchange(path_of(1), path_of(2));
  EXPECT_THROW(store_->open(name_of(1)), Error);
  EXPECT_THROW(store_.reads_right(2), Error);
  EXPECT_THROW(store_->check(name_of(1)), Error);
  store_->rescan();
  EXPECT_EQ(set_aside(), 2U);
}

TEST_F(StoreContentTest, TheCataloguesDigestDecidesWhatIsTakenBack) {
  store_.add_whole(1);
  store_.add_whole(2);
  const uint64_t right = digest(1);
  exchange(path_of(1), path_of(2));
  store_.restart();
  EXPECT_THROW(store_->expect(name_of(1), right), Error);
  store_->claim(name_of(1), right);
  store_->rescan();
  EXPECT_EQ(set_aside(), 1U);
  copy_file(path_of(2), path_of(1));
  store_->rescan();
  EXPECT_TRUE(store_.reads_right(1));
}

TEST_F(StoreContentTest, ADeltaDoesNotRestOnAnotherLayerOrOnItself) {
  store_.add_whole(5);
  store_.add_whole(1);
  store_.add_delta(2);
  store_.remove(name_of(1));
  exchange(path_of(5), path_of(1, "layer-51-0"));
  store_.restart();
  EXPECT_THROW(store_.reads_right(2), Error);
  exchange(path_of(5), path_of(1, "layer-51-0"));
  store_.restart();
  EXPECT_TRUE(store_.reads_right(2));

  copy_file(path_of(2), path_of(1, "layer-51-0"), fs::copy_options::overwrite_existing);
  EXPECT_THROW(store_.reads_right(2), Error);
  store_.restart();
  EXPECT_THROW(store_.reads_right(2), Error);
}

TEST_F(StoreContentTest, ADeltaWithoutItsParentsDigestDoesNotRestOnAsManyOtherKeys) {
  store_.add_stranger(1);
  copy_file(path_of(1), backup());
  store_.remove(name_of(1));
  store_.add_whole(1);
  store_.add_delta(2);
  store_.add_delta(3);
  store_.remove(name_of(1));
  store_.remove(name_of(2));
  const Path layer = path_of(1, "layer-51-0");
  const std::string right = read_file(layer);
  copy_file(backup(), layer, fs::copy_options::overwrite_existing);
  store_.restart();
  EXPECT_THROW(store_->prove(name_of(3)), Error);
  ASSERT_EQ(set_aside(), 1U);

  write_file(layer, right);
  store_->scrub(as_kind(name_of(1), pb::KIND_LAYER));
  store_->check(name_of(3));
  EXPECT_TRUE(store_.reads_right(3));
}

TEST_F(StoreContentTest, ASourceHasOnlyItsOwnNameAndRuns) {
  add_source(1, "key");
  add_source(2, "another key");
  add_source(3, "key");
  exchange(path_of(9, "run-1-0"), path_of(9, "run-2-0"));
  EXPECT_THROW(store_->open_runs(file_name(9, pb::KIND_SOURCE, 1)), Error);
  copy_file(path_of(9, "source-1-0"), path_of(9, "source-3-0"), fs::copy_options::overwrite_existing);
  store_.restart();
  EXPECT_EQ(set_aside(), 3U);
}

TEST_F(StoreContentTest, ARunOfTheSameSizeIsNotTakenForAnother) {
  add_source(1, "day 1", 1000);
  add_source(2, "day 2", 1000);
  exchange(path_of(9, "run-1-0"), path_of(9, "run-2-0"));
  EXPECT_THROW(store_->open_runs(file_name(9, pb::KIND_SOURCE, 1)), Error);
  EXPECT_THROW(store_->check(file_name(9, pb::KIND_SOURCE, 1)), Error);
  store_.restart();
  EXPECT_EQ(set_aside(), 2U);
}

TEST_F(StoreContentTest, RunsWithoutDigestsAreHeldToTheTotalsOfTheirSource) {
  for (const uint64_t id : {1, 2, 3}) add_source(id, fmt::format("day {}", id));
  exchange(path_of(9, "run-1-0"), path_of(9, "run-2-0"));
  store_.restart();
  EXPECT_THROW(store_->prove(file_name(9, pb::KIND_SOURCE, 1)), Error);
  EXPECT_THROW(store_->check(file_name(9, pb::KIND_SOURCE, 2)), Error);
  store_->prove(file_name(9, pb::KIND_SOURCE, 3));
  EXPECT_EQ(set_aside(), 2U);
}

TEST_F(StoreContentTest, ADeltaThatIsPutBackOverItsWholeFormKeepsItsParent) {
  store_.add_whole(1);
  store_.add_delta(2);
  fs::copy(store_.folder() / "data", backup(), fs::copy_options::recursive);
  store_.flatten(2);
  store_.remove(name_of(1));
  fs::copy(backup(), store_.folder() / "data",
           fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  store_->rescan();
  store_.remove(name_of(1));
  EXPECT_TRUE(store_.reads_right(2));
  fs::remove(path_of(1, "layer-51-0"));
  EXPECT_THROW(store_->check(name_of(2)), Error);
}

TEST_F(StoreContentTest, ADeltaThatIsPutBackWithoutItsParentIsNoCopy) {
  store_.add_whole(1);
  store_.add_delta(2);
  copy_file(path_of(2), backup());
  store_.flatten(2);
  store_.remove(name_of(1));
  rename(backup(), path_of(2));
  EXPECT_THROW(store_->check(name_of(2)), Error);
  EXPECT_EQ(set_aside(), 1U);
}

TEST_F(StoreContentTest, AChunkThatIsCutBetweenFramesIsListedWithWhatItHolds) {
  ChunkFile chunk(store_->scratch());
  chunk.add("a\n");
  const uint64_t first_frame_bytes = chunk.file().size();
  chunk.add("b\n");
  chunk.finish();
  const Path draft = store_->draft_path();
  write_file(draft, chunk.file().read_at(0, chunk.file().size()));
  const pb::FileName name = file_name(1, pb::KIND_CHUNK, 7);
  store_->publish(draft, name);
  store_->check(name);
  EXPECT_EQ(digest_of(store_->info(name)), chunk.totals().digest);
  resize_file(store_->path_of(name), first_frame_bytes);
  EXPECT_THROW(store_->open(name), Error);
  store_.restart();
  store_->check(name);
  EXPECT_EQ(digest_of(store_->info(name)), totals_of("a\n").digest);
}

TEST_F(StoreContentTest, AFileThatWasMissingAtTheStartIsTakenOnceItIsWhole) {
  store_.add_whole(1);
  store_.add_delta(2);
  const std::string bytes = read_file(path_of(1));
  remove_all(path_of(1).parent_path());
  store_.restart();
  make_folder(path_of(1).parent_path());
  write_file(path_of(1), bytes.substr(0, bytes.size() / 2));
  store_->rescan();
  EXPECT_TRUE(store_.listed(pb::KIND_SEGMENT).empty());
  write_file(path_of(1), bytes);
  store_->rescan();
  EXPECT_TRUE(store_.reads_right(2));
  EXPECT_EQ(store_->news_version(), store_->version());
}

TEST_F(StoreContentTest, AFileThatWasJustPutBackOutlivesTheRestOfItsFolder) {
  store_.add_whole(1);
  copy_file(path_of(1), path_of(1, "segment-52-0"));
  store_.remove(name_of(1));
  EXPECT_EQ(store_.on_disk(), Files{"1/segment-52-0"});
}

TEST_F(StoreContentTest, AFileWithoutItsNameGetsItBackByItsDigest) {
  store_.add_whole(1);
  const uint64_t right = digest(1);
  rename(path_of(1), path_of(1, "damaged-abc-0"));
  store_.restart();
  const pb::FileName nameless = store_.listed(pb::KIND_DAMAGED).at(0);
  EXPECT_EQ(digest_of(store_->info(nameless)), right);
  EXPECT_THROW(store_->restore_name(nameless, name_of(1), right + 1), Error);
  store_->restore_name(nameless, name_of(1), right);
  store_.remove(nameless);
  EXPECT_TRUE(store_.reads_right(1));
  EXPECT_EQ(store_.on_disk(), Files{"1/segment-51-0"});
}

TEST_F(StoreContentTest, FilesThatCannotNameTheirParentsHoldNothingOnceTheyAreUnwanted) {
  for (const uint64_t version : {1, 5}) {
    store_.add_whole(version);
    store_.add_delta(version + 1);
    resize_file(path_of(version), 20);
  }
  store_.add_whole(8);
  store_.restart();
  for (const pb::FileName& name : store_->names()) store_.remove(name);
  EXPECT_EQ(store_.on_disk(), Files());
}

TEST_F(StoreContentTest, AFileThatCannotBeOpenedOrIsGoneIsSetAside) {
  store_.add_whole(1);
  store_.add_whole(2);
  fs::remove(path_of(1));
  create_symlink(path_of(1), path_of(1));
  EXPECT_THROW(store_.reads_right(1), Error);
  EXPECT_EQ(set_aside(), 1U);
  fs::remove(path_of(2));
  store_->rescan();
  EXPECT_EQ(set_aside(), 2U);
}

TEST_F(StoreContentTest, ALongInventoryComesInPages) {
  constexpr size_t kFiles = 40'000;
  store_.add_whole(1);
  for (size_t id = 1; id < kFiles; ++id)
    create_hard_link(path_of(1), store_->path_of(file_name(1, pb::KIND_SEGMENT, id << 8)));
  store_.restart();
  pb::Inventory page = store_->inventory(0);
  ASSERT_TRUE(page.more());
  pb::DeleteFiles order;
  order.set_fence(page.fence());
  *order.add_names() = page.added(0).name();
  store_->remove(order);
  std::set<FileKey> listed;
  for (;; page = store_->inventory(page.version())) {
    for (const pb::FileName& name : page.removed()) listed.erase(to_key(name));
    for (const pb::FileInfo& info : page.added()) listed.insert(to_key(info.name()));
    if (!page.more()) break;
  }
  EXPECT_EQ(page.version(), store_->version());
  EXPECT_EQ(listed.size(), kFiles - 1);
}

TEST_F(StoreContentTest, AFailedDisksFilesAreWithheldUntilEachHasPassed) {
  store_.add_whole(1);
  store_.add_whole(2);
  rename(store_.folder() / "identity", backup());
  const uint64_t before = store_->version();
  store_->watch_disk();
  EXPECT_EQ(store_->version(), before);
  store_->watch_disk();
  EXPECT_EQ(store_->inventory(before).removed_size(), 2);
  EXPECT_EQ(store_->inventory(0).added_size(), 0);
  EXPECT_THROW(store_.add_whole(3), Error);

  resize_file(path_of(2), 20);
  rename(backup(), store_.folder() / "identity");
  store_->watch_disk();
  const pb::Inventory unchecked = store_->inventory(0);
  EXPECT_EQ(unchecked.added_size(), 0);
  store_->return_withheld();
  EXPECT_EQ(store_->inventory(unchecked.version()).added_size(), 2);
  EXPECT_EQ(set_aside(), 1U);
  EXPECT_TRUE(store_.reads_right(1));
}

}  // namespace
}  // namespace prefixsort
