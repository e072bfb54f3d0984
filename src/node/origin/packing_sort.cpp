#include "node/origin/packing_sort.h"

#include "exchange/planning/sampling.h"
#include "sorter/machine.h"
#include "sorter/runs.h"
#include "sorter/sample_sorter.h"

namespace prefixsort {
namespace {

SampleSorter::Options sorter_options(NodeContext& node, const Task& task, uint64_t expected_bytes) {
  const uint64_t free_bytes = usable_memory_bytes();
  const bool bypass_cache = node.limits.may_bypass_cache && crowds_cache(expected_bytes, free_bytes);
  // Unpacked lines are as large as the input, and the run and the segments need room too.
  const uint64_t room_bytes =
      std::min<uint64_t>(std::filesystem::space(node.store.scratch()).available,
                         bypass_cache && !disk_pace::is_slow() ? UINT64_MAX : free_bytes);
  return {.memory_bytes = node.limits.sort_bytes,
          .threads = node.limits.threads,
          .expected_bytes = expected_bytes,
          .scratch = node.store.scratch(),
          .bypass_cache = bypass_cache,
          .cheap_bytes = std::min(room_bytes / 3, 4 * node.limits.sort_bytes),
          .progress = [&](uint64_t bytes) {
            node.input_bytes += bytes;
            task.check();
          }};
}

SourceRuns preview_of(const SampleSorter& sorter, const NodeContext& node) {
  const Draft run(node.store.draft_path());
  KeyFileWriter writer(File::create(run.path()), {.codec = Codec::kNone, .block_bytes = 4 << 10});
  sorter.preview(node.limits.training_beside_sort_bytes * 3 / 2,
                 [&](const Entry& entry) { writer.add(entry); });
  writer.finish();
  SourceRuns runs;
  runs.push_back(std::make_unique<KeyFile>(File::open(run.path())));
  return runs;
}

// However the sort ends, the calls that wait for it must go on.
class ListedTable {
 public:
  ListedTable(NodeContext& node, const pb::FileName& source) {
    const auto tables = node.slice_tables.of(source.job());
    const std::scoped_lock lock(tables->mutex);
    tables->value[source.id()] = table;
  }
  ListedTable(ListedTable&&) = delete;
  ~ListedTable() { table->close(); }

  const std::shared_ptr<SliceTable> table = std::make_shared<SliceTable>();
};

}  // namespace

bool should_pack(const pb::SortSplits& command, uint64_t expected_bytes) {
  constexpr uint64_t kLeastBytes = 16 << 20;
  return !command.later_night() && !command.has_removals() && expected_bytes >= kLeastBytes;
}

Totals sort_and_pack(NodeContext& node, const pb::FileName& source, const Task& task, LineReader& input,
                     uint64_t expected_bytes,
                     const std::function<pb::SourceMetadata(const Totals&)>& describe) {
  const SampleSorter::Options options = sorter_options(node, task, expected_bytes);
  SampleSorter sorter(input, options);
  pb::SourceMetadata metadata = describe(sorter.totals());
  KeySampler sampler(node.limits.sample_bytes);
  metadata.set_front_coded_bytes(sorter.sample(sampler.taker()));
  metadata.set_prefix_credit(sorter.prefix_credit());
  std::tie(*metadata.mutable_first_key(), *metadata.mutable_last_key()) =
      sorter.first_and_last_key(kNotedKeyBytes);

  const ListedTable slices(node, source);
  OpenSource open(node, source, task, metadata, sampler.finish(), [&] { return preview_of(sorter, node); });
  const std::shared_ptr<const Plans::Loaded> loaded = open.plan();

  const Draft run(node.store.draft_path());
  RunPacker packer(run.path(),
                   {.plan = loaded ? &loaded->plan : nullptr,
                    .plain_codec = sorter.totals().bytes <= options.cheap_bytes ? Codec::kNone : Codec::kFast,
                    .read_bytes = std::min<uint64_t>(node.limits.merge_bytes / 4, 2 << 20),
                    .note_block = sampler.taker()},
                   *slices.table);
  // Merges free the slots that keep the link busy, so the sort takes only what they leave of the cores.
  std::packaged_task<void()> sort(
      [&] { sorter.sort([&](SortedBucket& bucket) { packer.add(bucket); }, [&] { packer.give_up(); }); });
  std::future<void> sorted = sort.get_future();
  Workers yielding(1, kJobNiceness + 12);
  yielding.post(std::ref(sort));
  sorted.get();
  packer.finish();
  metadata.set_front_coded_bytes(packer.front_coded_bytes());
  metadata.set_prefix_credit(std::max(metadata.prefix_credit(), packer.prefix_credit()));
  node.store.add_source(source, metadata, {run.path()}, {node.write_back.start(run.path())},
                        sampler.finish());
  return sorter.totals();
}

}  // namespace prefixsort
