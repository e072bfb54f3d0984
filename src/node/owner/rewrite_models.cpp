#include "node/owner/rewrite_models.h"

#include "delta/model_choice.h"

namespace prefixsort {

std::shared_ptr<const KeyModel> RewriteModels::choose(uint64_t job, const Segment& segment) {
  return better_model(segment, KeyModel::cached(rival(job)));
}

std::string RewriteModels::rival(uint64_t job) {
  constexpr size_t kKeptRivals = 4;
  std::unique_lock lock(mutex_);
  if (const auto found = std::ranges::find(rivals_, job, &Rival::job); found != rivals_.end())
    return found->stored;
  lock.unlock();  // a job's thread must not wait for an idle one's training
  const SortMemory::Token memory = sort_memory_.try_take();
  if (!memory) return {};
  std::string stored = train(job);
  lock.lock();
  if (rivals_.size() == kKeptRivals) rivals_.pop_front();
  rivals_.push_back({job, stored});
  return stored;
}

std::string RewriteModels::train(uint64_t job) {
  constexpr size_t kMostSampledSegments = 16;
  // Each file holds it, and twice the size saves only a thirtieth of the rest.
  constexpr uint64_t kTextBytesPerModelByte = 128;
  constexpr uint64_t kSampleBytesPerModelByte = 32;
  const std::vector<pb::FileInfo> held = store_.infos(job, pb::KIND_SEGMENT);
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
  return KeyModel::train(sample, sample_bytes / kSampleBytesPerModelByte);
}

}  // namespace prefixsort
