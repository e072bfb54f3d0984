#include "node/serving/open_segments.h"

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
  return request.has_key() && request.max_bytes() <= kQuickBytes;
}

bool is_quick_to_read(const Segment& segment) {
  return segment.top().is_indexed() && segment.top().index().head().longest_key_bytes <= 4 * kQuickBytes &&
         (segment.parent() == nullptr || is_quick_to_read(*segment.parent()));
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

// After a failure too, `read` looks into it.
std::optional<std::string> OpenSegments::read_cached(const pb::ReadBlocks& request) try {
  const std::shared_ptr<const Segment> segment = find(request);
  if (!segment) return std::nullopt;
  const CachedReads cached;
  return answer(*segment, request);
} catch (const std::exception&) {
  return std::nullopt;
}

std::string OpenSegments::read(const pb::ReadBlocks& request) {
  const pb::FileName& name = request.name();
  if (name.kind() != pb::KIND_SEGMENT) fail(Fault::kUsage, "only segments can be read");
  if (const std::shared_ptr<const Segment> segment = find(request)) {
    try {
      return answer(*segment, request);
    } catch (const Error&) {
      const std::lock_guard lock(mutex_);
      close_if([&](const Open& open) { return open.segment == segment; });  // the store may have a sound one
    }
  }
  if (request.has_digest()) node_.store.expect(name, request.digest());
  return node_.store.check_on_failure(name, [&] {
    node_.store.prove(name);
    const uint64_t version = node_.store.version();
    const std::shared_ptr<const Segment> segment(new Segment(node_.store.open_segment(name)));
    if (is_lookup(request) && is_quick_to_read(*segment)) keep({name, segment, version});
    return answer(*segment, request);
  });
}

// It loads all that a file loads lazily, under a lock that no look-up may wait for.
void OpenSegments::keep(Open open) {
  constexpr uint64_t kBytesPerFile = (2 << 10) + kHeldTailBytes;
  for (const Segment* layer = open.segment.get(); layer != nullptr; layer = layer->parent(), ++open.files) {
    const KeyFile& file = layer->top();
    open.bytes += kBytesPerFile + (2 * layer->metadata().ByteSizeLong()) + file.index().top().memory_bytes();
    if (!file.key_model()->empty()) open.models.insert(file.key_model().get());
  }
  std::unique_lock lock(mutex_);
  open_.try_emplace(to_key(open.name), std::move(open));
  for (int64_t unused_ms = kUnusedMs; !fits() && unused_ms > 0;) {
    unused_ms /= 2;
    close_if([&, now_ms = steady_ms()](const Open& one) { return now_ms - one.used_ms >= unused_ms; });
  }
  settle(std::move(lock));
}

void OpenSegments::close_if(const std::function<bool(const Open&)>& goes) {
  std::erase_if(open_, [&](const auto& entry) {
    if (!goes(entry.second)) return false;
    closing_.push_back(entry.second.segment);
    return true;
  });
}

// The process keeps the last two models that it used in any case.
uint64_t OpenSegments::held_bytes() const {
  uint64_t bytes = 0;
  std::set<const KeyModel*> models;
  for (const auto& [key, open] : open_) {
    bytes += open.bytes;
    for (const KeyModel* model : open.models)
      if (models.insert(model).second && models.size() > 2) bytes += model->memory_bytes();
  }
  return bytes;
}

bool OpenSegments::fits() const {
  static const size_t most_files = std::min(kMostFiles, spare_descriptors() / 8);
  size_t files = 0;
  for (const auto& [key, open] : open_) files += open.files;
  return files <= most_files && held_bytes() <= node_.limits.open_segment_bytes;
}

void OpenSegments::settle(std::unique_lock<std::mutex> lock) {
  const auto bytes = static_cast<int64_t>(held_bytes());
  node_.buffers.free_bytes -= bytes - std::exchange(lent_bytes_, bytes);
  const auto unused = std::ranges::partition(closing_, [](const auto& one) { return one.use_count() > 1; });
  const std::vector closed(unused.begin(), unused.end());
  closing_.erase(unused.begin(), unused.end());
  lock.unlock();
}

// A layer that has been merged with others is quicker to read, and one that has been deleted holds disk
// space.
bool OpenSegments::is_as_stored(const Open& open) const {
  const auto is_unchanged = [&](const pb::FileName& name) {
    try {
      return node_.store.receipt(name).version() <= open.version;
    } catch (const Error&) {
      return false;
    }
  };
  for (const Segment* layer = open.segment.get(); layer->parent() != nullptr; layer = layer->parent()) {
    const pb::FileName& parent = layer->metadata().parent();
    if (!is_unchanged(as_kind(parent, pb::KIND_LAYER)) && !is_unchanged(parent)) return false;
  }
  return is_unchanged(open.name);
}

void OpenSegments::sweep() {
  const uint64_t version = node_.store.version();
  std::unique_lock lock(mutex_);
  std::map<FileKey, Open> changed;
  if (std::exchange(swept_version_, version) != version) changed = open_;
  lock.unlock();
  std::erase_if(changed, [&](const auto& entry) { return is_as_stored(entry.second); });
  lock.lock();
  close_if([&](const Open& open) {
    return steady_ms() - open.used_ms > kUnusedMs || changed.contains(to_key(open.name));
  });
  settle(std::move(lock));
}

}  // namespace prefixsort
