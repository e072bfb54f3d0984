#include "sorter/line_store.h"

#include <fcntl.h>

#include <utility>

#include "base/checksum.h"
#include "base/direct_io.h"
#include "format/fixed_record.h"

namespace prefixsort {
namespace {

// A piece is gathered, summed and written so much at a time, which stays in the cache.
constexpr size_t kStretchBytes = 256 << 10;

std::string_view page_of(const HeldLines& lines, size_t number) {
  return {lines.pages[number], std::min(PagePool::kPageBytes, lines.bytes - (number * PagePool::kPageBytes))};
}

}  // namespace

// Each thread clears huge pages of its own. If they shared them, all would wait while one is cleared.
std::vector<char*> PagePool::take() {
  constexpr ptrdiff_t kFreePages = 16;
  std::unique_lock lock(mutex_);
  std::vector<char*> pages(free_.end() - std::min(kFreePages, std::ssize(free_)), free_.end());
  free_.resize(free_.size() - pages.size());
  if (!pages.empty()) return pages;
  const uint64_t from = touched_bytes_;
  const uint64_t bytes =
      std::min(memory_.size() - from, kHugePageBytes - (reinterpret_cast<uintptr_t>(memory_.data() + from) %
                                                        kHugePageBytes / kPageBytes * kPageBytes));
  invariant(bytes >= kPageBytes, "lines are spilled before their pages run out");
  touched_bytes_ += bytes / kPageBytes * kPageBytes;
  lock.unlock();
  memory_.populate(bytes, from);
  for (size_t page = bytes / kPageBytes; page-- > 0;)
    pages.push_back(memory_.data() + from + (page * kPageBytes));
  return pages;
}

void PagePool::give_back(char* page) {
  const std::scoped_lock lock(mutex_);
  free_.push_back(page);
}

uint64_t PagePool::used_bytes() {
  const std::scoped_lock lock(mutex_);
  return touched_bytes_ - (free_.size() * kPageBytes);
}

void PagePool::release() {
  invariant(used_bytes() == 0, "no page is in use");
  free_ = std::vector<char*>();
  touched_bytes_ = 0;
  memory_.release();
}

// The last piece is written first, so that the one before can name it.
void SpillFile::add(HeldLines lines, PagePool& pool, SpilledLines& spilled, bool has_time_to_pack) {
  constexpr size_t kPagesPerText = 8;
  const bool packs = options_.saves_room || has_time_to_pack;
  for (size_t end = lines.pages.size(); end > 0;) {
    std::deque<std::string> packed;
    std::deque<std::string_view> parts;
    size_t begin = end;
    for (size_t bytes = 0; begin > 0 && bytes < options_.piece_bytes; bytes += parts.front().size()) {
      if (!packs) {
        parts.push_front(page_of(lines, --begin));
        continue;
      }
      std::string text;
      const size_t last = std::exchange(begin, begin - std::min(begin, kPagesPerText));
      for (size_t page = begin; page < last; ++page) text += page_of(lines, page);
      code().pack(text, packed.emplace_back());
      parts.push_front(packed.back());
    }
    add_piece(std::move(parts), packs, spilled);
    while (end > begin) pool.give_back(lines.pages[--end]);
  }
}

void SpillFile::add_piece(std::deque<std::string_view> parts, bool is_packed, SpilledLines& spilled) {
  parts.push_front(bytes_of(spilled.first));
  const auto stretch = std::make_unique_for_overwrite<char[]>(kStretchBytes);
  const std::scoped_lock lock(mutex_);
  if (!medium_) medium_ = medium_of(File::temporary(options_.folder).bypassing_cache(options_.bypass_cache));
  SpilledLines::Link link{.offset = size_, .is_packed = is_packed ? 1U : 0};
  while (!parts.empty()) {
    size_t size = 0;
    while (size < kStretchBytes && !parts.empty()) {
      const size_t copied = parts.front().copy(&stretch[size], kStretchBytes - size);
      size += copied;
      parts.front().remove_prefix(copied);
      if (parts.front().empty()) parts.pop_front();
    }
    link.checksum = checksum({stretch.get(), size}, link.checksum);
    medium_->append({stretch.get(), size});
    link.bytes += size;
    size_ += size;
  }
  spilled = {shared_from_this(), link};
}

void SpillFile::finish() {
  if (!medium_) return;
  medium_->finish();
  // The writer's buffers can go.
  file_ = File(::fcntl(medium_->file()->descriptor(), F_DUPFD_CLOEXEC, 0), medium_->path());
  medium_.reset();
  // What follows a piece is another bucket's.
  ::posix_fadvise(file_.descriptor(), 0, 0, POSIX_FADV_RANDOM);
  if (options_.bypass_cache && is_on_block_device(file_.descriptor())) direct_ = DirectWindow::reopen(file_);
}

std::string_view SpillFile::read(SpilledLines::Link link, ByteBuffer& room) const {
  const std::string_view piece = read_directly(direct_, file_, link.offset, link.bytes, room);
  uint64_t sum = 0;
  for (size_t at = 0; at < piece.size(); at += kStretchBytes)
    sum = checksum(piece.substr(at, kStretchBytes), sum);
  if (sum != link.checksum)
    fail(Fault::kDisk, "a scratch file in {} does not hold what was written to it", options_.folder.string());
  return piece;
}

bool StoredLineReader::advance() {
  for (; !lines_.held.empty(); lines_.held.pop_back(), next_page_ = 0) {
    const HeldLines& held = lines_.held.back();
    if (pool_ != nullptr && next_page_ > 0) pool_->give_back(held.pages[next_page_ - 1]);
    if (next_page_ == held.pages.size()) continue;
    text_ = page_of(held, next_page_++);
    // The processor's own fetching stops at the end of each 4 KB, and a miss in the TLB is slow.
    const char* const later = held.pages[std::min(next_page_ + 1, held.pages.size() - 1)];
    for (size_t at = 0; at < PagePool::kPageBytes; at += 4096) __builtin_prefetch(later + at);
    return true;
  }
  while (packed_.empty()) {
    if (lines_.spilled.empty()) return false;
    SpilledLines& spilled = lines_.spilled.back();
    ByteReader fields(spilled.file->read(spilled.first, piece_));
    const bool is_packed =
        std::exchange(spilled.first, take_record<SpilledLines::Link>(fields)).is_packed != 0;
    (is_packed ? packed_ : text_) = fields.rest();
    code_ = &spilled.file->code();
    if (spilled.first.bytes == 0) lines_.spilled.pop_back();
    if (!text_.empty()) return true;
  }
  ByteReader fields(packed_);
  code_->unpack(fields.sized(), unpacked_);
  packed_ = fields.rest();
  text_ = unpacked_;
  return true;
}

size_t StoredLineReader::read(char* out, size_t capacity) {
  const std::scoped_lock lock(mutex_);
  size_t size = cut_line_.copy(out, capacity);
  while (size < capacity && (!text_.empty() || advance())) {
    const size_t copied = text_.copy(out + size, capacity - size);
    text_.remove_prefix(copied);
    size += copied;
  }
  const size_t whole_bytes = std::string_view(out, size).rfind('\n') + 1;
  cut_line_.assign(out + whole_bytes, size - whole_bytes);
  return whole_bytes;
}

}  // namespace prefixsort
