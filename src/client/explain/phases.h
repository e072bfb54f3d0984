#pragma once

#include "client/explain/measured_job.h"

namespace prefixsort {

// When each node that took part in one phase of a job began and ended it.
struct PhaseTimes {
  static constexpr int64_t kUnfinished = INT64_MAX;
  static constexpr std::string_view kInput = "of input";
  struct Part {
    const MeasuredNode* node = nullptr;
    int64_t begin_ms = 0;
    int64_t end_ms = kUnfinished;
    double work_bytes = 0;  // 0 if it is not known
  };

  int64_t first_begin_ms() const;  // kUnfinished if there are no parts
  // When this share of the nodes had ended it.
  int64_t end_ms(double share) const;

  std::string_view name;
  std::string_view work;  // what `work_bytes` are
  std::vector<Part> parts;
};

struct JobPhases {
  explicit JobPhases(const MeasuredJob& job);

  PhaseTimes reading;
  PhaseTimes sorting;
  PhaseTimes ranges;
  PhaseTimes mirror;
};

}  // namespace prefixsort
