#pragma once

#include "job/job_setting.h"
#include "leader/planning/base_files.h"
#include "leader/tables/table_manager.h"

namespace prefixsort {

// What the parts of a job's driver share with each other, and with its machine.
struct RunningJob : JobSetting {
  RunningJob(LeaderContext& leader_context, TableManager& table_manager, const pb::JobRecord& job,
             bool is_inherited);

  Charge charge() const { return {record.id(), Counter::kSort}; }
  int64_t age_ms() const { return context.host.unix_ms() - record.submitted_unix_ms(); }
  // An answer that comes after the verdict is dropped.
  void call(NodeId node, const pb::Request& request, int64_t timeout_ms,
            std::function<void(const Reply&)> done) {
    context.calls.call(node, request, charge(), timeout_ms, until_verdict.bind(std::move(done)));
  }
  // Those that its base was made from, if it reads files in the same way. It stays the same for the whole
  // job.
  std::optional<pb::InputFiles> base_files() const {
    return files_read_alike(context.records, record.base_job(), record.spec());
  }

  LeaderContext& context;
  TableManager& tables;
  pb::Report report;
  Scope until_verdict;
};

}  // namespace prefixsort
