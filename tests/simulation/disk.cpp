#include "simulation/disk.h"

#include <algorithm>

#include "base/error.h"

namespace prefixsort {
namespace {

pb::FileName as_kind(pb::FileName name, pb::Kind kind) {
  name.set_kind(kind);
  return name;
}

}  // namespace

const pb::FileInfo* SimulatedDisk::find(const pb::FileName& name) const {
  const auto found = files().find(to_key(name));
  return found == files().end() ? nullptr : &found->second;
}

const pb::FileInfo* SimulatedDisk::find_parent(const pb::FileInfo& delta) const {
  if (!delta.segment().has_parent()) return nullptr;
  const pb::FileInfo* segment = find(delta.segment().parent());
  return segment != nullptr ? segment : find(as_kind(delta.segment().parent(), pb::KIND_LAYER));
}

pb::Receipt ModelDisk::store(const pb::FileName& name, pb::FileInfo info) {
  *info.mutable_name() = name;
  if (info.segment().has_parent()) parents_.insert(to_key(info.segment().parent()));
  pb::Receipt receipt;
  receipt.set_version(changed_[to_key(name)] = ++version_);
  *receipt.mutable_info() = info;
  release_parent(std::exchange(files_[to_key(name)], std::move(info)));
  return receipt;
}

void ModelDisk::remove(const pb::DeleteFiles& order) {
  if (order.fence() != fence_) fail(Fault::kStale, "the order to delete rests on an old inventory");
  for (const pb::FileName& name : order.names()) remove(name);
}

void ModelDisk::remove(const pb::FileName& name) {
  const auto entry = files_.extract(to_key(name));
  if (!entry) return;
  changed_[entry.key()] = ++version_;
  if (parents_.contains(entry.key())) store(as_kind(name, pb::KIND_LAYER), entry.mapped());
  release_parent(entry.mapped());
}

void ModelDisk::release_parent(const pb::FileInfo& delta) {
  const pb::FileName& parent = delta.segment().parent();
  if (parents_.extract(to_key(parent)) && !parents_.contains(to_key(parent)))
    remove(as_kind(parent, pb::KIND_LAYER));
}

void ModelDisk::erase() {
  files_.clear();
  parents_.clear();
}

std::function<void()> ModelDisk::back_up() {
  return [this, files = files_] {
    erase();
    for (const auto& [file, info] : files) store(info.name(), info);
  };
}

pb::Inventory ModelDisk::inventory(uint64_t since) {
  pb::Inventory inventory;
  inventory.set_version(version_);
  std::erase_if(changed_, [&](const auto& change) { return since == 0 || change.second <= since; });
  for (const auto& [file, version] : changed_) {
    if (const auto found = files_.find(file); found != files_.end()) {
      *inventory.add_added() = found->second;
    } else {
      *inventory.add_removed() = to_name(file);
    }
  }
  if (since != 0) return inventory;
  inventory.set_fence(++fence_);
  for (const auto& [file, info] : files_) *inventory.add_added() = info;
  return inventory;
}

void ModelDisk::cut_power() {
  std::erase_if(files_,
                [](const auto& file) { return file.second.has_source() && !file.second.source().durable(); });
  changed_.clear();
  version_ = 1;
  ++fence_;
}

}  // namespace prefixsort
