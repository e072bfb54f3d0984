#pragma once

#include <condition_variable>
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
  };
  using Posts = std::list<Post>;
  using QueueName = std::pair<std::string, bool>;  // the table, and `unique`

  void serve(const QueueName& name);
  Posts take_group(Posts& queue);
  void commit(ClusterClient& client, const QueueName& name, Posts& group);
  // Answers the posts for which `version_of` gives a version or throws, and drops them.
  void settle(Posts& group, const std::function<uint64_t(int position)>& version_of);

  NodeContext& node_;
  std::mutex mutex_;
  std::condition_variable arrived_;
  std::map<QueueName, Posts> queues_;  // each has a thread
  std::atomic<uint64_t> held_bytes_ = 0;
};

}  // namespace prefixsort
