#include "node/uploads/appender.h"

#include <fmt/ranges.h>

#include <set>
#include <thread>

#include "base/clock.h"
#include "client/append.h"
#include "leader/change_log.h"
#include "protocol/names.h"

namespace prefixsort {
namespace {

constexpr size_t kMostWorkers = 32;
// Their ids are in the job's record, whose bytes count towards the bound.
constexpr size_t kMostPostsInGroup = 512;
constexpr int64_t kAbandonedMs = 30'000;  // longer than a writer takes to repeat its call
constexpr int64_t kPromisedMs = 5'000;

uint64_t bytes_of(const pb::Request& request) {
  constexpr uint64_t kCallBytes = 1024;
  return kCallBytes + request.append().lines().size();
}

}  // namespace

void Appender::post(std::shared_ptr<const pb::Request> request, const std::shared_ptr<Incoming>& call) {
  const pb::Append& append = request->append();
  check_name("table", append.table());
  if (append.lines().size() > kMostSmallPostBytes ||
      (!append.lines().empty() && append.lines().back() != '\n'))
    fail(Fault::kUsage, "a post is at most 1 MiB of whole lines");
  const QueueName name(append.table(), append.unique());
  const std::lock_guard lock(mutex_);
  const bool was_promised = promises_.erase(append.post().id()) > 0;
  if (join_earlier(name, append.post(), call)) return;
  if (append.wanted_bytes() > 0) {
    pb::AppendReply reply;
    reply.set_has_room(has_room(name, true));
    if (reply.has_room())
      promises_[append.post().id()] = {name, std::min(append.wanted_bytes(), kMostSmallPostBytes),
                                       steady_ms() + kPromisedMs};
    return call->answer(reply.SerializeAsString());
  }
  if (!was_promised && !has_room(name, false)) return call->answer(pb::AppendReply().SerializeAsString());
  if (!queues_.contains(name)) {
    if (workers_ <= std::min(queues_.size(), kMostWorkers - 1)) {
      std::thread([this] { work(); }).detach();
      ++workers_;
    }
    ready_.push_back(name);
  }
  held_bytes_ += bytes_of(*request);
  const uint64_t ticket = append.post().ticket();
  queues_[name].waiting.push_back({std::move(request), {call}, steady_ms(), ticket});
  arrived_.notify_all();
}

bool Appender::join_earlier(const QueueName& name, const pb::Post& post,
                            const std::shared_ptr<Incoming>& call) {
  const auto found = queues_.find(name);
  if (found == queues_.end()) return false;
  for (Posts* posts : {&found->second.group, &found->second.waiting}) {
    for (Post& other : *posts) {
      const pb::Post& earlier = other.request->append().post();
      if (earlier.id() != post.id() || earlier.digest() != post.digest()) continue;
      other.heard_ms = steady_ms();
      other.ticket = std::max(other.ticket, post.ticket());
      other.calls.push_back(call);
      return true;
    }
  }
  return false;
}

// A queue's own posts count twice, so that one which waits for a long job leaves half of the room to others.
// Promises stand only against further promises, or a writer that is paused would have short posts refused.
bool Appender::has_room(const QueueName& name, bool counts_promises) {
  uint64_t bytes = held_bytes_;
  if (const auto found = queues_.find(name); found != queues_.end())
    for (const Post& post : found->second.waiting) bytes += bytes_of(*post.request);
  std::erase_if(promises_, [](const auto& entry) { return steady_ms() > entry.second.until_ms; });
  for (const auto& [id, promise] : promises_)
    if (counts_promises) bytes += promise.bytes * (promise.queue == name ? 2 : 1);
  return bytes < node_.cluster.get()->memory_bytes / 32;
}

// Commits one group of each queue in turn.
void Appender::work() {
  constexpr auto kIdle = std::chrono::seconds(5);
  std::optional<ClusterClient> client;
  std::unique_lock lock(mutex_);
  while (arrived_.wait_for(lock, kIdle, [&] { return !ready_.empty(); })) {
    const QueueName name = ready_.front();
    ready_.pop_front();
    Queue& queue = queues_.at(name);
    take_group(queue);
    const size_t writers = queue.group.size();
    const int64_t began_ms = steady_ms();
    lock.unlock();
    try {
      if (!client) client.emplace(*node_.cluster.get());
      commit(*client, name, queue.group);
    } catch (const std::exception&) {
      settle(queue.group, [](int) -> uint64_t { throw; });
    }
    lock.lock();
    // The writers that were just answered may post again at once. If they missed the next group, they would
    // all wait for two merges from then on.
    arrived_.wait_for(lock, std::chrono::milliseconds(std::min<int64_t>((steady_ms() - began_ms) / 4, 50)),
                      [&, due = queue.waiting.size() + writers] { return queue.waiting.size() >= due; });
    if (queue.waiting.empty()) {
      queues_.erase(name);
    } else {
      ready_.push_back(name);
    }
  }
  --workers_;
}

void Appender::take_group(Queue& queue) {
  queue.waiting.remove_if([&](const Post& post) {
    if (steady_ms() - post.heard_ms <= kAbandonedMs) return false;
    answer(post, {Error(Fault::kUnreachable, "the writer seems to have gone")});
    return true;
  });
  std::set<uint64_t> ids;
  while (!queue.waiting.empty() && ids.size() < kMostPostsInGroup &&
         ids.insert(queue.waiting.front().request->append().post().id()).second)
    queue.group.splice(queue.group.end(), queue.waiting, queue.waiting.begin());
}

pb::Posts Appender::list(const Posts& group) {
  const std::lock_guard lock(mutex_);
  pb::Posts posts;
  for (const Post& post : group) (*posts.add_posts() = post.request->append().post()).set_ticket(post.ticket);
  return posts;
}

// A merge fails if it has a post that is committed already, or through a fault that another try gets past.
void Appender::commit(ClusterClient& client, const QueueName& name, Posts& group) {
  constexpr int kMostFailures = 3;
  // Without a scratch folder, since writers have no other node to go to if this one's disk has failed.
  const UploadOptions options{.runs_on_node = true};
  for (int failures = 0; !group.empty();) {
    const size_t count = group.size();
    try {
      pb::JobSpec spec = append_spec(name.first, name.second);
      *spec.mutable_append() = list(group);  // which makes it fleeting: see leader/jobs/fleeting.h
      std::set<std::string> tokens;
      for (const Post& post : group) tokens.insert(token_of(*post.request));
      const ClusterClient::ActingFor acting(fmt::to_string(fmt::join(tokens, ", ")));
      Upload upload(client, spec, nullptr, options);
      upload.store_lines(
          [&, next = group.begin()]() mutable {
            std::string lines;
            for (; next != group.end() && lines.size() < kMostSmallPostBytes; ++next)
              lines += next->request->append().lines();
            return lines;
          },
          options);
      settle(group, [version = await_commit(client, upload.submit())](int) { return version; });
    } catch (const Error& error) {
      const pb::Posts posts = list(group);
      const pb::PostStates states = find_posts(client, posts);
      settle(group, [&](int position) {
        const uint64_t version = version_with(client, states.states(position));
        // It may be overtaken, and only the writer's node can tell whether it is still wanted.
        if (version == 0 && error.fault() == Fault::kConflict && posts.posts(position).is_idempotent())
          throw Error(error);
        return version;
      });
      if (group.size() == count && (error.fault() == Fault::kTaken || ++failures == kMostFailures)) throw;
    }
  }
}

void Appender::settle(Posts& group, const std::function<uint64_t(int)>& version_of) {
  int position = 0;
  for (auto next = group.begin(); next != group.end();) {
    const auto post = next++;
    Reply reply;
    try {
      pb::AppendReply verdict;
      verdict.set_version(version_of(position++));
      if (verdict.version() == 0) continue;
      reply.body = verdict.SerializeAsString();
    } catch (const std::exception& error) {
      reply.error = Error(fault_of(error), error.what());
    }
    const std::lock_guard lock(mutex_);
    answer(*post, reply);
    group.erase(post);
  }
}

void Appender::answer(const Post& post, const Reply& reply) {
  held_bytes_ -= bytes_of(*post.request);
  for (const auto& call : post.calls) call->pass_on(reply);
}

}  // namespace prefixsort
