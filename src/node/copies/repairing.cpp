#include "node/copies/repairing.h"

#include "exchange/recovery/parcel.h"
#include "exchange/recovery/rebuild.h"
#include "node/owner/remote_slices.h"
#include "protocol/send_file.h"

namespace prefixsort {

pb::FileName new_recovery_name(uint64_t job, uint64_t attempt) {
  return file_name(job, pb::KIND_RECOVERY, attempt, random_id() >> 36);
}

pb::Receipt send_draft(NodeContext& node, const Draft& draft, const pb::FileName& name, NodeId target,
                       Charge charge, const Task& task, bool is_parcel) {
  Holding::before_wait(Rank::kSyncing);
  OutgoingFile upload(node.network, target, charge, [&] { task.check(target); });
  if (name.kind() == pb::KIND_RECOVERY) {  // it shares the links with slices
    const auto lock = node.puller.lock();
    upload.limit_pages(node.puller.smooth_bytes());
  }
  upload.append_key_file(*medium_of(File::open(draft.path())));
  pb::Receipt receipt = upload.seal(name, is_parcel);
  receipt.mutable_info()->MergeFrom(read_metadata(KeyFile(File::open(draft.path()))));
  return receipt;
}

pb::Receipt without_metadata(pb::Receipt receipt) {
  receipt.mutable_info()->clear_segment();
  receipt.mutable_info()->clear_covers();
  return receipt;
}

pb::Receipt protect_range(NodeContext& node, Charge charge, const pb::Protect& command, const Task& task) {
  task.check(command.target());
  const auto name = file_name(charge.job, pb::KIND_SEGMENT, command.attempt());
  const Draft recovery(node.store.draft_path());
  File out = File::create(recovery.path());
  node.store.check_on_failure(name, [&] {
    extract_recovery(KeyFile(node.store.open_keys(name)), to_ids(command.sources()), !command.without_order(),
                     std::move(out), [&] { task.check(); });
  });
  return send_draft(node, recovery, new_recovery_name(charge.job, command.attempt()), command.target(),
                    charge, task, command.without_order());
}

void store_parcel(NodeContext& node, const KeyFile& parcel, const pb::FileName& name) {
  std::unique_ptr<KeyFile> earlier;
  const auto names = node.store.names(name.job(), pb::KIND_RECOVERY, name.id());
  if (names.empty()) fail(Fault::kMissing, "there is no earlier recovery file to take the order from");
  node.store.check_on_failure(names.front(), [&] {
    earlier = std::make_unique<KeyFile>(node.store.open(names.front()));
    earlier->check();
  });
  const Draft stored(node.store.draft_path());
  rewrite_key_file(parcel, *earlier, parcel.key_model(), medium_of(File::create(stored.path())));
  node.store.publish(stored.path(), name, {.reads_back = true});
}

pb::Receipt rebuild_segment(NodeContext& node, Charge charge, const pb::Rebuild& command, const Task& task) {
  task.check();
  const uint64_t job = charge.job;
  std::vector<std::unique_ptr<KeyFile>> files;
  std::vector<const KeyFile*> recovery_files;
  for (const pb::FileName& name : node.store.names(job, pb::KIND_RECOVERY, command.attempt())) {
    node.store.check_on_failure(
        name, [&] { files.emplace_back(std::make_unique<KeyFile>(node.store.open(name)))->check(); });
    recovery_files.push_back(files.back().get());
  }
  if (recovery_files.empty()) fail(Fault::kMissing, "there is no recovery file to rebuild from");
  const pb::SegmentMetadata original = read_metadata(*recovery_files.front()).segment();
  pb::SliceRequest opening;
  *opening.mutable_bounds() = command.bounds();
  const Ids source_set = to_ids(original.source_set());
  pb::Funds funds = AttemptBudget::unlimited();
  if (charge.repeated) funds.mutable_earlier()->set_copy_bytes(kNoLimitBytes);
  AttemptBudget budget(funds, source_set.size());
  pb::RangeOutcome unheeded;
  RemoteSlices channel(node, task, job, source_set, opening, {budget, unheeded, node.limits.packet_bytes},
                       charge.counter);

  const Draft segment(node.store.draft_path());
  SegmentWriter writer(node.create_cold(segment), {.bounds = Bounds::of_message(command.bounds()),
                                                   .layout = command.layout(),
                                                   .model = recovery_files.front()->key_model(),
                                                   .original = &original,
                                                   .turns = &node.long_key_turns,
                                                   .check = [&] { task.check(); }});
  rebuild_range(recovery_files, channel, node.buffers, writer);
  writer.finish(original);
  const pb::FileName name = file_name(job, pb::KIND_SEGMENT, command.attempt());
  node.store.publish(segment.path(), name, {.reads_back = true});
  return node.receipt(name);
}

}  // namespace prefixsort
