#pragma once

#include "base/workers.h"
#include "catalog/catalog.h"
#include "node/context.h"

namespace prefixsort {

// Opens tables for readers that get no answer from a leader. It goes by this keeper's own records, once a
// quorum has vouched for them, and asks all nodes which segments they hold. The leader may only be late,
// so that quorum tells it which versions to pin. Thread-safe.
class StandIn {
 public:
  StandIn(NodeContext& node, Catalog& catalog);
  ~StandIn();

  // Never blocks.
  void serve(std::shared_ptr<const pb::Request> request, std::shared_ptr<Incoming> call);
  // Gives its memory back once nobody asks. Call it about once a second.
  void sweep();

 private:
  struct Loaded;
  struct Asking {
    std::shared_ptr<const pb::Request> request;
    std::shared_ptr<Incoming> call;
  };

  void answer_all();
  void load();
  std::set<Opening> versions_to_pin(const std::vector<Asking>& calls) const;
  std::string answer(const pb::Request& request);
  void hold(uint64_t bytes);

  NodeContext& node_;
  Catalog& catalog_;
  std::mutex mutex_;
  std::vector<Asking> waiting_;
  std::optional<int64_t> asked_ms_;
  // Only the worker uses these.
  KeeperSnapshot snapshot_;
  std::unique_ptr<Loaded> loaded_;
  Stamp loaded_stamp_;
  int64_t held_bytes_ = 0;
  Workers worker_{1};
};

}  // namespace prefixsort
