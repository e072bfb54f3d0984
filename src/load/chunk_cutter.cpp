#include "load/chunk_cutter.h"

#include <algorithm>

namespace prefixsort {
namespace {

constexpr uint64_t kLeastChunkBytes = 64 << 10;
constexpr uint64_t kFrameBytes = 1 << 20;

LineReaderOptions with_headers(LineReaderOptions reading, std::function<void(std::string_view)> take) {
  reading.take_header = std::move(take);
  return reading;
}

}  // namespace

ChunkCutter::ChunkCutter(InputPieces pieces, CutOptions options)
    : options_(std::move(options)),
      reader_(std::move(pieces),
              with_headers(options_.reading, [this](std::string_view line) { add_header(line); })),
      buffer_(2 * kMaxKeyBytes, '\0') {}

// Chunks grow with what has been read, so input of any size is spread evenly.
std::optional<ChunkFile> ChunkCutter::next(const std::function<void()>& check) {
  const uint64_t known_bytes = std::max(options_.expected_bytes, taken_bytes_.load());
  const uint64_t goal_bytes =
      std::clamp(known_bytes / options_.wanted_chunks, kLeastChunkBytes, kMostChunkBytes);
  std::optional<ChunkFile> chunk;
  std::string lines;
  for (uint64_t bytes = 0; bytes < goal_bytes; bytes += lines.size()) {
    if (!take_lines(std::min(goal_bytes - bytes, kFrameBytes), lines, check)) break;
    if (!chunk) chunk.emplace(options_.scratch);
    chunk->add(lines);
  }
  return chunk;
}

// One hold of the lock, so that threads do not deal a pipe's short reads out among their chunks.
bool ChunkCutter::take_lines(uint64_t bytes, std::string& lines, const std::function<void()>& check) {
  const std::lock_guard lock(mutex_);
  lines.clear();
  while (lines.size() < bytes) {
    check();
    if (!refill()) break;
    const uint64_t wanted_bytes = std::min<uint64_t>(bytes - lines.size(), unread_.size());
    const size_t size = unread_.find('\n', wanted_bytes - 1) + 1;
    lines.append(unread_.substr(0, size));
    unread_.remove_prefix(size);
  }
  taken_bytes_ += lines.size();
  return !lines.empty();
}

bool ChunkCutter::refill() {
  if (unread_.empty() && !ended_) {
    ended_ = true;  // stays so if the reader throws, which must not be called again
    unread_ = {buffer_.data(), reader_.read(buffer_.data(), buffer_.size())};
    ended_ = unread_.empty();
  }
  return !ended_;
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
  return std::move(headers_);
}

}  // namespace prefixsort
