#include "node/owner/compactor.h"

#include "base/haste.h"
#include "base/log.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

// Each slows reads and the next night a little.
constexpr size_t kUsualDeltas = 1;
constexpr size_t kManyDeltas = 8;
constexpr size_t kMostDeltas = 32;

enum class Need : uint8_t { kNone, kWhenIdle, kNow, kNotYetKnown };

bool is_worth_flattening(const std::vector<pb::FileInfo>& layers) {
  const uint64_t whole_keys = layers.back().segment().kept().keys();
  uint64_t added_keys = 0;
  for (size_t at = 0; at + 1 < layers.size(); ++at) added_keys += layers[at].segment().change().added_keys();
  const uint64_t removed_keys = whole_keys + added_keys - layers.front().segment().kept().keys();
  return layers.size() > kUsualDeltas + 1 || 8 * (added_keys + removed_keys) > whole_keys;
}

Need need_of(const Store& store, const pb::FileName& name) {
  const std::vector<pb::FileInfo> layers = store.layers_of(name);
  const size_t deltas = layers.size() - 1;
  if (deltas == 0) return Need::kNone;
  if (layers[1].name().kind() == pb::KIND_LAYER) {
    if (deltas > kManyDeltas) return Need::kNow;
    return is_worth_flattening(layers) ? Need::kWhenIdle : Need::kNone;
  }
  // Older versions still need the layers, so a whole file here doubles the range's disk. But after nights in
  // quick succession those versions may only be waiting for their pins to lapse.
  if (deltas <= kManyDeltas) return Need::kNone;
  std::error_code ignored;
  const auto written = std::filesystem::last_write_time(store.path_of(name), ignored);
  const bool has_outlived_pins =
      written < std::chrono::file_clock::now() - std::chrono::milliseconds(hastened(2 * kPinMs));
  return has_outlived_pins || deltas > kMostDeltas ? Need::kNow : Need::kNotYetKnown;
}

void attempt(const std::function<void()>& work) {
  try {
    work();
  } catch (const std::exception& error) {
    const auto* ours = dynamic_cast<const Error*>(&error);
    if (ours == nullptr || ours->fault() != Fault::kMissing) log("flattening_failed", "{}", error.what());
  }
}

}  // namespace

void flatten_stored(NodeContext& node, const pb::FileName& name, const std::function<void()>& check) {
  const Draft whole(node.store.draft_path());
  File out = File::create(whole.path());
  node.store.check_on_failure(name, [&] {
    const Segment segment = node.store.open_segment(name);
    flatten(segment, node.rewrite_models.choose(name.job(), segment), medium_of(std::move(out)), check);
  });
  check_written(File::open(whole.path()), name.kind());
  node.store.publish(whole.path(), name, true);
}

void limit_layers(NodeContext& node, const pb::FileName& name) {
  attempt([&] {
    const pb::SegmentMetadata metadata = node.store.info(name).segment();
    if (!metadata.has_parent() || metadata.change().none()) return;
    if (node.store.open_segment(name).deltas_cursor_bytes() <= node.limits.merge_bytes) return;
    static std::mutex one_at_a_time;  // each takes that much memory too
    const std::lock_guard turn(one_at_a_time);
    flatten_stored(node, name, [] {});
  });
}

void Compactor::step() {
  if (running_.exchange(true)) return;
  worker_.post([this] {
    run();
    running_ = false;
  });
}

void Compactor::run() {
  const uint64_t version = node_.store.version();
  if (version == seen_version_) return;
  bool put_off = false;
  // The shallow ones first, since flattening one makes those above it shallower.
  std::multimap<size_t, pb::FileName> deltas;
  for (const pb::FileName& name : node_.store.names()) {
    if (name.kind() == pb::KIND_SEGMENT)
      attempt([&] { deltas.emplace(node_.store.layers_of(name).size(), name); });
  }
  deltas.erase(1);
  for (const auto& [depth, name] : deltas) {
    attempt([&] {
      const Need need = need_of(node_.store, name);
      if (need == Need::kNow || (need == Need::kWhenIdle && node_.tasks.count() == 0)) {
        flatten_stored(node_, name, [] {});
      } else if (need != Need::kNone) {
        put_off = true;
      }
    });
  }
  if (!put_off) seen_version_ = version;
}

}  // namespace prefixsort
