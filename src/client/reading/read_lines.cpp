#include "client/reading/read_lines.h"

#include <future>

#include "client/reading/line_buffer.h"
#include "client/reading/table_cursor.h"
#include "sorter/crew.h"

namespace prefixsort {
namespace {

// Each thread takes a batch, decodes it, and waits for the batch before to be written. A failure is passed on
// in the same way, so all that came before it is written and nothing after it.
void read_in_parallel(OpenTable& table, BlockStream& stream, bool as_stored, RangeCheck& check,
                      const WriteLines& write, size_t threads) {
  constexpr size_t kBufferBytes = 8 << 20;
  std::mutex fetching;
  std::shared_future<void> last_written;
  std::atomic<bool> ended = false;
  constexpr size_t kMostThreads = 12;  // more would wait for the one that writes
  Crew().run(std::min(threads, kMostThreads), [&] {
    std::shared_future<void> turn;
    const auto await_turn = [&] {
      if (turn.valid()) turn.get();
    };
    LineBuffer lines(kBufferBytes, [&](std::string_view piece) {
      await_turn();
      write(piece);
    });
    for (BatchCursor batch(table, as_stored);;) {
      std::unique_lock lock(fetching);
      if (ended) return;
      std::promise<void> written;
      turn = std::exchange(last_written, written.get_future());
      try {
        if (!batch.load(stream)) ended = true;
        lock.unlock();
        while (batch.next()) lines.add(batch.entry().key, batch.entry().count);
        await_turn();
        check.add(batch);
        lines.flush();
        written.set_value();
      } catch (...) {
        ended = true;
        written.set_exception(std::current_exception());
        throw;
      }
    }
  });
}

Totals read_view(TableSet::Cursor keys, LineBuffer& lines, uint64_t limit) {
  while (limit > 0 && keys.next()) {
    const uint64_t count = std::min(keys.entry().count, limit);
    lines.add(keys.entry().key, count);
    limit -= count;
  }
  lines.flush();
  return keys.stored();
}

}  // namespace

Totals read_lines(TableSet& tables, ReadOptions options, const WriteLines& write, size_t threads,
                  uint64_t limit) {
  constexpr size_t kBatchesOfSmallRead = 3;
  TakedownGuard guard(options.as_stored ? TakedownWatches() : tables.takedown_watches());
  const WriteLines guarded = [&](std::string_view piece) { guard.write_lines(piece, write); };
  LineBuffer lines(LineBuffer::kPieceBytes, guarded);
  if (tables.is_view()) return read_view({tables, options.bounds}, lines, limit);
  OpenTable& table = tables.head();
  const bool may_share = threads > 1 && limit == UINT64_MAX;
  const bool as_stored = options.as_stored;
  BlockStream stream(table, std::move(options));
  RangeCheck check(table);
  BatchCursor batch(table, as_stored);
  for (size_t batches = 1; limit > 0 && batch.load(stream); ++batches) {
    while (limit > 0 && batch.next()) {
      const uint64_t count = std::min(batch.entry().count, limit);
      lines.add(batch.entry().key, count);
      limit -= count;
    }
    check.add(batch);
    if (!may_share || batches < kBatchesOfSmallRead) continue;
    lines.flush();
    read_in_parallel(table, stream, as_stored, check, guarded, threads);
    break;
  }
  lines.flush();
  return check.totals();
}

}  // namespace prefixsort
