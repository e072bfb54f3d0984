#pragma once

#include "base/test_folder.h"
#include "exchange/owner/range_summary.h"
#include "node/store/store.h"

namespace prefixsort {

// A store with one range of a table. Version N is a segment of job N, and holds the keys 1 to N.
class VersionedStore {
 public:
  Store* operator->() const { return store_.get(); }
  const Path& folder() const { return folder_.path(); }

  static pb::FileName name_of(uint64_t version) { return file_name(version, pb::KIND_SEGMENT, 0x51); }

  void restart() {
    store_.reset();
    store_ = std::make_unique<Store>(folder_.path(), "n0");
    fence_ = store_->inventory(0).fence();
  }

  void add_whole(uint64_t version) const { add(version, 1); }
  // As many keys, but others.
  void add_stranger(uint64_t version) const { add(version, 1, "x"); }
  void add_delta(uint64_t version) const { add(version, version); }

  void flatten(uint64_t version) const {
    const Draft whole(store_->draft_path());
    store_->check_on_failure(name_of(version), [&] {
      prefixsort::flatten(store_->open_segment(name_of(version)), KeyModel::none(),
                          medium_of(File::create(whole.path())), [] {});
    });
    store_->publish(whole.path(), name_of(version), {.replaces = true});
  }

  void remove(const pb::FileName& name) const {
    pb::DeleteFiles order;
    order.set_fence(fence_);
    *order.add_names() = name;
    store_->remove(order);
  }

  bool reads_right(uint64_t version) const {
    return store_->check_on_failure(name_of(version), [&] {
      const Segment segment = store_->open_segment(name_of(version));
      uint64_t keys = 0;
      for (SegmentCursor cursor(segment); cursor.next();) {
        if (cursor.entry().key != key_of(++keys)) return false;
      }
      return keys == version;
    });
  }

  std::vector<pb::FileName> listed(pb::Kind kind) const {
    std::vector<pb::FileName> names = store_->names();
    std::erase_if(names, [&](const pb::FileName& name) { return name.kind() != kind; });
    return names;
  }

  // As "JOB/FILE", with the job as a short number.
  std::set<std::string> on_disk() const {
    std::set<std::string> files;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(folder() / "data")) {
      if (entry.is_directory()) continue;
      const uint64_t job = std::stoull(entry.path().parent_path().filename(), nullptr, 16);
      files.insert(fmt::format("{}/{}", job, entry.path().filename().string()));
    }
    return files;
  }

 private:
  static std::string key_of(uint64_t number) { return fmt::format("{:08}", number); }

  void add(uint64_t version, uint64_t first_key, const std::string& suffix = "") const {
    const Draft draft(store_->draft_path());
    KeyFileWriter file(File::create(draft.path()), {});
    Totals totals;
    for (uint64_t number = 1; number <= version; ++number) {
      const std::string key = key_of(number) + suffix;
      totals.add(key, 1);
      const size_t lcp = number > first_key ? common_prefix(key, key_of(number - 1)) : 0;
      if (number >= first_key) file.add({key, static_cast<uint32_t>(lcp)});
    }
    pb::SegmentMetadata metadata;
    *metadata.mutable_kept() = to_message(totals);
    if (first_key > 1) *metadata.mutable_parent() = name_of(version - 1);
    finish_segment(file, metadata);
    store_->publish(draft.path(), name_of(version));
  }

  TestFolder folder_;
  std::unique_ptr<Store> store_ = std::make_unique<Store>(folder_.path(), "n0");
  uint64_t fence_ = store_->inventory(0).fence();
};

}  // namespace prefixsort
