#include "node/copies/copy_models.h"

#include <algorithm>

#include "mirror/chunk_pager.h"
#include "mirror/tight_copy.h"

namespace prefixsort {
namespace {

constexpr size_t kKeptModels = 2;
constexpr uint64_t kStoredBytesPerModelByte = 128;  // it goes to several targets
constexpr uint64_t kLeastModelBytes = 8 << 10;
constexpr uint64_t kSampleBytesPerModelByte = 32;
constexpr size_t kMostSampledFiles = 64;

}  // namespace

std::shared_ptr<const CopyModels::Trained> CopyModels::find(const pb::FileName& name) {
  const std::lock_guard lock(mutex_);
  const auto found = std::ranges::find_if(latest_, [&](const auto& trained) {
    return trained->job == name.job() && trained->kind == name.kind();
  });
  return found == latest_.end() ? nullptr : *found;
}

std::shared_ptr<const CopyModels::Trained> CopyModels::get(const pb::FileName& name) {
  const std::lock_guard turn(training_);
  const SortMemory::Token memory = sort_memory_.try_take();
  auto known = find(name);
  const uint64_t most_bytes = most_sample_bytes_ / kSampleBytesPerModelByte;
  // Files may be copied as they come, and then the first few cannot pay for a good model.
  const auto is_good_enough = [&](uint64_t bytes) { return known && bytes <= 3 * known->allowed_bytes; };
  if (!memory || is_good_enough(most_bytes)) return known;
  const std::vector<pb::FileInfo> held = store_.infos(name.job(), name.kind());
  uint64_t held_bytes = 0;
  std::vector<pb::FileName> sampled;
  for (size_t at = 0; at < held.size(); ++at) {
    held_bytes += held[at].bytes();
    if (at % (1 + (held.size() / kMostSampledFiles)) == 0) sampled.push_back(held[at].name());
  }
  const uint64_t allowed_bytes = std::min(held_bytes / kStoredBytesPerModelByte, most_bytes);
  if (is_good_enough(allowed_bytes)) return known;

  auto trained = std::make_shared<Trained>(name.job(), name.kind(), allowed_bytes);
  if (allowed_bytes >= kLeastModelBytes) {
    const std::string stored =
        TextModel::train(take_sample(sampled, allowed_bytes * kSampleBytesPerModelByte), allowed_bytes);
    if (!stored.empty()) trained->model = std::make_unique<TextModel>(stored);
  }
  const std::lock_guard lock(mutex_);
  latest_.remove(known);
  latest_.push_front(trained);
  if (latest_.size() > kKeptModels) latest_.pop_back();
  return trained;
}

std::string CopyModels::take_sample(const std::vector<pb::FileName>& names, uint64_t bytes) {
  std::string sample;
  for (const pb::FileName& name : names) {
    try {
      store_.check_on_failure(name, [&] {
        if (name.kind() == pb::KIND_CHUNK) {
          sample_chunk(store_.open(name), bytes / names.size(), sample);
        } else {
          sample_segment(KeyFile(store_.open(name)), bytes / names.size(), sample);
        }
      });
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the others will do
    }
  }
  return sample;
}

}  // namespace prefixsort
