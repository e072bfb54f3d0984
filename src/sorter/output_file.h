#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "base/file.h"
#include "sorter/file_names.h"

namespace prefixsort {

// Where sorted text goes. A regular file is written as a draft beside its final place and appears whole
// or not at all. A stream (base/stream.h), a pipe or a device is written as it is. Any other open file that
// is named through /dev/fd cannot be renamed, so its draft lies in `scratch`, and is copied over it at the
// end. One of another process may be its log, so it must be empty or among the inputs.
class OutputFile {
 public:
  // An empty path is standard output. Symbolic links are followed, and stay. A file that is among the
  // `inputs` is replaced, however it was opened.
  OutputFile(const Path& path, const Path& scratch, const FileNames& inputs);
  OutputFile(const OutputFile&) = delete;
  OutputFile& operator=(const OutputFile&) = delete;
  ~OutputFile();

  // Writing has two steps. Calls of `claim` must come one at a time, in the order of the output.
  // Each returns what is left for `fill`, which any number of threads may then do at once.
  struct Claim {
    uint64_t offset = 0;
    std::string_view bytes;
    std::shared_ptr<char> mapped;  // the place of the bytes, if it is mapped
  };
  Claim claim(std::string_view bytes);
  void fill(const Claim& claim) const;

  // Puts the draft in place. If it replaces one of the inputs, it is first made to survive a power cut.
  void commit();

  static constexpr uint64_t kFillMemoryBytes = 2 << 20;  // resident during each `fill`

 private:
  void open_draft(const Path& folder, const Path& path, unsigned mode);
  void name_draft();
  void remove_draft() const;
  void copy_to_open_file();
  void grow(uint64_t offset);
  void map(uint64_t begin);

  File file_;
  File open_file_;
  Path target_;  // empty for a stream
  Path draft_folder_;
  Path draft_name_;  // empty while the draft has none
  uint64_t claimed_bytes_ = 0;
  uint64_t file_bytes_ = 0;
  std::shared_ptr<char> mapping_;  // from `mapped_from_` to `file_bytes_`
  uint64_t mapped_from_ = 0;
  bool is_input_ = false;
  bool can_map_ = false;
  bool allocates_ahead_ = false;
};

}  // namespace prefixsort
