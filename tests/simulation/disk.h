#pragma once

#include <functional>
#include <map>
#include <set>

#include "protocol/ids.h"
#include "protocol/messages.pb.h"

namespace prefixsort {

// A node's store. Its files have metadata, but no keys.
class SimulatedDisk {
 public:
  using Files = std::map<FileKey, pb::FileInfo>;
  virtual ~SimulatedDisk() = default;

  // As the node lists them.
  virtual const Files& files() const = 0;
  const pb::FileInfo* find(const pb::FileName& name) const;
  // The segment or layer that a delta rests on.
  const pb::FileInfo* find_parent(const pb::FileInfo& delta) const;
  // Whether it or a layer below it has damage, which the node may have yet to find.
  virtual bool is_rotten(const FileKey& /*file*/) const { return false; }
  virtual uint64_t version() const = 0;
  virtual uint64_t news_version() const { return 0; }

  // These are as in node/store/store.h. The receipt lacks its node.
  virtual pb::Receipt store(const pb::FileName& name, pb::FileInfo info) = 0;
  virtual void remove(const pb::DeleteFiles& order) = 0;
  virtual void check(const pb::FileName& /*name*/, bool /*by_age*/) {}
  virtual std::vector<pb::FileName> doubts() { return {}; }
  virtual pb::Inventory inventory(uint64_t since) = 0;

  // Runs that were never synced are gone.
  virtual void cut_power() = 0;
  // These two, and the function that the second returns, must be followed by a power cut.
  virtual void erase() = 0;
  virtual std::function<void()> back_up() = 0;
};

// It keeps the store's rules in memory, and so is fast enough for ten thousand nodes.
class ModelDisk : public SimulatedDisk {
 public:
  const Files& files() const override { return files_; }
  uint64_t version() const override { return version_; }

  pb::Receipt store(const pb::FileName& name, pb::FileInfo info) override;
  void remove(const pb::DeleteFiles& order) override;
  // A segment that deltas rest on stays as a layer.
  void remove(const pb::FileName& name);
  pb::Inventory inventory(uint64_t since) override;
  void cut_power() override;
  void erase() override;
  std::function<void()> back_up() override;

 private:
  void release_parent(const pb::FileInfo& delta);

  Files files_;
  std::multiset<FileKey> parents_;  // once for each delta
  uint64_t version_ = 1;
  uint64_t fence_ = 0;
  std::map<FileKey, uint64_t> changed_;  // at which version
};

}  // namespace prefixsort
