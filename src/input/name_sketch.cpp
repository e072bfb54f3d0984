#include "input/name_sketch.h"

#include <algorithm>
#include <array>
#include <set>

#include "base/checksum.h"
#include "format/fixed_record.h"

namespace prefixsort {
namespace {

// record = check:4 | hash of the whole entry:4 | the end of the path, padded with zeros
constexpr size_t kCells = 16;
constexpr size_t kPathBytes = 40;
constexpr size_t kRecordBytes = 8 + kPathBytes;

std::string check_of(std::string_view rest) {
  return std::string(bytes_of(static_cast<uint32_t>(checksum(rest))));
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
  // Two cells, so that the old and new records of a changed file seldom meet in both.
  for (const size_t cell : {hash % (kCells / 2), (kCells / 2) + ((hash >> 8) % (kCells / 2))}) {
    char* out = &cells_[cell * kRecordBytes];
    for (const char byte : record) *out++ ^= byte;
  }
}

std::vector<std::string> NameSketch::differences(std::string_view other_bytes) const {
  std::set<std::string> paths;
  for (size_t start = 0; start < cells_.size() && other_bytes.size() == cells_.size();
       start += kRecordBytes) {
    std::string record = cells_.substr(start, kRecordBytes);
    for (size_t at = 0; at < kRecordBytes; ++at) record[at] ^= other_bytes[start + at];
    if (record.starts_with(check_of(record.substr(4))))
      paths.insert(record.substr(8, record.find('\0', 8) - 8));
  }
  return {paths.begin(), paths.end()};
}

}  // namespace prefixsort
