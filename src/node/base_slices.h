#pragma once

#include "exchange/slice_channel.h"
#include "node/context.h"

namespace prefixsort {

// When a merge sorts a range anew, the base's keys take part as a slice like any other, served by a holder of
// its segment.

// The holder's end: the segment's keys within the bounds, less the removals, as the runs of a source.
SourceRuns base_as_source(NodeContext& node, uint64_t job, const pb::SliceRequest& request,
                          const Bounds& bounds, Totals& left_out);

// The owner's end: names the segment in the request that opens that slice.
class BaseSlices : public SliceChannel {
 public:
  BaseSlices(const pb::RunRange& command, SliceChannel& channel);

  void start(size_t position, pb::SliceRequest request, Counter counter) override;
  Answer next() override;
  const Totals& left_out() const { return left_out_; }  // of that slice, by the removals

 private:
  const pb::RunRange& command_;
  SliceChannel& channel_;
  size_t unopened_;  // its position, until it is opened
  Totals left_out_;
};

}  // namespace prefixsort
