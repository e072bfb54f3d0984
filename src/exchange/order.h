#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/varint.h"
#include "format/key_file.h"

namespace prefixsort {

// A range's *order* says, for each distinct key in turn, which of the lineup's sources have it. With the
// sources' runs it is a copy of the range that can be read without comparing a key.
//
//   entry  = 2 x position, plus 1 if another source has the same key
//   record = sized packed low bytes of the entries | packed varints of their higher bits
class OrderWriter {
 public:
  explicit OrderWriter(std::function<void(std::string_view)> store_record)
      : store_(std::move(store_record)) {}

  void add(std::span<const uint32_t> positions);
  void finish();

 private:
  std::function<void(std::string_view)> store_;
  std::string low_;
  std::string high_;
};

class OrderReader {
 public:
  explicit OrderReader(const KeyFile& file) : file_(file) {}

  // The next key's sources; none at the end.
  std::span<const uint32_t> next();

 private:
  const KeyFile& file_;
  uint64_t next_record_ = 0;
  std::string low_;
  std::string high_;
  ByteReader low_fields_;
  ByteReader high_fields_;
  std::vector<uint32_t> positions_;
};

}  // namespace prefixsort
