#pragma once

#include <condition_variable>
#include <deque>
#include <list>
#include <map>
#include <mutex>

#include "node/context.h"

namespace prefixsort {

class ClusterClient;

// Group commit: while one merge of a table's posts runs, the next ones gather. Writers send to the leader's
// node only so that groups are large. Several nodes may do this at once, as after a change of leader.
class Appender {
 public:
  explicit Appender(NodeContext& node) : node_(node) {}

  // Answers the call, perhaps much later.
  void post(std::shared_ptr<const pb::Request> request, const std::shared_ptr<Incoming>& call);

 private:
  struct Post {
    std::shared_ptr<const pb::Request> request;
    std::vector<std::shared_ptr<Incoming>> calls;  // a writer that waits long repeats its call
    int64_t heard_ms = 0;
    uint64_t ticket = 0;  // the latest that its writer has shown
  };
  using Posts = std::list<Post>;
  using QueueName = std::pair<std::string, bool>;  // the table, and `unique`
  struct Queue {
    Posts waiting;
    Posts group;  // being committed. Only its worker adds or drops any
  };
  // Room that is kept for a post on its way.
  struct Promise {
    QueueName queue;
    uint64_t bytes = 0;
    int64_t until_ms = 0;
  };

  // These need `mutex_`.
  bool join_earlier(const QueueName& name, const pb::Post& post, const std::shared_ptr<Incoming>& call);
  bool has_room(const QueueName& name, bool counts_promises);
  void take_group(Queue& queue);
  void answer(const Post& post, const Reply& reply);

  void work();
  void commit(ClusterClient& client, const QueueName& name, Posts& group);
  pb::Posts list(const Posts& group);
  // Answers the posts for which `version_of` gives a version or throws, and drops them.
  void settle(Posts& group, const std::function<uint64_t(int position)>& version_of);

  NodeContext& node_;
  std::mutex mutex_;
  std::condition_variable arrived_;
  std::map<QueueName, Queue> queues_;
  std::deque<QueueName> ready_;           // the queues that no worker has
  std::map<uint64_t, Promise> promises_;  // by post
  size_t workers_ = 0;
  uint64_t held_bytes_ = 0;
};

}  // namespace prefixsort
