#include "node/owner/rewrite_models.h"

#include <gtest/gtest.h>

#include "delta/model_choice.h"
#include "delta/test_segment.h"
#include "gen/test_keys.h"

namespace prefixsort {
namespace {

TEST(RewriteModels, SegmentsWithManyModelsComeToShareOne) {
  constexpr uint64_t kSegments = 10;
  const TestFolder folder;
  Store store(folder.path(), "n0");
  std::vector<KeyCounts> shares(kSegments);
  for (size_t at = 0; const auto& [key, count] : generated_keys("cdx", 10 << 20))
    ++shares[at++ % kSegments][key];
  for (uint64_t id = 0; id < kSegments; ++id) {
    KeySample sample;
    for (const Entry& entry : entries_of(shares[id])) {
      if (sample.bytes() < 200 << 10) sample.add(entry);
    }
    const Draft draft(store.draft_path());
    write_segment(shares[id], draft.path(), KeyModel::cached(KeyModel::train(sample, 8 << 10)));
    store.publish(draft.path(), file_name(1, pb::KIND_SEGMENT, id));
    pb::SegmentMetadata unchanged = store.info(file_name(1, pb::KIND_SEGMENT, id)).segment();
    *unchanged.mutable_parent() = file_name(1, pb::KIND_SEGMENT, id);
    const Draft delta(store.draft_path());
    KeyFileWriter file(File::create(delta.path()), {});
    finish_segment(file, unchanged);
    store.publish(delta.path(), file_name(2, pb::KIND_SEGMENT, id));
  }
  SortMemory memory(16 << 20, 1);
  RewriteModels models(store, memory, 1 << 20);
  std::set<uint64_t> before;
  std::set<uint64_t> after;
  for (const FileKey& base : store.bases()) {
    const Segment segment = store.open_segment(to_name(base));
    before.insert(segment.bottom().key_model()->id());
    const auto chosen = models.choose(base, segment);
    EXPECT_FALSE(chosen->empty());
    after.insert(chosen->id());
  }
  EXPECT_EQ(before.size(), kSegments);
  EXPECT_EQ(after.size(), 1);
}

}  // namespace
}  // namespace prefixsort
