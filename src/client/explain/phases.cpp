#include "client/explain/phases.h"

namespace prefixsort {
namespace {

// Until the verdict, a node may get more ranges. After it, what still runs has lost a race.
std::vector<PhaseTimes::Part> parts_of(const MeasuredJob& job, pb::Usage::Phase phase) {
  const bool runs = job.view.record().state() <= pb::JOB_RUNNING;
  std::vector<PhaseTimes::Part> parts;
  for (const MeasuredNode& node : job.nodes) {
    const auto span = std::ranges::find(node.usage.spans(), phase, &pb::Usage::Span::phase);
    if (span == node.usage.spans().end()) continue;
    PhaseTimes::Part part{&node, std::min(span->begin_ms(), job.verdict_ms)};
    if (span->has_end_ms() && !(runs && phase == pb::Usage::RANGES)) part.end_ms = span->end_ms();
    if (!runs) part.end_ms = std::min(part.end_ms, job.verdict_ms);
    part.work_bytes = phase == pb::Usage::RANGES ? job.rise(node, pb::Usage::RECEIVED_BYTES, 0, part.end_ms)
                                                 : static_cast<double>(node.input_bytes);
    parts.push_back(part);
  }
  return parts;
}

// A node's copies end with the step in which it sends nearly the last of them. The rest are receipts.
std::vector<PhaseTimes::Part> mirror_parts(const MeasuredJob& job) {
  constexpr double kNearlyAll = 0.99;
  std::vector<PhaseTimes::Part> parts;
  for (const MeasuredNode& node : job.nodes) {
    const auto sent_by = [&](int64_t ms) {
      return job.rise(node, pb::Usage::MIRROR_BYTES, job.verdict_ms, ms);
    };
    PhaseTimes::Part part{.node = &node, .begin_ms = job.verdict_ms, .work_bytes = sent_by(INT64_MAX)};
    if (part.work_bytes == 0) continue;
    if (job.view.mirror_state() != pb::MIRROR_STATE_RUNNING)
      part.end_ms = *std::ranges::lower_bound(job.edges_ms, kNearlyAll * part.work_bytes, {}, sent_by);
    parts.push_back(part);
  }
  return parts;
}

}  // namespace

int64_t PhaseTimes::first_begin_ms() const {
  return parts.empty() ? kUnfinished : std::ranges::min(parts, {}, &Part::begin_ms).begin_ms;
}

int64_t PhaseTimes::end_ms(double share) const {
  std::vector<int64_t> ends_ms(parts.size());
  std::ranges::transform(parts, ends_ms.begin(), &Part::end_ms);
  return parts.empty() ? kUnfinished : quantile(std::move(ends_ms), share);
}

JobPhases::JobPhases(const MeasuredJob& job)
    : reading{"read", PhaseTimes::kInput, parts_of(job, pb::Usage::READING)},
      sorting{"sorted", PhaseTimes::kInput, parts_of(job, pb::Usage::SORTING)},
      ranges{"ranges", "received", parts_of(job, pb::Usage::RANGES)},
      mirror{"mirror", "sent", mirror_parts(job)} {}

}  // namespace prefixsort
