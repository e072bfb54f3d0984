#pragma once

// A key file. Numbers are little-endian.
//
//   blocks, records and pages of slots, in the order of writing | directory | footer
//
//   block       see key_block.cpp
//   record      as given
//   page        up to 1,024 slots of one list: the blocks, or one section's records
//   slot        offset:8 | first ordinal:8 | bytes:4 | first key bytes:4 | content checksum:8 | checksum:8
//   directory   the offset:8 of each page, list by list
//   footer      keys:8 | slots in each of the four lists:8 | checksum:8 | version:4 | "PSKF"
//
// A slot's content checksum covers its record, or its block's first key. Its own checksum is seeded with
// its list and number. The footer's checksum covers the directory and the counts.
//
// Up to 4, the version is 1, plus a number for each feature that a reader must know. In version 5 blocks have
// no slots (indexed_writer.cpp). Their list has records: the model, and then the index's top level in pieces.

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/checksum.h"
#include "format/fixed_record.h"
#include "format/key_file.h"

namespace prefixsort::key_file_layout {

constexpr uint32_t kPlainVersion = 1;
// Blocks may be tight (legacy/tight_block.cpp). Their text model is one more record of metadata, the last.
constexpr uint32_t kTightFeature = 1;
constexpr uint32_t kFieldsFeature = 2;  // blocks may be packed by Codec::kFields
constexpr uint32_t kIndexedVersion = 5;
constexpr std::array<char, 4> kMagic = {'P', 'S', 'K', 'F'};
constexpr size_t kLists = 4;
constexpr size_t kBlockList = 0;
constexpr uint64_t kModelRecord = 0;
constexpr size_t kSlotsPerPage = 1024;
constexpr size_t kMaxRecordBytes = size_t{4} << 20;

constexpr size_t list_of(Section section) { return 1 + static_cast<size_t>(section); }

struct Slot {
  uint64_t offset;
  uint64_t first_ordinal;
  uint32_t bytes;
  uint32_t first_key_bytes;
  uint64_t content_checksum;
  uint64_t checksum;
};

struct Footer {
  uint64_t keys;
  std::array<uint64_t, kLists> slots;
  uint64_t checksum;
  uint32_t version;
  std::array<char, 4> magic;
};

inline uint64_t checksum_of(const Slot& slot, size_t list, uint64_t number) {
  return checksum(bytes_of(slot).substr(0, offsetof(Slot, checksum)), (number * kLists) + list);
}

inline uint64_t checksum_of(const Footer& footer, std::string_view directory) {
  // One version must not pass for the other.
  const uint64_t seed = checksum(directory, footer.version - kPlainVersion);
  return checksum(bytes_of(footer).substr(0, offsetof(Footer, checksum)), seed);
}

}  // namespace prefixsort::key_file_layout
