#pragma once

#include <functional>
#include <vector>

#include "base/spill_buffer.h"
#include "net/meter.h"
#include "protocol/messages.pb.h"

namespace prefixsort {

// An owner's line to the origins of a source set, which it names by position.
class SliceChannel {
 public:
  struct Answer {
    size_t position = 0;
    pb::SliceReply reply;
    bool voids_earlier = false;  // in place of a reply: the answer to HEADS begins again
  };

  virtual ~SliceChannel() = default;
  // Fills in the source, range and session, and sends.
  virtual void start(size_t position, pb::SliceRequest request, Counter counter) = 0;
  // Waits for any answer. One that says there is more is followed by the rest, with no further request.
  // Throws if an origin fails, or the attempt is cancelled.
  virtual Answer next() = 0;
  // A step's replies are all here. Waits until the node has a core for what follows.
  virtual void begin_merging() {}
};

// One step of the protocol with many origins at once. For HEADS, see kept_slices.h.
struct SliceStep {
  pb::SliceRequest::Step step = pb::SliceRequest::MORE;
  std::vector<size_t> positions;
  std::function<const SpillBuffer&(size_t)> asks;        // packets, for MORE
  std::function<void(size_t, const SpillBuffer&)> take;  // gets each origin's reply, once it is all there
  std::function<void(size_t, const SpillBuffer&)> take_whole;  // in its place, if that has whole keys
};

// The step alone decides the counter: tails, and the whole keys of a range whose order is stored, are
// replication. All else is sorting.
void run_step(SliceChannel& channel, Scratch& scratch, const SliceStep& step);

}  // namespace prefixsort
