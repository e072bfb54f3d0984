#include "node/origin/open_source.h"

#include "base/log.h"
#include "node/context.h"

namespace prefixsort {

constexpr std::chrono::milliseconds kTaskCheckPeriod{50};

void OpenSources::close(const pb::FileName& source, const std::optional<Error>& failure) {
  if (failure) store_.withdraw_source(source);
  std::unique_lock lock(mutex_);
  const auto closed = open_.extract(to_key(source));
  changed_.notify_all();
  lock.unlock();
  if (!closed) return;
  for (const Follower& follower : closed.mapped().followers) follower(failure);
}

void OpenSources::when_closed(const pb::FileName& source, Follower then) {
  std::unique_lock lock(mutex_);
  if (const auto found = open_.find(to_key(source)); found != open_.end())
    return found->second.followers.push_back(std::move(then));
  lock.unlock();
  then(std::nullopt);
}

std::shared_ptr<const SourceRuns> OpenSources::keys_to_learn(const pb::FileName& source, const Task& task) {
  for (std::unique_lock lock(mutex_); open_.contains(to_key(source));
       changed_.wait_for(lock, kTaskCheckPeriod)) {
    task.check();
    State& state = open_.at(to_key(source));
    if (state.preview) return state.preview;
    if (!std::exchange(state.wants_preview, true)) changed_.notify_all();
  }
  return std::make_shared<const SourceRuns>(store_.open_runs(source));
}

void OpenSources::wake() {
  const std::lock_guard lock(mutex_);
  changed_.notify_all();
}

OpenSource::OpenSource(NodeContext& node, pb::FileName name, const Task& task, pb::SourceMetadata metadata,
                       const KeyList& sample, Preview preview)
    : all_(node.open_sources),
      name_(std::move(name)),
      task_(task),
      preview_(std::move(preview)),
      silence_ms_(silence_limit_ms(node.cluster.get()->nodes.size())) {
  metadata.set_open(true);
  // An inventory may show the source to the leader as soon as it is listed.
  std::unique_lock lock(all_.mutex_);
  all_.open_[to_key(name_)];
  lock.unlock();
  all_.store_.add_source(name_, metadata, {}, {}, sample);
  task.answer_early();
}

std::shared_ptr<const Plans::Loaded> OpenSource::plan() {
  const int64_t began_ms = steady_ms();
  std::unique_lock lock(all_.mutex_);
  for (OpenSources::State& state = all_.open_.at(to_key(name_));;) {
    task_.check();
    const auto [epoch, plan] = all_.plans_.latest(name_.job());
    // The wait must end: the plan may need a sort that is queued behind another job's. A run
    // without splitters costs a little more to serve, and one without the model much more.
    const int64_t waited_ms = steady_ms() - began_ms;
    const int64_t read_ms = began_ms - task_.began_ms;
    if (epoch != 0 || task_.holds_up_another || (plan && task_.has_sequel) ||
        waited_ms > (plan ? silence_ms_ / 2 : 2 * (silence_ms_ + read_ms))) {
      log("input_read", "in {} ms; after {} ms more, the sort goes on with {}", read_ms, waited_ms,
          epoch != 0 ? "the plan"
          : plan     ? "only the model"
                     : "no plan");
      return plan;
    }
    if (state.wants_preview && !state.preview) {
      lock.unlock();
      auto preview = std::make_shared<const SourceRuns>(preview_());
      lock.lock();
      state.preview = std::move(preview);
      all_.changed_.notify_all();
    } else {
      all_.changed_.wait_for(lock, kTaskCheckPeriod);
    }
  }
}

}  // namespace prefixsort
