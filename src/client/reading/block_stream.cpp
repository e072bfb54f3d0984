#include "client/reading/block_stream.h"

#include <algorithm>

#include "base/clock.h"

namespace prefixsort {
namespace {

constexpr uint32_t kFirstBatchBytes = 16 << 10;
// On a thin link batches stay small enough for a stall to be told from slowness.
constexpr int64_t kGrowBelowWaitMs = 250;
constexpr size_t kMostHintBytes = 8 << 10;
constexpr int64_t kSpreadOverdueMs = 1'000;
constexpr int64_t kSpreadRetryMs = 500;

// A segment has answered while the spread copy was awaited.
struct Overtaken : std::exception {};

std::string key_after(std::string_view key) {
  std::string after(key.size() + 1, '\0');
  key.copy(after.data(), key.size());
  return after;
}

}  // namespace

BlockStream::BlockStream(OpenTable& table, ReadOptions options)
    : table_(table),
      options_(std::move(options)),
      ended_(options_.slices.empty() || options_.bounds.is_empty()),
      batch_bytes_(kFirstBatchBytes) {
  if (ended_) return;
  place_ = {bounds().from, bounds().from.empty() ? std::optional<uint64_t>(0) : std::nullopt};
  if (may_fetch_ahead()) request();
}

void BlockStream::request() {
  if (HotPages* hot = table_.hot_pages(); hot != nullptr && !hot_page_)
    hot_page_ = hot->find(table_.range(slice().range), wanted_ordinal(), place_.from, bounds().to);
  if (hot_page_) return;
  pb::Request request;
  pb::ReadBlocks& read = *request.mutable_read_blocks();
  read.set_max_bytes(batch_bytes_);
  if (place_.ordinal) {
    read.set_ordinal(slice().begin);
    if (slice().end - slice().begin == 1) read.set_to("");  // so only that key is sent
    if (place_.from.size() <= kMostHintBytes) read.set_hint(place_.from);
  } else {
    read.set_key(place_.from);
    if (bounds().to && bounds().to->size() <= kMostHintBytes) read.set_to(*bounds().to);
  }
  if (options_.sharers <= table_.client().read_budget().models) offered_ = table_.models().offer(read);
  call_.emplace(table_, slice().range, std::move(request), options_.only_holder);
}

bool BlockStream::next(Batch& batch) {
  if (ended_) return false;
  if (!call_ && !spread_) request();
  started_ms_ = steady_ms();
  if (call_)
    call_->start_waiting(
        std::clamp<int64_t>(4 * last_wait_ms_, CopyCall::kLeastHedgeMs, CopyCall::kMostHedgeMs));
  do {
    table_.note_step(slice().range);
  } while (!try_spread_copy() && !poll_segments(CopyCall::kLeastHedgeMs));
  call_.reset();
  last_wait_ms_ = steady_ms() - started_ms_;
  if (!spread_ && last_wait_ms_ < kGrowBelowWaitMs)
    batch_bytes_ = std::min(2 * batch_bytes_, most_batch_bytes());

  batch = std::exchange(batch_, {});
  if (place_.ordinal) slice().begin = std::clamp(*place_.ordinal, slice().begin, slice().end);
  if (slice().begin == slice().end) {
    ++slice_;
    place_ = {"", 0};
    spread_.reset();
  }
  ended_ = slice_ == options_.slices.size() || batch.reaches_bound;
  // A batch that a long key has swollen takes the room of the next one too.
  const bool has_room = batch.page.size() < size_t{2} * most_batch_bytes();
  if (!std::exchange(is_look_up_, false) && !ended_ && !spread_ && has_room && may_fetch_ahead()) request();
  return true;
}

bool BlockStream::poll_segments(int64_t wait_ms) {
  if (!call_) {
    request();
    if (call_) call_->start_waiting();
  }
  if (std::optional<std::string> page = std::exchange(hot_page_, std::nullopt)) {
    accept(*std::move(page));
    return true;
  }
  return call_ && call_->poll([this](std::string& reply) { accept(std::move(reply)); }, wait_ms);
}

void BlockStream::accept(std::string reply) {
  if (reply.empty()) fail(Fault::kCorrupt, "its copy ends too early");
  const Page page = Page::verified(reply);
  if (place_.ordinal && (page.begin > slice().begin || page.end <= slice().begin))
    fail(Fault::kCorrupt, "it sent other keys than were asked for");
  if (HotPages* hot = table_.hot_pages(); hot != nullptr && call_)
    hot->offer(table_.range(slice().range), wanted_ordinal(), place_.from, reply);
  // A page that has the range's last key does not tell where that is.
  const bool is_open_ended = page.end >= table_.whole(slice().range).end;
  const bool reaches_bound = bounds().to && !is_open_ended && page.end_key >= *bounds().to;
  batch_ = {.model = table_.models().take(page, offered_),
            .slice = {slice().range, slice().begin, std::clamp(page.end, slice().begin, slice().end)},
            .from = place_.ordinal ? bounds().from : place_.from,
            .may_pass_bound = reaches_bound || (bounds().to && is_open_ended),
            .reaches_bound = reaches_bound};
  place_ = {std::string(page.end_key), page.end};
  batch_.page = std::move(reply);
}

// True if there is a batch, from either copy.
bool BlockStream::try_spread_copy() {
  if (!spread_ && (!call_ || steady_ms() < next_spread_ms_ || !call_->wants_spread_copy())) return false;
  try {
    merge_batch();
    if (call_) call_->concede();
    return true;
  } catch (const Overtaken&) {
    spread_.reset();
    return true;
  } catch (const Error&) {
    // If the segments are out of reach too, their call will say so, or wait for a rebuilt one.
    spread_.reset();
    next_spread_ms_ = steady_ms() + kSpreadRetryMs;
    return false;
  }
}

void BlockStream::race_segments() {
  if ((call_ || steady_ms() - started_ms_ > kSpreadOverdueMs) && poll_segments(0)) throw Overtaken();
}

void BlockStream::merge_batch() {
  const OrdinalSpan wanted = slice();
  // The spread copy has no index of ordinals, so a piece of a range is found by counting from its start.
  const bool is_piece = wanted.end - wanted.begin < table_.whole(wanted.range).end;
  const Place start = !place_.ordinal && is_piece ? Place{"", 0} : place_;
  if (!spread_) {
    spread_.emplace(
        table_, SpreadCursor::Options{wanted.range, {start.from, bounds().to}, [this] { race_segments(); }});
  }
  PageWriter page;
  page.start_layer(0);
  uint64_t keys = 0;
  size_t bytes = 0;
  while (bytes < kFirstBatchBytes && spread_->next()) {
    const Entry& entry = spread_->entry();
    page.add(entry);
    keys += entry.count;
    bytes += entry.key.size() - entry.lcp + 2;
  }
  page.end_layer(0);

  const uint64_t base = start.ordinal.value_or(0);
  const bool ended = bytes < kFirstBatchBytes;
  if (!ended) {
    place_ = {key_after(spread_->entry().key), start.ordinal ? std::optional(base + keys) : std::nullopt};
  } else if (start.ordinal && !spread_->ends_at_bound() && base + keys < wanted.end) {
    fail(Fault::kCorrupt, "the spread copy ends too early");
  } else {
    place_.ordinal = wanted.end;
  }
  batch_ = {.page = page.finish(keys, {}),
            .slice = {wanted.range, wanted.begin - std::min(base, wanted.begin), wanted.end - base},
            .from = bounds().from,
            .reaches_bound = ended && spread_->ends_at_bound()};
}

}  // namespace prefixsort
