#include "exchange/packets.h"

#include "strings/entry.h"

namespace prefixsort {
namespace {

constexpr size_t kMaxStreamBytes = kMaxPacketBytes + kMaxKeyBytes + 64;

void append_packed(std::string_view raw, Codec codec, std::string& out) {
  std::string packed;
  if (!raw.empty()) pack(raw, codec, packed);
  append_varint(out, packed.size());
  out += packed;
}

void unpack_stream(std::string_view packed, std::string& raw, const TextModel* model = nullptr) {
  raw.clear();
  if (!packed.empty()) unpack(packed, kMaxStreamBytes, raw, model);
}

}  // namespace

void PacketWriter::flush() {
  std::string packet;
  append_varint(packet, records_);
  append_packed(flags_, codec_, packet);
  append_packed(numbers_, codec_, packet);
  if (!texts_.empty()) pack(texts_, codec_, packet, model_);
  packets_.add_text(packet);
  flushed_cost_bytes_ += call_cost_bytes(packet.size());
  flags_.clear();
  numbers_.clear();
  texts_.clear();
  records_ = 0;
}

void PacketWriter::finish() {
  if (records_ > 0) flush();
  packets_.seal();
}

bool PacketReader::load() {
  if (!packets_.more()) return false;
  ByteReader packet(packets_.fields().sized());
  records_ = packet.varint();
  record_ = 0;
  unpack_stream(packet.sized(), flags_);
  unpack_stream(packet.sized(), numbers_);
  unpack_stream(packet.rest(), texts_, model_);
  if (records_ == 0 || records_ > 8 * flags_.size()) fail(Fault::kCorrupt, "a packet miscounts its records");
  number_fields_ = ByteReader(numbers_);
  text_fields_ = ByteReader(texts_);
  return true;
}

void PacketReader::expect_next() {
  if (!next()) fail(Fault::kCorrupt, "an origin sent too few pieces of keys");
}

}  // namespace prefixsort
