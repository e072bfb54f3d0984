#pragma once

#include "job/job_machine.h"
#include "leader/jobs/running_job.h"

namespace prefixsort {

// Notes where a job's time goes, for its report. A new leader starts anew.
class JobDiary {
 public:
  JobDiary(const RunningJob& job, const JobMachine& machine) : job_(job), machine_(machine) {}

  // Call it in each turn.
  void look();
  // Call it before the command is sent.
  void follow(NodeCommand& command);
  void write(pb::Report& report) const;

 private:
  struct Span {
    int64_t begin_ms = -1;
    int64_t end_ms = -1;
  };
  struct Spans {
    Span sorting;
    Span ranges;
  };

  const RunningJob& job_;
  const JobMachine& machine_;
  const int64_t started_ms_ = job_.age_ms();
  int64_t looked_ms_ = job_.now_ms();
  std::map<NodeId, Spans> spans_;
  std::set<NodeId> stragglers_;
  std::map<pb::Bottleneck, int64_t> limited_ms_;
  std::map<std::string, int64_t> waited_ms_;
};

}  // namespace prefixsort
