#include "export/part_writer.h"

namespace prefixsort {
namespace {

constexpr size_t kBlockBytes = size_t{2} << 20;

}  // namespace

PartWriter::PartWriter(const ExportDraft& draft, ExportFormat format, const std::string& name,
                       std::function<void()> on_finish)
    : file_(draft.create(name)), pack_(make_block_packer(format)), on_finish_(std::move(on_finish)) {
  if (format == ExportFormat::kZipNum) summary_.emplace(draft, name);
}

void PartWriter::add(std::string_view key, uint64_t count) {
  if (summary_) check_zipnum_line(key);
  const size_t max_bytes = summary_ ? zipnum_block_bytes_ : kBlockBytes;
  const uint64_t max_lines = summary_ ? kZipNumBlockLines : UINT64_MAX;
  for (; count > 0; --count) {
    block_.append(key).push_back('\n');
    if (++block_lines_ == max_lines || block_.size() >= max_bytes) write_block();
  }
}

void PartWriter::finish() {
  // gunzip and unzstd refuse a file of no bytes, so it gets an empty block. ZipNum has no such blocks.
  if (!block_.empty() || (file_bytes_ == 0 && !summary_)) write_block();
  file_->finish();
  if (summary_) summary_->finish();
  on_finish_();
}

void PartWriter::write_block() {
  const std::string_view packed = pack_(block_);
  file_->write(packed);
  if (summary_) summary_->add_block(block_, file_bytes_, packed.size());
  file_bytes_ += packed.size();
  block_.clear();
  block_lines_ = 0;
}

}  // namespace prefixsort
