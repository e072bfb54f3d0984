#include "base/tape.h"

#include <algorithm>

#include "base/checksum.h"

namespace prefixsort {

void Tape::open_chunk(size_t bytes) {
  seal();
  // Most tapes of a large cluster are tiny, so chunks start small.
  const size_t usual = size_t{256} << (2 * std::min<size_t>(chunks_.size(), 8));
  const size_t capacity = std::max(bytes, std::min(usual, scratch_->budget_.chunk_bytes));
  open_ = std::make_unique_for_overwrite<char[]>(capacity);  // NOLINT(*-avoid-c-arrays)
  at_ = open_.get();
  end_ = at_ + capacity;
}

void Tape::seal() {
  Chunk chunk{.size = static_cast<size_t>(at_ - open_.get())};
  const int64_t capacity = end_ - open_.get();
  chunk.bytes = std::move(open_);
  at_ = end_ = nullptr;
  if (chunk.size == 0) return;

  TapeBudget& budget = scratch_->budget_;
  if (budget.free_bytes.fetch_sub(capacity) >= capacity) {
    reserved_bytes_ += capacity;
  } else {
    budget.free_bytes += capacity;
    if (!scratch_->file_.is_open()) scratch_->file_ = File::temporary(budget.folder);
    const std::string_view content(chunk.bytes.get(), chunk.size);
    chunk.offset = scratch_->end_;
    chunk.checksum = checksum(content);
    scratch_->file_.write_at(chunk.offset, content);
    scratch_->end_ += chunk.size;
    chunk.bytes.reset();
  }
  chunks_.push_back(std::move(chunk));
}

void Tape::clear() {
  if (reserved_bytes_ != 0) scratch_->budget_.free_bytes += reserved_bytes_;
  reserved_bytes_ = 0;
  chunks_ = std::vector<Chunk>();
  open_.reset();
  at_ = end_ = nullptr;
}

void Tape::swap(Tape& other) noexcept {
  std::swap(scratch_, other.scratch_);
  std::swap(chunks_, other.chunks_);
  std::swap(reserved_bytes_, other.reserved_bytes_);
  std::swap(open_, other.open_);
  std::swap(at_, other.at_);
  std::swap(end_, other.end_);
}

bool Tape::Reader::load() {
  invariant(tape_->open_ == nullptr, "a tape is sealed before it is read");
  if (next_chunk_ == tape_->chunks_.size()) return false;
  const Chunk& chunk = tape_->chunks_[next_chunk_++];
  if (chunk.bytes) {
    fields_ = ByteReader({chunk.bytes.get(), chunk.size});
    return true;
  }
  // One huge record must not leave a huge buffer in each of a thousand readers.
  if (loaded_.capacity() > 2 * chunk.size) loaded_ = std::vector<char>();
  loaded_.resize(chunk.size);
  const File& file = tape_->scratch_->file_;
  file.read_at(chunk.offset, loaded_.data(), chunk.size);
  const std::string_view content(loaded_.data(), chunk.size);
  if (checksum(content) != chunk.checksum) fail(Fault::kDisk, "{} was read back wrong", file.path().string());
  fields_ = ByteReader(content);
  return true;
}

}  // namespace prefixsort
