#pragma once

#include "format/key_file_layout.h"

namespace prefixsort {

// What every version of the key file has: a footer, and lists of slots that point to records.
// Thread-safe. Damage throws kCorrupt.
class RecordFile {
 public:
  using Slot = key_file_layout::Slot;

  // The medium must outlive it.
  explicit RecordFile(const Medium& medium);

  const Medium& medium() const { return medium_; }
  const key_file_layout::Footer& footer() const { return footer_; }
  uint64_t directory_offset() const { return directory_offset_; }

  uint64_t slot_offset(size_t list, uint64_t number) const;
  Slot checked(Slot slot, size_t list, uint64_t number) const;
  Slot slot(size_t list, uint64_t number) const;
  // Its content checksum is the model's id. All zeros if the file holds no KeyModel.
  Slot model_slot() const;
  std::string read(uint64_t offset, size_t size) const;
  // The same, for the bytes that the slot's content checksum covers.
  std::string content(const Slot& slot, uint64_t offset, size_t size) const;
  std::string record(size_t list, uint64_t number) const;

  [[noreturn]] void fail_damaged(std::string_view what) const;

 private:
  const Medium& medium_;
  key_file_layout::Footer footer_{};
  uint64_t directory_offset_ = 0;
  std::array<std::vector<uint64_t>, key_file_layout::kLists> page_offsets_;
};

}  // namespace prefixsort
