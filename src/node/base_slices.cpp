#include "node/base_slices.h"

#include "node/removal_lists.h"
#include "sorter/runs.h"

namespace prefixsort {

SourceRuns base_as_source(NodeContext& node, uint64_t job, const pb::SliceRequest& request,
                          const Bounds& bounds, pb::SliceReply& removed) {
  const auto removals = request.has_removals() ? fetch_removals(node, job, [] {}) : nullptr;
  const Draft run(node.store.draft_path());
  KeyFileWriter out(File::create(run.path()), kSourceRunOptions);
  const auto filter = [&](auto keys) {
    const FilteredRun left = write_filtered_run(keys, removals.get(), bounds.from, out);
    *removed.mutable_left_out() = to_message(left.left_out);
    *removed.mutable_matches() = left.matches;
  };
  if (request.base().kind() == pb::KIND_SOURCE) {
    const pb::FileName source = file_name(job, pb::KIND_SOURCE, request.source());
    node.store.check_on_failure(source, [&] { filter(SliceCursor(node.store.open_runs(source), bounds)); });
  } else {
    node.store.check_on_failure(
        request.base(), [&] { filter(SegmentCursor(node.store.open_segment(request.base()), bounds)); });
  }
  SourceRuns runs;
  runs.push_back(std::make_unique<KeyFile>(File::open(run.path())));
  return runs;
}

BaseSlices::BaseSlices(const pb::RunRange& command, SliceChannel& channel)
    : command_(command), channel_(channel), opened_(to_ids(command.source_set()).size()) {}

void BaseSlices::start(size_t position, pb::SliceRequest request, Counter counter) {
  if (!opened_[position]) {
    opened_[position] = true;
    if (command_.has_base_slice() && position + 1 == opened_.size()) {
      *request.mutable_base() = command_.base_slice();
      request.set_has_removals(command_.has_removals());
    } else if (!command_.listed().chunks().empty()) {
      request.mutable_base()->set_kind(pb::KIND_SOURCE);
      request.set_has_removals(true);
    }
  }
  channel_.start(position, std::move(request), counter);
}

SliceChannel::Answer BaseSlices::next() {
  Answer answer = channel_.next();
  if (answer.reply.has_left_out()) {
    pb::Change& removed = removed_[answer.position];
    *removed.mutable_left_out() = answer.reply.left_out();
    *removed.mutable_matches() = answer.reply.matches();
  }
  return answer;
}

pb::Change BaseSlices::removed() const {
  pb::Change all;
  Totals left_out;
  for (const auto& [position, removed] : removed_) {
    left_out += to_totals(removed.left_out());
    const uint64_t earlier_keys = all.matches().keys();
    all.mutable_matches()->MergeFrom(removed.matches());
    all.mutable_matches()->set_keys(earlier_keys + removed.matches().keys());
    if (earlier_keys > 0 && removed.matches().keys() > 0) all.mutable_matches()->set_repeats(true);
  }
  *all.mutable_left_out() = to_message(left_out);
  return all;
}

}  // namespace prefixsort
