// ZipNum, as pywb reads it:
//   cdx-00000.gz   blocks; each is exactly one gzip member of whole lines
//   cluster.idx    a row a block:  SURT SPACE TIMESTAMP | shard | offset | length | number from 1
//   cluster.loc    a row a shard:  shard | its location, relative to this file
// Columns are separated by TAB.
#include "export/zipnum.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "export/export_format.h"

namespace prefixsort {
namespace {

constexpr uint64_t kCopyBytes = uint64_t{1} << 20;

std::string_view first_column(std::string_view line) {
  const size_t first_space = line.find(' ');
  return first_space == std::string_view::npos ? line : line.substr(0, line.find(' ', first_space + 1));
}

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

ShardSummary::ShardSummary(const ExportDraft& draft, const std::string& shard)
    : shard_name_(shard), note_(draft.create_note(rows_name(shard))) {}

void ShardSummary::begin_block(std::string_view first_line) { rows_ += first_column(first_line); }

void ShardSummary::end_block(uint64_t end_offset) {
  rows_ += fmt::format("\t{}\t{}\t{}\n", shard_name_, offset_, end_offset - offset_);
  offset_ = end_offset;
  if (rows_.size() >= kCopyBytes) note_->write(std::exchange(rows_, {}));
}

void ShardSummary::finish() { write_whole(note_, rows_); }

void write_zipnum_index(const ExportDraft& draft, uint64_t shards) {
  const std::unique_ptr<Output> index = draft.create(kZipNumIndex);
  uint64_t blocks = 0;
  std::string locations;
  for (uint64_t shard = 0; shard < shards; ++shard) {
    const std::string name = part_file_name(ExportFormat::kZipNum, shard, shards);
    const InputFile rows = draft.open_note(rows_name(name));
    for (uint64_t at = 0, size = rows.size(); at < size; at += kCopyBytes)
      index->write(number_rows(rows.read_at(at, std::min(kCopyBytes, size - at)), blocks));
    rows.check_unchanged();
    locations += fmt::format("{0}\t{0}\n", name);
  }
  index->finish();
  write_whole(draft.create(kZipNumLocations), locations);
}

}  // namespace prefixsort
