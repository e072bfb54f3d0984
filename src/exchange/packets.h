#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <string>

#include "base/byte_buffer.h"
#include "base/cpu.h"
#include "base/spill_buffer.h"
#include "exchange/key_buffer.h"
#include "format/codec.h"
#include "format/key_model.h"
#include "tails/tail_column.h"

namespace prefixsort {

// Pieces of keys on the wire. Each record is a flag, with any numbers and texts that its step implies.
// The three kinds are packed apart, because they look nothing alike. If the model has a tail code, the
// rest of a CDX line is a text up to its timestamp, and a packed tail (tails/tail_code.h):
//
//   packet = 2 x records + has tails | if so: their count, sized column |
//            sized packed flag bits | sized packed varints | packed LF-ended texts
//
// The slices of a packed run (origin/packed_run.h) have no records, but stored blocks or parts of them:
//
//   packet = 1 | each of those, sized
//
// A packet is one record of a spill buffer, and one reply. But one that a long key has swollen goes in
// pieces, since many replies are in memory at once. The first piece starts with 0 and the packet's size.
class PacketWriter {
 public:
  // A packet holds `packet_bytes` before packing, or more of a text that its model packs very well.
  PacketWriter(SpillBuffer& packets, size_t packet_bytes, Codec codec, const KeyModel* model);

  [[gnu::always_inline]] void add_number(uint64_t number) { numbers_.add_varint(number); }
  template <typename Text>
  [[gnu::always_inline]] void add_text(const Text& text) {
    char* const out = texts_.extend(text.size() + 1);
    copy_text(text, out);
    out[text.size()] = '\n';
  }
  // Adds what follows the `known` bytes of a key. With a tail code, `key` must be whole.
  template <typename Text>
  [[gnu::always_inline]] void add_rest(const Text& key, size_t known) {
    tails_ ? add_rest_with_tail(with_padding(key, key_), known) : add_text(Text(key.substr(known)));
  }
  [[gnu::always_inline]] void end_record(bool flag) {
    if (records_ % 8 == 0) flags_.add_byte(0);
    flags_.back() = static_cast<char>(flags_.back() | (static_cast<int>(flag) << (records_++ % 8)));
    if (open_bytes() >= packet_bytes_) [[unlikely]]
      flush();
  }
  // In place of all records.
  void add_block(std::string_view block);
  void finish();

  // No less than what the records so far will cost on the socket.
  uint64_t cost_bytes() const { return flushed_cost_bytes_ + open_bytes(); }

 private:
  // Added up in a vector, the sizes would wait for their stores.
  size_t open_bytes() const {
    return computed(texts_.size()) + computed(numbers_.size()) + computed(flags_.size()) + tail_weight_;
  }
  void add_rest_with_tail(Padded key, size_t known);
  void flush();
  void add_pieces(std::string_view packet);

  SpillBuffer& packets_;
  size_t piece_bytes_;
  size_t packet_bytes_;

  Codec codec_;
  const KeyModel* model_;
  ByteBuffer flags_;
  ByteBuffer numbers_;
  ByteBuffer texts_;
  std::optional<TailColumnWriter> tails_;
  size_t tail_weight_ = 0;  // as much text as would pack to their size
  ByteBuffer key_;
  ByteBuffer packed_tail_;
  std::string blocks_;
  size_t records_ = 0;
  uint64_t flushed_cost_bytes_ = 0;
};

class PacketReader {
 public:
  PacketReader(const SpillBuffer& packets, const KeyModel* model) : packets_(packets), model_(model) {}
  PacketReader(PacketReader&&) = delete;  // its fields point into its own strings

  bool next() { return ++record_ < records_ || load(); }
  void expect_next() {
    if (!next()) [[unlikely]]
      fail(Fault::kCorrupt, "an origin sent too few pieces of keys");
  }
  bool flag() const { return ((static_cast<uint8_t>(flags_[record_ / 8]) >> (record_ % 8)) & 1U) != 0; }
  uint64_t number() { return number_fields_.varint(); }
  [[gnu::always_inline]] Padded text() {
    if (line_ + 1 == line_ends_.size()) [[unlikely]]
      fail(Fault::kCorrupt, "an origin sent too few texts");
    const uint32_t start = line_ends_[line_] + 1;
    return Padded({texts_.data() + start, line_ends_[++line_] - start});
  }
  // If so, what `add_rest` wrote is more than a text.
  bool has_tail_code() const;
  // Appends the rest of a key to its known bytes. Returns its packed tail, which is empty if it came without.
  Padded take_rest(KeyBuffer& key);

  // If so, it has these in place of records. Each lasts until the next call.
  bool has_blocks();
  std::optional<std::string_view> next_block();
  const KeyModel& model() const;

 private:
  bool load();
  void load_tails(ByteReader& packet);
  std::string_view join_pieces(std::string& joined);

  SpillBuffer::Reader packets_;
  const KeyModel* model_;
  std::string flags_;
  std::string numbers_;
  std::string texts_;
  ByteBuffer column_;
  std::optional<TailColumnReader> tails_;
  size_t tail_ = 0;
  size_t tail_count_ = 0;
  ByteBuffer key_;
  ByteBuffer packed_tail_;
  std::string joined_blocks_;
  ByteReader blocks_;
  ByteReader number_fields_;
  std::vector<uint32_t> line_ends_;  // of `texts_`, after -1
  size_t line_ = 0;
  size_t record_ = 0;
  size_t records_ = 0;
};

// Whether this reply, which is no later piece, is the first piece of a packet.
inline bool starts_pieces(std::string_view reply) { return reply.starts_with('\0'); }
// Adds a packet. One of blocks becomes several, which as far as possible fit records of `most_bytes`.
void add_cut_at_blocks(std::string_view packet, size_t most_bytes, SpillBuffer& packets);

constexpr size_t kMaxPacketBytes = 512 << 10;  // before packing, and before a last long key

// The most of one packet that a reply carries.
constexpr size_t longest_piece_bytes(size_t packet_bytes) {
  return std::max<size_t>(packet_bytes, 16 << 10) * 5 / 4;
}

// An owner on a thin link may take a packet in pieces of this size, at no further charge.
constexpr size_t kLeastPieceBytes = 8 << 10;

// No less than what a request and its reply cost on the socket, if they carry this many bytes.
constexpr uint64_t call_cost_bytes(uint64_t payload_bytes) {
  constexpr uint64_t kFramingBytes = 100;  // two frames, two TLS records and the messages' own fields
  constexpr uint64_t kBytesPerTlsByte = 512;
  return payload_bytes + (kFramingBytes * (1 + (payload_bytes / kLeastPieceBytes))) +
         (payload_bytes / kBytesPerTlsByte);
}

}  // namespace prefixsort
