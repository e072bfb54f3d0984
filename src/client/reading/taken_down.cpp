#include "client/reading/taken_down.h"

#include <map>
#include <mutex>

namespace prefixsort {
namespace {

struct SharedList {
  std::mutex fetching;
  std::optional<TakenDown> value;
};

std::shared_ptr<SharedList> find_or_add(const pb::HiddenList& list) {
  static std::mutex mutex;
  static std::map<std::pair<uint64_t, std::string>, std::weak_ptr<SharedList>> lists;
  const std::lock_guard lock(mutex);
  std::erase_if(lists, [](const auto& entry) { return entry.second.expired(); });
  // Not by its table's name, since many views may have the same takedowns.
  std::weak_ptr<SharedList>& known = lists[{list.takedowns_hash(), list.bounds().SerializeAsString()}];
  std::shared_ptr<SharedList> shared = known.lock();
  if (!shared) known = shared = std::make_shared<SharedList>();
  return shared;
}

}  // namespace

TakenDown::TakenDown(pb::Hiding hiding) : message(std::move(hiding)), keys(message.keys()) {
  KeyList shortest;
  std::optional<std::string> last;
  for (KeyList::Cursor prefix(keys.prefixes); prefix.next();)
    if (!last || !prefix.entry().key.starts_with(*last)) shortest.add(last.emplace(prefix.entry().key), 1);
  keys.prefixes = std::move(shortest);
  bytes = message.ByteSizeLong() + (2 * (keys.keys.bytes() + keys.prefixes.bytes() + keys.urls.bytes()));
}

std::shared_ptr<const TakenDown> share_taken_down(ClusterClient& client, pb::Hiding hiding,
                                                  const AskOptions& options) {
  if (!hiding.has_list()) return std::make_shared<const TakenDown>(std::move(hiding));
  const std::shared_ptr<SharedList> shared = find_or_add(hiding.list());
  const std::lock_guard lock(shared->fetching);
  if (!shared->value) {
    pb::Hiding fetched;
    *fetched.mutable_keys() = fetch_hidden(
        hiding, [&](const pb::Request& request) { return client.ask<pb::HiddenPage>(request, options); });
    shared->value.emplace(std::move(fetched));
  }
  return {shared, &*shared->value};
}

}  // namespace prefixsort
