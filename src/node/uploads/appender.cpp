#include "node/uploads/appender.h"

#include <thread>

#include "base/clock.h"
#include "client/append.h"
#include "protocol/names.h"

namespace prefixsort {
namespace {

constexpr size_t kMostQueues = 32;
// Their ids are in the job's record, whose bytes count towards the bound.
constexpr size_t kMostPostsInGroup = 512;
constexpr int64_t kAbandonedMs = 30'000;  // longer than a writer takes to repeat its call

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
  const auto found = queues_.find(name);
  uint64_t queued_bytes = 0;
  for (Posts none; Post & other : found == queues_.end() ? none : found->second) {
    queued_bytes += bytes_of(*other.request);
    const pb::Post& earlier = other.request->append().post();
    if (earlier.id() != append.post().id() || earlier.digest() != append.post().digest()) continue;
    other.heard_ms = steady_ms();
    other.calls.push_back(call);
    return;
  }
  // A table whose posts wait for a long job leaves half of the room to others.
  if (held_bytes_ + queued_bytes >= node_.cluster.get()->memory_bytes / 32 ||
      (found == queues_.end() && queues_.size() == kMostQueues))
    return call->answer(pb::AppendReply().SerializeAsString());
  if (found == queues_.end()) std::thread([this, name] { serve(name); }).detach();
  held_bytes_ += bytes_of(*request);
  queues_[name].push_back({std::move(request), {call}, steady_ms()});
  arrived_.notify_all();
}

void Appender::serve(const QueueName& name) {
  constexpr auto kIdle = std::chrono::seconds(5);
  std::optional<ClusterClient> client;
  std::unique_lock lock(mutex_);
  Posts& queue = queues_.at(name);
  while (arrived_.wait_for(lock, kIdle, [&] { return !queue.empty(); })) {
    Posts group = take_group(queue);
    const size_t writers = group.size();
    const int64_t began_ms = steady_ms();
    lock.unlock();
    try {
      if (!client) client.emplace(*node_.cluster.get());
      commit(*client, name, group);
    } catch (const std::exception&) {
      settle(group, [](int) -> uint64_t { throw; });
    }
    lock.lock();
    // The writers that were just answered may post again at once. If they missed the next group, they would
    // all wait for two merges from then on.
    arrived_.wait_for(lock, std::chrono::milliseconds(std::min<int64_t>((steady_ms() - began_ms) / 4, 50)),
                      [&, due = queue.size() + writers] { return queue.size() >= due; });
  }
  queues_.erase(name);
}

Appender::Posts Appender::take_group(Posts& queue) {
  Posts group;
  Posts abandoned;
  while (!queue.empty() && group.size() < kMostPostsInGroup) {
    const uint64_t id = queue.front().request->append().post().id();
    if (std::ranges::any_of(group,
                            [&](const Post& post) { return post.request->append().post().id() == id; }))
      break;
    Posts& target = steady_ms() - queue.front().heard_ms > kAbandonedMs ? abandoned : group;
    target.splice(target.end(), queue, queue.begin());
  }
  settle(abandoned, [](int) -> uint64_t { fail(Fault::kUnreachable, "the writer seems to have gone"); });
  return group;
}

// A merge fails if it has a post that is committed already, or through a fault that another try gets past.
void Appender::commit(ClusterClient& client, const QueueName& name, Posts& group) {
  constexpr int kMostFailures = 3;
  const UploadOptions options{.scratch = node_.store.scratch(), .runs_on_node = true};
  for (int failures = 0; !group.empty();) {
    pb::Posts posts;
    for (const Post& post : group) *posts.add_posts() = post.request->append().post();
    try {
      pb::JobSpec spec = append_spec(name.first, name.second);
      *spec.mutable_append() = posts;  // which makes it fleeting: see leader/jobs/fleeting.h
      Upload upload(client, spec, nullptr, options);
      upload.store_lines(
          [&, next = group.begin()]() mutable {
            std::string lines;
            for (; next != group.end() && lines.size() < kMostSmallPostBytes; ++next)
              lines += next->request->append().lines();
            return lines;
          },
          options);
      settle(group, [version = commit_append(client, upload, posts)](int) { return version; });
    } catch (const Error&) {
      const pb::PostStates states = find_posts(client, posts);
      settle(group, [&](int position) { return version_with(client, states.states(position)); });
      if (std::cmp_equal(group.size(), posts.posts_size()) && ++failures == kMostFailures) throw;
    }
  }
}

void Appender::settle(Posts& group, const std::function<uint64_t(int)>& version_of) {
  group.remove_if([&, position = 0](const Post& post) mutable {
    Reply reply;
    try {
      pb::AppendReply answer;
      answer.set_version(version_of(position++));
      if (answer.version() == 0) return false;
      reply.body = answer.SerializeAsString();
    } catch (const std::exception& error) {
      reply.error = Error(fault_of(error), error.what());
    }
    held_bytes_ -= bytes_of(*post.request);
    for (const auto& call : post.calls) call->pass_on(reply);
    return true;
  });
}

}  // namespace prefixsort
