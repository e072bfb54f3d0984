// The keys of a file of version 5. Blocks (block_builder.cpp) and pages have no slots: the index finds them.
//
//   page       checksum:8 | an entry (index_page.cpp) for each block since the page before
//   top level  model's id:8 | bytes of text:8 | blocks:8 | digest of the blocks:8 |
//              bytes of the longest key:8 | an entry for each page
//
// A block's first key is coded against its separator, and a page's first entry against the page's entry in
// the top level, so a prefix that many blocks share is stored once at each level. The first separator is
// empty. A block's checksum is seeded with its first ordinal, and a page's with its offset.

#include "format/indexed_writer.h"

#include <utility>

#include "format/fixed_record.h"
#include "format/key_file_layout.h"
#include "strings/lcp.h"

namespace prefixsort {
namespace {

constexpr uint64_t kMostKeptBytes = 256 << 10;

// An assignment would keep the memory that a long key or separator took.
template <typename Value>
void replace(Value& old, Value value) {
  std::swap(old, value);
}

}  // namespace

void IndexedWriter::start_block(std::string_view separator) {
  const bool starts_page = coded_page_.empty();
  if (starts_page) start_page(separator);
  append_separator((starts_page ? page_ : block_).separator, separator, coded_page_);
  replace(block_.separator, std::string(separator));
}

void IndexedWriter::end_block() {
  if (builder_.empty()) return;
  const uint64_t columns_digest = proven_ ? builder_.columns_digest() : 0;
  builder_.finish(ended_block_, block_.ordinal);
  decoded_.load(ended_block_, block_.separator);
  const auto require = [](bool holds) {
    if (!holds) fail(Fault::kCorrupt, "a packed block does not give its keys back");
  };
  require(!proven_ || decoded_.columns_digest() == columns_digest);
  uint64_t digest = 0;
  const auto take = [&](const Entry& entry) __attribute__((always_inline)) {
    block_.keys += entry.count;
    block_.text_bytes += (entry.key.size() + 1) * entry.count;
    front_coded_bytes_ += entry.key.size() - entry.lcp + 2;
    head_.longest_key_bytes = std::max(head_.longest_key_bytes, entry.key.size());
    if (proven_) return proven_(entry, decoded_);
    digest = digest_with(entry, digest);
  };
  take(Entry(decoded_.entry().key, std::max<size_t>(block_.separator.size(), 1) - 1, decoded_.entry().count));
  while (decoded_.next()) take(decoded_.entry());
  require(digest == std::exchange(given_, 0));
  invariant(block_.keys >= decoded_.entries(), "a key occurs at least once");
  if (block_.text_bytes > kMostKeptBytes) replace(decoded_, BlockIterator(model_));
}

void IndexedWriter::store_block(uint64_t offset, std::string& out) {
  if (ended_block_.empty()) return;
  index_block(offset, ended_block_.size(), out += ended_block_);
  if (ended_block_.size() > kMostKeptBytes) replace(ended_block_, {});
  ended_block_.clear();
}

void IndexedWriter::add_block(const PackedBlock& block, uint64_t offset, std::string& out) {
  invariant(builder_.empty(), "a block is added between two others");
  start_block(block.separator);
  block_.keys = block.keys;
  block_.text_bytes = block.text_bytes;
  head_.longest_key_bytes = std::max(head_.longest_key_bytes, block.longest_key_bytes);
  index_block(offset, block.stored.size(), out += block.stored);
}

// The block is the last `bytes` of `out`.
void IndexedWriter::index_block(uint64_t offset, size_t bytes, std::string& out) {
  if (bytes > key_file_layout::kMaxRecordBytes)
    fail(Fault::kFailed, "a block of {} bytes is too long for a key file", bytes);
  const uint64_t end_of_last = std::exchange(block_.offset, offset) + block_.bytes;
  block_.bytes = bytes;
  head_.digest = BlockIndex::digest_with(std::string_view(out).substr(out.size() - bytes), head_.digest);
  ++head_.blocks;
  append_measures(end_of_last, block_, coded_page_);
  block_.ordinal += std::exchange(block_.keys, 0);
  block_.position += std::exchange(block_.text_bytes, 0);
  if (coded_page_.size() >= (tiny_ ? 40 : 4000)) end_page(offset + block_.bytes, out);
}

// The top level stays in memory, so it has room for one longest key and a little for each page. A separator
// that needs more is cut short there, and its page has the rest.
void IndexedWriter::start_page(std::string_view separator) {
  constexpr size_t kLeastBytes = 32;
  const size_t room = tiny_ ? 0 : kMaxKeyBytes + (block_.offset / 4096);
  const size_t new_bytes = kLeastBytes + room - std::min(room, coded_top_.size());
  separator = separator.substr(0, common_prefix(page_.separator, separator) + new_bytes);
  append_separator(page_.separator, separator, coded_top_);
  replace(page_.separator, std::string(separator));
  page_.ordinal = block_.ordinal;
  page_.position = block_.position;
  block_.offset = block_.bytes = 0;  // a page's first gap is from the file's start
}

void IndexedWriter::end_page(uint64_t offset, std::string& out) {
  out.append(bytes_of(checksum(coded_page_, offset))).append(coded_page_);
  const uint64_t end_of_last = std::exchange(page_.offset, offset) + page_.bytes;
  page_.bytes = sizeof(uint64_t) + coded_page_.size();
  page_.keys = block_.ordinal - page_.ordinal;
  page_.text_bytes = block_.position - page_.position;
  append_measures(end_of_last, page_, coded_top_);
  replace(coded_page_, {});
}

std::string IndexedWriter::finish(uint64_t offset, std::string& out) {
  const size_t start = out.size();
  end_block();
  store_block(offset, out);
  if (!coded_page_.empty()) end_page(offset + out.size() - start, out);
  head_.text_bytes = block_.position;
  return std::string(bytes_of(head_)) + coded_top_;
}

}  // namespace prefixsort
