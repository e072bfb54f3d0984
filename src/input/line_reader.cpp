#include "input/line_reader.h"

#include <algorithm>
#include <cstring>

#include "base/error.h"
#include "base/size.h"
#include "input/compression.h"
#include "input/file_source.h"
#include "strings/entry.h"

namespace prefixsort {
namespace {

constexpr std::string_view kCdxHeaderStart = " CDX ";

bool is_header(std::string_view line) { return line.starts_with(kCdxHeaderStart) || line.starts_with('!'); }

// Whether a file's header lines run on into the piece that `file` has been narrowed to.
bool starts_in_header(const FileSource& file) {
  for (uint64_t at = 0; at < file.begin(); at = file.line_start(at + 1, UINT64_MAX))
    if (!is_header(file.peek(at, kCdxHeaderStart.size()))) return false;
  return true;
}

// The caller's buffer while it fills:  [ whole lines | an unfinished line | room ]
struct Buffer {
  char* data;
  size_t capacity;
  size_t whole_bytes = 0;
  size_t filled_bytes = 0;

  std::string_view unfinished() const { return {data + whole_bytes, filled_bytes - whole_bytes}; }
};

// Appends the lines of one piece to buffers.
class PieceReader {
 public:
  PieceReader(InputPiece piece, const LineReaderOptions& options)
      : file_(std::move(piece.file), std::move(piece.note_read)), options_(options) {
    const Compression compression =
        piece.known_plain ? Compression::kNone : detect_compression(file_.head(), file_.name());
    if (compression == Compression::kNone) {
      file_.keep_lines(piece.begin, piece.end);
    } else if (piece.begin > 0 || piece.end == 0) {
      file_.keep_lines(0, 0);
    } else {
      decoder_ = compression == Compression::kGzip ? decode_gzip(file_)
                                                   : decode_zstd(file_, options.max_window_bytes);
    }
    in_header_ = options.take_header && starts_in_header(file_);
  }

  // Adds a step's worth to a buffer that has room. Returns false at the end of the piece.
  bool append(Buffer& buffer) {
    Source& source = decoder_ ? *decoder_ : file_;
    const size_t known_bytes = buffer.unfinished().size();
    // Stopping one byte past the limit means that every line which ends in this step is short enough.
    const size_t step_bytes = std::min(buffer.capacity - buffer.filled_bytes, kMaxKeyBytes + 1 - known_bytes);
    const size_t got = source.read(buffer.data + buffer.filled_bytes, step_bytes);
    buffer.filled_bytes += got;
    if (got == 0 && known_bytes > 0) buffer.data[buffer.filled_bytes++] = '\n';

    const std::string_view text = buffer.unfinished();
    if (const void* last = ::memrchr(text.data() + known_bytes, '\n', text.size() - known_bytes))
      accept(buffer, {text.data(), static_cast<const char*>(last) + 1});
    if (buffer.unfinished().size() > kMaxKeyBytes) refuse_long_key();
    return got > 0;
  }

 private:
  // A plain file can be read again if a line number is ever needed, so only streams are counted.
  bool is_stream() const { return decoder_ || !file_.is_seekable(); }

  void accept(Buffer& buffer, std::string_view lines) {
    accepted_bytes_ += lines.size();
    if (is_stream()) accepted_lines_ += count_line_ends(lines);
    if (const size_t header_bytes = take_headers(lines); header_bytes > 0) {
      const std::string_view rest = buffer.unfinished().substr(header_bytes);
      std::memmove(buffer.data + buffer.whole_bytes, rest.data(), rest.size());
      buffer.filled_bytes -= header_bytes;
      lines.remove_suffix(header_bytes);
    }
    buffer.whole_bytes += lines.size();
  }

  size_t take_headers(std::string_view lines) {
    size_t at = 0;
    while (in_header_ && at < lines.size()) {
      const std::string_view line = lines.substr(at, lines.find('\n', at) - at);
      in_header_ = is_header(line);
      if (!in_header_) break;
      options_.take_header(line);
      at += line.size() + 1;
    }
    return at;
  }

  [[noreturn]] void refuse_long_key() const {
    const uint64_t before =
        is_stream() ? accepted_lines_ : file_.count_lines_before(file_.begin() + accepted_bytes_);
    fail(Fault::kBadInput, "{}, line {}: a key is longer than {}; check that lines end with LF, or remove it",
         file_.name(), before + 1, format_size(kMaxKeyBytes));
  }

  FileSource file_;
  std::unique_ptr<Source> decoder_;
  const LineReaderOptions& options_;
  bool in_header_ = false;
  uint64_t accepted_bytes_ = 0;
  uint64_t accepted_lines_ = 0;
};

}  // namespace

struct LineReader::State {
  InputPieces pieces;  // null after the last
  LineReaderOptions options;
  std::optional<PieceReader> piece;
  std::string unfinished;  // the start of the line that did not fit the last buffer

  PieceReader* current_piece() {
    if (!piece && pieces) {
      if (std::optional<InputPiece> next = pieces())
        piece.emplace(std::move(*next), options);
      else
        pieces = nullptr;
    }
    return piece ? &*piece : nullptr;
  }
};

LineReader::LineReader(InputPieces pieces, LineReaderOptions options)
    : state_(std::make_unique<State>(std::move(pieces), std::move(options))) {}

LineReader::~LineReader() = default;

size_t LineReader::read(char* out, size_t capacity) {
  invariant(capacity > kMaxKeyBytes, "the buffer holds the longest key");
  Buffer buffer{out, capacity, 0, state_->unfinished.copy(out, capacity)};
  while (buffer.filled_bytes < capacity) {
    PieceReader* piece = state_->current_piece();
    if (piece == nullptr) break;
    if (!piece->append(buffer)) state_->piece.reset();
  }
  state_->unfinished = buffer.unfinished();
  return buffer.whole_bytes;
}

}  // namespace prefixsort
