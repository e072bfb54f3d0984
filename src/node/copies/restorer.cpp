#include "node/copies/restorer.h"

#include <algorithm>

#include "base/clock.h"
#include "base/log.h"
#include "mirror/chunk_pager.h"
#include "mirror/key_page.h"

namespace prefixsort {
namespace {

constexpr size_t kCopiesPerModel = 2;
constexpr size_t kMostKnownFiles = 24;
constexpr size_t kLeastKnownPart = 64;  // of the source set; less is not worth a search for each page
constexpr int64_t kIdleMs = 60'000;

}  // namespace

std::shared_ptr<const TextModel> Restorer::model_for(const pb::OpenCopy& request, pb::CopyTerms& terms) {
  const std::lock_guard lock(mutex_);
  if (!models_.contains(request.model_id())) {
    const auto spare_since = [](const auto& entry) {
      return entry.second.value.use_count() == 1 ? entry.second.used_ms : INT64_MAX;
    };
    if (models_.size() >= most_models_) {
      const auto oldest = std::ranges::min_element(models_, {}, spare_since);
      if (spare_since(*oldest) == INT64_MAX) return nullptr;
      models_.erase(oldest);
    }
    terms.set_needs_model(request.model().empty());
    if (terms.needs_model() || checksum(request.model()) != request.model_id()) return nullptr;
    models_.insert({request.model_id(), {std::make_shared<const TextModel>(request.model())}});
  }
  Used<TextModel>& model = models_.at(request.model_id());
  model.used_ms = steady_ms();
  return model.value;
}

Ids Restorer::open_known(const pb::FileName& segment, const Ids& source_set, SourceRuns& files) {
  Ids known;
  try {
    for (const pb::FileName& recovery : store_.names(segment.job(), pb::KIND_RECOVERY, segment.id())) {
      if (files.size() >= kMostKnownFiles) break;
      const Ids covers = to_ids(store_.info(recovery).covers());
      files.push_back(std::make_unique<KeyFile>(store_.open(recovery)));
      known.insert(known.end(), covers.begin(), covers.end());
    }
    for (const pb::FileInfo& source : store_.infos(segment.job(), pb::KIND_SOURCE)) {
      if (!std::ranges::binary_search(source_set, source.name().id()) ||
          files.size() + source.source().runs() > kMostKnownFiles) {
        continue;
      }
      for (auto& run : store_.open_runs(source.name())) files.push_back(std::move(run));
      known.push_back(source.name().id());
    }
  } catch (const Error& error) {
    log("own_keys_not_used", "{}", error.what());
  }
  std::ranges::sort(known);
  known.erase(std::unique(known.begin(), known.end()), known.end());
  if (known.size() * kLeastKnownPart >= source_set.size()) return known;
  files.clear();
  return {};
}

pb::CopyTerms Restorer::open(const pb::OpenCopy& request) {
  pb::CopyTerms terms;
  const auto copy = std::make_shared<Copy>(request.name().kind(), request.tight());
  if (request.model_id() != 0) {
    copy->model = model_for(request, terms);
    if (!copy->model) return terms;
  }
  if (copy->kind == pb::KIND_SEGMENT && !copy->tight)
    *terms.mutable_known() = to_id_set(open_known(request.name(), to_ids(request.source_set()), copy->known));
  const std::lock_guard lock(mutex_);
  terms.set_accepted(copies_.size() < kCopiesPerModel * most_models_);
  if (terms.accepted()) copies_[request.upload()] = {copy, steady_ms()};
  return terms;
}

std::optional<std::string> Restorer::restore(uint64_t upload, std::string_view page) {
  std::unique_lock lock(mutex_);
  const auto found = copies_.find(upload);
  if (found == copies_.end()) return std::nullopt;
  found->second.used_ms = steady_ms();
  const std::shared_ptr<const Copy> copy = found->second.value;
  lock.unlock();
  if (copy->tight && copy->model) return copy->model->stored();
  try {
    return copy->kind == pb::KIND_CHUNK ? restore_frame(page, copy->model.get())
                                        : restore_blocks(page, copy->model.get(), copy->known);
  } catch (const Error& error) {
    log("copy_not_restored", "{}; the rest of the file comes as stored", error.what());
    close(upload);
    return std::nullopt;
  }
}

void Restorer::close(uint64_t upload) {
  const std::lock_guard lock(mutex_);
  copies_.erase(upload);
}

void Restorer::close_idle() {
  const auto is_idle = [limit_ms = steady_ms() - kIdleMs](const auto& entry) {
    return entry.second.used_ms < limit_ms && entry.second.value.use_count() == 1;
  };
  const std::lock_guard lock(mutex_);
  std::erase_if(copies_, is_idle);
  std::erase_if(models_, is_idle);
}

}  // namespace prefixsort
