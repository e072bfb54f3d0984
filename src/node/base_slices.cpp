#include "node/base_slices.h"

#include "node/removal_lists.h"
#include "sorter/runs.h"

namespace prefixsort {

SourceRuns base_as_source(NodeContext& node, uint64_t job, const pb::SliceRequest& request,
                          const Bounds& bounds, pb::SliceReply& removed) {
  const auto removals = request.has_removals() ? fetch_removals(node, job, [] {}) : nullptr;
  const Draft run(node.store.draft_path());
  KeyFileWriter out(File::create(run.path()), kSourceRunOptions);
  node.store.check_on_failure(request.base(), [&] {
    const Segment base = node.store.open_segment(request.base());
    SegmentCursor keys(base, bounds);
    const FilteredRun left = write_filtered_run(keys, removals.get(), bounds.from, out);
    *removed.mutable_left_out() = to_message(left.left_out);
    *removed.mutable_matches() = left.matches;
  });
  SourceRuns runs;
  runs.push_back(std::make_unique<KeyFile>(File::open(run.path())));
  return runs;
}

BaseSlices::BaseSlices(const pb::RunRange& command, SliceChannel& channel)
    : command_(command),
      channel_(channel),
      unopened_(command.has_base_slice() ? to_ids(command.source_set()).size() - 1 : SIZE_MAX) {}

void BaseSlices::start(size_t position, pb::SliceRequest request, Counter counter) {
  if (position == unopened_) {
    unopened_ = SIZE_MAX;
    *request.mutable_base() = command_.base_slice();
    request.set_has_removals(command_.has_removals());
  }
  channel_.start(position, std::move(request), counter);
}

SliceChannel::Answer BaseSlices::next() {
  Answer answer = channel_.next();
  if (answer.reply.has_left_out()) {
    *removed_.mutable_left_out() = answer.reply.left_out();
    *removed_.mutable_matches() = answer.reply.matches();
  }
  return answer;
}

}  // namespace prefixsort
