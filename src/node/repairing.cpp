#include "node/repairing.h"

#include "exchange/rebuild.h"
#include "node/remote_slices.h"
#include "protocol/send_file.h"

namespace prefixsort {

void send_spare(NodeContext& node, const Draft& spare, uint64_t attempt, NodeId target, Charge charge,
                const Task& task) {
  const auto name = file_name(charge.job, pb::KIND_SPARE, attempt, random_id() >> 36);
  send_file(node.network, File::open(spare.path()), target, name, charge, [&] { task.check(target); });
}

void protect_range(NodeContext& node, Charge charge, const pb::Protect& command, const Task& task) {
  task.check(command.target());
  const auto name = file_name(charge.job, pb::KIND_SEGMENT, command.attempt());
  const Draft spare(node.store.draft_path());
  File out = File::create(spare.path());
  node.store.guard(name, [&] {
    extract_spare(KeyFile(node.store.open(name)), to_ids(command.sources()), std::move(out),
                  [&] { task.check(); });
  });
  send_spare(node, spare, command.attempt(), command.target(), charge, task);
}

void rebuild_segment(NodeContext& node, Charge charge, const pb::Rebuild& command, const Task& task) {
  task.check();
  const uint64_t job = charge.job;
  std::vector<std::unique_ptr<KeyFile>> files;
  std::vector<const KeyFile*> spares;
  for (const pb::FileName& name : node.store.names(job, pb::KIND_SPARE, command.attempt())) {
    node.store.guard(name,
                     [&] { files.emplace_back(std::make_unique<KeyFile>(node.store.open(name)))->check(); });
    spares.push_back(files.back().get());
  }
  if (spares.empty()) fail(Fault::kMissing, "there is no spare to rebuild from");
  const pb::SegmentNote original = read_note(*spares.front()).segment();
  pb::SliceRequest opening;
  *opening.mutable_bounds() = command.bounds();
  RemoteSlices channel(node, task, job, to_ids(original.lineup()), opening, charge.counter);

  const Draft segment(node.store.draft_path());
  SegmentWriter writer(File::create(segment.path()), {.bounds = Bounds::of_message(command.bounds()),
                                                      .layout = command.layout(),
                                                      .original = &original,
                                                      .check = [&] { task.check(); }});
  rebuild_range(spares, channel, node.tapes, writer);
  writer.finish(original);
  node.store.publish(segment.path(), file_name(job, pb::KIND_SEGMENT, command.attempt()));
}

}  // namespace prefixsort
