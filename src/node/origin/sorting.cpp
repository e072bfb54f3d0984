#include "node/origin/sorting.h"

#include <deque>
#include <set>

#include "base/block_cache.h"
#include "base/log.h"
#include "delta/sieve.h"
#include "exchange/planning/sampling.h"
#include "input/read_ahead.h"
#include "job/planning/listed_keys.h"
#include "job/planning/splits.h"
#include "node/listing/input_files.h"
#include "node/listing/object_shares.h"
#include "node/origin/packing_sort.h"
#include "node/origin/removal_lists.h"
#include "node/origin/stage.h"
#include "sorter/machine.h"
#include "sorter/runs.h"

namespace prefixsort {
namespace {

void note_extent(const std::vector<Path>& runs, pb::SourceMetadata& metadata) {
  std::set<std::string> edges;
  for (const Path& path : runs) {
    const KeyFile run(File::open(path));
    if (run.blocks() == 0) continue;
    edges.insert(run.first_key(0).substr(0, kNotedKeyBytes));
    std::string last;
    for (KeyFileCursor keys(run, run.first_key(run.blocks() - 1)); keys.next();)
      last = keys.entry().key.substr(0, kNotedKeyBytes);
    edges.insert(last);
  }
  if (edges.empty()) return;
  metadata.set_first_key(*edges.begin());
  metadata.set_last_key(*edges.rbegin());
}

// About one chunk ahead. Runs are read again and input is not, so it is the input that leaves the cache.
ReadAheadOptions read_ahead_for(const Limits& limits, uint64_t expected_bytes, uint64_t free_bytes) {
  return {
      .distance_bytes = std::min({preferred_chunk_bytes(expected_bytes), limits.sort_bytes, free_bytes / 8}),
      .drop_behind = crowds_cache(expected_bytes, free_bytes)};
}

// Merges the runs into one that lacks the removed keys.
Runs remove_keys(NodeContext& node, uint64_t job, const pb::SortSplits& command, const Task& task,
                 const Runs& runs, File file, pb::SourceMetadata& metadata, KeySampler& sampler) {
  const auto removals = fetch_removals(node, job, [&] { task.check(); });
  const auto marks = fetch_marks(node, job, command.obeys_marks(), [&] { task.check(); });
  SourceRuns opened;
  for (const Path& run : runs.paths) opened.push_back(std::make_unique<KeyFile>(File::open(run)));
  SliceCursor keys(opened, {});
  const Path path = file.path();
  KeyFileWriter out(std::move(file), run_file_options(node.limits.sort_bytes, 1));
  sampler.finish();
  SampleSpacer spacer(sampler.taker());
  const FilteredRun left = for_each_kept(
      keys, removals.get(), "",
      [&](const Entry& entry, size_t) {
        out.add(entry);
        spacer.pass(entry);
      },
      marks.get());
  out.finish();
  metadata.mutable_input()->set_removed_lines(left.left_out.keys);
  metadata.mutable_input()->set_removed_bytes(left.left_out.bytes);
  *metadata.mutable_matches() = left.matches;
  return {{path}, left.kept, left.prefix_credit, out.front_coded_bytes()};
}

// Of the chunks, only the leader knows all. It names no listed bytes if they are enough.
uint64_t node_input_bytes(const pb::SortSplits& command, const Listing* files, const Totals& sorted) {
  if (files == nullptr) return 0;
  return command.input_kind() == pb::INPUT_LOCAL ? sorted.bytes
                                                 : files->bytes() * kSharesPerNode / command.split_count();
}

struct SortTerms {
  uint64_t expected_bytes = 0;
  uint64_t memory_bytes = 0;
  bool bypass_cache = false;
  unsigned threads = 1;
};

Runs sort_lines(NodeContext& node, const pb::SortSplits& command, const Task& task, LineReader& input,
                SortTerms terms, Store::WriteBacks& write_backs, KeySampler& sampler) {
  const auto [expected_bytes, memory_bytes, bypass_cache, threads] = terms;
  const uint64_t free_bytes = usable_memory_bytes();
  std::mutex mutex;
  const auto write_back = [&](const Path& run) {
    if (command.has_removals() || command.later_night()) return;  // these runs may never be a copy
    const std::lock_guard lock(mutex);
    write_backs.push_back(node.write_back.start(run));
  };
  // Unpacked runs are as large as the input, and the segments need room too.
  const auto has_room = [&](uint64_t bytes) { return expected_bytes > 0 && 3 * expected_bytes <= bytes; };
  const bool fits_on_disk = bypass_cache && has_room(std::filesystem::space(node.store.scratch()).available);
  const auto bytes_are_cheap = [&](bool bypasses_cache) {
    return bypasses_cache ? fits_on_disk : has_room(free_bytes) && node.write_back.is_idle();
  };
  return write_runs(input, {.memory_bytes = memory_bytes,
                            .threads = threads,
                            .expected_bytes = expected_bytes,
                            .cursors_bytes = node.limits.merge_bytes,
                            .file = run_file_options(node.limits.sort_bytes),
                            .bypass_cache = bypass_cache,
                            .new_path = [&] { return node.store.draft_path(); },
                            .progress =
                                [&](uint64_t bytes) {
                                  node.input_bytes += bytes;
                                  task.check();
                                },
                            .written = write_back,
                            .sample = sampler.taker(),
                            .bytes_are_cheap = bytes_are_cheap});
}

LineReaderOptions reading_for_sort(const Limits& limits, const pb::SortSplits& command,
                                   pb::InputSummary& summary) {
  LineReaderOptions reading;
  reading.max_window_bytes = limits.window_bytes;
  reading.reads_ranges_once = command.reads_ranges_once();
  if (command.skip_cdx_header()) {
    reading.take_header = [&](std::string_view line) {
      summary.set_header_lines(summary.header_lines() + 1);
      summary.set_header_bytes(summary.header_bytes() + line.size() + 1);
    };
  }
  return reading;
}

// Leaves in the last three what is for the sort of the new keys.
std::unique_ptr<Sieve> make_sieve(NodeContext& node, const Task& task, const KeptHashes& kept,
                                  const std::function<InputPieces()>& read_again, InputPieces& pieces,
                                  LineReaderOptions& reading, SortTerms& terms) {
  const auto check = [&task] { task.check(); };
  terms.expected_bytes /= 16;
  if (const uint64_t bytes = Sieve::memory_bytes(kept.header().entries()); bytes <= node.limits.sieve_bytes) {
    terms.memory_bytes -= bytes;
    return std::make_unique<Sieve>(kept, check);
  }
  reading.filter = [&node](std::span<char> lines) {
    node.input_bytes += lines.size() / 2;
    return lines.size();
  };
  LineReader first(std::move(pieces), reading);
  auto sieve =
      std::make_unique<Sieve>(kept, check, first, terms.memory_bytes, File::temporary(node.store.scratch()));
  // The first reading is the job's input. The second only fetches lines, which the sieve proves.
  pieces = [next = read_again()] {
    std::optional<InputPiece> piece = next();
    if (piece) piece->file.trust_times();
    return piece;
  };
  reading.take_digest = nullptr;
  if (reading.take_header) reading.take_header = [](std::string_view) {};
  terms.memory_bytes -= terms.memory_bytes / 16;
  terms.threads = 1;  // so that the lines come in the same order again
  return sieve;
}

// Called once all is read. It checks the input, and says which splits and files that was.
using Vouch = std::function<void(const Totals&, pb::SourceMetadata&)>;

// The hashes are of all keys of the node, and so of the earlier stages too.
void add_earlier_stages(NodeContext& node, uint64_t job, const pb::SortSplits& command,
                        HashKeeper::Source& all) {
  Ids splits = to_ids(command.splits());
  for (const pb::FileInfo& other : node.store.infos(job, pb::KIND_SOURCE)) {
    const Ids its = to_ids(other.source().splits());
    if (std::ranges::find_first_of(its, splits) != its.end()) continue;
    splits.insert(splits.end(), its.begin(), its.end());
    all.totals += to_totals(other.source().input().totals());
    std::ranges::move(node.store.open_runs(other.name()), std::back_inserter(all.runs));
  }
}

void sort_pieces(NodeContext& node, uint64_t job, const pb::SortSplits& command, const Task& task,
                 InputPieces pieces, Stage& stage, const Vouch& vouch, const Listing* files = nullptr,
                 const KeptHashes* kept = nullptr, const std::function<InputPieces()>& read_again = {}) {
  pb::SourceMetadata metadata;
  pb::InputSummary& summary = *metadata.mutable_input();
  LineReaderOptions reading = reading_for_sort(node.limits, command, summary);
  SourceDigester digester(node, command, pieces, reading);
  const uint64_t free_bytes = usable_memory_bytes();
  const ReadAheadOptions ahead = read_ahead_for(node.limits, stage.expected_bytes(), free_bytes);
  const bool is_small = task.is_beside || is_small_sort(node.limits, command);
  SortMemory::Token memory = is_small ? node.sort_memory.take_any([&] { task.check(); }).token
                                      : node.sort_memory.take([&] { task.check(); });
  if (!is_small) trim_heap();  // the sort maps pages of its own, and so cannot use what others have freed
  SortTerms terms{.expected_bytes = stage.expected_bytes(),
                  .memory_bytes = is_small ? node.limits.beside_sort_bytes : node.limits.sort_bytes,
                  .threads = is_small ? 1 : node.limits.threads};
  pieces = read_ahead(std::move(pieces), ahead);
  std::unique_ptr<Sieve> sieve;
  if (kept != nullptr) {
    const auto again = [&] { return read_ahead(read_again(), ahead); };
    sieve = make_sieve(node, task, *kept, again, pieces, reading, terms);
    reading.filter = [&](std::span<char> lines) {
      const size_t unknown_bytes = sieve->sift(lines);
      node.input_bytes += (lines.size() - unknown_bytes) / sieve->readings();
      return unknown_bytes;
    };
  }
  LineReader input(std::move(pieces), reading);
  const pb::FileName name = file_name(job, pb::KIND_SOURCE, command.source());
  const auto describe = [&](const Totals& totals) {
    digester.keep(job);
    if (files != nullptr && !command.secret().empty())
      note_object_shares(*files, command, digests_of_source(node, job, command.source()), task, metadata);
    *summary.mutable_totals() = to_message(totals);
  };
  const auto keep_hashes = [&](const Totals& totals) {
    if (command.keep_for() == 0 || task.has_sequel) return;
    HashKeeper::Source all{command.keep_for(),
                           metadata.has_sifted() ? command.sift_by_job() : command.extends_job(), totals,
                           command.extends_job() != 0, node.store.open_runs(name)};
    add_earlier_stages(node, job, command, all);
    node.kept_hashes.hold(job, std::move(all));
  };
  const uint64_t file_bytes =
      files != nullptr ? files->bytes() / std::max<uint64_t>(files->files(), 1) : terms.expected_bytes;
  const auto sizes = [&] { return InputSizes{stage.expected_bytes(), file_bytes, terms.memory_bytes}; };
  if (!sieve && !is_small && !task.has_long_keys && should_pack(command, sizes(), input)) {
    stage.note_expansion(input.expansion());
    return keep_hashes(sort_and_pack(node, name, task, input, sizes(), [&](const Totals& totals) {
      vouch(totals, metadata);
      describe(totals);
      return metadata;
    }));
  }
  Store::WriteBacks write_backs;
  terms.bypass_cache = node.limits.may_bypass_cache && crowds_cache(terms.expected_bytes, free_bytes);
  KeySampler sampler(node.limits.sample_bytes);
  Runs runs = sort_lines(node, command, task, input, terms, write_backs, sampler);
  const std::deque<Draft> drafts(runs.paths.begin(), runs.paths.end());
  vouch(runs.totals, metadata);
  const Draft dropped(node.store.draft_path());
  if (sieve) *metadata.mutable_sifted() = sieve->finish(File::create(dropped.path()));
  const Totals known = sieve ? sieve->known() : Totals();
  sieve.reset();
  memory.reset();
  const Draft filtered(node.store.draft_path());
  const bool removes = command.has_removals() && runs.totals.keys > 0;
  if (removes && origins_apply_lists(node_input_bytes(command, files, runs.totals), command.listed_bytes())) {
    File file = File::create(filtered.path()).bypassing_cache(terms.bypass_cache);
    runs = remove_keys(node, job, command, task, runs, std::move(file), metadata, sampler);
  } else if (removes) {
    runs.prefix_credit = 0;
  }
  note_revived(node, job, command.clears_marks(), runs, metadata, [&] { task.check(); });
  if (kept != nullptr) runs.paths.push_back(dropped.path());
  describe(runs.totals += known);
  metadata.set_prefix_credit(runs.prefix_credit);
  metadata.set_front_coded_bytes(runs.front_coded_bytes);
  if (!metadata.has_sifted()) note_extent(runs.paths, metadata);
  node.store.add_source(name, metadata, runs.paths, std::move(write_backs), sampler.finish());
  keep_hashes(runs.totals);
}

InputPieces stoppable(InputPieces pieces, const Task& task) {
  return [next = std::move(pieces), &task] {
    std::optional<InputPiece> piece = next();
    if (piece) piece->file.stop_by([&task] { task.check(); });
    return piece;
  };
}

void sort_files(NodeContext& node, uint64_t job, pb::SortSplits command, const Task& task) {
  const Listing files = list_new_files(node, job, command);
  const Shares given(command);
  const uint64_t given_bytes = files.bytes() / given.count * given.numbers.size();
  const auto sort = [&](const KeptHashes* kept) {
    pb::SortSplits staged = command;
    if (kept != nullptr) staged.clear_stage_splits();  // a sieve needs all of the input
    Stage stage(staged, task, given_bytes, node.limits.threads);
    const auto vouch = [&](const Totals&, pb::SourceMetadata& metadata) {
      *metadata.mutable_splits() = *command.mutable_splits() = stage.splits();
      const Shares read(command);
      const ListedPieces pieces = files.pieces(read.numbers, read.count);
      while (const std::optional<ListedPiece> piece = pieces())
        metadata.set_files(metadata.files() + (piece->begin == 0 ? 1 : 0));
      files.check_unchanged(read.numbers, read.count);
      check_tmpfs_contents(node, job, command, task);
    };
    const auto read = [&] { return stoppable(stage.pieces(files, given.numbers, given.count), task); };
    sort_pieces(node, job, command, task, read(), stage, vouch, &files, kept, read);
  };
  const auto would_find_keys = [&](const KeptHashes& kept) {
    const SortMemory::Token memory = node.sort_memory.take([&] { task.check(); });
    return Sieve::would_find_keys(kept, [&](uint32_t share, uint32_t of) {
      return std::make_unique<LineReader>(stoppable(files.shares({share}, of), task),
                                          LineReaderOptions{.max_window_bytes = node.limits.window_bytes});
    });
  };
  try {
    const auto kept = node.kept_hashes.find(command.keep_for(), command.sift_by_job());
    if (kept && would_find_keys(*kept)) return sort(kept.get());
  } catch (const Error& error) {
    if (error.fault() != Fault::kCorrupt && error.fault() != Fault::kDisk) throw;
    log("hashes_not_used", "{}", error.what());
    node.kept_hashes.discard(command.keep_for());
  }
  sort(nullptr);
}

void sort_chunks(NodeContext& node, uint64_t job, const pb::SortSplits& command, const Task& task) {
  std::vector<pb::FileName> chunks;
  for (const uint64_t id : to_ids(command.chunks()))
    chunks.push_back(file_name(command.chunks_job(), pb::KIND_CHUNK, id));
  for (const auto& [load, ids] : command.more_chunks()) {
    for (const uint64_t id : to_ids(ids)) chunks.push_back(file_name(load, pb::KIND_CHUNK, id));
  }
  Stage stage(command, task, command.expected_bytes(), node.limits.threads);
  size_t next = 0;
  const InputPieces pieces = [&]() -> std::optional<InputPiece> {
    if (!stage.has_split(next)) return std::nullopt;
    const pb::FileName& name = chunks[next++];
    return InputPiece{.file = node.store.check_on_failure(name, [&] { return node.store.open(name); }),
                      .is_chunk = true};
  };
  try {
    sort_pieces(node, job, command, task, pieces, stage,
                [&](const Totals& totals, pb::SourceMetadata& metadata) {
                  *metadata.mutable_splits() = stage.splits();
                  const uint64_t digest =
                      task.has_sequel
                          ? command.stage_digests().at(static_cast<int>(next / command.stage_splits()) - 1)
                          : command.expected_digest();
                  if (totals.digest != digest) fail(Fault::kBadInput, "loaded input has changed");
                });
  } catch (const Error& error) {
    if (error.fault() != Fault::kBadInput && error.fault() != Fault::kDisk) throw;
    // Chunks are our own files, so this may be damage, and the other copy will do.
    for (const pb::FileName& name : chunks) node.store.check(name);
    throw Error(error.fault() == Fault::kDisk ? Fault::kDisk : Fault::kCorrupt, error.what());
  }
}

}  // namespace

constexpr uint64_t kLeastSortBytes = 16 << 20;

bool fits_beside(const Limits& limits, const pb::SortSplits& command) {
  const uint64_t bytes = command.has_chunks()
                             ? command.expected_bytes()
                             : (command.listing().megabytes() << 20) / std::max(1U, command.split_count()) *
                                   to_ids(command.splits()).size();
  return command.input_kind() != pb::INPUT_LOCAL && !command.later_night() && !command.has_removals() &&
         command.early_plan().empty() &&
         limits.beside_sort_bytes >= std::max(kLeastSortBytes, bytes / kMostRuns);
}

bool is_small_sort(const Limits& limits, const pb::SortSplits& command) {
  // Little input touches little of what a sort maps: its buffers, and a reference for each byte at worst.
  const uint64_t least_bytes = std::min(kLeastSortBytes, (2 << 20) + (17 * command.expected_bytes()));
  return command.has_chunks() && command.later_night() && !command.has_removals() &&
         limits.beside_sort_bytes >= std::max(least_bytes, 4 * command.expected_bytes());
}

void sort_splits(NodeContext& node, uint64_t job, const pb::SortSplits& command, const Task& task) {
  task.check();

  try {
    command.has_chunks() ? sort_chunks(node, job, command, task) : sort_files(node, job, command, task);
  } catch (const TooManyLongKeys&) {
    log("sort_begun_again", "the input has too many long keys for buckets");
    task.has_long_keys = true;
    task.has_sequel = false;
    sort_splits(node, job, command, task);
  }
}

}  // namespace prefixsort
