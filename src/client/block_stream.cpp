#include "client/block_stream.h"

#include <algorithm>

#include "base/clock.h"
#include "format/key_block.h"

namespace prefixsort {
namespace {

constexpr uint32_t kFirstBatchBytes = 16 << 10;
// On a thin link batches stay small enough for a stall to be told from slowness.
constexpr int64_t kGrowBelowWaitMs = 250;

// Checks all blocks, and returns the last.
std::string_view check_blocks(std::string_view blocks) {
  for (size_t size = check_block(blocks); size < blocks.size(); size = check_block(blocks)) {
    blocks.remove_prefix(size);
  }
  return blocks;
}

}  // namespace

BlockStream::BlockStream(OpenTable& table, ReadOptions options)
    : table_(table),
      options_(std::move(options)),
      seeks_key_(!options_.bounds.from.empty()),
      batch_bytes_(kFirstBatchBytes) {
  if (!options_.slices.empty() && !options_.bounds.is_empty()) request();
}

void BlockStream::request() {
  const Slice& slice = options_.slices[slice_];
  pb::Request request;
  pb::ReadBlocks& read = *request.mutable_read_blocks();
  read.set_max_bytes(batch_bytes_);
  if (seeks_key_) {
    read.set_key(options_.bounds.from);
  } else {
    read.set_ordinal(slice.begin);
  }
  call_.emplace(table_, slice.range, std::move(request), options_.only_holder);
}

bool BlockStream::next(Batch& batch) {
  if (!call_) return false;
  const int64_t start_ms = steady_ms();
  const int64_t hedge_ms = std::clamp<int64_t>(4 * last_wait_ms_, CopyCall::kLeastHedgeMs, 2'000);
  call_->finish([&](const std::string& reply) { accept(reply, batch); }, hedge_ms);
  call_.reset();
  last_wait_ms_ = steady_ms() - start_ms;
  if (last_wait_ms_ < kGrowBelowWaitMs) batch_bytes_ = std::min(2 * batch_bytes_, options_.max_batch_bytes);

  seeks_key_ = false;
  Slice& slice = options_.slices[slice_];
  slice.begin = batch.slice.end;
  if (slice.begin == slice.end) ++slice_;
  if (slice_ < options_.slices.size() && !batch.reaches_bound) request();
  return true;
}

// The last block is decoded here, because it tells where the next batch starts.
void BlockStream::accept(const std::string& reply, Batch& batch) const {
  batch.blocks = std::move(*parse<pb::Blocks>(reply).mutable_blocks());
  if (batch.blocks.empty()) fail(Fault::kCorrupt, "its copy ends too early");
  BlockCursor last(check_blocks(batch.blocks));
  uint64_t end = 0;
  while (last.next()) end = last.ordinal() + last.entry().count;
  const Slice& slice = options_.slices[slice_];
  if (!seeks_key_ && (first_ordinal_of(batch.blocks) > slice.begin || end <= slice.begin)) {
    fail(Fault::kCorrupt, "it sent other keys than were asked for");
  }
  batch.slice = {slice.range, slice.begin, std::clamp(end, slice.begin, slice.end)};
  batch.reaches_bound = options_.bounds.to && last.entry().key >= *options_.bounds.to;
}

}  // namespace prefixsort
