#include "node/repairing.h"

#include "exchange/rebuild.h"
#include "exchange/spare_parcel.h"
#include "node/remote_slices.h"
#include "protocol/send_file.h"

namespace prefixsort {
namespace {

pb::FileName new_spare_name(uint64_t job, uint64_t attempt) {
  return file_name(job, pb::KIND_SPARE, attempt, random_id() >> 36);
}

Packing packing_of(NodeContext& node, uint64_t job, const pb::Parcel& parcel) {
  return parcel.plan_epoch() == 0 ? Packing() : node.plan(job, parcel.plan_epoch())->plan.packing;
}

void pack_draft(NodeContext& node, uint64_t job, const Draft& spare, const pb::Parcel& parcel,
                const Draft& out) {
  const Packing packing = packing_of(node, job, parcel);
  pack_parcel(KeyFile(File::open(spare.path())), !parcel.without_order(),
              {node.tapes, packing.tails.get(), packing.fold_cdx}, File::create(out.path()));
}

pb::Receipt with_note(const Draft& spare, pb::Receipt receipt) {
  receipt.mutable_holding()->MergeFrom(read_note(KeyFile(File::open(spare.path()))));
  return receipt;
}

}  // namespace

pb::Receipt send_spare(NodeContext& node, const Draft& spare, uint64_t attempt, NodeId target, uint64_t job,
                       Purse& purse, const Task& task, const pb::Parcel* parcel) {
  const Draft packed(node.store.draft_path());
  if (parcel != nullptr) pack_draft(node, job, spare, *parcel, packed);
  const File file = File::open((parcel != nullptr ? packed : spare).path());
  const Charge charge{job, purse.pay_for_spare(file.size())};
  const auto check = [&] { task.check(target); };
  return with_note(
      spare, send_file(node.network, file, target, new_spare_name(job, attempt), charge, check, parcel));
}

pb::Receipt protect_range(NodeContext& node, Charge charge, const pb::Protect& command, const Task& task) {
  task.check(command.target());
  const auto name = file_name(charge.job, pb::KIND_SEGMENT, command.attempt());
  const Draft spare(node.store.draft_path());
  File out = File::create(spare.path());
  node.store.guard(name, [&] {
    extract_spare(KeyFile(node.store.open(name)), to_ids(command.sources()), std::move(out),
                  [&] { task.check(); });
  });
  const Draft packed(node.store.draft_path());
  pack_draft(node, charge.job, spare, command.parcel(), packed);
  const File parcel = File::open(packed.path());
  if (command.cap_bytes() != 0 && parcel.size() > command.cap_bytes()) {
    fail(Fault::kCancelled, "the spare would cost more sorting bytes than the job can spare");
  }
  const auto check = [&] { task.check(command.target()); };
  return with_note(
      spare, send_file(node.network, parcel, command.target(), new_spare_name(charge.job, command.attempt()),
                       charge, check, &command.parcel()));
}

void store_parcel(NodeContext& node, const KeyFile& parcel, const pb::SealFile& request) {
  const pb::FileName& name = request.name();
  std::optional<KeyFile> earlier;
  if (request.parcel().without_order()) {
    const auto names = node.store.names(name.job(), pb::KIND_SPARE, name.id());
    if (names.empty()) fail(Fault::kMissing, "there is no earlier spare to take the order from");
    node.store.guard(names.front(), [&] { earlier.emplace(node.store.open(names.front())).check(); });
  }
  const Draft spare(node.store.draft_path());
  const Packing packing = packing_of(node, name.job(), request.parcel());
  unpack_parcel(parcel, earlier ? *earlier : parcel, {node.tapes, packing.tails.get(), packing.fold_cdx},
                File::create(spare.path()));
  node.store.publish(spare.path(), name);
}

pb::Receipt rebuild_segment(NodeContext& node, Charge charge, const pb::Rebuild& command, const Task& task) {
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
  const Ids lineup = to_ids(original.lineup());
  Purse purse(charge.counter == Counter::kSort ? pb::Funds() : unlimited_funds(), lineup.size());
  pb::RangeOutcome unheeded;
  RemoteSlices channel(node, task, job, lineup, opening, {purse, unheeded, node.limits.packet_bytes},
                       charge.counter);

  const Draft segment(node.store.draft_path());
  SegmentWriter writer(File::create(segment.path()), {.bounds = Bounds::of_message(command.bounds()),
                                                      .layout = command.layout(),
                                                      .original = &original,
                                                      .turns = &node.long_key_turns,
                                                      .check = [&] { task.check(); }});
  rebuild_range(spares, channel, node.tapes, writer);
  writer.finish(original);
  const pb::FileName name = file_name(job, pb::KIND_SEGMENT, command.attempt());
  node.store.publish(segment.path(), name);
  return node.receipt(name);
}

}  // namespace prefixsort
