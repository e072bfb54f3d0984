// ZipNum, as pywb reads it:
//   cdx-00000.gz   blocks; each is exactly one gzip member of whole lines
//   cluster.idx    a row a block:  SURT SPACE TIMESTAMP | shard | offset | length | number from 1
//   cluster.loc    a row a shard:  shard | its location, relative to this file
// Columns are separated by TAB.
#include "export/zipnum.h"

#include <algorithm>

#include "base/error.h"
#include "export/export_format.h"

namespace prefixsort {
namespace {

constexpr uint64_t kCopyBytes = uint64_t{1} << 20;

std::string_view first_column(std::string_view line) {
  const size_t first_space = line.find(' ');
  return first_space == std::string_view::npos ? line : line.substr(0, line.find(' ', first_space + 1));
}

Path rows_path(const Path& shard) { return shard.string() + ".rows"; }

// Ends each row with the next block number. The text may start and stop within a row.
std::string number_rows(std::string_view text, uint64_t& last_number) {
  std::string numbered;
  for (size_t end = 0; (end = text.find('\n')) != std::string_view::npos; text.remove_prefix(end + 1))
    numbered += fmt::format("{}\t{}\n", text.substr(0, end), ++last_number);
  return numbered.append(text);
}

}  // namespace

void check_zipnum_line(std::string_view line) {
  const std::string_view column = first_column(line);
  if (column.find('\t') != std::string_view::npos)
    fail(Fault::kBadInput,
         "ZipNum cannot hold the key that starts with {:?}: it has a TAB before its second space; "
         "remove the key, or choose another --format",
         column.substr(0, 200));
}

ShardSummary::ShardSummary(const Path& shard)
    : shard_name_(shard.filename()), rows_(File::create(rows_path(shard))) {}

void ShardSummary::add_block(std::string_view lines, uint64_t offset, uint64_t packed_bytes) {
  const std::string row = fmt::format("{}\t{}\t{}\t{}\n", first_column(lines.substr(0, lines.find('\n'))),
                                      shard_name_, offset, packed_bytes);
  rows_.write_at(rows_bytes_, row);
  rows_bytes_ += row.size();
}

void write_zipnum_index(const Path& folder, uint64_t shards) {
  const File index = File::create(folder / "cluster.idx", 0666);
  uint64_t index_bytes = 0;
  uint64_t blocks = 0;
  std::string locations;
  for (uint64_t shard = 0; shard < shards; ++shard) {
    const std::string name = part_file_name(ExportFormat::kZipNum, shard, shards);
    const File rows = File::open(rows_path(folder / name));
    for (uint64_t at = 0, size = rows.size(); at < size; at += kCopyBytes) {
      const std::string numbered = number_rows(rows.read_at(at, std::min(kCopyBytes, size - at)), blocks);
      index.write_at(index_bytes, numbered);
      index_bytes += numbered.size();
    }
    std::filesystem::remove(rows.path());
    locations += fmt::format("{0}\t{0}\n", name);
  }
  index.sync();
  write_file(folder / "cluster.loc", locations, 0666);
}

}  // namespace prefixsort
