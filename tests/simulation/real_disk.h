#pragma once

#include <memory>

#include "base/file.h"
#include "simulation/disk.h"
#include "simulation/timeline.h"

namespace prefixsort {

class Store;

// The real store, on a real data folder. Each file has a few hundred bytes, but is listed with the size and
// the count of keys that it stands for.
class RealDisk : public SimulatedDisk {
 public:
  RealDisk(Timeline& time, Path folder);
  ~RealDisk() override;

  const Files& files() const override;
  bool is_rotten(const FileKey& file) const override;
  uint64_t version() const override;
  uint64_t news_version() const override;

  pb::Receipt store(const pb::FileName& name, pb::FileInfo info) override;
  void remove(const pb::DeleteFiles& order) override;
  void check(const pb::FileName& name, bool by_age) override;
  std::vector<pb::FileName> doubts() override;
  pb::Inventory inventory(uint64_t since) override;

  // Segments that were deleted a moment ago may be back.
  void cut_power() override;
  void erase() override;
  // It comes back as a copy, or block by block.
  std::function<void()> back_up() override;

  // Flips a bit of a segment or layer that nothing has read or written for so long. Returns whether there is
  // one.
  bool rot(int64_t unread_ms);
  // As the scrubber does.
  void scrub();
  // Writes some delta anew, as a whole file or on its parent's parent. Returns whether there is one.
  bool compact();

 private:
  void open();
  void publish(const pb::FileName& name, pb::FileInfo info, bool replaces);
  const pb::FileInfo* draw(const std::function<bool(const pb::FileInfo&)>& suits);

  Timeline& time_;
  const Path folder_;
  std::unique_ptr<Store> store_;
  mutable Files files_;
  mutable uint64_t listed_version_ = 0;
  std::map<FileKey, int64_t> read_ms_;  // by the names of segments
  std::set<FileKey> ever_rotten_;       // likewise
  struct Deleted {
    int64_t at_ms = 0;
    std::string bytes;
  };
  std::map<Path, Deleted> deleted_;
};

}  // namespace prefixsort
