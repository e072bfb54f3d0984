#include "catalog/recovery.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/log.h"
#include "catalog/record_log.h"

namespace prefixsort {
namespace {

using Answers = KeeperGroup::Answers;

bool has_accepted(const std::optional<keeper::Answer>& answer) { return answer && answer->accepted(); }

Stamp stamp_of(const std::optional<keeper::Answer>& answer) {
  return answer && answer->accepted() ? to_stamp(answer->stamp()) : Stamp{};
}

Answers ask_enough(const KeeperGroup& keepers, const keeper::Request& request) {
  Answers answers = keepers.ask_all(request, answers_suffice);
  if (answers_suffice(answers)) return answers;
  std::vector<std::string> absent;
  for (size_t keeper = 0; keeper < answers.size(); ++keeper)
    if (!has_accepted(answers[keeper])) absent.push_back(keepers.name(keeper));
  fail(Fault::kUnreachable,
       "the catalogue's latest records may be on {}: start them, with empty disks if those are lost",
       fmt::join(absent, ", "));
}

RecordMap fetch_records(const KeeperGroup& keepers, size_t keeper, uint64_t epoch, Stamp stamp) {
  std::string bytes;
  keeper::Request request;
  request.set_epoch(epoch);
  for (;;) {
    request.set_fetch_offset(bytes.size());
    const keeper::Answer answer = keepers.ask(keeper, request);
    if (answer.log_piece().empty()) return RecordLog::replay(bytes, stamp);
    bytes += answer.log_piece();
  }
}

}  // namespace

bool answers_suffice(const Answers& answers) {
  const auto count = [&](keeper::Standing standing) -> size_t {
    return std::ranges::count_if(
        answers, [&](const auto& answer) { return has_accepted(answer) && answer->standing() == standing; });
  };
  const size_t majority = answers.size() / 2 + 1;
  // With every keeper here, no newer record exists anywhere. That also covers a brand-new cluster.
  const bool all_here = std::ranges::all_of(answers, has_accepted);
  // If every disk is a copy, the whole cluster was moved or restored on purpose.
  const bool all_moved = count(keeper::SOUND) == 0 && count(keeper::DOUBTFUL) >= majority;
  return count(keeper::SOUND) >= majority || all_here || all_moved;
}

Recovered recover(const KeeperGroup& keepers, EtcdStore& store) {
  const EtcdStore::Snapshot in_etcd = store.snapshot();
  uint64_t epoch = in_etcd.head.epoch + 1;
  for (const auto& answer : ask_enough(keepers, {}))
    if (answer) epoch = std::max(epoch, answer->promised_epoch() + 1);

  keeper::Request fence;
  fence.set_epoch(epoch);
  fence.set_fence(true);
  const Answers fenced = ask_enough(keepers, fence);
  // A keeper that has found rot still names its last write, but could not hand it over.
  const auto newest = std::ranges::max_element(fenced, {}, [](const auto& answer) {
    return std::pair(stamp_of(answer), answer && answer->standing() == keeper::SOUND);
  });

  Recovered result{.previous = std::max(stamp_of(*newest), in_etcd.head)};
  result.head = {epoch, result.previous.sequence + 1};
  if (result.previous == in_etcd.head) {
    const auto keep = [&](std::string key, std::string value) {
      result.records.emplace(std::move(key), std::move(value));
    };
    store.drop_leftovers(in_etcd.head, result.head, store.scan(in_etcd, keep));
    return result;
  }
  const size_t source = newest - fenced.begin();
  log("etcd_repaired", "etcd is at write {}.{} and keeper {} at {}.{}: rebuilding etcd from the keeper",
      in_etcd.head.epoch, in_etcd.head.sequence, keepers.name(source), result.previous.epoch,
      result.previous.sequence);
  result.records = fetch_records(keepers, source, epoch, result.previous);
  // No earlier head was this one, so no delayed request can take effect in the emptied store.
  const Stamp emptied{0, epoch};
  store.clear(in_etcd.head, emptied);
  store.write(emptied, result.head, result.records, {});
  return result;
}

}  // namespace prefixsort
