#include "input/listing/name_sketch.h"

#include <algorithm>
#include <array>
#include <bit>
#include <set>

#include "base/checksum.h"
#include "format/fixed_record.h"

namespace prefixsort {
namespace {

// record = check:4 | hash of the whole entry:4 | the end of the path, padded with zeros
constexpr size_t kCells = 24;
constexpr size_t kPathBytes = 32;
constexpr size_t kRecordBytes = 8 + kPathBytes;

std::string check_of(std::string_view rest) {
  return std::string(bytes_of(static_cast<uint32_t>(checksum(rest))));
}

// A record is in one of the first eight cells and one of the next, so that some cell has only one of dozens.
// It is in any of the last eight, so that two seldom meet in all of theirs.
void toggle(std::string_view record, std::string& cells) {
  const uint64_t hash = checksum(record);
  const uint64_t chosen = (1U << (hash % 8)) | (0x100U << ((hash >> 3) % 8)) | (hash & 0xff'0000);
  for (uint64_t left = chosen; left != 0; left &= left - 1) {
    char* const cell = &cells[std::countr_zero(left) * kRecordBytes];
    for (size_t at = 0; at < kRecordBytes; ++at) cell[at] ^= record[at];
  }
}

}  // namespace

NameSketch::NameSketch() : cells_(kCells * kRecordBytes, '\0') {}

void NameSketch::add(const ListedFile& file) {
  const uint64_t seed = checksum(bytes_of(file.bytes), file.modified_ns);
  const uint64_t hash = file.etag.empty() ? checksum(file.path, seed) : checksum(file.path + file.etag, seed);
  std::array<char, kRecordBytes> record{};
  bytes_of(static_cast<uint32_t>(hash >> 32)).copy(&record[4], 4);
  file.path.copy(&record[8], kPathBytes, file.path.size() - std::min(file.path.size(), kPathBytes));
  if (file.path.size() > kPathBytes) std::fill_n(&record[8], 3, '.');
  check_of({&record[4], kRecordBytes - 4}).copy(record.data(), 4);
  toggle({record.data(), record.size()}, cells_);
}

std::vector<std::string> NameSketch::differences(std::string_view other_bytes) const {
  if (other_bytes.size() != cells_.size()) return {};
  std::string cells = cells_;
  for (size_t at = 0; at < cells.size(); ++at) cells[at] ^= other_bytes[at];
  std::set<std::string> paths;
  // Taking a record out may leave another alone in a cell.
  for (size_t turn = 0; turn < kCells * kCells; ++turn) {
    const std::string record = cells.substr(turn % kCells * kRecordBytes, kRecordBytes);
    if (!record.starts_with(check_of(record.substr(4)))) continue;
    paths.insert(record.substr(8, record.find('\0', 8) - 8));
    toggle(record, cells);
  }
  return {paths.begin(), paths.end()};
}

}  // namespace prefixsort
