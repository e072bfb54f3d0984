#include "simulation/real_disk.h"

#include "base/log.h"
#include "node/store/store.h"

namespace prefixsort {
namespace {

namespace fs = std::filesystem;

// Stands for a file's keys: a check reads it, and a start does not.
constexpr std::string_view kBody = "keys-0f8a3c";
constexpr int64_t kWriteBackMs = 5000;

void write_key_file(const Path& path, const pb::FileInfo& metadata) {
  KeyFileWriter file(File::create(path), {});
  file.add_record(Section::kParts, kBody);
  file.add_record(Section::kMetadata, metadata.SerializeAsString());
  file.finish();
}

// The store holds a delta's count of keys to its parent's and its own, so in a file that count is 0.
pb::FileInfo as_simulated(pb::FileInfo info) {
  if (!info.segment().has_kept()) return info;
  info.mutable_segment()->mutable_kept()->set_keys(info.segment().read().keys());
  info.set_bytes(info.segment().kept().bytes() / (info.segment().has_parent() ? 100 : 3));
  return info;
}

FileKey segment_key(const pb::FileInfo& info) { return to_key(published_name(info.name())); }

bool is_segment_or_layer(const pb::FileInfo& info) {
  return published_name(info.name()).kind() == pb::KIND_SEGMENT;
}

void overwrite(const Path& path, std::string_view bytes) {
  fs::create_directories(path.parent_path());
  File::open_for_writing(path).write_at(0, bytes);
  fs::resize_file(path, bytes.size());
}

// But for those that hold nothing.
std::vector<Path> files_in(const Path& folder) {
  std::vector<Path> paths;
  for (const auto& entry : fs::recursive_directory_iterator(folder)) {
    if (entry.is_regular_file() && entry.path().filename() != "reserve") paths.push_back(entry);
  }
  return paths;
}

}  // namespace

RealDisk::RealDisk(Timeline& time, Path folder) : time_(time), folder_(std::move(folder)) { open(); }

RealDisk::~RealDisk() = default;

void RealDisk::open() {
  store_.reset();
  store_ = std::make_unique<Store>(folder_, folder_.filename());
  listed_version_ = 0;
}

const SimulatedDisk::Files& RealDisk::files() const {
  if (std::exchange(listed_version_, version()) == version()) return files_;
  files_.clear();
  for (const pb::FileName& name : store_->names()) files_[to_key(name)] = as_simulated(store_->info(name));
  return files_;
}

bool RealDisk::is_rotten(const FileKey& file) const {
  if (ever_rotten_.empty()) return false;
  for (const pb::FileInfo* layer = find(to_name(file)); layer != nullptr; layer = find_parent(*layer)) {
    if (is_segment_or_layer(*layer) && !layer->segment().has_kept()) return true;
    if (ever_rotten_.contains(segment_key(*layer)) &&
        read_file(store_->open(layer->name()).path()).find(kBody) == std::string::npos)
      return true;
  }
  return false;
}

uint64_t RealDisk::version() const { return store_->version(); }

uint64_t RealDisk::news_version() const { return store_->news_version(); }

void RealDisk::publish(const pb::FileName& name, pb::FileInfo info, bool replaces) {
  if (const pb::FileInfo* parent = find_parent(info))
    info.mutable_segment()->set_parent_digest(parent->segment().kept().digest());
  info.mutable_segment()->mutable_kept()->clear_keys();
  if (name.kind() != pb::KIND_RECOVERY) info.clear_covers();
  info.clear_name();
  info.clear_bytes();
  const Draft draft(store_->draft_path());
  write_key_file(draft.path(), info);
  store_->publish(draft.path(), name, {.replaces = replaces, .reads_back = true});
  read_ms_[to_key(published_name(name))] = time_.now_ms();
  deleted_.erase(store_->path_of(published_name(name)));
}

pb::Receipt RealDisk::store(const pb::FileName& name, pb::FileInfo info) {
  if (name.kind() != pb::KIND_SOURCE) {
    publish(name, std::move(info), false);
  } else if (info.source().durable()) {
    store_->sync_source(name);
  } else {
    const Draft run(store_->draft_path());
    KeyFileWriter file(File::create(run.path()), {});
    file.add({"key"});
    file.finish();
    store_->add_source(name, info.source(), {run.path()});
  }
  pb::Receipt receipt = store_->receipt(name);
  *receipt.mutable_info() = as_simulated(receipt.info());
  return receipt;
}

void RealDisk::remove(const pb::DeleteFiles& order) {
  std::map<FileKey, std::string> segments;
  for (const pb::FileName& name : order.names()) {
    if (name.kind() == pb::KIND_SEGMENT && find(name) != nullptr)
      segments[to_key(name)] = read_file(store_->open(name).path());
  }
  store_->remove(order);
  for (auto& [file, bytes] : segments) {
    if (find(as_kind(to_name(file), pb::KIND_LAYER)) == nullptr)
      deleted_[store_->path_of(to_name(file))] = {time_.now_ms(), std::move(bytes)};
  }
}

void RealDisk::check(const pb::FileName& name, bool by_age) {
  const pb::FileInfo* layer = find(name);
  for (layer = layer != nullptr ? layer : find(published_name(name)); layer != nullptr;
       layer = find_parent(*layer))
    read_ms_[segment_key(*layer)] = time_.now_ms();
  store_->check(name, by_age);
}

std::vector<pb::FileName> RealDisk::doubts() { return store_->doubts(); }

pb::Inventory RealDisk::inventory(uint64_t since) {
  pb::Inventory inventory = store_->inventory(since);
  for (pb::FileInfo& info : *inventory.mutable_added()) info = as_simulated(std::move(info));
  return inventory;
}

void RealDisk::cut_power() {
  for (const auto& [path, file] : std::exchange(deleted_, {})) {
    if (time_.now_ms() - file.at_ms < kWriteBackMs && time_.below(2) == 0) overwrite(path, file.bytes);
  }
  open();
}

void RealDisk::erase() {
  deleted_.clear();
  fs::remove_all(folder_);
}

std::function<void()> RealDisk::back_up() {
  std::map<Path, std::string> image;
  for (const Path& path : files_in(folder_)) image[path] = read_file(path);
  return [this, image = std::move(image), keeps_inodes = time_.below(2) == 0] {
    deleted_.clear();
    for (const Path& path : files_in(folder_)) {
      if (!keeps_inodes || !image.contains(path)) fs::remove(path);
    }
    for (const auto& [path, bytes] : image) overwrite(path, bytes);
  };
}

const pb::FileInfo* RealDisk::draw(const std::function<bool(const pb::FileInfo&)>& suits) {
  std::vector<const pb::FileInfo*> suited;
  for (const auto& [file, info] : files()) {
    if (is_segment_or_layer(info) && info.segment().has_kept() && suits(info)) suited.push_back(&info);
  }
  return suited.empty() ? nullptr : suited[time_.below(suited.size())];
}

bool RealDisk::rot(int64_t unread_ms) {
  const pb::FileInfo* victim = draw([&](const pb::FileInfo& info) {
    return time_.now_ms() - read_ms_[segment_key(info)] >= unread_ms && !is_rotten(to_key(info.name()));
  });
  if (victim == nullptr) return false;
  log("rot", "{}", store_->path_of(victim->name()).string());
  ever_rotten_.insert(segment_key(*victim));
  const Path path = store_->open(victim->name()).path();
  File::open_for_writing(path).write_at(read_file(path).find(kBody), "K");
  return true;
}

void RealDisk::scrub() {
  for (const AgedFile& file : store_->survey_checks()) store_->passes_scrub(file.key);
}

bool RealDisk::compact() {
  const pb::FileInfo* delta = draw([&](const pb::FileInfo& info) {
    return info.segment().has_parent() && !is_rotten(to_key(info.name()));
  });
  if (delta == nullptr) return false;
  pb::FileInfo info = *delta;
  const pb::SegmentMetadata& below = find_parent(info)->segment();
  info.mutable_segment()->clear_parent();
  info.mutable_segment()->clear_parent_digest();
  if (below.has_parent() && time_.below(2) == 0) *info.mutable_segment()->mutable_parent() = below.parent();
  publish(as_kind(info.name(), pb::KIND_LAYER), info, true);
  return true;
}

}  // namespace prefixsort
