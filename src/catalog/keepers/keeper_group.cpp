#include "catalog/keepers/keeper_group.h"

#include "base/clock.h"

namespace prefixsort {
namespace {

// A poll takes the spare connection only once an earlier one is overdue. See net/spare_lane.h.
constexpr int64_t kPollMs = 750;
constexpr int kPolls = 3;
constexpr std::chrono::milliseconds kReturnPollGap{200};
constexpr int64_t kGraceMs = 50;
constexpr std::chrono::milliseconds kLeaseCheckGap{25};

}  // namespace

// Shared with the callbacks, which may come after the caller has given up.
struct KeeperGroup::Round {
  explicit Round(size_t calls) : open_calls(calls) {}

  std::mutex mutex;
  std::condition_variable changed;
  KeeperAnswers answers;
  size_t open_calls;
  std::string failure = "no answer";
  std::string disk_failure;
};

std::string KeeperGroup::name(NodeId keeper) const {
  const auto cluster = options_.cluster();
  return keeper < cluster->nodes.size() ? cluster->nodes[keeper].name : fmt::format("node {}", keeper);
}

keeper::Answer KeeperGroup::ask(NodeId keeper, const keeper::Request& request, Charge charge) const {
  const auto round = std::make_shared<Round>(1);
  std::string bytes = request.SerializeAsString();
  const int64_t timeout_ms = Catalog::time_limit_ms(bytes.size());
  send(keeper, std::move(bytes), charge, round);
  wait(*round, timeout_ms, [](const KeeperAnswers&) { return false; });
  const std::scoped_lock lock(round->mutex);
  if (round->answers.empty()) fail(Fault::kUnreachable, "keeper {}: {}", name(keeper), round->failure);
  return std::move(round->answers.at(keeper));
}

KeeperAnswers KeeperGroup::ask_all(const NodeSet& keepers, const keeper::Request& request,
                                   const Enough& enough, int64_t timeout_ms) const {
  const auto round = std::make_shared<Round>(keepers.size());
  for (const NodeId keeper : keepers) send(keeper, request.SerializeAsString(), {}, round);
  wait(*round, timeout_ms, enough);
  const std::scoped_lock lock(round->mutex);
  if (!round->disk_failure.empty() && !enough(round->answers))
    fail(Fault::kDisk, "too few of the catalogue's keepers can write: {}", round->disk_failure);
  return round->answers;
}

bool KeeperGroup::is_there(NodeId keeper) const {
  keeper::Request request;
  request.mutable_poll();
  for (int poll = 0; poll < kPolls; ++poll) {
    const auto round = std::make_shared<Round>(1);
    send(keeper, request.SerializeAsString(), {}, round);
    wait(*round, kPollMs, [](const KeeperAnswers&) { return false; });
    const std::scoped_lock lock(round->mutex);
    if (!round->answers.empty()) return true;
  }
  return false;
}

bool KeeperGroup::await_return(NodeId keeper) const {
  keeper::Request request;
  request.mutable_poll();
  const auto round = std::make_shared<Round>(0);
  std::unique_lock lock(round->mutex);
  for (size_t polls = 0; round->open_calls == polls && lease_->holds();) {
    round->open_calls = ++polls;
    lock.unlock();
    send(keeper, request.SerializeAsString(), {}, round);
    lock.lock();
    round->changed.wait_for(lock, kReturnPollGap, [&] { return round->open_calls < polls; });
  }
  return !round->answers.empty();
}

void KeeperGroup::send(NodeId keeper, std::string request, Charge charge,
                       const std::shared_ptr<Round>& round) const {
  options_.call_peer(keeper, std::move(request), charge, [round, keeper](const Reply& reply) {
    const std::scoped_lock lock(round->mutex);
    keeper::Answer answer;
    if (reply.error) {
      round->failure = reply.error->what();
      if (reply.error->fault() == Fault::kDisk) round->disk_failure = round->failure;
    } else if (answer.ParseFromString(reply.body)) {
      round->answers[keeper] = std::move(answer);
    }
    --round->open_calls;
    round->changed.notify_all();
  });
}

void KeeperGroup::wait(Round& round, int64_t timeout_ms, const Enough& enough) const {
  int64_t deadline_ms = steady_ms() + timeout_ms;
  std::unique_lock lock(round.mutex);
  while (round.open_calls > 0 && steady_ms() < deadline_ms) {
    if (lease_ != nullptr ? !lease_->holds() : enough(round.answers)) return;
    if (enough(round.answers)) deadline_ms = std::min(deadline_ms, steady_ms() + kGraceMs);
    round.changed.wait_for(lock, kLeaseCheckGap);
  }
}

}  // namespace prefixsort
