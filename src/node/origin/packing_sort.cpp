#include "node/origin/packing_sort.h"

#include "exchange/planning/sampling.h"
#include "format/cdx_fold.h"
#include "job/planning/sizing.h"
#include "sorter/machine.h"
#include "sorter/runs.h"
#include "sorter/sample_sorter.h"

namespace prefixsort {
namespace {

SampleSorter::Options sorter_options(NodeContext& node, const Task& task, uint64_t expected_bytes,
                                     double expansion) {
  const auto text_bytes = static_cast<uint64_t>(static_cast<double>(expected_bytes) * expansion);
  const uint64_t free_bytes = usable_memory_bytes();
  const bool bypass_cache = node.limits.may_bypass_cache && crowds_cache(text_bytes, free_bytes);
  const bool is_direct = bypass_cache && !disk_pace::is_slow();
  // Unpacked lines are as large as the input, and the run and the segments need room too. Packing them
  // takes 1 to 2.5 s a GB, so it is kept for inputs so deep that the disk would have to be sized for them.
  const uint64_t room_bytes = std::min<uint64_t>(std::filesystem::space(node.store.scratch()).available,
                                                 is_direct ? UINT64_MAX : free_bytes);
  const uint64_t all_bytes = node.limits.sort_bytes;
  const uint64_t cheap_bytes = std::min(room_bytes / 3, std::max<uint64_t>(16 * all_bytes, 2ULL << 30));
  // On a virtual machine a fresh page costs more than a trip to a fast disk. So if most lines must make that
  // trip anyway, the sort takes only the memory that keeps its pieces long.
  const bool spares_memory = is_direct && text_bytes > 2 * all_bytes && text_bytes <= cheap_bytes;
  const uint64_t enough_bytes = std::max<uint64_t>(node.limits.threads * (256ULL << 20), text_bytes / 16);
  return {.memory_bytes = spares_memory ? std::min(all_bytes, enough_bytes) : all_bytes,
          .threads = node.limits.threads,
          .expected_bytes = expected_bytes,
          .scratch = node.store.scratch(),
          .bypass_cache = bypass_cache,
          .cheap_bytes = cheap_bytes,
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

// Sorting in chunks and merging them is cheaper for two kinds of keys. See journal/runs-in-wire-form.md.
bool suits_packing(std::string_view first_lines) {
  constexpr size_t kMostMeanBytes = 1500;
  constexpr size_t kTrialBytes = 32 << 10;
  Chunk chunk(Chunk::kMinBytes);
  if (!chunk.fill([&](char* out, size_t capacity) { return first_lines.copy(out, capacity); }, 1))
    return false;
  // Long keys are few, so they cost more to move to a bucket than to merge.
  if (chunk.bytes() > kMostMeanBytes * chunk.keys().size()) return false;

  // Keys that go on at random cannot pay for their blocks, unless they are CDX lines, whose tails go apart.
  if (is_cdx_line(first_lines)) return true;
  std::string texts;
  uint64_t text_bytes = 0;
  uint64_t prefix_bytes = 0;
  for (SortedKeyCursor sorted = chunk.sort(); sorted.next();) {
    const Entry& entry = sorted.entry();
    prefix_bytes += sorted.distinguishing_bytes() * entry.count;
    text_bytes += entry.key.size() - entry.lcp + 1;
    if (texts.size() * chunk.bytes() <= text_bytes * kTrialBytes)
      texts.append(entry.key.substr(entry.lcp)) += '\n';
  }
  std::string packed;
  pack(texts, Codec::kQuick, packed);
  // All keys together prove much longer prefixes than these few, and a model packs better.
  constexpr uint64_t kLeeway = 8;
  return text_bytes * packed.size() / texts.size() <= kLeeway * prefix_bytes;
}

// Every range needs the sort, so it gets the cores first. But merges free the slots that keep the links busy,
// so it pauses for them while it is well ahead of the owners, and they can fill the cores.
void yield_to_merges(NodeContext& node, const SliceTable& slices, size_t ranges) {
  constexpr auto kLongestPause = std::chrono::milliseconds(50);
  if (slices.lead() > 1 + (ranges / 16))
    node.merge_turns.await_fewer_than(node.limits.threads, kLongestPause);
}

// However the sort ends, the calls that wait for it must go on.
class ListedTable {
 public:
  ListedTable(NodeContext& node, const pb::FileName& source)
      : tables_(node.slice_tables.of(source.job())), source_(source.id()) {
    set_plan(nullptr);
  }
  ListedTable(ListedTable&&) = delete;
  ~ListedTable() { table->close(); }

  void set_plan(std::shared_ptr<const Plans::Loaded> plan) const {
    const std::scoped_lock lock(tables_->mutex);
    tables_->value[source_] = {table, std::move(plan)};
  }

  const std::shared_ptr<SliceTable> table = std::make_shared<SliceTable>();

 private:
  const std::shared_ptr<decltype(NodeContext::slice_tables)::Locked> tables_;
  const uint64_t source_;
};

}  // namespace

bool should_pack(const pb::SortSplits& command, const InputSizes& sizes, LineReader& input) {
  constexpr uint64_t kLeastBytes = 16 << 20;
  constexpr uint64_t kMostExpansion = 16;
  if (command.later_night() || command.has_removals() || sizes.all_bytes * kMostExpansion < kLeastBytes)
    return false;
  const std::string_view first_lines = input.peek();
  const auto text_bytes = [&](uint64_t stored) {
    return static_cast<uint64_t>(static_cast<double>(stored) * input.expansion());
  };
  const uint64_t bytes = text_bytes(sizes.all_bytes);
  // Sorted files that outgrow the memory would be spilled twice, which pays only where runs would be too.
  // A file that joins the indexes of many WARC files starts in order too, but only for some MB.
  constexpr uint64_t kMostPeekedBytes = 64 << 20;
  if (text_bytes(sizes.file_bytes) > sizes.memory_bytes && bytes > sizes.memory_bytes * 3 / 2 &&
      bytes < kMostRuns * sizes.memory_bytes &&
      goes_on_in_order(input, std::min(sizes.memory_bytes / 8, kMostPeekedBytes)))
    return false;
  return bytes >= kLeastBytes && suits_packing(first_lines);
}

Totals sort_and_pack(NodeContext& node, const pb::FileName& source, const Task& task, LineReader& input,
                     const InputSizes& sizes,
                     const std::function<pb::SourceMetadata(const Totals&)>& describe) {
  // A compressed file is read whole, whatever the node's share. Buckets made for less would be dealt again.
  const uint64_t expected_bytes =
      input.expansion() > 1 ? std::max(sizes.all_bytes, sizes.file_bytes) : sizes.all_bytes;
  KeySampler sampler(node.limits.sample_bytes);
  SampleSorter::Options options = sorter_options(node, task, expected_bytes, input.expansion());
  // The sample's steps are so short that it has nearly every long key.
  options.sample = [&, long_bytes = uint64_t{0}](std::string_view key, uint64_t weight_bytes) mutable {
    if (key.size() > options.memory_bytes / 512) long_bytes += key.size();
    if (long_bytes > options.memory_bytes / 32) throw TooManyLongKeys();
    sampler.add(key, weight_bytes);
  };
  SampleSorter sorter(input, options);
  if (sorter.has_many_repeats()) {
    sampler.finish();  // which empties it
    sorter.sample_distinct_keys(sampler.taker());
  }
  pb::SourceMetadata metadata = describe(sorter.totals());
  metadata.set_front_coded_bytes(sorter.estimate_front_coded_bytes());
  const auto cluster = node.cluster.get();
  const ClusterShape shape{.nodes = cluster->nodes.size(), .memory_bytes = cluster->memory_bytes};
  metadata.set_prefix_credit(sorter.prefix_credit(wanted_credit(metadata.front_coded_bytes(), shape)));
  std::tie(*metadata.mutable_first_key(), *metadata.mutable_last_key()) =
      sorter.first_and_last_key(kNotedKeyBytes);

  const ListedTable slices(node, source);
  OpenSource open(node, source, task, metadata, sampler.finish(), [&] { return preview_of(sorter, node); });
  const std::shared_ptr<const Plans::Loaded> loaded = open.plan();
  slices.set_plan(loaded);

  const Draft run(node.store.draft_path());
  RunPacker packer(run.path(),
                   {.plan = loaded ? &loaded->plan : nullptr,
                    .plain_codec = sorter.totals().bytes <= options.cheap_bytes ? Codec::kNone : Codec::kFast,
                    .read_bytes = run_read_bytes(node.buffers),
                    .note_block = sampler.taker()},
                   *slices.table);
  const size_t ranges = loaded ? loaded->plan.splitters.size() + 1 : 1;
  const auto add = [&](SortedBucket& bucket) {
    packer.add(bucket);
    yield_to_merges(node, *slices.table, ranges);
  };
  sorter.sort(add, [&] { packer.give_up(); });
  packer.finish();
  metadata.set_front_coded_bytes(packer.front_coded_bytes());
  metadata.set_prefix_credit(std::max(metadata.prefix_credit(), packer.prefix_credit()));
  node.store.add_source(source, metadata, {run.path()}, {node.write_back.start(run.path())},
                        sampler.finish());
  return sorter.totals();
}

}  // namespace prefixsort
