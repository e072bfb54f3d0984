#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "export/block_packer.h"
#include "export/export_format.h"
#include "export/zipnum.h"

namespace prefixsort {

// Writes one exported file, block by block. Not thread-safe.
class PartWriter {
 public:
  PartWriter(
      const ExportDraft& draft, ExportFormat format, const std::string& name,
      std::function<void()> on_finish = [] {});

  // For a writer that has less memory.
  void limit_zipnum_blocks(uint64_t bytes) { zipnum_block_bytes_ = bytes; }
  // Appends the key `count` times. A key that the format cannot hold throws kBadInput.
  void add(std::string_view key, uint64_t count);
  // Writes what is left and finishes the file.
  void finish();

 private:
  void write_block();

  std::unique_ptr<Output> file_;
  uint64_t file_bytes_ = 0;
  BlockPacker pack_;
  std::optional<ShardSummary> summary_;  // for ZipNum only
  uint64_t zipnum_block_bytes_ = kMaxZipNumBlockBytes;
  std::string block_;
  uint64_t block_lines_ = 0;
  std::function<void()> on_finish_;
};

}  // namespace prefixsort
