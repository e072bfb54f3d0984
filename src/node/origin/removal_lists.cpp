#include "node/origin/removal_lists.h"

#include <deque>
#include <list>
#include <random>
#include <set>

#include "job/planning/listed_keys.h"
#include "protocol/calls.h"
#include "sorter/runs.h"

namespace prefixsort {
namespace {

using Check = std::function<void()>;

constexpr int64_t kReplyTimeoutMs = 30'000;

std::string ask_leader(NodeContext& node, uint64_t job, const pb::Request& request, const Check& check) {
  Holding::before_wait(Rank::kFiles);
  for (;;) {
    const NodeId leader = node.commander;
    if (auto body = ask_while_leading(node.network, node.commander, leader, leader, request,
                                      {{job, Counter::kLoad}, kReplyTimeoutMs}, check))
      return *std::move(body);
  }
}

pb::RemovalChunks locate(NodeContext& node, uint64_t job, const Check& check) {
  pb::Request request;
  request.set_locate_removals(true);
  return parse<pb::RemovalChunks>(ask_leader(node, job, request, check));
}

// From this node if it can. If a holder fails or is late with a page, the next is asked too, and the first
// whole copy counts. Those that it beat join the `outrun`, which are asked last.
File fetch_chunk(NodeContext& node, uint64_t job, const pb::RemovalChunks::Placed& placed,
                 std::set<NodeId>& outrun, const Check& check) {
  constexpr int64_t kLateMs = 2'000;
  std::vector<NodeId> holders(placed.holders().begin(), placed.holders().end());
  std::ranges::sort(holders, {}, [&](NodeId holder) {
    return std::pair(outrun.contains(holder), holder ^ node.self.node);
  });
  Holding::before_wait(Rank::kFiles);
  Calls calls(node.network, check);
  std::vector<File> copies;  // of the holders that have been asked
  const auto ask = [&](size_t at) {
    pb::Request request;
    *request.mutable_read_file()->mutable_name() = file_name(job, pb::KIND_CHUNK, placed.chunk().id());
    request.mutable_read_file()->set_offset(copies[at].size());
    calls.start(at, holders[at], request, {{job, Counter::kLoad, false, at > 0}, kReplyTimeoutMs});
  };
  std::string trouble = "no node that has them is up";
  while (calls.in_flight() > 0 || copies.size() < holders.size()) {
    const auto page = calls.in_flight() > 0 ? calls.next_within(kLateMs) : std::nullopt;
    if (!page) {
      if (copies.size() == holders.size()) continue;
      copies.push_back(File::temporary(node.store.scratch()));
      ask(copies.size() - 1);
    } else if (page->reply.error) {
      trouble = page->reply.error->what();
    } else if (File& copy = copies[page->tag]; page->reply.body.empty()) {
      outrun.insert(holders.begin(), holders.begin() + static_cast<ptrdiff_t>(page->tag));
      outrun.erase(holders[page->tag]);
      return std::move(copy);
    } else {
      copy.write_at(copy.size(), page->reply.body);
      ask(page->tag);
    }
  }
  fail(Fault::kUnreachable, "{}: {}", kRemovalsUnfetched, trouble);
}

SourceRuns sort_chunks(NodeContext& node, uint64_t job, const pb::RemovalChunks& chunks, pb::Chunk::Role role,
                       uint64_t memory_bytes, const Check& check) {
  std::vector<const pb::RemovalChunks::Placed*> left;
  Totals expected;
  for (const pb::RemovalChunks::Placed& placed : chunks.chunks()) {
    if (placed.chunk().role() != role) continue;
    left.push_back(&placed);
    expected += to_totals(placed.chunk().totals());
  }
  if (left.empty()) return {};
  // Or all nodes would ask the same holder at once.
  std::shuffle(left.begin(), left.end(), std::mt19937_64(node.self.node));
  std::set<NodeId> outrun;
  LineReader lines([&]() -> std::optional<InputPiece> {
    if (left.empty()) return std::nullopt;
    InputPiece piece{.file = fetch_chunk(node, job, *left.back(), outrun, check), .is_chunk = true};
    left.pop_back();
    return piece;
  });
  const Runs runs = write_runs(lines, {.memory_bytes = memory_bytes,
                                       .expected_bytes = expected.bytes,
                                       .cursors_bytes = node.limits.merge_bytes,
                                       .file = kSourceRunOptions,
                                       .new_path = [&] { return node.store.draft_path(); },
                                       .progress = [&](uint64_t) { check(); }});
  const std::deque<Draft> drafts(runs.paths.begin(), runs.paths.end());
  if (runs.totals != expected) fail(Fault::kCorrupt, "the keys to remove are not those that were stored");
  SourceRuns opened;
  for (const Path& path : runs.paths) opened.push_back(std::make_unique<KeyFile>(File::open(path)));
  return opened;
}

std::shared_ptr<const Removals> sort_removals(NodeContext& node, uint64_t job,
                                              const pb::RemovalChunks& chunks, bool hashes_matches,
                                              const Check& check) {
  HiddenKeys taken_down(fetch_hidden(chunks.taken_down(), [&](const pb::Request& request) {
    return parse<pb::HiddenPage>(ask_leader(node, job, request, check));
  }));
  // Slices may be waiting for these lists, and loans for those slices.
  const auto room = chunks.chunks().empty() ? SortMemory::Room() : node.sort_memory.take_any(check);
  const uint64_t memory_bytes = room.is_whole ? node.limits.sort_bytes : node.limits.beside_sort_bytes;
  try {
    return std::make_shared<const Removals>(
        sort_chunks(node, job, chunks, pb::Chunk::REMOVED_KEYS, memory_bytes, check),
        sort_chunks(node, job, chunks, pb::Chunk::REMOVED_PREFIXES, memory_bytes, check),
        std::move(taken_down), hashes_matches);
  } catch (const Error& error) {
    // Chunks are our own files, so this is damage, and the next try may fare better.
    throw Error(error.fault() == Fault::kBadInput ? Fault::kCorrupt : error.fault(), error.what());
  }
}

}  // namespace

std::shared_ptr<const Removals> fetch_removals(NodeContext& node, uint64_t job, const Check& callers_check) {
  const auto held = node.removals.of(job);
  const auto check = [&] {
    callers_check();
    if (!node.removals.has(job)) fail(Fault::kCancelled, "the job has ended");
  };
  const auto turn = held->value.turn.take(check);
  if (held->value.lists) return held->value.lists;
  const pb::RemovalChunks chunks = locate(node, job, check);
  uint64_t listed_keys = 0;
  for (const pb::RemovalChunks::Placed& placed : chunks.chunks())
    listed_keys += placed.chunk().role() == pb::Chunk::REMOVED_KEYS ? placed.chunk().totals().keys() : 0;
  return held->value.lists = sort_removals(node, job, chunks, listed_keys <= kMostHashedKeys, check);
}

std::shared_ptr<const Removals> fetch_listed_keys(NodeContext& node, uint64_t job,
                                                  const pb::RemovalChunks& chunks, const Check& check) {
  return chunks.chunks().empty() ? nullptr : sort_removals(node, job, chunks, false, check);
}

// Each group of posts is a job, so the last few are kept. A record's id stands for all that comes before it.
std::shared_ptr<const Marks> fetch_marks(NodeContext& node, uint64_t job, uint64_t last, const Check& check) {
  constexpr size_t kMostKept = 16;
  static std::mutex mutex;
  static std::list<std::pair<uint64_t, std::shared_ptr<const Marks>>> kept;  // the latest first
  if (last == 0) return nullptr;
  std::unique_lock lock(mutex);
  uint64_t kept_bytes = 0;
  for (const auto& [id, marks] : kept) {
    if (id == last) return marks;
    kept_bytes += marks->memory_bytes();
  }
  const uint64_t spare_bytes = most_mark_bytes(node.cluster.get()->memory_bytes) / 8;
  for (; kept_bytes > spare_bytes || kept.size() >= kMostKept; kept.pop_back())
    kept_bytes -= kept.back().second->memory_bytes();
  lock.unlock();
  auto marks = std::make_shared<const Marks>(fetch_mark_steps(last, [&](const pb::Request& request) {
    return parse<pb::MarkRecord>(ask_leader(node, job, request, check));
  }));
  lock.lock();
  return kept.emplace_front(last, std::move(marks)).second;
}

// The step goes to the leader as sorting bytes, so its keys' prefixes must pay for a long one.
void note_revived(NodeContext& node, uint64_t job, uint64_t last, const Runs& runs,
                  pb::SourceMetadata& metadata, const Check& check) {
  if (last == 0 || runs.totals.keys == 0) return;
  const std::shared_ptr<const Marks> marks = fetch_marks(node, job, last, check);
  const uint64_t most_bytes = std::min<uint64_t>((16 << 10) + (runs.prefix_credit / 2), 1 << 20);
  SourceRuns opened;
  for (const Path& run : runs.paths) opened.push_back(std::make_unique<KeyFile>(File::open(run)));
  Marks::Clearing clearing(*marks);
  for (SliceCursor keys(opened, {}); clearing.spared_bytes() <= most_bytes && keys.next();)
    clearing.add(keys.entry().key);
  pb::MarkStep step = clearing.step();
  pb::Matches& matches = *metadata.mutable_matches();
  matches.set_revives_too_many(step.ByteSizeLong() > most_bytes);
  if (step.ByteSizeLong() > 0 && !matches.revives_too_many()) *matches.mutable_revived() = std::move(step);
}

std::string read_chunk(NodeContext& node, const pb::ReadFile& request) {
  if (request.name().kind() != pb::KIND_CHUNK) fail(Fault::kUsage, "only chunks are read as they are stored");
  return node.store.check_on_failure(request.name(), [&] {
    // A reader that is refused goes to the other copy.
    if (request.offset() == 0) read_content(node.store.open(request.name()), request.name(), true);
    // The leader then learns what it holds, and has it replaced if that is another's keys.
    if (!node.store.info(request.name()).has_chunk_digest()) node.store.check(request.name());
    const File file = node.store.open(request.name());
    const uint64_t offset = std::min(request.offset(), file.size());
    return file.read_at(offset, std::min<uint64_t>(node.limits.page_bytes, file.size() - offset));
  });
}

}  // namespace prefixsort
