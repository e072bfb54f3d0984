// A page of keys. It is only ever on the wire, so it has no version.
//
//   sized blocks | sized packed counts | sized packed LCPs | packed LF-ended, folded suffixes
//
//   block   checksum:8 | varints: first ordinal, distinct keys, codec
//   counts  a varint for each key of the blocks
//   LCPs    for each key that is sent, the zigzag varint of its LCP less the one before
//
// The first key is always sent. The target merges the others with its own, and packs the blocks as the
// sender once did. A block's own checksum then proves every byte.

#include "mirror/key_page.h"

#include "format/cdx_fold.h"
#include "format/fixed_record.h"
#include "strings/lcp.h"

namespace prefixsort {
namespace {

constexpr size_t kMostStreamBytes = 512 << 10;
constexpr uint64_t kMostBlockKeys = kMaxBlockBytes / kMaxNumberBytesPerKey;

std::string unpacked(std::string_view packed, const TextModel* model = nullptr) {
  std::string raw;
  unpack(packed, kMostStreamBytes, raw, model);
  return raw;
}

[[noreturn]] void fail_to_restore() {
  fail(Fault::kCorrupt, "a repacked page does not give its blocks back");
}

// The keys that were sent, merged with the target's own.
class PageKeys {
 public:
  PageKeys(std::string_view lcps, std::string_view text, const SourceRuns& known)
      : lcps_(lcps), text_(text), has_sent_(next_sent()), own_(known, {std::string(sent_.key())}) {}

  Entry next() {
    const int order = has_sent_ && has_own_ ? sent_.key().compare(own_.entry().key) : (has_sent_ ? -1 : 1);
    if (!has_sent_ && !has_own_) fail_to_restore();
    const std::string_view key = order <= 0 ? sent_.key() : own_.entry().key;
    const size_t lcp = common_prefix(key, key_.view());
    key_.advance(lcp, key.substr(lcp));
    if (order <= 0) has_sent_ = next_sent();
    if (order >= 0) has_own_ = own_.next();
    return {key_.view(), static_cast<uint32_t>(lcp)};
  }

 private:
  bool next_sent() {
    if (lcps_.done()) return false;
    const uint64_t zigzag = lcps_.varint();
    lcp_ += (zigzag >> 1) ^ (0 - (zigzag & 1));
    sent_.next(lcp_, {}, {}, text_.bytes(text_.rest().find('\n')));
    text_.bytes(1);
    return true;
  }

  ByteReader lcps_;
  ByteReader text_;
  uint64_t lcp_ = 0;
  Unfolder sent_;
  bool has_sent_;
  SliceCursor own_;
  bool has_own_ = own_.next();
  KeyBuffer key_;
};

void restore_block(ByteReader& blocks, ByteReader& counts, PageKeys& keys, std::string& out) {
  const auto checksum = take_record<uint64_t>(blocks);
  const uint64_t first_ordinal = blocks.varint();
  const uint64_t distinct_keys = blocks.varint();
  const auto codec = static_cast<Codec>(blocks.varint());
  if (distinct_keys == 0 || distinct_keys > kMostBlockKeys) fail_to_restore();
  BlockEncoder block(std::max(KeyFileOptions().block_bytes, distinct_keys * kMaxNumberBytesPerKey),
                     first_ordinal);
  for (uint64_t i = 0; i < distinct_keys; ++i) {
    Entry entry = keys.next();
    entry.count = counts.varint();
    block.add(entry);
    if (out.size() + block.front_coded_bytes() > kMaxStoredBlockBytes) fail_to_restore();
  }
  const size_t start = out.size();
  block.finish_block(codec, out);
  if (parts_of(std::string_view(out).substr(start)).checksum != checksum) fail_to_restore();
}

}  // namespace

void KeyPageWriter::add(const Entry& entry, bool is_known) {
  too_long_ |= std::max({text_.size() + entry.key.size(), counts_.size(), lcps_.size()}) + kMaxVarintBytes >
                   kMostStreamBytes ||
               block_keys_ == kMostBlockKeys;
  if (too_long_) return;
  ++block_keys_;
  append_varint(counts_, entry.count);
  lcp_ = std::min(lcp_, entry.lcp);
  if (is_known && !text_.empty()) return;
  append_varint(lcps_, lcp_ >= last_lcp_ ? 2 * (lcp_ - last_lcp_) : (2 * (last_lcp_ - lcp_)) - 1);
  append_folded(entry.key, lcp_, text_);
  text_ += '\n';
  last_lcp_ = std::exchange(lcp_, UINT32_MAX);
}

void KeyPageWriter::end_block(std::string_view stored_block) {
  const BlockParts parts = parts_of(stored_block);
  blocks_ += bytes_of(parts.checksum);
  append_varint(blocks_, parts.first_ordinal);
  append_varint(blocks_, std::exchange(block_keys_, 0));
  append_varint(blocks_, static_cast<uint8_t>(stored_codec_of(parts.packed_body)));
}

std::string KeyPageWriter::finish(const TextModel* model) const {
  invariant(!too_long_, "a page has all of its keys");
  std::string page;
  append_varint(page, blocks_.size());
  page += blocks_;
  pack_sized(counts_, Codec::kNumbers, page);
  pack_sized(lcps_, Codec::kNumbers, page);
  pack(text_, Codec::kSmall, page, model);
  return page;
}

std::string restore_blocks(std::string_view page, const TextModel* model, const SourceRuns& known) {
  ByteReader fields(page);
  ByteReader blocks(fields.sized());
  const std::string counts = unpacked(fields.sized());
  const std::string lcps = unpacked(fields.sized());
  const std::string text = unpacked(fields.rest(), model);
  ByteReader count_fields(counts);
  PageKeys keys(lcps, text, known);
  std::string restored;
  while (!blocks.done()) restore_block(blocks, count_fields, keys, restored);
  return restored;
}

}  // namespace prefixsort
