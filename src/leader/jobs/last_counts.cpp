#include "leader/jobs/last_counts.h"

#include "leader/jobs/counting.h"

namespace prefixsort {

LastCounts::LastCounts(LeaderContext& context) : context_(context) {
  for (const uint64_t job : context.records.jobs_with("report")) {
    if (context.records.get<pb::Report>("report", job).value_or(pb::Report()).provisional())
      jobs_.insert(job);
  }
}

void LastCounts::advance() {
  if (std::exchange(begun_, true)) return;
  for (const uint64_t job : jobs_) {
    const Charge closing{job, Counter::kSort, true};
    collect_counts(context_, context_.records.job(job), closing, true, [=, this](const Round& round) {
      pb::Report report = context_.records.get<pb::Report>("report", job).value_or(pb::Report());
      // Each life that answers is cleared again.
      for (pb::NodeCounts& life : *report.mutable_nodes()) life.set_lost(true);
      merge_counts(report, round);
      name_unknown(context_, report, round, context_.records.job(job));
      report.clear_provisional();
      store_report(context_, std::move(report), closing);
      jobs_.erase(job);
    });
  }
}

}  // namespace prefixsort
