#include <gtest/gtest.h>

#include "delta/bundle.h"
#include "format/test_models.h"
#include "node/store/test_store.h"

namespace prefixsort {
namespace {

pb::FileName member(uint64_t id) { return file_name(2, pb::KIND_SEGMENT, id); }

// A delta of version 1 that adds these keys.
std::string delta_of(const VersionedStore& store, const KeyCounts& keys,
                     std::shared_ptr<const KeyModel> model, uint64_t parent = 1) {
  std::string bytes;
  KeyFileWriter file(medium_in(bytes), {}, std::move(model));
  Totals totals = to_totals(store->info(VersionedStore::name_of(1)).segment().kept());
  for (const Entry& entry : entries_of(keys)) {
    file.add(entry);
    totals.add(entry.key, entry.count);
  }
  pb::SegmentMetadata metadata;
  *metadata.mutable_kept() = to_message(totals);
  *metadata.mutable_parent() = VersionedStore::name_of(parent);
  finish_segment(file, metadata);
  return bytes;
}

std::string delta_with(const VersionedStore& store, const std::string& key, uint64_t parent = 1) {
  return delta_of(store, {{key, 1}}, KeyModel::none(), parent);
}

// The last member has no parent.
size_t add_bundle(const VersionedStore& store) {
  const Draft draft(store->draft_path());
  std::map<uint64_t, Member> members{
      {1, {delta_with(store, "one")}}, {2, {delta_with(store, "two")}}, {3, {delta_with(store, "x", 9)}}};
  write_bundle(members, File::create(draft.path()));
  return store->publish_all(draft.path(), std::array{member(1), member(2), member(3)}, {.reads_back = true});
}

std::string last_key(const VersionedStore& store, uint64_t id) {
  const Segment segment = store->open_segment(member(id));
  SegmentCursor keys(segment, {"a"});
  return keys.next() ? std::string(keys.entry().key) : "";
}

TEST(StoreBundle, MembersShareAFileAndComeAndGoAlone) {
  VersionedStore store;
  store.add_whole(1);
  EXPECT_EQ(add_bundle(store), 2);
  EXPECT_TRUE(std::filesystem::equivalent(store->path_of(member(1)), store->path_of(member(2))));
  EXPECT_EQ(last_key(store, 1), "one");
  EXPECT_EQ(store->info(member(2)).bytes(), delta_with(store, "two").size());
  store.remove(member(1));
  store.restart();
  store->rescan();
  store->check(member(2));
  EXPECT_EQ(store.on_disk(), (std::set<std::string>{"1/segment-51-0", "2/segment-2-0"}));
  EXPECT_EQ(last_key(store, 2), "two");
}

TEST(StoreBundle, DamageCostsOneMemberWhichCanBeStoredAgain) {
  const VersionedStore store;
  store.add_whole(1);
  add_bundle(store);
  File::open_for_writing(store->path_of(member(2))).write_at(8, "rot");
  store->check(member(2), true);
  EXPECT_THROW(store->check(member(1), true), Error);
  EXPECT_EQ(store.listed(pb::KIND_DAMAGED).size(), 1);
  EXPECT_EQ(add_bundle(store), 2);
  EXPECT_TRUE(store.listed(pb::KIND_DAMAGED).empty());
  EXPECT_EQ(last_key(store, 1) + last_key(store, 2), "onetwo");
}

// The model is still loaded here, so only a check that reads it from the disk can notice.
TEST(StoreBundle, ADamagedModelCostsTheMembersThatShareIt) {
  const VersionedStore store;
  store.add_whole(1);
  KeyCounts keys = generated_keys("urls", 200 << 10);
  keys.erase(keys.begin(), keys.lower_bound("a"));
  const auto model = KeyModel::cached(model_of(keys, 4 << 10)->stored());
  const auto publish = [&] {
    const Draft draft(store->draft_path());
    std::map<uint64_t, Member> members;
    for (const uint64_t id : {1, 2, 3})
      members[id] = Member::of(delta_of(store, keys, id == 2 ? KeyModel::none() : model));
    write_bundle(members, File::create(draft.path()));
    return store->publish_all(draft.path(), std::array{member(1), member(2), member(3)},
                              {.reads_back = true});
  };
  ASSERT_EQ(publish(), 3);
  const size_t place = read_file(store->path_of(member(1))).find(model->stored());
  ASSERT_TRUE(!model->empty() && place != std::string::npos);
  File::open_for_writing(store->path_of(member(1))).write_at(place + (model->stored().size() / 2), "rot");

  for (const uint64_t id : {1, 3}) EXPECT_THROW(store->check(member(id), true), Error);
  store->check(member(2), true);
  EXPECT_EQ(store.listed(pb::KIND_DAMAGED).size(), 2);
  EXPECT_EQ(publish(), 3);
  EXPECT_TRUE(store.listed(pb::KIND_DAMAGED).empty());
  for (const uint64_t id : {1, 2, 3}) {
    store->check(member(id));
    const Segment segment = store->open_segment(member(id));
    expect_entries(KeyFileCursor(segment.top()), keys);
  }
}

TEST(StoreBundle, IsNotTakenUnderTheNameOfAStranger) {
  VersionedStore store;
  store.add_whole(1);
  add_bundle(store);
  std::filesystem::copy_file(store->path_of(member(1)), store->path_of(member(7)));
  store.restart();
  EXPECT_THROW(store->open_segment(member(7)), Error);
}

TEST(StoreLayers, OneThatIsSentWaitsForItsDelta) {
  const VersionedStore source;
  source.add_whole(1);
  const VersionedStore store;
  const auto send_layer = [&] {
    const Draft draft(store->draft_path());
    std::filesystem::copy_file(source->path_of(VersionedStore::name_of(1)), draft.path());
    store->publish(draft.path(), as_kind(VersionedStore::name_of(1), pb::KIND_LAYER));
  };
  send_layer();
  store->delete_bare_layers(0);
  EXPECT_TRUE(store.on_disk().empty());
  send_layer();
  store->delete_bare_layers(3600'000);
  store.add_delta(2);
  store->delete_bare_layers(0);
  EXPECT_TRUE(store.reads_right(2));
  store.add_whole(1);
  send_layer();
  EXPECT_TRUE(store.reads_right(1));
}

TEST(StoreLayers, OneWhoseDeltaIsGoneAtTheStartIsLeftToTheLeader) {
  VersionedStore store;
  store.add_whole(1);
  store.add_delta(2);
  store.remove(VersionedStore::name_of(1));
  std::filesystem::remove(store->path_of(VersionedStore::name_of(2)));
  store.restart();
  EXPECT_TRUE(store.reads_right(1));
  store.remove(VersionedStore::name_of(1));
  EXPECT_TRUE(store.on_disk().empty());
}

}  // namespace
}  // namespace prefixsort
