#pragma once

#include <algorithm>

#include "job/job_setting.h"
#include "protocol/timing.h"

namespace prefixsort {

// Paces a step that a job can take only a few times, and that is wasted if a connection breaks. While they
// keep breaking, the gaps between tries double, so that some are left for when the network is sound.
class LastResort {
 public:
  bool is_due(const JobSetting& job) const {
    const int64_t gap_ms = std::min(int64_t{250} << std::min(tries_, 16U),
                                    static_cast<int64_t>(job.record.spec().patience_ms() / 4));
    const int64_t sound_ms = job.now_ms() - job.world.broken_ms;
    return tries_ == 0 || job.now_ms() - tried_ms_ >= gap_ms ||
           sound_ms >= std::min(gap_ms, silence_limit_ms(job.nodes()));
  }
  void note_try(const JobSetting& job) {
    ++tries_;
    tried_ms_ = job.now_ms();
  }

 private:
  unsigned tries_ = 0;
  int64_t tried_ms_ = 0;
};

}  // namespace prefixsort
