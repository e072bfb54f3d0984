#pragma once

#include "client/cluster_client.h"
#include "node/context.h"

namespace prefixsort {

// Carries out the steps of exports to shared storage: see client/shared_export.h. Thread-safe.
class Exporter {
 public:
  explicit Exporter(NodeContext& node) : node_(node) {}

  // Returns the finished parts, for the first step. `check` is called often, and may throw to stop.
  pb::IdSet run(const pb::ExportStep& step, const std::function<void()>& check);

 private:
  std::shared_ptr<ClusterClient> client();

  NodeContext& node_;
  std::mutex mutex_;
  std::weak_ptr<ClusterClient> client_;  // lives while parts are being written
};

}  // namespace prefixsort
