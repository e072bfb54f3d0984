#include "sorter/sorted_text_cursor.h"

#include <fcntl.h>
#include <zstd.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "strings/lcp.h"

namespace prefixsort {
namespace {

// The start of a key, safe to print on a terminal.
std::string excerpt(std::string_view key) {
  constexpr size_t kShownBytes = 200;
  std::string shown;
  for (const char byte : key.substr(0, kShownBytes)) {
    const bool is_plain = byte >= ' ' && byte <= '~';
    shown += is_plain ? std::string(1, byte) : fmt::format("\\x{:02x}", static_cast<uint8_t>(byte));
  }
  return key.size() > kShownBytes ? shown + "..." : shown;
}

}  // namespace

SortedTextCursor::SortedTextCursor(InputPiece piece, Options options)
    : name_(piece.file.path()), options_(std::move(options)), buffer_(kMaxKeyBytes + 1) {
  open(std::move(piece));
}

void SortedTextCursor::open(InputPiece piece) {
  LineReaderOptions reading;
  if (!piece.is_chunk)
    reading.note_window = [this](uint64_t bytes) { window_bytes_ = std::max(window_bytes_, bytes); };
  piece_ = std::move(piece);
  window_bytes_ = 0;
  reader_.emplace([this] { return std::exchange(piece_, std::nullopt); }, reading);
}

void SortedTextCursor::drop_window(const Path& scratch_folder) {
  constexpr int kWindowLog = 16;
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> packer(ZSTD_createCCtx(), ZSTD_freeCCtx);
  if (!packer) throw std::bad_alloc();
  ZSTD_CCtx_setParameter(packer.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(packer.get(), ZSTD_c_windowLog, kWindowLog);
  ZSTD_CCtx_setParameter(packer.get(), ZSTD_c_checksumFlag, 1);
  const Pages lines(kMaxKeyBytes + 1);
  const Pages frame(ZSTD_compressBound(lines.size()));
  File rest = File::temporary(scratch_folder);
  // An empty rest is a frame too, since an empty zstd file is refused.
  for (uint64_t end = 0, got = 1; got > 0;) {
    got = reader_->read(lines.data(), lines.size());
    const size_t bytes = ZSTD_compress2(packer.get(), frame.data(), frame.size(), lines.data(), got);
    if (ZSTD_isError(bytes) != 0) throw std::bad_alloc();
    rest.write_at(end, {frame.data(), bytes});
    end += bytes;
  }
  // A merge in groups writes the same keys to scratch again. The file's reader may look back a little.
  const auto discard_read = [descriptor = rest.descriptor()](uint64_t offset) {
    constexpr uint64_t kKeptBytes = 128 << 10;
    if (offset > kKeptBytes)
      ::fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0,
                  static_cast<off_t>(offset - kKeptBytes));
  };
  open({.file = std::move(rest), .is_chunk = true, .note_read = discard_read});
}

size_t SortedTextCursor::refill() {
  const uint64_t earlier_window_bytes = window_bytes_;
  const size_t got = reader_->read(buffer_.data(), buffer_.size());
  if (got == 0) window_bytes_ = 0;
  if (window_bytes_ > earlier_window_bytes) options_.after_window_grew();
  return got;
}

// Headers are skipped here and not by the reader, so that each key's line number is known.
std::optional<std::string_view> SortedTextCursor::read_line() {
  while (true) {
    if (unread_.empty()) {
      entry_.key = kept_key_ = entry_.key;
      unread_ = {buffer_.data(), refill()};
      if (unread_.empty()) return std::nullopt;
    }
    const std::string_view line = unread_.substr(0, unread_.find('\n'));
    unread_.remove_prefix(line.size() + 1);
    ++lines_;
    if (!options_.skip_header || !headers_.is_header(line)) return line;
  }
}

bool SortedTextCursor::next() {
  if (!std::exchange(started_, true)) {
    if (const auto first = read_line()) ahead_ = Entry{*first};
  }
  if (!ahead_) return false;
  entry_ = *std::exchange(ahead_, std::nullopt);
  while (const auto line = read_line()) {
    const size_t lcp = common_prefix(entry_.key, *line);
    const int step = byte_or_end(*line, lcp) - byte_or_end(entry_.key, lcp);
    if (step < 0 || (step == 0 && options_.refuse_repeats)) refuse(*line, step == 0);
    if (step > 0) {
      ahead_ = Entry{*line, static_cast<uint32_t>(lcp)};
      break;
    }
    ++entry_.count;
  }
  return true;
}

void SortedTextCursor::refuse(std::string_view line, bool is_repeat) const {
  throw Disorder(fmt::format("{}:{}: disorder: {}\nLine {} {} the line before it. Sort that file first{}.",
                             name_, lines_, excerpt(line), lines_, is_repeat ? "repeats" : "belongs above",
                             is_repeat ? ", with -u" : ""));
}

}  // namespace prefixsort
