#include "format/legacy/model_cache.h"

#include <algorithm>
#include <list>
#include <mutex>

namespace prefixsort {

std::shared_ptr<const TextModel> cached_model(uint64_t id, const std::function<std::string()>& read) {
  constexpr size_t kMostModels = 6;  // one for each partner; a model takes under 2 MB
  using Cached = std::pair<uint64_t, std::shared_ptr<const TextModel>>;
  static std::mutex mutex;
  static std::list<Cached> latest;  // newest first
  const std::lock_guard lock(mutex);
  if (const auto found = std::ranges::find(latest, id, &Cached::first); found != latest.end()) {
    latest.splice(latest.begin(), latest, found);
  } else {
    latest.emplace_front(id, std::make_shared<const TextModel>(read()));
    if (latest.size() > kMostModels) latest.pop_back();
  }
  return latest.front().second;
}

}  // namespace prefixsort
