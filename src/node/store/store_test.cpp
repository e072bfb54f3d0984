#include "node/store/store.h"

#include <set>

#include "base/test_folder.h"
#include "strings/test_keys.h"

namespace prefixsort {
namespace {

constexpr uint64_t kJob = 0xabc;

class StoreTest : public testing::Test {
 protected:
  Path draft() {
    Path path = store_->draft_path();
    KeyFileWriter writer(File::create(path), {});
    writer.add({"key"});
    writer.add_record(Section::kMetadata, "");
    writer.finish();
    return path;
  }
  pb::FileName publish(uint64_t id) {
    const pb::FileName name = file_name(kJob, pb::KIND_RECOVERY, id, 0x2f);
    store_->publish(draft(), name);
    return name;
  }
  void remove(const pb::FileName& name, uint64_t fence) {
    pb::DeleteFiles order;
    order.set_fence(fence);
    *order.add_names() = name;
    store_->remove(order);
  }
  void restart() {
    store_.reset();
    store_ = std::make_unique<Store>(folder_.path(), "n0");
  }
  std::set<FileKey> listed() const {
    std::set<FileKey> keys;
    for (const pb::FileName& name : store_->names()) keys.insert(to_key(name));
    return keys;
  }
  // Damaged files get random names, so those can only be counted.
  void expect_listed(const std::set<FileKey>& sound, size_t damaged) const {
    std::set<FileKey> keys = listed();
    for (const pb::FileName& name : store_->names())
      if (name.kind() == pb::KIND_DAMAGED && name.job() == kJob) keys.erase(to_key(name));
    EXPECT_EQ(keys, sound);
    EXPECT_EQ(listed().size(), sound.size() + damaged);
  }

  TestFolder folder_;
  std::unique_ptr<Store> store_ = std::make_unique<Store>(folder_.path(), "n0");
};

TEST_F(StoreTest, OnlySyncedSourcesAndPublishedFilesOutliveARestart) {
  const pb::FileName synced = file_name(kJob, pb::KIND_SOURCE, 1);
  store_->add_source(synced, {}, {draft(), draft()});
  store_->add_source(file_name(kJob, pb::KIND_SOURCE, 2), {}, {draft()});
  EXPECT_FALSE(store_->info(synced).source().durable());
  store_->sync_source(synced);
  const pb::FileName recovery = publish(3);
  const Path unfinished = draft();
  restart();
  EXPECT_EQ(listed(), (std::set{to_key(synced), to_key(recovery)}));
  EXPECT_TRUE(store_->info(synced).source().durable());
  expect_entries(KeyFileCursor(*store_->open_runs(synced).at(1)), {{"key", 1}});
  EXPECT_FALSE(exists(unfinished));
  EXPECT_FALSE(exists(store_->path_of(recovery).replace_filename("run-2-0")));
}

TEST_F(StoreTest, ASourceThatIsSetAsideWhileItSyncsStaysAway) {
  const pb::FileName source = file_name(kJob, pb::KIND_SOURCE, 1);
  const auto set_aside = [&] {
    resize_file(store_->path_of(source).replace_filename("run-1-0"), 20);
    store_->scrub(source);
  };
  store_->add_source(source, {}, {draft()}, {std::async(std::launch::deferred, set_aside).share()});
  EXPECT_THROW(store_->sync_source(source), Error);
  expect_listed({}, 1);
}

TEST_F(StoreTest, ASourceWhoseWriteBackFailedNeverCountsAsSynced) {
  const pb::FileName source = file_name(kJob, pb::KIND_SOURCE, 1);
  std::promise<void> write_back;
  write_back.set_exception(std::make_exception_ptr(Error(Fault::kDisk, "cannot write")));
  store_->add_source(source, {}, {draft()}, {write_back.get_future()});
  EXPECT_THROW(store_->sync_source(source), Error);
  EXPECT_THROW(store_->info(source), Error);
}

TEST_F(StoreTest, DamagedFilesAndSourcesWithoutTheirRunsAreListedOnlyAsDamaged) {
  const pb::FileName source = file_name(kJob, pb::KIND_SOURCE, 1);
  store_->add_source(source, {}, {draft()});
  store_->sync_source(source);
  const pb::FileName cut = publish(2);
  const pb::FileName flipped = publish(3);
  std::filesystem::remove(store_->path_of(source).replace_filename("run-1-0"));
  resize_file(store_->path_of(cut), 20);
  restart();
  expect_listed({to_key(flipped)}, 2);
  File::open_for_writing(store_->path_of(flipped)).write_at(10, "rot");
  EXPECT_THROW(store_->check(flipped), Error);
  expect_listed({}, 3);
}

TEST_F(StoreTest, AnOrderToDeleteNeedsTheLatestFence) {
  const pb::FileName name = publish(1);
  const uint64_t old_fence = store_->inventory(0).fence();
  const uint64_t fence = store_->inventory(0).fence();
  EXPECT_THROW(remove(name, old_fence), Error);
  restart();
  EXPECT_THROW(remove(name, fence), Error);
  EXPECT_TRUE(exists(store_->path_of(name)));
  remove(name, store_->inventory(0).fence());
  EXPECT_FALSE(exists(store_->path_of(name).parent_path()));
}

TEST_F(StoreTest, InventoriesOfChangesAddUpToWhatIsHeld) {
  std::mt19937_64 random(1);
  const pb::Inventory first = store_->inventory(0);
  uint64_t version = first.version();
  std::set<FileKey> known;
  for (int step = 0; step < 150; ++step) {
    const pb::FileName name = file_name(kJob, pb::KIND_RECOVERY, random() % 4, 0x2f);
    if (random() % 2 == 0) {
      publish(name.id());
    } else {
      remove(name, first.fence());
    }
    const pb::Inventory changes = store_->inventory(version);
    if (random() % 3 != 0) continue;  // the answer is lost
    for (const pb::FileName& gone : changes.removed()) known.erase(to_key(gone));
    for (const pb::FileInfo& info : changes.added()) known.insert(to_key(info.name()));
    version = changes.version();
    ASSERT_EQ(known, listed());
  }
}

TEST_F(StoreTest, AFolderServesOneProcessOfOneNode) {
  EXPECT_THROW(Store(folder_.path(), "n0"), Error);
  store_.reset();
  EXPECT_THROW(Store(folder_.path(), "n1"), Error);
}

}  // namespace

}  // namespace prefixsort
