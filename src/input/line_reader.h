#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/keyed_hash.h"
#include "input/decoding/compression.h"
#include "input/input_file.h"

namespace prefixsort {

// The lines that start in [begin, end) of a plain file. All lines of a gzip or zstd file start at 0.
struct InputPiece {
  InputFile file;  // may be a pipe; its path is the name used in messages
  uint64_t begin = 0;
  uint64_t end = UINT64_MAX;
  bool is_chunk = false;  // of a dataset: zstd frames that we wrote, whose keys may look like any format
  std::function<void(uint64_t offset)> note_read;  // if set, told how far the file has been read
  uint64_t position = 0;                           // of the file among the input's

  bool is_whole() const { return begin == 0 && end == UINT64_MAX; }
};

// Opens the next piece, or returns nothing at the end.
using InputPieces = std::function<std::optional<InputPiece>()>;

// A client's own files, in order. "-", or no path at all, is standard input. A file that is missing,
// unreadable or a folder throws kBadInput at once, before any is read.
InputPieces open_files(std::vector<Path> paths);

// One of a client's own files, and the state that it is to be read in, if it is a regular one.
struct FixedFile {
  Path path;
  std::optional<FileState> state;

  InputFile open() const;
};
// As `open_files`, for input that is stored: a file that changes from now until it has been read throws
// kBadInput.
std::vector<FixedFile> fix_files(std::vector<Path> paths);
InputPieces open_fixed(std::vector<FixedFile> files);

struct PieceDigest {
  uint64_t position = 0;
  uint64_t file_bytes = 0;  // of the whole file
  Hash128 digest = 0;       // this piece's share of the file's: see file_digest.h
  uint64_t text_bytes = 0;  // of this piece's lines
  bool is_whole = true;
  bool is_unchecked = false;  // see InputFile::is_unchecked; never set for a piece of a plain object
};

struct LineReaderOptions {
  // If set, CDX and CDXJ header lines (see CdxHeaders) come here, without LF, instead.
  std::function<void(std::string_view)> take_header;
  // A CR ends a line too, so a read may end with one, even between CR and LF.
  bool cr_ends_lines = false;
  // If set, a line of a stream that is too long for a key is left out, and its start comes here.
  std::function<void(std::string_view)> take_long_line;
  // A zstd frame that needs more memory than this is refused.
  uint64_t max_window_bytes = kMostWindowBytes;
  // If set, told how much memory each zstd frame may come to need. Siblings call it at the same time.
  std::function<void(uint64_t)> note_window;
  // If set, each piece's digest under the secret comes here once it is read. All must be regular files.
  std::function<void(const PieceDigest&)> take_digest;
  std::string secret;
  // Long pieces of a plain object get no second read, as the caller checks that their digests add up.
  bool reads_ranges_once = false;
  // If set, it moves the lines to keep to the start of those read, and returns their size. Siblings call it
  // at the same time.
  std::function<size_t(std::span<char>)> filter;
};

// Reads pieces as one stream of whole lines. A damaged file, one of another format, or a key over the limit
// throws kBadInput, naming the file (and line). Not thread-safe.
class LineReader {
 public:
  explicit LineReader(InputPieces pieces, LineReaderOptions options = {});
  // A *sibling* lets another thread read at the same time. They share a large plain file too. The
  // options' callbacks are called one at a time. All readers must be read until they end.
  struct SiblingOf {
    const LineReader& reader;
  };
  explicit LineReader(SiblingOf other);
  ~LineReader();

  // Fills `out` with as many whole lines as fit, each ended by LF, and returns their size.
  // `capacity` must exceed kMaxKeyBytes. Returns 0 only at the end.
  size_t read(char* out, size_t capacity);
  // The lines that a `read` will give after so many others. It keeps them until then.
  std::string_view peek(size_t reads_before = 0);
  // Bytes of text for each byte of the files that it and its siblings have read so far. A chunk counts as
  // plain. Thread-safe.
  double expansion() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace prefixsort
