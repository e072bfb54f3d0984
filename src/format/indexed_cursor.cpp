#include "format/indexed_cursor.h"

#include <algorithm>
#include <random>
#include <ranges>

#include "base/cached_reads.h"

namespace prefixsort {
namespace {

void move_keys(BlockIterator& from, BlockIterator& to) {
  std::destroy_at(&to);
  std::construct_at(&to, std::move(from));
}

}  // namespace

// Only some are kept at once, so that blocks which are read once push few others out.
IndexedCursor::~IndexedCursor() try {
  constexpr unsigned kMissesPerBlockKept = 8;
  thread_local std::minstd_rand random;  // NOLINT(cert-msc*,bugprone-random-generator-seed)
  if (!CachedReads::is_on() || loaded_offset_ != blocks_.entry().offset || std::uncaught_exceptions() > 0)
    return;
  if (hot_) {
    move_keys(keys_, *hot_);
  } else if (random() % kMissesPerBlockKept == 0) {
    hot_ = std::make_shared<BlockIterator>(std::move(keys_));
  }
  if (hot_) blocks_.index().keep_hot_block(blocks_.entry(), hot_);
} catch (const std::bad_alloc&) {
  return;
}

void IndexedCursor::load() {
  const IndexEntry& block = blocks_.entry();
  ordinal_ = block.ordinal;
  if (loaded_offset_ == block.offset) return;
  loaded_offset_ = UINT64_MAX;
  keys_.load(blocks_.read(), block.separator);
  if (keys_.keys_before(keys_.entries()) != block.keys) {
    keys_.unload();
    fail(Fault::kCorrupt, "a block does not fit its index");
  }
  loaded_offset_ = block.offset;
}

bool IndexedCursor::next_block() {
  const bool is_unread =
      blocks_.entry().keys > 0 && loaded_offset_ != blocks_.entry().offset;  // after an error
  if (!is_unread && !blocks_.next()) return false;
  load();
  return true;
}

bool IndexedCursor::seek_key(std::string_view key) {
  if (!blocks_.seek_key(key)) return false;
  if (CachedReads::is_on() && loaded_offset_ == UINT64_MAX) {
    hot_ = blocks_.index().take_hot_block(blocks_.entry());
    if (hot_) move_keys(*hot_, keys_), loaded_offset_ = blocks_.entry().offset;
  }
  load();
  if (!keys_.seek(key)) return next_block();
  ordinal_ += keys_.keys_before(keys_.number());
  return true;
}

bool IndexedCursor::seek_ordinal(uint64_t ordinal) {
  if (!blocks_.seek_ordinal(ordinal)) return false;
  load();
  size_t number = ordinal - ordinal_;
  if (blocks_.entry().keys != keys_.entries()) {
    const auto later = std::views::iota(size_t{1}, keys_.entries());
    const auto keys_before = [&](size_t at) { return keys_.keys_before(at); };
    number = static_cast<size_t>(std::ranges::upper_bound(later, number, {}, keys_before) - later.begin());
  }
  keys_.move_to(number);
  ordinal_ += keys_.keys_before(number);
  return true;
}

uint64_t IndexedCursor::position() {
  const size_t number = keys_.number();
  uint64_t position = blocks_.entry().position;
  if (number == 0) return position;
  const bool is_first = entry().lcp == 0;
  for (keys_.move_to(0); keys_.number() < number; keys_.next()) position += text_bytes();
  if (is_first) make_first();
  return position;
}

bool StretchCursor::next_block() {
  if (rest_.empty()) return false;
  const size_t bytes = verify_block(rest_, end_);
  keys_.load(rest_, keys_.entries() == 0 ? separator_ : entry().key);
  rest_.remove_prefix(bytes);
  return true;
}

}  // namespace prefixsort
