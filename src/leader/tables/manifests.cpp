#include "leader/tables/manifests.h"

#include <numeric>
#include <ranges>
#include <span>

#include "base/checksum.h"

namespace prefixsort {
namespace {

template <typename Value>
Value found_or_gone(std::optional<Value> value) {
  if (!value)
    fail(Fault::kMissing, "that version has been replaced or removed, and cleared away; read the table anew");
  return std::move(*value);
}

template <typename Value>
std::shared_ptr<const Value> share(std::map<uint64_t, std::weak_ptr<const Value>>& known, uint64_t job,
                                   const auto& make) {
  std::shared_ptr<const Value> value = known[job].lock();
  if (value) return value;
  std::erase_if(known, [](const auto& entry) { return entry.second.expired(); });
  value = make();
  known[job] = value;
  return value;
}

// Parsed lines have three allocations each, with room to grow. A copy in an arena takes a quarter less.
std::shared_ptr<const pb::Manifest> compacted(const pb::Manifest& layer) {
  const auto arena = std::make_shared<google::protobuf::Arena>();
  auto* const copy = google::protobuf::Arena::CreateMessage<pb::Manifest>(arena.get());
  *copy = layer;
  return {arena, copy};
}

std::string splitters_of(const Records& records, uint64_t job, const pb::Manifest& layer) {
  return layer.has_splitters() ? layer.splitters()
                               : found_or_gone(records.get<pb::Plan>("plan", job)).splitters();
}

// A first layer, of a job's lines and those that the base has in its gaps.
pb::Manifest with_all_lines(const pb::Manifest& lines, const Ids& numbers, const pb::Plan& plan,
                            const StoredVersion& base) {
  pb::Manifest layer;
  int at = 0;
  for (size_t number = 0; number < base.items(); ++number) {
    const int first = at;
    for (; at < lines.ranges_size() && numbers[at] == number; ++at) *layer.add_ranges() = lines.ranges(at);
    if (at == first) (*layer.add_ranges() = base.range(number)).set_job(base.file(number).job());
  }
  const KeyList tonight(plan.splitters());
  KeyList::Cursor own(tonight);
  bool has_own = own.next();
  KeyList splitters;
  for (KeyList::Cursor old(base.splitters); old.next(); splitters.add(old.entry().key, 0)) {
    for (; has_own && own.entry().key <= old.entry().key; has_own = own.next())
      splitters.add(own.entry().key, 0);
  }
  for (; has_own; has_own = own.next()) splitters.add(own.entry().key, 0);
  invariant(std::cmp_equal(splitters.size() + 1, layer.ranges_size()), "the ranges tile the key space");
  layer.set_splitters(splitters.stored());
  return layer;
}

}  // namespace

std::optional<pb::Manifest> find_layer(const Records& records, uint64_t job) {
  return records.get<pb::Manifest>(records.has("manifest", job) ? "manifest" : "layer", job);
}

StoredVersion load_version(const Records& records, uint64_t job, SharedLayers* shared) {
  SharedLayers none;
  if (shared == nullptr) shared = &none;
  auto own = compacted(found_or_gone(records.get<pb::Manifest>("manifest", job)));
  std::shared_ptr<const Manifest> below;
  for (const uint64_t writer : own->layers()) {
    below = share(shared->stacks, writer, [&] {
      pb::Manifest layer = found_or_gone(find_layer(records, writer));
      for (pb::Manifest::Range& line : *layer.mutable_ranges())
        line.set_job(line.job() != 0 ? line.job() : writer);
      return std::make_shared<const Manifest>(below, Manifest::Layer{writer, compacted(layer)});
    });
  }
  Manifest manifest(std::move(below), {job, std::move(own)});
  const Manifest::Layer& first = manifest.layers().front();
  auto splitters = share(shared->splitters, first.job, [&] {
    const std::string stored = splitters_of(records, first.job, *first.lines);
    const auto parse_them = [&] { return std::make_shared<const KeyList>(stored); };
    const auto found = share(shared->equal_splitters, checksum(stored), parse_them);
    return found->stored() == stored ? found : parse_them();
  });
  return {records.job(job), std::move(manifest), std::move(splitters)};
}

pb::Plan plan_of(const Records& records, const StoredVersion& version) {
  pb::Plan plan = records.get<pb::Plan>("plan", version.record.id()).value_or(pb::Plan());
  // Releases up to 0.7.0 stored none.
  const auto has_estimate = [&](size_t number) { return version.range(number).front_coded_bytes() > 0; };
  if (plan.has_gaps()) {
    plan.Clear();
    plan.set_splitters(version.splitters.stored());
  } else if (!plan.uses_base() ||
             std::ranges::none_of(std::views::iota(size_t{0}, version.items()), has_estimate)) {
    return plan;
  }
  plan.clear_weights();
  plan.clear_front_coded_bytes();
  for (size_t number = 0; number < version.items(); ++number) {
    const uint64_t bytes = version.range(number).front_coded_bytes();
    plan.add_weights(static_cast<uint32_t>(std::min<uint64_t>(bytes >> 8, 1 << 30)) + 1);
    plan.set_front_coded_bytes(plan.front_coded_bytes() + bytes);
  }
  return plan;
}

pb::Manifest make_layer(pb::Manifest lines, const Ids& numbers, const pb::Plan& plan,
                        const StoredVersion* base, const std::function<bool(uint64_t bytes)>& pay) {
  const auto scaled = [](auto bytes, auto times, auto over) {
    return static_cast<uint64_t>(static_cast<double>(bytes) * static_cast<double>(times) /
                                 std::max(1.0, static_cast<double>(over)));
  };
  // A plan's weights are rough, and know nothing of removals. So a range that is updated in place is thought
  // to pack as it did before.
  const auto estimate_from = [&](const pb::Manifest::Range& before, pb::Manifest::Range& line) {
    const auto text_bytes = [&](const pb::Manifest::Range& range) {
      return scaled(range.kept().bytes(), range.distinct_keys(), range.kept().keys());
    };
    if (before.front_coded_bytes() == 0 || before.distinct_keys() == 0) return;
    line.set_front_coded_bytes(
        std::min(text_bytes(line), scaled(before.front_coded_bytes(), text_bytes(line), text_bytes(before))));
  };
  if (!plan.has_gaps()) {
    const double weight = std::accumulate(plan.weights().begin(), plan.weights().end(), 0.0);
    for (int at = 0; at < lines.ranges_size(); ++at)
      lines.mutable_ranges(at)->set_front_coded_bytes(
          scaled(plan.front_coded_bytes(), plan.weights(at), weight));
    const KeyList splitters(plan.splitters());
    for (const uint64_t number : base != nullptr ? to_ids(plan.updates()) : Ids()) {
      const std::string from = number == 0 ? "" : splitters.key(number - 1);
      estimate_from(base->range(base->splitters.ranges_within(from, from).first),
                    *lines.mutable_ranges(static_cast<int>(number)));
    }
    return lines;
  }
  for (int at = 0; at < lines.ranges_size(); ++at) {
    pb::Manifest::Range& line = *lines.mutable_ranges(at);
    line.set_front_coded_bytes(line.kept().bytes() / 2);  // if the range was empty
    estimate_from(base->range(numbers[at]), line);
  }
  if (std::ranges::adjacent_find(numbers) != numbers.end())
    return with_all_lines(lines, numbers, plan, *base);
  std::map<uint64_t, pb::Manifest::Range> taken;
  for (int at = 0; at < lines.ranges_size(); ++at) taken[numbers[at]] = std::move(*lines.mutable_ranges(at));
  pb::Manifest layer;
  std::span below = base->manifest.layers();
  for (; !below.empty(); below = below.first(below.size() - 1)) {
    const pb::Manifest& top = *below.back().lines;
    if (top.ranges_size() > 2 * std::ssize(taken) ||
        !pay(top.ByteSizeLong() + (below.size() == 1 ? base->splitters.bytes() : 0)))
      break;
    const Ids its_numbers = to_ids(top.numbers());
    for (int at = 0; at < top.ranges_size(); ++at) {
      const auto [line, is_new] = taken.emplace(below.size() == 1 ? at : its_numbers[at], top.ranges(at));
      if (is_new && line->second.job() == 0) line->second.set_job(below.back().job);
    }
  }
  Ids all_numbers;
  for (auto& [number, line] : taken) {
    all_numbers.push_back(number);
    *layer.add_ranges() = std::move(line);
  }
  for (const Manifest::Layer& kept : below) layer.add_layers(kept.job);
  if (below.empty()) layer.set_splitters(base->splitters.stored());
  if (!below.empty()) *layer.mutable_numbers() = to_id_set(all_numbers);
  return layer;
}

void check_layer(const pb::Manifest& layer, const StoredVersion* base, const Totals& keys) {
  const auto require = [](bool holds) {
    if (!holds)
      fail(Fault::kFailed, "its list of ranges does not add up, so nothing was committed; try again");
  };
  const Manifest* below = base != nullptr && !layer.layers().empty() ? &base->manifest : nullptr;
  while (below != nullptr && std::ssize(below->layers()) > layer.layers_size()) below = below->below();
  Manifest stack = below != nullptr ? *below : Manifest();
  require(std::ranges::equal(stack.layers(), layer.layers(), {}, &Manifest::Layer::job));
  const Ids numbers = to_ids(layer.numbers());
  require(layer.layers().empty() ||
          (std::ssize(numbers) == layer.ranges_size() &&
           (numbers.empty() || std::cmp_less(numbers.back(), stack.ranges_size()))));
  stack.add({0, std::make_shared<const pb::Manifest>(layer)});
  require(stack.sums().kept == keys);
  require(base != nullptr || std::ranges::none_of(layer.ranges(), &pb::Manifest::Range::job));
}

void keep_needed_layers(const Records& records, const std::set<uint64_t>& needed,
                        const std::function<bool(uint64_t job)>& is_dead, Records::Change& change) {
  for (const uint64_t job : records.jobs_with("layer")) {
    if (!needed.contains(job)) change.drop("layer", job);
  }
  for (const uint64_t job : needed) {
    if (!is_dead(job) || !records.has("manifest", job)) continue;
    pb::Manifest layer = found_or_gone(find_layer(records, job));
    if (layer.layers().empty()) layer.set_splitters(splitters_of(records, job, layer));
    change.put("layer", job, layer);
  }
}

}  // namespace prefixsort
