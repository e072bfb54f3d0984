// A stored block. Its version is that of the key file. Fixed-width numbers are little-endian.
//
//   checksum:8 | first ordinal:8 | first key bytes:4 | packed bytes:4 | first key | packed body
//
// The checksum covers all that follows it. The body, unpacked:
//
//   suffixes, end to end | numbers | size of the numbers:4
//
// The numbers are varints, for each key: its LCP, 2 x suffix bytes + (count is not 1), and then the count
// if it is not 1. The first key is coded against itself, so its suffix is empty.

#include "format/key_block.h"

#include "base/checksum.h"
#include "base/error.h"
#include "format/cdx_fold.h"
#include "format/fixed_record.h"
#include "strings/lcp.h"

namespace prefixsort {
namespace {

struct Header {
  uint64_t checksum;
  uint64_t first_ordinal;
  uint32_t first_key_bytes;
  uint32_t packed_bytes;
};
static_assert(sizeof(Header) == kBlockHeaderBytes);

uint64_t checksum_of(std::string_view block) { return checksum(block.substr(sizeof(Header::checksum))); }

[[noreturn]] void fail_to_parse() { fail(Fault::kCorrupt, "a block of keys does not parse"); }

}  // namespace

BlockEncoder::BlockEncoder(size_t block_bytes, uint64_t keys_before)
    : block_bytes_(block_bytes), keys_(keys_before) {
  invariant(block_bytes <= kMaxBlockBytes, "a block fits its format");
  suffixes_.resize(block_bytes + 1024);
  numbers_.resize(block_bytes + kMaxNumberBytesPerKey);
}

void BlockEncoder::add_first(const Entry& entry) {
  first_key_ = entry.key;
  first_ordinal_ = keys_;
  add_numbers(entry.key.size(), 0, entry.count);
}

std::string_view BlockEncoder::finish_block(Codec codec, std::string& out) {
  const auto number_bytes = static_cast<uint32_t>(number_bytes_);
  const size_t body_bytes = suffix_bytes_ + number_bytes + sizeof number_bytes;
  if (suffixes_.size() < body_bytes) suffixes_.resize(body_bytes);
  std::memcpy(suffixes_.data() + suffix_bytes_, numbers_.data(), number_bytes);
  std::memcpy(suffixes_.data() + suffix_bytes_ + number_bytes, &number_bytes, sizeof number_bytes);

  const std::string_view body(suffixes_.data(), body_bytes);
  if ((codec == Codec::kLight || codec == Codec::kQuick) && is_cdx_line(first_key_)) codec = Codec::kFields;
  append_block(first_ordinal_, first_key_, out, [&] { pack(body, codec, out); });

  first_key_.clear();
  suffix_bytes_ = number_bytes_ = whole_bytes_ = 0;
  return body;
}

size_t check_block(std::string_view stored_blocks) {
  ByteReader reader(stored_blocks);
  const auto header = take_record<Header>(reader);
  const size_t size =
      sizeof header + reader.bytes(uint64_t{header.first_key_bytes} + header.packed_bytes).size();
  if (checksum_of(stored_blocks.substr(0, size)) != header.checksum)
    fail(Fault::kCorrupt, "a block of keys fails its checksum");
  return size;
}

BlockParts parts_of(std::string_view stored_block) {
  ByteReader reader(stored_block);
  const auto header = take_record<Header>(reader);
  return {header.checksum, header.first_ordinal, reader.bytes(header.first_key_bytes),
          reader.bytes(header.packed_bytes)};
}

void append_block(uint64_t first_ordinal, std::string_view first_key, std::string& out,
                  const std::function<void()>& append_body) {
  const size_t start = out.size();
  out.append(sizeof(Header), '\0').append(first_key);
  const size_t packed_start = out.size();
  append_body();
  Header header{0, first_ordinal, static_cast<uint32_t>(first_key.size()),
                static_cast<uint32_t>(out.size() - packed_start)};
  std::memcpy(&out[start], &header, sizeof header);
  header.checksum = checksum_of(std::string_view(out).substr(start));
  std::memcpy(&out[start], &header, sizeof header);
}

void BlockDecoder::load(std::string_view stored_block) {
  skip_rest();
  const auto [sum, first_ordinal, first_key, packed_body] = parts_of(stored_block);
  const size_t room_bytes =
      std::min(unpacked_bytes_of(packed_body), uint64_t{kMaxStoredBlockBytes}) + kStepBytes;
  if (body_.capacity() < room_bytes) {
    std::string().swap(body_);  // or `reserve` would double it
    body_.reserve(room_bytes + 1024);
  }
  unpack(packed_body, kMaxStoredBlockBytes, body_);

  uint32_t number_bytes = 0;
  if (body_.size() < sizeof number_bytes) fail_to_parse();
  const size_t end = body_.size() - sizeof number_bytes;
  std::memcpy(&number_bytes, &body_[end], sizeof number_bytes);
  if (number_bytes == 0 || number_bytes > end) fail_to_parse();
  body_.append(kStepBytes, '\0');

  const size_t lcp = common_prefix(entry_.key, first_key);
  make_room(0, first_key.size());
  first_key.copy(key_.data(), first_key.size());
  entry_.key = {key_.data(), first_key.size()};
  suffixes_ = ByteReader({body_.data(), end - number_bytes});
  numbers_ = ByteReader({&body_[end - number_bytes], number_bytes});
  next();
  entry_.lcp = static_cast<uint32_t>(lcp);
  ordinal_ = first_ordinal;
}

void BlockDecoder::make_room(uint64_t lcp, size_t suffix_bytes) {
  if (lcp > entry_.key.size() || lcp + suffix_bytes > kMaxKeyBytes) fail_to_parse();
  const size_t needed_bytes = lcp + suffix_bytes + kStepBytes;
  if (needed_bytes <= key_.size()) return;
  const size_t bytes = std::min(2 * needed_bytes, kMaxKeyBytes + kStepBytes);
  key_.reserve(bytes);
  key_.resize(bytes);
  entry_.key = {key_.data(), entry_.key.size()};
}

bool BlockCursor::load_block() {
  if (rest_.empty()) return false;
  const size_t size = check_block(rest_);
  decoder_.load(rest_.substr(0, size));
  rest_.remove_prefix(size);
  return true;
}

}  // namespace prefixsort
