#include "node/owner/restoring.h"

#include "backup/chain.h"
#include "delta/delta_writer.h"
#include "node/owner/compactor.h"

namespace prefixsort {
namespace {

// Passes each key to `take`, and completes the metadata.
void add_up(auto& keys, KeyFileWriter& file, const pb::RestoreRange& command, pb::SegmentMetadata& metadata,
            const auto& take) {
  const Bounds bounds = Bounds::of_message(command.bounds());
  RangeSummary summary(file, bounds, command.layout());
  for (SkippingLcp lcp; keys.next();) {
    Entry entry = keys.entry();
    lcp.pass(entry.lcp);
    if (entry.count > 0) {
      entry.lcp = lcp.take();
      summary.add(entry);
    }
    take(entry);
  }
  summary.finish(metadata);
}

void write_whole(File out, Chain& chain, const KeyFile& first, const pb::RestoreRange& command,
                 pb::SegmentMetadata& metadata) {
  KeyFileWriter file(std::move(out), {.codec = Codec::kLight, .start_sync = true}, first.key_model());
  const bool takes_blocks = chain.changed_bytes() == 0;
  for (StoredBlockCursor blocks(first.index()); takes_blocks && blocks.next();) {
    const IndexEntry& block = blocks.entry();
    file.add_block({std::string(blocks.read()), block.separator, block.keys, block.text_bytes,
                    first.index().head().longest_key_bytes});
  }
  KeyFileCursor below(first);
  Chain::Cursor<KeyFileCursor> keys(chain, below);
  add_up(keys, file, command, metadata, [&](const Entry& entry) {
    if (entry.count > 0 && !takes_blocks) file.add(entry);
  });
  metadata.mutable_change()->set_added_keys(metadata.kept().keys());
  finish_segment(file, metadata);
}

void write_delta(File out, Chain& chain, const Segment& base, const pb::RestoreRange& command,
                 pb::SegmentMetadata& metadata) {
  const Bounds bounds = Bounds::of_message(command.bounds());
  SegmentCursor below(base, bounds);
  DeltaWriter delta(medium_of(std::move(out)), base, bounds, below.ordinal(), chain.changed_bytes());
  Chain::Cursor<SegmentCursor> keys(chain, below);
  add_up(keys, delta.file(), command, metadata, [&](const Entry& entry) {
    delta.add(entry.key, keys.entry().lcp, keys.count_below(), entry.count);
  });
  *metadata.mutable_parent() = command.base();
  delta.finish(command.same_shape(), metadata);
}

}  // namespace

pb::Receipt restore_range(NodeContext& node, uint64_t job, const pb::RestoreRange& command,
                          const Task& task) {
  task.check();
  const BackupPlace place(command.place(), {Roots(node.cluster.get()->input_roots), node.store.scratch(),
                                            Storage::kInput, [&] { task.check(); }});
  const std::unique_ptr<Segment> base(
      command.has_base() ? new Segment(node.store.open_segment(command.base())) : nullptr);
  auto chain = std::make_unique<Chain>(place, command.span());
  const KeyFile* first = chain->fetch([&](const pb::BackupFile& piece, uint64_t segments) {
    return base && (base->metadata().restored_piece() == piece.checksum() ||
                    hash_of_segment(command.base(), base->metadata().kept().digest()) == segments);
  });
  pb::SegmentMetadata metadata;
  metadata.set_range(command.range());
  metadata.set_restored_piece(command.span().top().checksum());
  *metadata.mutable_input()->mutable_totals() = command.table();
  const Draft draft(node.store.draft_path());
  std::shared_ptr<void> turn = node.chain_turns.take([&] { task.check(); });
  if (first != nullptr) {
    write_whole(node.create_cold(draft), *chain, *first, command, metadata);
  } else if (base) {
    node.store.check_on_failure(
        command.base(), [&] { write_delta(File::create(draft.path()), *chain, *base, command, metadata); });
  }
  chain.reset();
  turn.reset();
  if (to_totals(metadata.read()) != to_totals(command.span().totals()))
    fail(Fault::kCorrupt, "the keys of {}{} do not match their digest", place.path(),
         BackupPlace::name_of(command.span().top()));
  task.check();
  const pb::FileName name = file_name(job, pb::KIND_SEGMENT, command.attempt());
  node.store.publish(draft.path(), name, {.reads_back = true});
  pb::Receipt receipt = node.receipt(name);
  limit_layers(node, name);
  return receipt;
}

}  // namespace prefixsort
