#include "node/owner/gatherer.h"

#include <filesystem>

#include "protocol/source_news.h"

namespace prefixsort {
namespace {

// Whether the attempt must take these sources. It looks at each version once.
bool must_follow(const pb::SetSources* sources, RangeAttempt& attempt) {
  if (sources == nullptr || !attempt.command.follows_sources() ||
      sources->version() <= std::max(attempt.command.attempt(), attempt.sources_version))
    return false;
  attempt.sources_version = sources->version();
  return attempt.command.awaits_sources() || !can_keep(to_ids(attempt.command.source_set()), *sources);
}

const pb::IdSet& sources_of(const pb::SetSources& sources, uint32_t range) {
  const auto few = sources.few().find(range);
  return few == sources.few().end() ? sources.source_set() : few->second;
}

void follow(NodeContext& node, const pb::SetSources& latest, RangeAttempt& attempt) {
  pb::RunRange& command = attempt.command;
  if (latest.plan_epoch() > command.plan_epoch()) {
    const auto loaded = node.plan(attempt.job, latest.plan_epoch());
    const std::optional<uint32_t> range = loaded->same_range(attempt.loaded->plan, command.range());
    if (!range) fail(Fault::kCancelled, "the leader has split the range");
    attempt.loaded = loaded;
    command.set_plan_epoch(latest.plan_epoch());
    command.set_range(*range);
  }
  *command.mutable_source_set() = sources_of(latest, command.range());
  *command.mutable_input() = latest.input();
  command.set_awaits_sources(!latest.has_input());
  attempt.kept->set_sources(to_ids(command.source_set()));
  attempt.channel->set_sources(attempt.kept->sources());
}

}  // namespace

void Gatherer::wake(Job& job) {
  const std::lock_guard lock(job.mutex);
  if (!std::exchange(job.value.has_news, true)) job.value.changed.notify_one();
}

void Gatherer::add(std::shared_ptr<RangeAttempt> attempt) {
  const std::shared_ptr<Job> job = jobs_.of(attempt->job);
  {
    const std::lock_guard lock(job->mutex);
    job->value.added.push_back(std::move(attempt));
    if (!std::exchange(job->value.has_thread, true)) threads_.post([this, job] { run(job); });
  }
  wake(*job);
}

void Gatherer::set_sources(uint64_t job, const pb::SetSources& sources) {
  const std::shared_ptr<Job> its = jobs_.of(job);
  {
    const std::lock_guard lock(its->mutex);
    std::shared_ptr<const pb::SetSources>& latest = its->value.sources;
    if (!latest || latest->version() < sources.version()) latest = std::make_shared<pb::SetSources>(sources);
  }
  wake(*its);
}

void Gatherer::run(const std::shared_ptr<Job>& job) {
  Inbox& inbox = job->value;
  inbox.gathering.wake = [&its = *job] { wake(its); };
  Attempts attempts;     // oldest first
  uint32_t waiting = 0;  // this job's part of the node's count
  for (bool goes_on = true; goes_on;) {
    std::unique_lock lock(job->mutex);
    inbox.changed.wait_for(lock, RemoteSlices::kTick, [&] { return inbox.has_news; });
    inbox.has_news = false;
    attempts.splice(attempts.end(), inbox.added);
    const std::shared_ptr<const pb::SetSources> sources = inbox.sources;
    // A node whose merges fall far behind should get no more ranges.
    size_t idle = std::min<size_t>(inbox.merging_whole, node_.limits.ranges_at_once);
    bool has_heads = inbox.merging > inbox.merging_whole;
    goes_on = !attempts.empty() || inbox.merging > 0;
    inbox.has_thread = goes_on;
    lock.unlock();

    uint64_t kept_bytes = 0;
    attempts.remove_if([&](const std::shared_ptr<RangeAttempt>& attempt) {
      try {
        attempt->task->check();
        if (!attempt->channel) begin(*attempt, *job);
        if (gather(*attempt, sources.get())) {
          hand_over(attempt, job);
          return true;
        }
        idle += attempt->channel->needs_link() ? 0 : 1;
        has_heads = has_heads || attempt->kept->goes_by_heads();
        kept_bytes += attempt->kept->bytes();
        return false;
      } catch (const std::exception& error) {
        note_failure(node_, error, attempt->outcome);
        end_attempt(*attempt);
        return true;
      }
    });
    // Each slice that goes by heads keeps a session, which takes memory or a file at its origin.
    const size_t most_open = most_open_ranges(node_.cluster.get()->memory_bytes);
    if (has_heads) idle = std::min<size_t>(idle, most_open - node_.limits.ranges_at_once);
    if (idle > waiting && !has_disk_room(kept_bytes)) idle = 0;
    node_.waiting_ranges += static_cast<uint32_t>(idle) - std::exchange(waiting, static_cast<uint32_t>(idle));
    const auto pulling = node_.puller.lock();
    node_.puller.pump();
  }
}

// Kept slices take at most half of the room, since their segments are written before they are deleted.
bool Gatherer::has_disk_room(uint64_t kept_bytes) const {
  std::error_code unknown;  // then a write will tell
  return std::filesystem::space(node_.store.scratch(), unknown).available > kept_bytes;
}

void Gatherer::begin(RangeAttempt& attempt, Job& job) {
  const pb::RunRange& command = attempt.command;
  fetch_plan(node_, attempt);
  attempt.kept = std::make_unique<KeptSlices>(node_.buffers);
  attempt.kept->set_sources(to_ids(command.source_set()));

  pb::SliceRequest opening;
  opening.set_range(command.range());
  opening.set_plan_epoch(command.plan_epoch());
  opening.set_has_removals(!command.listed().chunks().empty());
  RemoteSlices& channel = attempt.channel.emplace(
      node_, *attempt.task, attempt.job, attempt.kept->sources(), std::move(opening),
      RemoteSlices::Accounting{
          .budget = *attempt.task->budget,
          .outcome = attempt.outcome,
          .packet_bytes = node_.limits.longest_packet_bytes_for(attempt.loaded->plan.packing),
          .patient = !command.race(),
          .follows_sources = command.follows_sources(),
          .gathering = &job.value.gathering});
  for (const pb::SegmentNames& slice : command.base_slices()) {
    pb::SliceRequest& of_base = channel.add_last_opening();
    *of_base.mutable_segments() = slice;
    of_base.set_has_removals(command.has_removals());
  }
}

// Returns true once the attempt has all slices of a complete set of sources.
bool Gatherer::gather(RangeAttempt& attempt, const pb::SetSources* latest) {
  KeptSlices& kept = *attempt.kept;
  for (const SliceChannel::Answer& answer : attempt.channel->take_answers()) kept.add(answer);
  if (kept.is_complete() && !attempt.command.awaits_sources()) return true;
  const bool follows = must_follow(latest, attempt);
  const bool has_new_sources = kept.asked_slices() == 0 || follows;
  if (follows) follow(node_, *latest, attempt);
  // A call to this node takes no room in the window, so it would drive the sort far ahead of the link.
  const auto is_local = [&](uint64_t source) { return origin_of(source) == node_.self.node; };
  const bool asks_here = kept.complete_slices() > 0 || std::ranges::all_of(kept.sources(), is_local);
  if (kept.asked_slices() < kept.sources().size() && (asks_here || has_new_sources)) {
    for (size_t at = 0; at < kept.sources().size(); ++at) {
      if (asks_here || !is_local(kept.sources()[at])) kept.ask(*attempt.channel, at);
    }
  }
  return kept.is_complete() && !attempt.command.awaits_sources();
}

void Gatherer::hand_over(const std::shared_ptr<RangeAttempt>& attempt, const std::shared_ptr<Job>& job) {
  attempt->channel->end_gathering([&its = *job, &attempt = *attempt]() -> std::optional<Ids> {
    const std::lock_guard lock(its.mutex);
    if (!must_follow(its.value.sources.get(), attempt)) return std::nullopt;
    return to_ids(sources_of(*its.value.sources, attempt.command.range()));
  });
  const size_t whole = attempt->kept->goes_by_heads() ? 0 : 1;
  const std::lock_guard lock(job->mutex);
  ++job->value.merging;
  job->value.merging_whole += whole;
  mergers_.post([=, this] {
    try {
      merge_range(node_, *attempt);
    } catch (const std::exception& error) {
      note_failure(node_, error, attempt->outcome);
    }
    {
      const std::lock_guard ending(job->mutex);
      --job->value.merging;
      job->value.merging_whole -= whole;
    }
    end_attempt(*attempt);
  });
}

}  // namespace prefixsort
