#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/spill_buffer.h"

namespace prefixsort {

// The names of a sort's inputs, of which there may be millions. "-" is standard input.
class FileNames {
 public:
  // Those that do not fit into `most_bytes` of memory go to a scratch file.
  FileNames(uint64_t most_bytes, Path scratch_folder);

  void add(std::string_view name);
  // Ends the adding. Must come before the rest.
  void seal() { names_.seal(); }

  size_t size() const { return size_; }
  uint64_t memory_bytes() const { return most_bytes_ - budget_.free_bytes; }
  bool has_standard_input() const { return has_standard_input_; }
  // Whether one of them leads to this file.
  bool lead_to(const Path& file) const;

  class Reader {
   public:
    explicit Reader(const FileNames& names) : records_(names.names_) {}
    std::optional<Path> next();

   private:
    SpillBuffer::Reader records_;
  };

 private:
  uint64_t most_bytes_;
  SpillBudget budget_;
  Scratch scratch_{budget_};
  SpillBuffer names_{scratch_};
  size_t size_ = 0;
  bool has_standard_input_ = false;
};

}  // namespace prefixsort
