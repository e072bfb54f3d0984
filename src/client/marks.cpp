#include "client/marks.h"

#include "protocol/ids.h"

namespace prefixsort {

std::string fetch_mark_secret(ClusterClient& client, const std::string& table) {
  pb::Request request;
  request.mutable_marks()->set_secret_of(table);
  return client.ask<pb::MarkRecord>(request).steps().at(0).secret();
}

pb::MarkLog stage_marks(ClusterClient& client, uint64_t job, const MarkSteps& steps) {
  // The leader does nothing else while it stores one.
  constexpr uint64_t kRecordBytes = 64 << 10;
  pb::MarkLog log;
  for (const pb::MarkStep& step : steps) log.set_bytes(log.bytes() + step.ByteSizeLong());
  log.set_lost(log.bytes() > most_mark_bytes(client.cluster().memory_bytes));
  for (auto step = steps.begin(); step != steps.end() && !log.lost();) {
    pb::Request request;
    pb::MarkRequest& marks = *request.mutable_marks();
    marks.set_id(random_id() | 1);
    marks.set_whole_bytes(log.bytes());
    marks.mutable_stage()->set_staged_for(job);
    if (log.last() != 0) marks.mutable_stage()->add_before(log.last());
    for (uint64_t bytes = 0; step != steps.end() && bytes < kRecordBytes; bytes += step++->ByteSizeLong())
      *marks.mutable_stage()->add_steps() = *step;
    try {
      client.ask<pb::MarkRecord>(request);
      log.set_last(marks.id());
    } catch (const Error& error) {
      if (error.fault() != Fault::kFailed && error.fault() != Fault::kDisk) throw;
      log.set_lost(true);
    }
  }
  return log;
}

}  // namespace prefixsort
