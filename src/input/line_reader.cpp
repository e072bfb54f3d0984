#include "input/line_reader.h"

#include <algorithm>
#include <atomic>
#include <cstring>
#include <deque>
#include <mutex>
#include <utility>

#include "base/error.h"
#include "base/size.h"
#include "input/cdx_headers.h"
#include "input/cut_piece.h"
#include "input/decoding/compression.h"
#include "input/decoding/decoder.h"
#include "input/decoding/foreign_formats.h"
#include "input/file_digest.h"
#include "input/file_source.h"
#include "input/file_status.h"
#include "strings/entry.h"

namespace prefixsort {
namespace {

// Narrows the file to the piece. Returns what unpacks it, if it is compressed.
std::unique_ptr<Source> open_piece(FileSource& file, const InputPiece& piece,
                                   const LineReaderOptions& options) {
  const std::string name = file.name();
  const Compression compression = piece.is_chunk ? Compression::kZstd : detect_compression(file.head(), name);
  if (compression == Compression::kNone) {
    refuse_binary_format(file.head(), name);
    refuse_web_page(file.head(), name);
    refuse_misnamed(file.head(), name);
    file.keep_lines(piece.begin, piece.end);
    return nullptr;
  }
  if (piece.begin > 0 || piece.end == 0) {
    file.keep_lines(0, 0);
    return nullptr;
  }
  return join_members(compression == Compression::kGzip
                          ? gzip_decoder(file)
                          : zstd_decoder(file, options.max_window_bytes, options.note_window),
                      name, !piece.is_chunk);
}

// In the state that a reader of the whole file has where the piece begins.
CdxHeaders headers_at_begin(const FileSource& file) {
  if (file.begin() >= CdxHeaders::kPreambleBytes) return CdxHeaders(file.begin());
  std::string earlier = file.peek(0, file.begin());
  CdxHeaders headers;
  headers.remove({earlier.data(), earlier.rfind('\n') + 1}, [](std::string_view) {});
  return headers;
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
      : file_(std::move(piece.file), std::move(piece.note_read)),
        options_(options),
        position_(piece.position),
        is_cut_(!piece.is_whole()) {
    decoder_ = open_piece(file_, piece, options);
    is_packed_ = decoder_ && !piece.is_chunk;
    if (options.take_header) headers_ = headers_at_begin(file_);
    if (options.take_digest) start_digest(piece);
    file_.file().trust_long_ranges(options.reads_ranges_once && digester_ && is_cut_ && !decoder_);
  }

  // How much of the input's stated size has been read, and how much text that was.
  uint64_t stored_bytes() const { return is_packed_ ? file_.position() : accepted_bytes_; }
  uint64_t text_bytes() const { return accepted_bytes_; }
  const PieceDigest& digest() const { return digest_; }  // at the end, if the options ask for it

  // Adds a step's worth to a buffer that has room. Returns false at the end of the piece.
  bool append(Buffer& buffer) {
    try {
      return append_step(buffer);
    } catch (const Error& error) {
      // What seems damaged may only have changed, or have been damaged on its way.
      file_.file().trust_long_ranges(false);
      if (error.fault() == Fault::kBadInput) file_.file().check_unchanged();
      throw;
    }
  }

 private:
  bool append_step(Buffer& buffer) {
    Source& source = decoder_ ? *decoder_ : file_;
    const size_t known_bytes = buffer.unfinished().size();
    // Stopping one byte past the limit means that every line which ends in this step is short enough.
    const size_t step_bytes = std::min(buffer.capacity - buffer.filled_bytes, kMaxKeyBytes + 1 - known_bytes);
    const size_t got = source.read(buffer.data + buffer.filled_bytes, step_bytes);
    buffer.filled_bytes +=
        is_in_long_line_ ? drop_rest_of_line({buffer.data + buffer.filled_bytes, got}) : got;
    if (got == 0 && known_bytes > 0) {
      // The piece was cut after a line end, which is gone.
      if (is_cut_ && !decoder_ && file_.is_before_end()) refuse_changed(file_.name());
      buffer.data[buffer.filled_bytes++] = '\n';
    }

    const std::string_view text = buffer.unfinished();
    const void* last = ::memrchr(text.data() + known_bytes, '\n', text.size() - known_bytes);
    if (last == nullptr && options_.cr_ends_lines) last = ::memrchr(text.data(), '\r', text.size());
    if (last != nullptr) accept(buffer, {text.data(), static_cast<const char*>(last) + 1});
    if (buffer.unfinished().size() > kMaxKeyBytes) {
      if (!options_.take_long_line) refuse_long_key();
      options_.take_long_line(buffer.unfinished());
      buffer.filled_bytes = buffer.whole_bytes;
      is_in_long_line_ = true;
    }
    if (got == 0 && digester_) {
      digest_ =
          PieceDigest(position_, file_.file().size(), digester_->finish_taken(), accepted_bytes_, !is_cut_);
      digest_.is_unchecked = (!is_cut_ || decoder_) && file_.file().is_unchecked();
    }
    return got > 0;
  }

  // Returns how many bytes are left.
  size_t drop_rest_of_line(std::span<char> text) {
    const auto end = std::ranges::find(text, '\n');
    is_in_long_line_ = end == text.end();
    return is_in_long_line_
               ? 0
               : static_cast<size_t>(std::copy(end + 1, text.end(), text.begin()) - text.begin());
  }

  // A compressed file belongs to its first piece.
  void start_digest(const InputPiece& piece) {
    const bool plain = detect_compression(file_.head(), file_.name()) == Compression::kNone;
    digester_.emplace(file_.file(), options_.secret, plain ? piece.begin : 0,
                      plain ? piece.end : (decoder_ ? UINT64_MAX : 0));
    file_.watch([this](uint64_t offset, std::string_view bytes) { digester_->add(offset, bytes); });
  }

  // A plain file can be read again if a line number is ever needed, so only streams are counted.
  bool is_stream() const { return decoder_ || !file_.is_seekable(); }

  void accept(Buffer& buffer, std::string_view lines) {
    accepted_bytes_ += lines.size();
    if (is_stream()) accepted_lines_ += count_line_ends(lines);
    char* const start = buffer.data + buffer.whole_bytes;
    const size_t kept_bytes =
        options_.take_header ? headers_.remove({start, lines.size()}, options_.take_header) : lines.size();
    if (kept_bytes < lines.size()) {
      std::memmove(start + kept_bytes, start + lines.size(), buffer.unfinished().size() - lines.size());
      buffer.filled_bytes -= lines.size() - kept_bytes;
    }
    buffer.whole_bytes += kept_bytes;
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
  uint64_t position_;
  bool is_cut_;
  std::optional<FileDigester> digester_;
  PieceDigest digest_;
  CdxHeaders headers_;
  bool is_packed_ = false;
  bool is_in_long_line_ = false;
  uint64_t accepted_bytes_ = 0;
  uint64_t accepted_lines_ = 0;
};

bool may_be_users_zstd(const InputPiece& piece) {
  if (!piece.file.is_object() && !state_of(piece.file.descriptor())) return true;  // a pipe is read only once
  return !piece.is_chunk && piece.file.compression() == Compression::kZstd;
}

// What one reader takes at a time: a piece, or a cut of one.
struct Turn {
  InputPiece piece;
  std::shared_ptr<CutPiece> cut_from;
};

// What a reader shares with its siblings.
class SharedPieces {
 public:
  SharedPieces(InputPieces pieces, LineReaderOptions options)
      : pieces_(std::move(pieces)), options_(std::move(options)) {
    if (!options_.take_header) return;
    options_.take_header = [this, unguarded = std::move(options_.take_header)](std::string_view line) {
      const std::lock_guard lock(headers_mutex_);
      unguarded(line);
    };
  }

  const LineReaderOptions& options() const { return options_; }

  // There is memory for one zstd window, so a sibling that meets such a file leaves it and all the rest to
  // the first reader. That one cannot have ended, since it has not been given this piece.
  std::optional<Turn> next(bool for_first_reader) {
    for (const std::lock_guard lock(mutex_);;) {
      if (auto cut = cutting_ ? cutting_->next() : std::nullopt) return Turn{std::move(*cut), cutting_};
      cutting_.reset();
      if (!waiting_ && pieces_) waiting_ = pieces_();
      if (!waiting_) pieces_ = nullptr;
      if (!waiting_ || (!for_first_reader && may_be_users_zstd(*waiting_))) return std::nullopt;
      InputPiece piece = std::move(*waiting_);
      waiting_.reset();
      if (!has_siblings || !CutPiece::suits(piece)) return Turn{std::move(piece)};
      cutting_ = std::make_shared<CutPiece>(std::move(piece));
    }
  }

  void finish(CutPiece* cut_from, uint64_t begin, const PieceDigest& digest) {
    const std::lock_guard lock(mutex_);
    const auto whole = cut_from != nullptr ? cut_from->finish(begin, digest) : digest;
    if (whole && options_.take_digest) options_.take_digest(*whole);
  }

  std::atomic<bool> has_siblings = false;
  std::atomic<uint64_t> stored_bytes = 0;
  std::atomic<uint64_t> text_bytes = 0;

 private:
  std::mutex mutex_;
  std::mutex
      headers_mutex_;   // the other is held while a pipe is opened, which may wait for this one to be read
  InputPieces pieces_;  // null after the last
  std::optional<InputPiece> waiting_;
  std::shared_ptr<CutPiece> cutting_;
  LineReaderOptions options_;
};

}  // namespace

struct LineReader::State {
  std::shared_ptr<SharedPieces> shared;
  bool is_first = true;
  std::shared_ptr<CutPiece> cut_from;
  uint64_t begin = 0;
  std::optional<PieceReader> piece;
  std::string unfinished;  // the start of the line that did not fit the last buffer
  std::deque<std::string> peeked;

  size_t read(char* out, size_t capacity) {
    const auto& filter = shared->options().filter;
    for (;;) {
      Buffer buffer{out, capacity, 0, unfinished.copy(out, capacity)};
      while (buffer.filled_bytes < capacity && append(buffer)) continue;
      unfinished = buffer.unfinished();
      if (!filter || buffer.whole_bytes == 0) return buffer.whole_bytes;
      if (const size_t kept_bytes = filter({out, buffer.whole_bytes}); kept_bytes > 0) return kept_bytes;
    }
  }

  // Returns false if there is nothing more to read.
  bool append(Buffer& buffer) {
    if (!piece) {
      std::optional<Turn> next = shared->next(is_first);
      if (!next) return false;
      cut_from = next->cut_from;
      begin = next->piece.begin;
      piece.emplace(std::move(next->piece), shared->options());
    }
    const uint64_t stored_before = piece->stored_bytes();
    const uint64_t text_before = piece->text_bytes();
    const bool has_more = piece->append(buffer);
    shared->stored_bytes += piece->stored_bytes() - stored_before;
    shared->text_bytes += piece->text_bytes() - text_before;
    if (has_more) return true;
    shared->finish(std::exchange(cut_from, nullptr).get(), begin, piece->digest());
    piece.reset();
    return true;
  }
};

LineReader::LineReader(InputPieces pieces, LineReaderOptions options)
    : state_(std::make_unique<State>(std::make_shared<SharedPieces>(std::move(pieces), std::move(options)))) {
}

LineReader::LineReader(SiblingOf other)
    : state_(std::make_unique<State>(other.reader.state_->shared, false)) {
  state_->shared->has_siblings = true;
}

LineReader::~LineReader() = default;

double LineReader::expansion() const {
  const uint64_t stored_bytes = state_->shared->stored_bytes;
  if (stored_bytes == 0) return 1;
  return static_cast<double>(state_->shared->text_bytes) / static_cast<double>(stored_bytes);
}

std::string_view LineReader::peek(size_t reads_before) {
  state_->shared->has_siblings = true;  // they may follow, and must find the first file cut
  while (state_->peeked.size() <= reads_before) {
    std::string lines(kMaxKeyBytes + 1, '\0');
    lines.resize(state_->read(lines.data(), lines.size()));
    if (lines.empty()) return {};
    state_->peeked.push_back(std::move(lines));
  }
  return state_->peeked[reads_before];
}

size_t LineReader::read(char* out, size_t capacity) {
  invariant(capacity > kMaxKeyBytes, "the buffer holds the longest key");
  if (state_->peeked.empty()) return state_->read(out, capacity);
  const size_t bytes = state_->peeked.front().copy(out, capacity);
  state_->peeked.pop_front();
  return bytes;
}

}  // namespace prefixsort
