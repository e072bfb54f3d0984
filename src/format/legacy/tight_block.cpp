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

#include "format/legacy/tight_block.h"

#include <utility>

#include "base/borrowed.h"
#include "base/checksum.h"
#include "base/cpu.h"
#include "format/cdx_fold.h"
#include "format/fixed_record.h"
#include "format/key_block.h"
#include "format/legacy/tight_model.h"
#include "text/window.h"

namespace prefixsort {
namespace {

constexpr size_t kMostStreamBytes = 256 << 10;

// No key has it.
constexpr char kPackedKeyMark = '\n';

struct Streams {
  std::string counts;
  std::string lcps;
  std::string text;
  bool is_folded = false;
  uint64_t body_checksum = 0;
};

[[noreturn]] void fail_to_loosen() { fail(Fault::kCorrupt, "a tight block does not give its keys back"); }

// Only folded keys need what comes before their suffixes. The body's checksum finds any LCP that is wrong.
[[gnu::always_inline]] inline void put_together(Streams& streams, std::string_view first_key,
                                                BlockEncoder& block) {
  using Bytes = text::Window<uint64_t>;
  const size_t text_bytes = streams.text.size();
  const char* line = streams.text.append(2 * kPaddingBytes, '\n').data();
  const char* const end = line + text_bytes;
  ByteReader counts(streams.counts);
  block.add({first_key, 0, counts.varint()});
  Unfolder unfolder(first_key);
  uint64_t lcp = 0;
  for (ByteReader lcps(streams.lcps); !lcps.done();) {
    const uint64_t zigzag = lcps.varint();
    lcp += (zigzag >> 1) ^ (0 - (zigzag & 1));
    size_t bytes = 0;
    for (size_t more = 2 * sizeof(Bytes); more == 2 * sizeof(Bytes); bytes += more) {
      const size_t near = std::countr_zero(Bytes(line + bytes).equal('\n'));
      const size_t far = computed(std::countr_zero(Bytes(line + bytes + sizeof(Bytes)).equal('\n')));
      more = near + (far & -(near / sizeof(Bytes)));
    }
    std::string_view suffix(std::exchange(line, line + bytes + 1), bytes);
    if (line > end) fail_to_loosen();
    if (streams.is_folded) suffix = unfolder.next(lcp, {}, {}, suffix);
    if (std::max(lcp, lcp + suffix.size()) > kMaxKeyBytes || block.front_coded_bytes() > kMaxBlockBytes)
      fail_to_loosen();
    block.add_suffix(lcp, Padded(suffix), counts.varint());
  }
}

}  // namespace

bool is_tight_block(std::string_view stored_block) {
  return parts_of(stored_block).packed_body.starts_with(kForeignMethod);
}

std::string loosened_first_key(std::string_view stored_key, const TightModel& model) {
  if (!stored_key.starts_with(kPackedKeyMark)) return std::string(stored_key);
  ByteReader fields(stored_key.substr(1));
  const auto sum = take_record<uint32_t>(fields);
  std::string folded;
  model.unpack(fields.rest(), kMostStreamBytes, folded);
  std::string key(Unfolder().next(0, {}, {}, folded));
  if (static_cast<uint32_t>(checksum(key)) != sum) fail_to_loosen();
  return key;
}

void append_loosened(std::string_view tight_block, const TightModel& model, std::string& out) {
  const BlockParts parts = parts_of(tight_block);
  Borrowed<Streams> borrowed;
  auto& streams = *borrowed;
  ByteReader fields(parts.packed_body.substr(1));
  streams.body_checksum = take_record<uint64_t>(fields);
  streams.is_folded = fields.varint() != 0;
  unpack(fields.sized(), kMostStreamBytes, streams.counts);
  unpack(fields.sized(), kMostStreamBytes, streams.lcps);
  model.unpack(fields.rest(), kMostStreamBytes, streams.text);

  // The encoder has room for as many bytes of numbers as its blocks have. Two lengths take seven at most.
  BlockEncoder block(std::max(streams.text.size(), streams.counts.size() + (7 * streams.lcps.size())),
                     parts.first_ordinal);
  run_fastest<put_together>(streams, loosened_first_key(parts.first_key, model), block);
  if (checksum(block.finish_block(Codec::kNone, out)) != streams.body_checksum) fail_to_loosen();
}

}  // namespace prefixsort
