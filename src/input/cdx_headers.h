#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string_view>

namespace prefixsort {

// Finds the header lines of CDX and CDXJ files, which may have been joined by `cat`. After a UTF-8 byte
// order mark, if it has one, a line is a header if it starts with
//   " CDX ", or a CDXJ keyword such as "!meta ", anywhere in the file;
//   "!", in the file's preamble: the headers and blank lines that start in its first kPreambleBytes.
// So the answer depends on the file's bytes alone, however it is cut into pieces.
class CdxHeaders {
 public:
  static constexpr uint64_t kPreambleBytes = 1 << 20;

  // For a reader that starts at this offset. One that starts inside the preamble must start at 0 instead,
  // and pass the lines before its own to `remove`.
  explicit CdxHeaders(uint64_t offset = 0) : offset_(offset) {}

  // Takes the file's next line, without its LF.
  bool is_header(std::string_view line);
  // Takes the file's next whole lines, and gives each header to `take`, without its LF. Moves the other
  // lines to the front, and returns their size.
  size_t remove(std::span<char> lines, const std::function<void(std::string_view)>& take);

 private:
  uint64_t offset_;  // of the next line, while in the preamble
  bool in_preamble_ = true;
};

}  // namespace prefixsort
