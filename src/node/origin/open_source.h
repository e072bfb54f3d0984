#pragma once

#include <condition_variable>

#include "node/plans.h"
#include "node/store/store.h"
#include "node/tasks.h"

// A source is *open* from when its input has been read until its run is written. The leader sees it as any
// other source that is not durable, so the job is planned, and its first ranges are pulled, during the sort.
namespace prefixsort {

struct NodeContext;

// What a node's other threads can ask of its open sources. Thread-safe.
class OpenSources {
 public:
  OpenSources(Store& store, Plans& plans) : store_(store), plans_(plans) {}

  // For when a sort has ended. A source that has not got its runs is withdrawn.
  void close(const pb::FileName& source, const std::optional<Error>& failure);
  // Calls `then` once the source is not open, which may be at once.
  using Follower = std::function<void(const std::optional<Error>& failure)>;
  void when_closed(const pb::FileName& source, Follower then);
  // Keys to train a model on: a preview while the sort waits for its plan, and otherwise the finished runs.
  std::shared_ptr<const SourceRuns> keys_to_learn(const pb::FileName& source, const Task& task);
  void wake();

 private:
  friend class OpenSource;
  struct State {
    bool wants_preview = false;
    std::shared_ptr<const SourceRuns> preview;
    std::vector<Follower> followers;
  };

  Store& store_;
  Plans& plans_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::map<FileKey, State> open_;
};

// The sort's side. It lists the source and answers the leader. `Store::add_source` must follow.
class OpenSource {
 public:
  // Gives stretches of neighbouring keys from all over the input. It is called only within `plan`.
  using Preview = std::function<SourceRuns()>;
  OpenSource(NodeContext& node, pb::FileName name, const Task& task, pb::SourceMetadata metadata,
             const KeyList& sample, Preview preview);

  // Waits for the job's plan. In a stage before the last, or if other nodes are far behind, it returns one
  // without splitters, or null.
  std::shared_ptr<const Plans::Loaded> plan();

 private:
  OpenSources& all_;
  const pb::FileName name_;
  const Task& task_;
  const Preview preview_;
  const int64_t silence_ms_;  // which a lost node or leader may cost the plan
};

}  // namespace prefixsort
