#pragma once

#include <algorithm>
#include <cmath>
#include <string>
#include <vector>

#include "protocol/jobs.pb.h"
#include "protocol/usage.pb.h"

namespace prefixsort {

class ClusterClient;

// All times are in milliseconds from the job's submission.
struct MeasuredNode {
  std::string name;
  pb::Usage usage;
  uint64_t input_bytes = 0;  // 0 while the job runs
  bool is_faulty = false;    // it crashed, or its process is younger than the job
};

// What the leader and the nodes know of one job's time.
struct MeasuredJob {
  // What a gauge rose by between two times.
  double rise(const MeasuredNode& node, pb::Usage::Gauge gauge, int64_t from_ms, int64_t to_ms) const;

  pb::JobView view;
  int64_t verdict_ms = 0;         // or now, while it runs. It is one of the edges
  std::vector<int64_t> edges_ms;  // of the steps: from its start, to the end of its mirror
  std::vector<MeasuredNode> nodes;
  std::vector<std::string> unmeasured;  // the nodes that did not answer, or have restarted since
};

// Asks every node, and waits a few seconds for those that do not answer. `view` must have its report.
MeasuredJob measure_job(ClusterClient& client, pb::JobView view);

// The least that this share of the values do not exceed, or 0 if there are none.
template <typename Number>
Number quantile(std::vector<Number> values, double share) {
  if (values.empty()) return 0;
  const auto rank = static_cast<size_t>(std::ceil((share * static_cast<double>(values.size())) - 1e-9));
  const auto chosen = values.begin() + static_cast<ptrdiff_t>(std::max<size_t>(rank, 1) - 1);
  std::ranges::nth_element(values, chosen);
  return *chosen;
}

}  // namespace prefixsort
