#pragma once

#include "client/cluster_client.h"
#include "input/roots.h"
#include "node/context.h"
#include "node/serving/output_workers.h"

namespace prefixsort {

// Carries out the steps of exports to shared storage: see client/shared_export.h. Thread-safe.
class Exporter {
 public:
  explicit Exporter(NodeContext& node);

  // Answers an `export_step` or a `root_step`, on another thread.
  void serve(const std::shared_ptr<const pb::Request>& request, const std::shared_ptr<Incoming>& call);

 private:
  // Returns the finished parts, for the first step. `check` is called often, and may throw to stop.
  pb::IdSet run(const Roots& roots, const pb::ExportStep& step, const std::function<void()>& check);
  std::shared_ptr<ClusterClient> client();

  NodeContext& node_;
  std::mutex mutex_;
  std::weak_ptr<ClusterClient> client_;  // lives while parts are being written
  OutputWorkers workers_;
};

}  // namespace prefixsort
