#include "export/part_writer.h"

namespace prefixsort {
namespace {

// The most that is held in memory. Only ZipNum has larger blocks.
constexpr size_t kBlockBytes = size_t{2} << 20;

}  // namespace

PartWriter::PartWriter(const ExportDraft& draft, ExportFormat format, const std::string& name,
                       std::function<void()> on_finish)
    : file_(draft.create(name)), pack_(make_block_packer(format)), on_finish_(std::move(on_finish)) {
  if (format == ExportFormat::kZipNum) summary_.emplace(draft, name);
}

void PartWriter::add(std::string_view key, uint64_t count) {
  if (summary_) check_zipnum_line(key);
  const size_t max_bytes = summary_ ? kMaxZipNumBlockBytes : kBlockBytes;
  const uint64_t max_lines = summary_ ? kZipNumBlockLines : UINT64_MAX;
  for (; count > 0; --count) {
    if (summary_ && block_lines_ == 0) summary_->begin_block(key);
    lines_.append(key).push_back('\n');
    block_bytes_ += key.size() + 1;
    const bool ends_block = ++block_lines_ == max_lines || block_bytes_ >= max_bytes;
    if (ends_block || lines_.size() >= kBlockBytes) write_lines(ends_block);
  }
}

void PartWriter::finish() {
  // gunzip and unzstd refuse a file of no bytes, so it gets an empty block. ZipNum has no such blocks.
  if (block_lines_ > 0 || (file_bytes_ == 0 && !summary_)) write_lines(true);
  file_->finish();
  if (summary_) summary_->finish();
  on_finish_();
}

void PartWriter::write_lines(bool ends_block) {
  const std::string_view packed = pack_(lines_, ends_block);
  file_->write(packed);
  file_bytes_ += packed.size();
  lines_.clear();
  if (!ends_block) return;
  if (summary_) summary_->end_block(file_bytes_);
  block_bytes_ = 0;
  block_lines_ = 0;
}

}  // namespace prefixsort
