#include "node/serving/open_segments.h"

#include <fcntl.h>

#include "base/cached_reads.h"
#include "delta/bundle.h"
#include "delta/read_page.h"

namespace prefixsort {
namespace {

constexpr int64_t kUnusedMs = 60'000;
constexpr size_t kMostFiles = 4096;
// The network's thread makes no answer that may be longer than about this.
constexpr uint64_t kQuickBytes = 16 << 10;

bool is_lookup(const pb::ReadBlocks& request) {
  return request.name().kind() == pb::KIND_SEGMENT && request.has_key() && request.max_bytes() <= kQuickBytes;
}

}  // namespace

std::string OpenSegments::answer(const Segment& segment, const pb::ReadBlocks& request) const {
  return read_page(segment, request, std::clamp<size_t>(request.max_bytes(), 1, node_.limits.page_bytes));
}

std::shared_ptr<const Segment> OpenSegments::find(const pb::ReadBlocks& request) {
  if (!is_lookup(request)) return nullptr;
  const std::lock_guard lock(mutex_);
  const auto found = open_.find(to_key(request.name()));
  if (found == open_.end() || found->second.segment->metadata().kept().digest() != request.digest())
    return nullptr;
  found->second.used_ms = steady_ms();
  return found->second.segment;
}

std::optional<std::string> OpenSegments::read_cached(const pb::ReadBlocks& request) try {
  const std::shared_ptr<const Segment> segment = find(request);
  if (!segment) return std::nullopt;
  const CachedReads cached;
  return answer(*segment, request);
} catch (const std::exception&) {
  return std::nullopt;
}

std::optional<std::string> OpenSegments::read_small(const pb::ReadBlocks& request) {
  if (!is_lookup(request)) return std::nullopt;
  LayerStack stack;
  try {
    node_.store.expect(request.name(), request.digest());
    stack = node_.store.stack_of(to_key(request.name()));
    if (const auto segment = open(stack)) return answer(*segment, request);
  } catch (const std::exception&) {
    // The store may have sound files by now.
    const std::lock_guard lock(mutex_);
    for (const LayerFigures& layer : stack) close(layer.key);
  }
  return std::nullopt;
}

std::string OpenSegments::read(const pb::ReadBlocks& request) {
  const pb::FileName& name = request.name();
  if (name.kind() != pb::KIND_SEGMENT) fail(Fault::kUsage, "only segments can be read");
  if (request.has_digest()) node_.store.expect(name, request.digest());
  return node_.store.check_on_failure(name, [&] {
    node_.store.prove(name);
    return answer(node_.store.open_segment(name), request);
  });
}

OpenSegments::Layer* OpenSegments::find(const LayerFigures& stored, const Segment* parent) {
  const auto found = open_.find(stored.key);
  const bool fits = found != open_.end() && found->second.stored_bytes == stored.stored_bytes &&
                    found->second.segment->parent() == parent;
  return fits ? &found->second : nullptr;
}

// Null if it is not quick to read. It loads all that a file loads lazily, under a lock that no look-up may
// wait for.
std::shared_ptr<const Segment> OpenSegments::open(const LayerStack& stack) {
  constexpr uint64_t kBytesPerFile = (2 << 10) + kHeldTailBytes;
  std::shared_ptr<const Segment> below;
  pb::FileName below_name;
  for (const LayerFigures& stored : stack) {
    if (stored.is_old) return nullptr;
    const pb::FileName parent_name = std::exchange(below_name, to_name(stored.key));
    if (const std::lock_guard lock(mutex_); Layer* layer = find(stored, below.get())) {
      layer->used_ms = steady_ms();
      below = layer->segment;
      continue;
    }
    File file = node_.store.open(as_kind(below_name, pb::KIND_LAYER));
    ::posix_fadvise(file.descriptor(), 0, 0, POSIX_FADV_RANDOM);
    below = std::make_shared<Segment>(below_name, std::move(file), parent_name, below);
    const BlockIndex& index = below->top().index();
    if (index.head().longest_key_bytes > 4 * kQuickBytes) return nullptr;
    const KeyModel* model = below->top().key_model().get();
    const uint64_t bytes =
        kBytesPerFile + (2 * below->metadata().ByteSizeLong()) + index.top().memory_bytes();
    std::unique_lock lock(mutex_);
    close(stored.key);
    open_[stored.key] = {below, stored.stored_bytes, bytes};
    layers_bytes_ += bytes;
    ++model_uses_[model];
    lock.unlock();
    make_room();
  }
  return below;
}

void OpenSegments::close(const FileKey& key) {
  auto entry = open_.extract(key);
  if (!entry) return;
  layers_bytes_ -= entry.mapped().memory_bytes;
  if (const KeyModel* model = entry.mapped().segment->top().key_model().get(); --model_uses_[model] == 0)
    model_uses_.erase(model);
  closing_.push_back(std::move(entry.mapped().segment));
}

// The process keeps the last two models that it used in any case.
uint64_t OpenSegments::held_bytes() const {
  uint64_t bytes = layers_bytes_;
  for (size_t models = 0; const auto& [model, uses] : model_uses_)
    if (!model->empty() && ++models > 2) bytes += model->memory_bytes();
  return bytes;
}

// Each round closes the oldest quarter of the layers that nothing rests on.
void OpenSegments::make_room() {
  static const size_t most_files = std::min(kMostFiles, spare_descriptors() / 4);
  for (;;) {
    settle();
    const std::lock_guard lock(mutex_);
    if (open_.size() <= most_files && held_bytes() <= node_.limits.open_segment_bytes) return;
    std::vector<std::pair<int64_t, FileKey>> tops;
    for (const auto& [key, layer] : open_)
      if (layer.segment.use_count() == 1) tops.emplace_back(layer.used_ms, key);
    if (tops.empty()) return;
    std::ranges::sort(tops);
    for (size_t at = 0; 4 * at < tops.size(); ++at) close(tops[at].second);
  }
}

void OpenSegments::settle() {
  for (bool goes_on = true; goes_on;) {
    std::vector<std::shared_ptr<const Segment>> closed;
    const std::lock_guard lock(mutex_);
    const auto bytes = static_cast<int64_t>(held_bytes());
    node_.buffers.free_bytes -= bytes - std::exchange(lent_bytes_, bytes);
    const auto unused = std::ranges::partition(closing_, [](const auto& one) { return one.use_count() > 1; });
    closed.assign(unused.begin(), unused.end());
    closing_.erase(unused.begin(), unused.end());
    goes_on = !closed.empty();
  }
}

// A layer that has been merged with others is quicker to read, and one that has been deleted holds disk
// space.
bool OpenSegments::is_as_stored(const FileKey& key) try {
  const LayerStack stack = node_.store.stack_of(key);
  const std::lock_guard lock(mutex_);
  const Segment* below = nullptr;
  for (const LayerFigures& stored : stack) {
    const Layer* layer = find(stored, below);
    if (layer == nullptr) return false;
    below = layer->segment.get();
  }
  return true;
} catch (const Error&) {
  return false;
}

void OpenSegments::sweep() {
  const uint64_t version = node_.store.version();
  const bool has_changed = std::exchange(swept_version_, version) != version;
  std::vector<std::pair<FileKey, bool>> layers;
  std::unique_lock lock(mutex_);
  layers.reserve(open_.size());
  for (const auto& [key, layer] : open_)
    layers.emplace_back(key, layer.segment.use_count() == 1 && steady_ms() - layer.used_ms > kUnusedMs);
  lock.unlock();
  for (const auto& [key, is_unused] : layers) {
    if (!is_unused && (!has_changed || is_as_stored(key))) continue;
    const std::lock_guard closing(mutex_);
    close(key);
  }
  make_room();
}

}  // namespace prefixsort
