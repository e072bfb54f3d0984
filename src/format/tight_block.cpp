// A tight block has the header of an ordinary one (key_block.cpp). In place of its first key it may have
//
//   LF | low half of the key's checksum:4 | the key, folded and packed
//
// and in place of its body it has
//
//   7:1 | checksum of the ordinary body:8 | is folded:1 | sized packed counts | sized packed LCPs | packed
//   text
//
//   counts  a varint for each key
//   LCPs    for each key but the first, the zigzag varint of its LCP less the one before
//   text    for each key but the first, its suffix and an LF; see cdx_fold.h for folding
//
// The checksum shows that the model gave back the very keys that went in.

#include "format/tight_block.h"

#include <utility>

#include "base/checksum.h"
#include "format/cdx_fold.h"
#include "format/fixed_record.h"
#include "format/key_block.h"

namespace prefixsort {
namespace {

// Longer keys would take too much memory at both ends.
constexpr size_t kMostStreamBytes = 256 << 10;

// No key has it.
constexpr char kPackedKeyMark = '\n';

// Kept by each thread, so that a block costs no allocation.
struct Streams {
  std::string counts;
  std::string lcps;
  std::string text;
  bool is_folded = false;
  uint64_t body_checksum = 0;
};

Streams& thread_streams() {
  thread_local Streams streams;
  return streams;
}

// Returns false if it had to stop early.
bool take_apart(std::string_view stored_block, Streams& streams) {
  streams.counts.clear();
  streams.lcps.clear();
  streams.text.clear();
  BlockDecoder keys;
  keys.load(stored_block);
  streams.body_checksum = checksum(keys.body());
  streams.is_folded = is_cdx_line(keys.entry().key);
  append_varint(streams.counts, keys.entry().count);
  for (int64_t last_lcp = 0; keys.next();) {
    const Entry& entry = keys.entry();
    const size_t used_bytes = streams.text.size() + streams.lcps.size() + streams.counts.size();
    if (used_bytes + entry.key.size() + kMaxNumberBytesPerKey > kMostStreamBytes) return false;
    append_varint(streams.counts, entry.count);
    const int64_t step = entry.lcp - std::exchange(last_lcp, entry.lcp);
    append_varint(streams.lcps, (2 * step) ^ (step >> 63));
    if (streams.is_folded) {
      append_folded(entry.key, entry.lcp, streams.text);
    } else {
      streams.text += entry.key.substr(entry.lcp);
    }
    streams.text += '\n';
  }
  return true;
}

[[noreturn]] void fail_to_loosen() { fail(Fault::kCorrupt, "a tight block does not give its keys back"); }

// A long line would otherwise be a thirtieth of its block.
std::string packed_first_key(std::string_view key, const TextModel& model) {
  if (key.size() >= kMostStreamBytes) return std::string(key);
  std::string folded;
  append_folded(key, 0, folded);
  std::string packed(1, kPackedKeyMark);
  packed += bytes_of(static_cast<uint32_t>(checksum(key)));
  pack(folded, Codec::kSmall, packed, &model);
  return packed.size() < key.size() ? packed : std::string(key);
}

void put_together(const Streams& streams, std::string key, BlockEncoder& block) {
  ByteReader counts(streams.counts);
  ByteReader text(streams.text);
  block.add({key, 0, counts.varint()});
  uint64_t lcp = 0;
  for (ByteReader lcps(streams.lcps); !lcps.done(); text.bytes(1)) {
    const uint64_t zigzag = lcps.varint();
    lcp += (zigzag >> 1) ^ (0 - (zigzag & 1));
    if (lcp > key.size()) fail_to_loosen();
    key.resize(lcp);
    const std::string_view suffix = text.bytes(text.rest().find('\n'));
    if (streams.is_folded) {
      append_unfolded(suffix, key);
    } else {
      key += suffix;
    }
    if (key.size() > kMaxKeyBytes || block.front_coded_bytes() > kMaxBlockBytes) fail_to_loosen();
    block.add({key, static_cast<uint32_t>(lcp), counts.varint()});
  }
}

}  // namespace

void append_tightened(std::string_view stored_block, const TextModel& model, std::string& out) {
  const BlockParts parts = parts_of(stored_block);
  Streams& streams = thread_streams();
  const size_t start = out.size();
  if (parts.packed_body.size() <= kMostStreamBytes && take_apart(stored_block, streams)) {
    append_block(parts.first_ordinal, packed_first_key(parts.first_key, model), out, [&] {
      out += kForeignMethod;
      out += bytes_of(streams.body_checksum);
      out += static_cast<char>(streams.is_folded);
      pack_sized(streams.counts, Codec::kNumbers, out);
      pack_sized(streams.lcps, Codec::kNumbers, out);
      pack(streams.text, Codec::kSmall, out, &model);
    });
    if (out.size() - start < stored_block.size()) return;
  }
  out.resize(start);
  out += stored_block;
}

bool is_tight_block(std::string_view stored_block) {
  return parts_of(stored_block).packed_body.starts_with(kForeignMethod);
}

std::string loosened_first_key(std::string_view stored_key, const TextModel& model) {
  if (!stored_key.starts_with(kPackedKeyMark)) return std::string(stored_key);
  ByteReader fields(stored_key.substr(1));
  const auto sum = take_record<uint32_t>(fields);
  std::string folded;
  unpack(fields.rest(), kMostStreamBytes, folded, &model);
  std::string key;
  append_unfolded(folded, key);
  if (static_cast<uint32_t>(checksum(key)) != sum) fail_to_loosen();
  return key;
}

void append_loosened(std::string_view tight_block, const TextModel& model, Codec codec, std::string& out) {
  const BlockParts parts = parts_of(tight_block);
  Streams& streams = thread_streams();
  ByteReader fields(parts.packed_body.substr(1));
  streams.body_checksum = take_record<uint64_t>(fields);
  streams.is_folded = fields.varint() != 0;
  unpack(fields.sized(), kMostStreamBytes, streams.counts);
  unpack(fields.sized(), kMostStreamBytes, streams.lcps);
  unpack(fields.rest(), kMostStreamBytes, streams.text, &model);

  // The encoder has room for as many bytes of numbers as its blocks have. Two lengths take seven at most.
  BlockEncoder block(std::max(streams.text.size(), streams.counts.size() + (7 * streams.lcps.size())),
                     parts.first_ordinal);
  put_together(streams, loosened_first_key(parts.first_key, model), block);
  if (checksum(block.finish_block(codec, out)) != streams.body_checksum) fail_to_loosen();
}

void append_model_sample(std::string_view stored_block, size_t most_bytes, std::string& sample) {
  Streams& streams = thread_streams();
  take_apart(stored_block, streams);
  sample.append(streams.text, 0, streams.text.rfind('\n', most_bytes) + 1);
}

}  // namespace prefixsort
