#include "node/owner/rewrite_models.h"

#include <set>

#include "delta/model_choice.h"

namespace prefixsort {
namespace {

constexpr uint64_t kAllFamilies = 1;

uint64_t family_of(const FileKey& base, const Segment& segment) {
  const uint64_t model = segment.bottom().is_indexed() ? segment.bottom().index().head().model_id : 0;
  return model != 0 ? model : to_name(base).job();
}

}  // namespace

std::shared_ptr<const KeyModel> RewriteModels::choose(const FileKey& base, const Segment& segment) {
  const Rival found = rival(family_of(base, segment), !segment.bottom().key_model()->empty());
  return better_model(segment, KeyModel::cached(found.stored), found.family == kAllFamilies);
}

RewriteModels::Rival RewriteModels::rival(uint64_t family, bool has_model) {
  constexpr size_t kKeptRivals = 4;
  std::unique_lock lock(mutex_);
  std::erase_if(rivals_, [](const Rival& one) { return one.turns_left <= 1; });
  for (Rival& one : rivals_) {
    if (one.family != family && (one.family != kAllFamilies || !has_model)) continue;
    --one.turns_left;
    return one;
  }
  lock.unlock();  // a job's thread must not wait for an idle one's training
  const SortMemory::Token memory = sort_memory_.try_take();
  if (!memory) return {};
  Rival trained = train(family, has_model);
  lock.lock();
  if (rivals_.size() == kKeptRivals) rivals_.pop_front();
  return rivals_.emplace_back(std::move(trained));
}

RewriteModels::Rival RewriteModels::train(uint64_t family, bool has_model) {
  constexpr size_t kMostFamilies = 8;
  constexpr size_t kMostSampledSegments = 16;
  // Each file holds it, and twice the size saves only a thirtieth of the rest.
  constexpr uint64_t kTextBytesPerModelByte = 128;
  constexpr uint64_t kSampleBytesPerModelByte = 32;
  constexpr size_t kMostOpenedSegments = 512;
  const std::vector<FileKey> bases = store_.bases();
  const size_t stride = 1 + (bases.size() / kMostOpenedSegments);
  std::vector<pb::FileInfo> held;
  std::vector<pb::FileInfo> with_models;
  std::set<uint64_t> models;
  for (size_t at = 0; at < bases.size(); at += stride) {
    const std::vector<LayerStack> stacks = store_.stacks_on(bases[at]);
    if (stacks.empty()) continue;
    try {
      const pb::FileName name = as_kind(to_name(stacks.back().back().key), pb::KIND_LAYER);
      const Segment segment = store_.open_segment(name);
      const uint64_t its = family_of(bases[at], segment);
      if (its == family) held.push_back(store_.info(name));
      if (its == to_name(bases[at]).job()) continue;
      models.insert(its);
      with_models.push_back(store_.info(name));
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the others will do
    }
  }
  if (has_model && models.size() > kMostFamilies) {
    family = kAllFamilies;
    held = std::move(with_models);
  }
  const size_t sampled = std::min(held.size(), kMostSampledSegments);
  uint64_t mean_bytes = 0;
  for (const pb::FileInfo& info : held) mean_bytes += info.segment().kept().bytes() / held.size();
  const uint64_t sample_bytes =
      std::min(mean_bytes / kTextBytesPerModelByte * kSampleBytesPerModelByte, most_sample_bytes_);
  KeySample sample;
  for (size_t at = 0; at < sampled; ++at) {
    const pb::FileName& name = held[at * held.size() / sampled].name();
    try {
      store_.check_on_failure(
          name, [&] { sample_segment(store_.open_segment(name), sample_bytes / sampled, sample); });
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the others will do
    }
  }
  return {family, KeyModel::train(sample, sample_bytes / kSampleBytesPerModelByte), held.size() * stride};
}

}  // namespace prefixsort
