#pragma once

#include "exchange/slice_channel.h"
#include "node/context.h"

namespace prefixsort {

// When a merge sorts a range anew, the base's keys take part as a slice like any other, served by a holder of
// its segment. If the origins have left the listed keys to the owners, their slices are filtered in the same
// way first, since a slice must pay for itself with prefixes that count towards D.

// The holder's end: the segment's keys within the bounds, less the removals, as the runs of a source.
// `removed` gets the fields that tell the owner what the removals did.
SourceRuns base_as_source(NodeContext& node, uint64_t job, const pb::SliceRequest& request,
                          const Bounds& bounds, pb::SliceReply& removed);

// The owner's end: names the segment in the request that opens that slice.
class BaseSlices : public SliceChannel {
 public:
  BaseSlices(const pb::RunRange& command, SliceChannel& channel);

  void start(size_t position, pb::SliceRequest request, Counter counter) override;
  Answer next() override;
  pb::Change removed() const;  // what the removals did to the slices
  void begin_merging() override { channel_.begin_merging(); }

 private:
  const pb::RunRange& command_;
  SliceChannel& channel_;
  std::vector<bool> opened_;
  std::map<size_t, pb::Change> removed_;
};

}  // namespace prefixsort
