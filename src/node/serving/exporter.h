#pragma once

#include "client/exporting/shared_export.h"
#include "input/roots.h"
#include "node/context.h"
#include "node/serving/output_workers.h"
#include "protocol/backup.pb.h"

namespace prefixsort {

// Carries out the steps of exports to shared storage (client/exporting/shared_export.h), and of backups.
// Thread-safe.
class Exporter {
 public:
  explicit Exporter(NodeContext& node);

  // Answers an `export_step`, a `backup_step` or a `root_step`, on another thread.
  void serve(const std::shared_ptr<const pb::Request>& request, const std::shared_ptr<Incoming>& call);

 private:
  // Returns the finished parts, for the first step. `check` is called often, and may throw to stop.
  pb::IdSet run(const Roots& roots, const pb::ExportStep& step, const std::function<void()>& check);
  pb::BackupReply run(const Roots& roots, const pb::BackupStep& step, const std::function<void()>& check);
  std::shared_ptr<ClusterClient> client();

  NodeContext& node_;
  std::mutex mutex_;
  std::weak_ptr<ClusterClient> client_;  // lives while parts are being written
  OutputWorkers workers_;
};

}  // namespace prefixsort
