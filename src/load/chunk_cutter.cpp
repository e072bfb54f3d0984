#include "load/chunk_cutter.h"

#include <algorithm>
#include <utility>

namespace prefixsort {
namespace {

constexpr uint64_t kLeastChunkBytes = 64 << 10;
constexpr uint64_t kFrameBytes = kMaxKeyBytes + 1;  // the least that a reader takes

std::vector<LineReader*> open_readers(std::deque<LineReader>& readers, InputPieces pieces,
                                      const CutOptions& options,
                                      std::function<void(std::string_view)> take_header) {
  LineReaderOptions reading = options.reading;
  reading.take_header = std::move(take_header);
  std::vector<LineReader*> all = {&readers.emplace_back(std::move(pieces), std::move(reading))};
  while (all.size() < options.readers) all.push_back(&readers.emplace_back(LineReader::SiblingOf{*all[0]}));
  return all;
}

}  // namespace

ChunkCutter::ChunkCutter(InputPieces pieces, CutOptions options)
    : options_(std::move(options)),
      pool_(open_readers(readers_, std::move(pieces), options_, [this](auto line) { add_header(line); })) {}

std::optional<ChunkFile> ChunkCutter::next(const std::function<void()>& check) {
  for (std::string lines;;) {
    check();
    Held chunk = take_unplaced(lines);
    if (!chunk) chunk = read_lines(lines);
    if (!chunk) return std::nullopt;
    if (!lines.empty()) chunk->file.add(lines);
    if (--chunk->holders > 0) continue;
    chunk->file.finish();
    return std::move(chunk->file);
  }
}

// The loan lasts until the lines are placed, so whoever sees the input's end also sees all lines.
ChunkCutter::Held ChunkCutter::read_lines(std::string& lines) {
  ReaderPool::Loan reader(pool_);
  lines.resize(kFrameBytes);
  lines.resize(reader.read(lines.data(), lines.size()));
  const std::lock_guard lock(mutex_);
  if (!lines.empty()) unplaced_.push_back(std::move(lines));
  return unplaced_.empty() ? std::exchange(open_, nullptr) : place(lines);
}

ChunkCutter::Held ChunkCutter::take_unplaced(std::string& lines) {
  const std::lock_guard lock(mutex_);
  return unplaced_.empty() ? nullptr : place(lines);
}

// Takes as many of the next lines as the open chunk has room for. Chunks grow with what
// has been read, so input of any size is spread evenly.
ChunkCutter::Held ChunkCutter::place(std::string& lines) {
  lines = std::move(unplaced_.front());
  unplaced_.pop_front();
  if (!open_) {
    const uint64_t even_bytes = std::max(options_.expected_bytes, taken_bytes_) / options_.wanted_chunks;
    open_ = std::make_shared<OpenChunk>(ChunkFile(options_.scratch),
                                        std::clamp(even_bytes, kLeastChunkBytes, kMostChunkBytes));
  }
  if (lines.size() > open_->room_bytes) {
    const size_t size = lines.find('\n', open_->room_bytes - 1) + 1;
    if (size < lines.size()) unplaced_.push_front(lines.substr(size));
    lines.resize(size);
  }
  taken_bytes_ += lines.size();
  if (lines.size() >= open_->room_bytes) return std::exchange(open_, nullptr);
  open_->room_bytes -= lines.size();
  ++open_->holders;
  return open_;
}

void ChunkCutter::add_header(std::string_view line) {
  header_lines_.append(line).push_back('\n');
  if (header_lines_.size() >= kFrameBytes) flush_headers();
}

void ChunkCutter::flush_headers() {
  if (header_lines_.empty()) return;
  if (!headers_) headers_.emplace(options_.scratch);
  headers_->add(header_lines_);
  header_lines_.clear();
}

std::optional<ChunkFile> ChunkCutter::take_headers() {
  flush_headers();
  if (headers_) headers_->finish();
  return std::exchange(headers_, std::nullopt);
}

}  // namespace prefixsort
