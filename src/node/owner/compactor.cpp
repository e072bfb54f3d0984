#include "node/owner/compactor.h"

#include "base/log.h"
#include "delta/bundle.h"
#include "delta/merge_deltas.h"
#include "exchange/recovery/recovery_file.h"

namespace prefixsort {
namespace {

constexpr int64_t kPurgeShare = 50;  // of a node's time

// Each compaction holds several keys of every layer, so they take turns. A commit's goes first.
std::mutex one_at_a_time;
std::atomic<unsigned> commits_waiting = 0;

// Returns whether it has succeeded.
bool attempt(const std::function<void()>& work) {
  try {
    work();
    return true;
  } catch (const std::exception& error) {
    if (fault_of(error) != Fault::kMissing) log("compaction_failed", "{}", error.what());
    return false;
  }
}

uint64_t sum_of(std::span<const LayerFigures> layers, uint64_t LayerFigures::* figure) {
  uint64_t sum = 0;
  for (const LayerFigures& layer : layers) sum += layer.*figure;
  return sum;
}

// Its version may be dropped meanwhile, so it goes by its name as a layer.
void replace(Store& store, const FileKey& key, const std::function<void(const Segment&, File)>& write) {
  const pb::FileName name = as_kind(to_name(key), pb::KIND_LAYER);
  const Draft draft(store.draft_path());
  File out = File::create(draft.path());
  store.check_on_failure(name, [&] { write(store.open_segment(name), std::move(out)); });
  store.publish(draft.path(), name, {.replaces = true, .reads_back = true});
}

// Trying other models takes time and memory, which a commit cannot spare.
void flatten_layer(NodeContext& node, const FileKey& key, bool tries_models) {
  const LayerStack stack = node.store.stack_of(key);
  if (stack.size() == 1) return;
  // Or each try would fill the disk, and fail the commits that run beside it.
  const uint64_t key_bytes =
      sum_of(stack, &LayerFigures::stored_bytes) / (1 + sum_of(stack, &LayerFigures::own_keys));
  if (std::filesystem::space(node.store.scratch()).available < key_bytes * stack.back().keys)
    fail(Fault::kDisk, "the disk has no room to rewrite {}", node.store.path_of(to_name(key)).string());
  replace(node.store, key, [&](const Segment& segment, File out) {
    const auto model =
        tries_models ? node.rewrite_models.choose(stack[0].key, segment) : segment.bottom().key_model();
    flatten(segment, model, medium_of(std::move(out)), [] {});
  });
}

// Small merged deltas, which wait for others of their job, to share a bundle.
class MergedDeltas {
 public:
  explicit MergedDeltas(Store& store) : store_(store) {}
  MergedDeltas(const MergedDeltas&) = delete;
  MergedDeltas& operator=(const MergedDeltas&) = delete;
  ~MergedDeltas() { publish(); }

  void add(const pb::FileName& name, Member member) {
    constexpr uint64_t kMostBytes = 1 << 20;
    const std::pair group(name.job(), member.model->id());
    if (group != group_ || bytes_ > kMostBytes) publish();
    group_ = group;
    bytes_ += member.bytes.size();
    members_[name.id()] = std::move(member);
  }

  // Returns whether all that were ever added have been stored.
  bool flush() {
    publish();
    return !has_failed_;
  }

 private:
  void publish() {
    has_failed_ |= !attempt([&] {
      while (!members_.empty()) {
        const Draft bundle(store_.draft_path());
        std::vector<pb::FileName> names;
        for (const uint64_t id : write_bundle(members_, File::create(bundle.path())))
          names.push_back(file_name(group_.first, pb::KIND_LAYER, id));
        store_.publish_all(bundle.path(), names, {.replaces = true, .reads_back = true});
      }
    });
    members_.clear();
    bytes_ = 0;
  }

  Store& store_;
  std::pair<uint64_t, uint64_t> group_;  // their job and model
  std::map<uint64_t, Member> members_;
  uint64_t bytes_ = 0;
  bool has_failed_ = false;
};

void merge_layers(Store& store, const FileKey& top, bool at_any_size, MergedDeltas* small = nullptr) {
  constexpr uint64_t kSmallTextBytes = 512 << 10;
  const LayerStack stack = store.stack_of(top);
  const auto due = std::span(stack).last(deltas_to_merge(stack, at_any_size));
  if (due.empty()) return;
  const auto merge = [&](const Segment& segment, std::unique_ptr<Medium> out, bool for_bundle) {
    if (segment.parent() == nullptr) fail(Fault::kMissing, "it has just been flattened");
    merge_deltas(segment.top(), *segment.parent(), due.size(), std::move(out), for_bundle);
  };
  if (small == nullptr || sum_of(due, &LayerFigures::text_bytes) > kSmallTextBytes ||
      sum_of(due, &LayerFigures::stored_bytes) > kSmallTextBytes) {
    return replace(store, top, [&](const Segment& segment, File out) {
      const Path path = out.path();
      merge(segment, medium_of(std::move(out)), false);
      check_merged(KeyFile(File::open(path)), segment.top(), *segment.parent());
    });
  }
  const pb::FileName name = as_kind(to_name(top), pb::KIND_LAYER);
  std::string merged;
  store.check_on_failure(name, [&] {
    const Segment segment = store.open_segment(name);
    merge(segment, medium_in(merged), true);
    check_merged(KeyFile(medium_in(merged)), segment.top(), *segment.parent());
  });
  small->add(name, Member::of(std::move(merged)));
}

// A bundle keeps the bytes of members that have gone, which may be removed keys. So the rest get a new one.
// Returns whether all that has succeeded.
bool renew_thinned_bundles(Store& store) {
  using Bundle = std::tuple<uint64_t, Ids, uint64_t>;  // its job, members and size
  std::map<Bundle, std::vector<pb::FileName>> bundles;
  bool has_failed = false;
  for (const FileKey& key : store.bundled()) {
    has_failed |= !attempt([&] {
      const pb::FileName name = as_kind(to_name(key), pb::KIND_LAYER);
      File file = store.open(name);
      const uint64_t bytes = file.size();
      bundles[{name.job(), member_ids(std::move(file)), bytes}].push_back(name);
    });
  }
  for (const auto& [bundle, names] : bundles) {
    if (names.size() >= std::get<Ids>(bundle).size()) continue;
    const std::lock_guard turn(one_at_a_time);
    MergedDeltas renewed(store);
    for (const pb::FileName& name : names) {
      has_failed |= !attempt([&] {
        renewed.add(name, store.check_on_failure(name, [&] {
          const std::unique_ptr<Medium> member = store.open_keys(name);
          std::string bytes(member->size(), '\0');
          member->read_at(0, bytes.data(), bytes.size());
          return Member::of(std::move(bytes));
        }));
      });
    }
    has_failed |= !renewed.flush();
  }
  return !has_failed;
}

}  // namespace

void merge_with_small_layers(Store& store, Member& delta) {
  constexpr uint64_t kMostTextBytes = 256 << 10;  // about a millisecond's work
  constexpr uint64_t kTinyBytes = 16 << 10;       // larger ones come too seldom to delay a commit for
  if (delta.bytes.size() > kTinyBytes / (delta.model->empty() ? 1 : 8)) return;
  delta.drop_model();
  attempt([&] {
    const KeyFile top(medium_in(delta.bytes));
    const pb::SegmentMetadata metadata = read_metadata(top).segment();
    LayerStack stack = store.stack_of(to_key(metadata.parent()));
    stack.push_back(figures_of(top, metadata));
    const auto due = std::span(stack).last(deltas_to_merge(stack));
    if (due.empty() || sum_of(due, &LayerFigures::text_bytes) > kMostTextBytes ||
        sum_of(due, &LayerFigures::stored_bytes) > SmallDelta::kMostBytes)
      return;
    std::string merged;
    const pb::FileName parent = as_kind(metadata.parent(), pb::KIND_LAYER);
    store.check_on_failure(parent, [&] {
      const Segment below = store.open_segment(parent);
      merge_deltas(top, below, due.size(), medium_in(merged));
      check_merged(KeyFile(medium_in(merged)), top, below);
    });
    delta.bytes = std::move(merged);
  });
}

void limit_layers(NodeContext& node, const pb::FileName& name) {
  constexpr size_t kMostLayers = 16;
  const FileKey key = to_key(name);
  const auto fits = [&] {
    const LayerStack stack = node.store.stack_of(key);
    return stack.size() <= kMostLayers &&
           sum_of(stack, &LayerFigures::cursor_bytes) <= node.limits.merge_bytes;
  };
  attempt([&] {
    if (name.kind() != pb::KIND_SEGMENT || fits() || node.store.info(name).segment().change().none()) return;
    // A large range takes seconds to flatten, so a node that has the memory lets a commit go beside that.
    static std::mutex beside;
    ++commits_waiting;
    const std::lock_guard turn(node.limits.lets_ranges_wait ? beside : one_at_a_time);
    --commits_waiting;
    merge_layers(node.store, key, false);
    if (!fits()) merge_layers(node.store, key, true);
    if (!fits()) flatten_layer(node, key, false);
  });
}

void Compactor::step() {
  if (running_.exchange(true)) return;
  worker_.post([this] {
    while (pass()) continue;
    running_ = false;
  });
}

// Removals that never end would otherwise have the node rewrite its files all day.
void Compactor::pace_purges(int64_t took_ms) {
  constexpr int64_t kBurstMs = 60'000;
  next_purge_ms_ = std::max(next_purge_ms_, steady_ms() - (kPurgeShare * kBurstMs)) + (kPurgeShare * took_ms);
}

void Compactor::sweep_bundles() {
  const uint64_t version = node_.store.version();
  const int64_t began_ms = steady_ms();
  if (version == swept_version_ || began_ms < next_sweep_ms_) return;
  if (renew_thinned_bundles(node_.store)) swept_version_ = version;
  next_sweep_ms_ = steady_ms() + std::max(hastened(kPurgeDelayMs), kPurgeShare * (steady_ms() - began_ms));
}

std::vector<Compaction> Compactor::make_plan(bool may_purge) {
  std::vector<Compaction> plan;
  for (const FileKey& base : std::exchange(unsettled_, {})) {
    const std::vector<LayerStack> stacks = node_.store.stacks_on(base);
    const std::vector<Compaction> due = plan_compactions(stacks, may_purge);
    std::ranges::copy(due, std::back_inserter(plan));
    if (!due.empty()) unsettled_.insert(base);
    if (std::ranges::any_of(stacks, removes_keys)) purgeable_.insert(base);
  }
  // Flattening all that is ripe can take hours, and the merges that come due meanwhile must not wait for it.
  std::ranges::sort(plan, {}, [](const Compaction& one) {
    return std::tuple(one.flattens, one.purges, -one.age_ms, one.layer);
  });
  return plan;
}

bool Compactor::pass() {
  sweep_bundles();
  const int64_t began_ms = steady_ms();
  if (began_ms < next_plan_ms_) return false;
  std::set<FileKey> changed = node_.store.take_changed_bases();
  has_changes_ |= !changed.empty();
  unsettled_.merge(changed);
  if (began_ms >= next_look_ms_) {
    constexpr int64_t kLookMs = 20'000;
    next_look_ms_ = began_ms + hastened(kLookMs);
    has_changes_ |= failed_passes_ == 0;
    unsettled_.merge(purgeable_);
  }
  if (!has_changes_ && began_ms < retry_ms_) return false;
  const std::vector<Compaction> plan = make_plan(began_ms >= next_purge_ms_);
  MergedDeltas merged(node_.store);
  next_plan_ms_ = steady_ms() + (20 * (steady_ms() - began_ms));
  const int64_t stale_ms = std::max(next_plan_ms_, steady_ms() + 1000);
  bool put_off = false;
  bool has_failed = false;
  for (const Compaction& one : plan) {
    if (commits_waiting > 0 || (!one.is_urgent && node_.tasks.count() > 0)) {
      put_off = true;
      continue;
    }
    const auto work = [&] {
      const std::lock_guard turn(one_at_a_time);
      if (!one.flattens) return merge_layers(node_.store, one.layer, false, &merged);
      merged.flush();
      flatten_layer(node_, one.layer, !one.purges || node_.tasks.count() == 0);
    };
    const int64_t work_ms = steady_ms();
    if (one.purges && work_ms < next_purge_ms_) break;
    const bool is_done = attempt(work);
    if (one.purges) pace_purges(steady_ms() - work_ms);
    if (is_done && steady_ms() > stale_ms) return true;
    has_failed |= !is_done;
  }
  has_failed |= !merged.flush();
  if (put_off) return false;
  has_changes_ = false;
  // A disk gets room without any change to the store. A slow failure must not keep a core busy.
  failed_passes_ = has_failed ? failed_passes_ + 1 : 0;
  const int64_t pause_ms =
      std::max(int64_t{1000} << std::min(failed_passes_, 5U), 20 * (steady_ms() - began_ms));
  retry_ms_ = has_failed ? steady_ms() + pause_ms : INT64_MAX;
  return false;
}

}  // namespace prefixsort
