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

  // Appends the key `count` times. A key that the format cannot hold throws kBadInput.
  void add(std::string_view key, uint64_t count);
  // Writes what is left and finishes the file.
  void finish();

 private:
  void write_lines(bool ends_block);

  std::unique_ptr<Output> file_;
  uint64_t file_bytes_ = 0;
  BlockPacker pack_;
  std::optional<ShardSummary> summary_;  // for ZipNum only
  std::string lines_;                    // of the open block, and not yet written
  uint64_t block_bytes_ = 0;
  uint64_t block_lines_ = 0;
  std::function<void()> on_finish_;
};

}  // namespace prefixsort
