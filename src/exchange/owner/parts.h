#pragma once

#include <functional>

#include "format/key_file.h"
#include "protocol/messages.pb.h"

namespace prefixsort {

// Cuts a segment into parts of at most the part size, through a hot key's count if need be. Only a key
// that is itself larger makes a larger part. The sizes go to the file as PartSizes records.
class PartCutter {
 public:
  using Store = std::function<void(const pb::PartSizes&)>;
  PartCutter(Store store, uint64_t part_bytes) : store_(std::move(store)), part_bytes_(part_bytes) {}
  PartCutter(KeyFileWriter& file, uint64_t part_bytes);

  void add(uint64_t line_bytes, uint64_t count) {
    if (count == 1 && bytes_ + line_bytes <= part_bytes_) [[likely]] {
      ++keys_;
      bytes_ += line_bytes;
    } else {
      add_across_parts(line_bytes, count);
    }
  }
  // For a caller that finds the cuts itself.
  void add_part(uint64_t keys, uint64_t bytes) {
    keys_ = keys;
    bytes_ = bytes;
    end_part();
  }
  // Returns the number of parts.
  uint64_t finish();

 private:
  void add_across_parts(uint64_t line_bytes, uint64_t count);
  void end_part();
  void store_sizes();

  Store store_;
  uint64_t part_bytes_;
  uint64_t keys_ = 0;
  uint64_t bytes_ = 0;
  uint64_t parts_ = 0;
  pb::PartSizes sizes_;
};

// The sizes of a stretch of parts that starts at `first`.
pb::PartSizes read_part_sizes(const KeyFile& segment, uint64_t first);

}  // namespace prefixsort
