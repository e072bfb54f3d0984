#include "node/sorting.h"

#include <deque>
#include <set>

#include "input/read_ahead.h"
#include "node/input_files.h"
#include "sorter/machine.h"
#include "sorter/runs.h"

namespace prefixsort {
namespace {

void note_extent(const std::vector<Path>& runs, pb::SourceMetadata& metadata) {
  constexpr size_t kNotedBytes = 200;
  std::set<std::string> edges;
  for (const Path& path : runs) {
    const KeyFile run(File::open(path));
    if (run.blocks() == 0) continue;
    edges.insert(run.first_key(0).substr(0, kNotedBytes));
    std::string last;
    for (KeyFileCursor keys(run, run.first_key(run.blocks() - 1)); keys.next();)
      last = keys.entry().key.substr(0, kNotedBytes);
    edges.insert(last);
  }
  if (edges.empty()) return;
  metadata.set_first_key(*edges.begin());
  metadata.set_last_key(*edges.rbegin());
}

// About one chunk ahead. Runs are read again and input is not, so where both do not fit, the input goes.
ReadAheadOptions read_ahead_for(const Limits& limits, uint64_t expected_bytes) {
  const uint64_t free_bytes = usable_memory_bytes();
  return {.distance_bytes = std::min({expected_bytes / 5, limits.sort_bytes, free_bytes / 8}),
          .drop_behind = 3 * expected_bytes > free_bytes};
}

void sort_pieces(NodeContext& node, uint64_t job, const pb::SortSplits& command, const Task& task,
                 InputPieces pieces, uint64_t expected_bytes, pb::SourceMetadata metadata,
                 const std::function<void(const Totals&)>& vouch) {
  pb::InputSummary& summary = *metadata.mutable_input();
  LineReaderOptions reading;
  reading.max_window_bytes = node.limits.window_bytes;
  if (command.skip_cdx_header()) {
    reading.take_header = [&](std::string_view line) {
      summary.set_header_lines(summary.header_lines() + 1);
      summary.set_header_bytes(summary.header_bytes() + line.size() + 1);
    };
  }
  const ReadAheadOptions ahead = read_ahead_for(node.limits, expected_bytes);
  LineReader input(read_ahead(std::move(pieces), ahead), reading);
  std::mutex mutex;
  Store::WriteBacks write_backs;
  const auto write_back = [&](const Path& run) {
    const std::lock_guard lock(mutex);
    write_backs.push_back(node.write_back.start(run));
  };
  const bool fits_in_cache = expected_bytes > 0 && !ahead.drop_behind;
  const Runs runs =
      write_runs(input, {.memory_bytes = node.limits.sort_bytes,
                         .threads = node.limits.threads,
                         .expected_bytes = expected_bytes,
                         .cursors_bytes = node.limits.merge_bytes,
                         .file = kSourceRunOptions,
                         .new_path = [&] { return node.store.draft_path(); },
                         .progress =
                             [&](uint64_t bytes) {
                               node.input_bytes += bytes;
                               task.check();
                             },
                         .written = write_back,
                         .bytes_are_cheap = [&] { return fits_in_cache && node.write_back.is_idle(); }});
  const std::deque<Draft> drafts(runs.paths.begin(), runs.paths.end());
  vouch(runs.totals);
  *metadata.mutable_splits() = command.splits();
  *summary.mutable_totals() = to_message(runs.totals);
  metadata.set_prefix_credit(runs.prefix_credit);
  metadata.set_front_coded_bytes(runs.front_coded_bytes);
  note_extent(runs.paths, metadata);
  node.store.add_source(file_name(job, pb::KIND_SOURCE, command.source()), metadata, runs.paths,
                        std::move(write_backs));
}

void sort_files(NodeContext& node, uint64_t job, const pb::SortSplits& command, const Task& task) {
  const bool local = command.input_kind() == pb::INPUT_LOCAL;
  const Listing files = list_fixed_input(node, command);
  // A node's own files are a single split.
  const Ids splits = local ? Ids{0} : to_ids(command.splits());
  const std::vector<uint32_t> shares(splits.begin(), splits.end());
  const uint32_t count = local ? 1 : std::max(1U, command.split_count());
  pb::SourceMetadata metadata;
  const InputPieces pieces = files.shares(shares, count);
  while (const std::optional<InputPiece> piece = pieces())
    metadata.set_files(metadata.files() + (piece->begin == 0 ? 1 : 0));
  sort_pieces(node, job, command, task, files.shares(shares, count), files.bytes() / count * shares.size(),
              metadata, [&](const Totals&) { files.check_unchanged(shares, count); });
}

void sort_chunks(NodeContext& node, uint64_t job, const pb::SortSplits& command, const Task& task) {
  std::vector<pb::FileName> chunks;
  for (const uint64_t id : to_ids(command.chunks()))
    chunks.push_back(file_name(command.chunks_job(), pb::KIND_CHUNK, id));
  size_t next = 0;
  const InputPieces pieces = [&]() -> std::optional<InputPiece> {
    if (next == chunks.size()) return std::nullopt;
    const pb::FileName& name = chunks[next++];
    return InputPiece{.file = node.store.guard(name, [&] { return node.store.open(name); }),
                      .is_chunk = true};
  };
  try {
    sort_pieces(node, job, command, task, pieces, command.expected_bytes(), {}, [&](const Totals& totals) {
      if (totals.digest != command.expected_digest()) fail(Fault::kBadInput, "loaded input has changed");
    });
  } catch (const Error& error) {
    if (error.fault() != Fault::kBadInput) throw;
    // Chunks are our own files, so this is damage, and the other copy will do.
    for (const pb::FileName& name : chunks) {
      node.store.guard(name, [&] { check_file(node.store.open(name), name.kind()); });
    }
    throw Error(Fault::kCorrupt, error.what());
  }
}

}  // namespace

void sort_splits(NodeContext& node, uint64_t job, const pb::SortSplits& command, const Task& task) {
  task.check();
  const std::lock_guard memory(node.sort_memory);
  if (command.has_chunks()) {
    sort_chunks(node, job, command, task);
  } else {
    sort_files(node, job, command, task);
  }
}

}  // namespace prefixsort
