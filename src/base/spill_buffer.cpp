#include "base/spill_buffer.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/checksum.h"

namespace prefixsort {

namespace {

SpillBuffer::Bytes allocate(size_t bytes) {
  return std::make_unique_for_overwrite<char[]>(bytes + kPaddingBytes);  // NOLINT(*-avoid-c-arrays)
}

}  // namespace

void SpillBuffer::open_chunk(size_t bytes) {
  seal();
  // Most spill buffers of a large cluster are tiny, so chunks start small.
  const size_t usual = size_t{256} << (2 * std::min<size_t>(chunks_opened_++, 8));
  const size_t capacity = std::max(bytes, std::min(usual, scratch_->budget_.chunk_bytes));
  oversized_ = bytes > scratch_->budget_.chunk_bytes;
  if (oversized_) oversized_bytes_ = std::max(oversized_bytes_, bytes);
  open_ = allocate(capacity);
  at_ = open_.get();
  end_ = at_ + capacity;
}

void SpillBuffer::seal() {
  const auto size = static_cast<size_t>(at_ - open_.get());
  const int64_t capacity = end_ - open_.get();
  Bytes bytes = std::move(open_);
  at_ = end_ = nullptr;
  if (size == 0) return;

  SpillBudget& budget = scratch_->budget_;
  const int64_t left_bytes = scratch_->habit_ == Scratch::Habit::kFrugal ? budget.serving_bytes : 0;
  if (uint64_t& lent_bytes = scratch_->loan_.bytes; std::cmp_greater_equal(lent_bytes, capacity)) {
    lent_bytes -= capacity;
    chunks_.push_back({std::move(bytes), {.size = size}});
  } else if (budget.free_bytes.fetch_sub(capacity) >= capacity + left_bytes) {
    reserved_bytes_ += capacity;
    chunks_.push_back({std::move(bytes), {.size = size}});
  } else {
    budget.free_bytes += capacity;
    spill({bytes.get(), size});
  }
}

void SpillBuffer::spill(std::string_view content) {
  File& file = scratch_->file_;
  if (!file.is_open()) file = File::temporary(scratch_->budget_.folder);
  const Link link{scratch_->end_, content.size(), checksum(content)};
  file.write_at(link.offset, content);
  if (chunks_.empty() || chunks_.back().bytes) {
    chunks_.push_back({nullptr, link});
  } else {
    file.write_at(last_link_offset_, {reinterpret_cast<const char*>(&link), sizeof link});
  }
  ++chunks_.back().links;
  last_link_offset_ = link.offset + link.size;
  scratch_->end_ = last_link_offset_ + sizeof link;
}

void SpillBuffer::clear() {
  if (reserved_bytes_ != 0) scratch_->budget_.free_bytes += reserved_bytes_;
  reserved_bytes_ = 0;
  oversized_bytes_ = chunks_opened_ = 0;
  chunks_ = std::vector<Chunk>();
  open_.reset();
  at_ = end_ = nullptr;
}

void SpillBuffer::swap(SpillBuffer& other) noexcept {
  std::swap(scratch_, other.scratch_);
  std::swap(chunks_, other.chunks_);
  std::swap(reserved_bytes_, other.reserved_bytes_);
  std::swap(oversized_bytes_, other.oversized_bytes_);
  std::swap(last_link_offset_, other.last_link_offset_);
  std::swap(chunks_opened_, other.chunks_opened_);
  std::swap(oversized_, other.oversized_);
  std::swap(open_, other.open_);
  std::swap(at_, other.at_);
  std::swap(end_, other.end_);
}

bool SpillBuffer::Reader::load() {
  invariant(buffer_->open_ == nullptr, "a spill buffer is sealed before it is read");
  loaded_ = nullptr;
  if (links_left_ == 0) {
    if (next_chunk_ == buffer_->chunks_.size()) return false;
    const Chunk& chunk = buffer_->chunks_[next_chunk_++];
    if (chunk.bytes) {
      fields_ = ByteReader({chunk.bytes.get(), chunk.first.size});
      return true;
    }
    links_left_ = chunk.links;
    link_ = chunk.first;
  }
  load_link();
  return true;
}

void SpillBuffer::Reader::load_link() {
  constexpr uint64_t kMostChunkBytes = 64 << 20;
  const Scratch& scratch = *buffer_->scratch_;
  const auto check = [&](bool sound) {
    if (!sound) fail(Fault::kDisk, "{} was read back wrong", scratch.file_.path().string());
  };
  check(link_.size <= kMostChunkBytes && link_.offset < scratch.end_);
  const size_t link_bytes = --links_left_ > 0 ? sizeof link_ : 0;
  loaded_ = allocate(link_.size + link_bytes);
  scratch.file_.read_at(link_.offset, loaded_.get(), link_.size + link_bytes);
  const std::string_view content(loaded_.get(), link_.size);
  check(checksum(content) == link_.checksum);
  std::memcpy(&link_, loaded_.get() + content.size(), link_bytes);
  fields_ = ByteReader(content);
}

}  // namespace prefixsort
