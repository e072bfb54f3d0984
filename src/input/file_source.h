#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "input/input_file.h"
#include "input/source.h"

namespace prefixsort {

// The bytes of a user's file, pipe or object, read straight into the caller's buffer. Offsets count from
// where the descriptor stood at first, since a script may have consumed some of its standard input.
class FileSource final : public Source {
 public:
  explicit FileSource(InputFile file, std::function<void(uint64_t)> note_read = {});

  std::string name() const { return file_.path().string(); }
  const InputFile& file() const { return file_; }
  // Has `read` show its bytes, with their offset.
  void watch(std::function<void(uint64_t, std::string_view)> watcher) { watcher_ = std::move(watcher); }
  bool is_seekable() const { return seekable_; }
  // The first few bytes, which `read` returns as well.
  std::string_view head() const { return head_; }

  // Narrows a seekable file to the lines that start in [begin, end). Call it before reading.
  void keep_lines(uint64_t begin, uint64_t end);
  size_t read(char* out, size_t size) override;
  uint64_t position() const { return position_; }

  // The rest is for seekable files only.
  uint64_t begin() const { return begin_; }
  bool is_before_end() const { return origin_ + position_ < file_.size(); }
  std::string peek(uint64_t offset, size_t size) const;
  // Where the first line starts in [offset, limit), or else the limit or the end of the file.
  uint64_t line_start(uint64_t offset, uint64_t limit) const;
  uint64_t count_lines_before(uint64_t offset) const;

 private:
  void check_unchanged() const;
  size_t read_once(uint64_t offset, char* out, size_t size, uint64_t read_on_to) const;

  InputFile file_;
  std::function<void(uint64_t)> note_read_;
  std::function<void(uint64_t, std::string_view)> watcher_;
  bool seekable_ = false;
  uint64_t origin_ = 0;
  std::string head_;
  uint64_t begin_ = 0;
  uint64_t position_ = 0;
  uint64_t end_ = UINT64_MAX;
  uint32_t crc_ = 0;  // of what has been read, if the file may change unseen
};

uint64_t count_line_ends(std::string_view bytes);

}  // namespace prefixsort
