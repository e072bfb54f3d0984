#include "exchange/packets.h"

#include <bit>
#include <span>

#include "base/cpu.h"
#include "format/key_model_codes.h"
#include "strings/entry.h"
#include "tails/fit.h"
#include "text/window.h"

namespace prefixsort {
namespace {

constexpr size_t kMaxStreamBytes = kMaxPacketBytes + kMaxKeyBytes + 64;
constexpr uint64_t kWantedThousandths = 400;  // of its nominal size, that a packet should pack to
constexpr char kBlocksHeader = 1;

const TextModel* words_of(const KeyModel* model) {
  return model != nullptr && model->codes().words ? &*model->codes().words : nullptr;
}

void append_packed(std::string_view raw, Codec codec, std::string& out) {
  std::string packed;
  if (codec == Codec::kSmall) codec = Codec::kNumbers;
  if (!raw.empty()) pack(raw, codec == Codec::kBalanced ? Codec::kLight : codec, packed);
  append_varint(out, packed.size());
  out += packed;
}

void unpack_stream(std::string_view packed, std::string& raw, const TextModel* model = nullptr) {
  if (packed.empty()) return raw.clear();
  unpack(packed, kMaxStreamBytes, raw, model);
}

constexpr size_t kMostSpareEnds = 64;

// Lists -1 and then the places of LFs, until there are no more or the room is nearly used. Returns how many.
[[gnu::always_inline]] inline size_t list_line_ends(Padded text, std::span<uint32_t> ends) {
  ends[0] = UINT32_MAX;
  size_t count = 1;
  for (uint32_t at = 0; at < text.size() && count + kMostSpareEnds <= ends.size(); at += 64) {
    uint64_t bits = text::Window<uint64_t>(text.data() + at).equal('\n');
    uint32_t* out = &ends[count];
    count += std::popcount(bits);
    do {  // a few too many, since a branch for each would be mispredicted
#pragma unroll
      for (int i = 0; i < 4; ++i, bits &= bits - 1) *out++ = at + std::countr_zero(bits);
    } while (bits != 0);
  }
  return count;
}

// A call costs the same CPU whatever it carries, so packets are sized by what is left of them.
size_t unpacked_bytes(size_t packet_bytes, Codec codec, const TextModel* model) {
  if (model == nullptr || codec == Codec::kNone) return packet_bytes;
  // The small packets of small nodes nearly fill a piece.
  const size_t wanted = std::max<size_t>(packet_bytes * kWantedThousandths, longest_piece_bytes(0) * 850);
  const size_t bytes = wanted / std::max<uint64_t>(model->usual_thousandths(), 1);
  return std::max(packet_bytes, std::min({bytes, 4 * packet_bytes, kMaxPacketBytes / 2}));
}

}  // namespace

PacketWriter::PacketWriter(SpillBuffer& packets, size_t packet_bytes, Codec codec, const KeyModel* model)
    : packets_(packets),
      piece_bytes_(longest_piece_bytes(packet_bytes)),
      packet_bytes_(unpacked_bytes(packet_bytes, codec, words_of(model))),
      codec_(codec),
      model_(model),
      texts_(packet_bytes_ + 1024) {
  if (model != nullptr && model->codes().tails) tails_.emplace(*model->codes().tails);
}

// A packed tail cannot be cut, so it goes whole even if the reader knows its start. The rest of the packet is
// text after a tail that packs badly, and from one that would grow. The last packed tail is kept only then.
void PacketWriter::add_rest_with_tail(Padded key, size_t known) {
  const std::optional<size_t> head_bytes = packed_tail_.empty() ? TailCode::split(key) : std::nullopt;
  if (!head_bytes) return add_text(key.from(known));
  model_->codes().tails->pack(key, *head_bytes, packed_tail_);
  const size_t text_bytes = key.size() - std::max(known, *head_bytes);
  if (packed_tail_.size() > text_bytes &&
      tails_->size() + packed_tail_.size() > kFitMarginBytes * (tails_->count() + 1))
    return add_text(key.from(known));
  add_text(Padded(key.substr(0, *head_bytes)).from(std::min(known, *head_bytes)));
  if (add_and_judge(*tails_, Padded(packed_tail_.view()), text_bytes)) packed_tail_.clear();
  tail_weight_ = tails_->size() * 1000 / kWantedThousandths;
}

void PacketWriter::flush() {
  const bool has_tails = tails_ && tails_->count() > 0;
  std::string packet;
  append_varint(packet, (2 * records_) + (has_tails ? 1 : 0));
  if (has_tails) {
    append_varint(packet, tails_->count());
    std::string column;
    tails_->finish(column);
    append_varint(packet, column.size());
    packet += column;
  }
  append_packed(flags_.view(), codec_, packet);
  append_packed(numbers_.view(), codec_, packet);
  // A model works in many times its text's size, and each thread keeps that room.
  const bool swollen = texts_.size() > packet_bytes_ + (64 << 10);
  if (!texts_.empty()) pack(texts_.view(), codec_, packet, swollen ? nullptr : words_of(model_));
  add_pieces(packet);
  flags_.clear();
  numbers_.clear();
  texts_.clear();
  packed_tail_.clear();
  records_ = tail_weight_ = 0;
}

void PacketWriter::add_pieces(std::string_view packet) {
  std::string start;
  if (packet.size() > piece_bytes_) {
    append_varint(start, 0);
    append_varint(start, packet.size());
  }
  for (; !packet.empty(); start.clear()) {
    const std::string_view piece = packet.substr(0, piece_bytes_);
    char* const out = packets_.add_blank(start.size() + piece.size());
    piece.copy(out + start.copy(out, start.size()), piece.size());
    flushed_cost_bytes_ += call_cost_bytes(start.size() + piece.size());
    packet.remove_prefix(piece.size());
  }
}

void PacketWriter::add_block(std::string_view block) {
  if (blocks_.size() + kMaxVarintBytes + block.size() > piece_bytes_) {
    add_pieces(blocks_);
    blocks_.clear();
  }
  blocks_.reserve(piece_bytes_);
  if (blocks_.empty()) blocks_ += kBlocksHeader;
  append_varint(blocks_, block.size());
  blocks_ += block;
}

void PacketWriter::finish() {
  add_pieces(blocks_);
  if (records_ > 0) flush();
  packets_.seal();
}

void add_cut_at_blocks(std::string_view packet, size_t most_bytes, SpillBuffer& packets) {
  if (packet.size() + kMaxVarintBytes <= most_bytes || !packet.starts_with(kBlocksHeader))
    return packets.add_text(packet);
  for (std::string_view rest = packet.substr(1); !rest.empty();) {
    size_t bytes = 0;
    for (ByteReader blocks(rest); !blocks.done(); bytes = rest.size() - blocks.rest().size()) {
      blocks.sized();
      if (bytes > 0 && kMaxVarintBytes + 1 + rest.size() - blocks.rest().size() > most_bytes) break;
    }
    char* const out = packets.add_blank(1 + bytes);
    out[0] = kBlocksHeader;
    rest.remove_prefix(rest.copy(out + 1, bytes));
  }
}

std::string_view PacketReader::join_pieces(std::string& joined) {
  const std::string_view first = packets_.fields().sized();
  ByteReader fields(first);
  if (fields.varint() != 0) return first;
  const uint64_t bytes = fields.varint();
  if (bytes > 2 * kMaxStreamBytes) fail(Fault::kCorrupt, "a packet is too long");
  joined.reserve(bytes);
  joined = fields.rest();
  while (joined.size() < bytes && packets_.more()) joined += packets_.fields().sized();
  if (joined.size() != bytes) fail(Fault::kCorrupt, "a packet's pieces do not add up");
  return joined;
}

bool PacketReader::has_blocks() {
  if (records_ > 0 || !packets_.more()) return false;
  ByteReader first(ByteReader(packets_.fields()).sized());
  if (const uint64_t header = first.varint(); header != 0) return header == kBlocksHeader;
  first.varint();
  return first.varint() == kBlocksHeader;
}

std::optional<std::string_view> PacketReader::next_block() {
  if (blocks_.done()) {
    if (!packets_.more()) return std::nullopt;
    blocks_ = ByteReader(join_pieces(joined_blocks_));
    if (blocks_.varint() != kBlocksHeader) fail(Fault::kCorrupt, "an origin sent records among its blocks");
  }
  return blocks_.sized();
}

const KeyModel& PacketReader::model() const { return model_ != nullptr ? *model_ : *KeyModel::none(); }

bool PacketReader::has_tail_code() const { return model_ != nullptr && model_->codes().tails; }

void PacketReader::load_tails(ByteReader& packet) {
  tail_count_ = packet.varint();
  if (!has_tail_code() || tail_count_ > kMaxPacketBytes)
    fail(Fault::kCorrupt, "a packet miscounts its tails");
  if (!tails_) tails_.emplace(*model_->codes().tails);
  tails_->open(with_padding(packet.sized(), column_), tail_count_);
}

Padded PacketReader::take_rest(KeyBuffer& key) {
  key.advance(key.view().size(), text());
  const Padded known = key.view();
  const std::optional<size_t> head_bytes = tail_ < tail_count_ ? TailCode::split(known) : std::nullopt;
  packed_tail_.clear();
  if (head_bytes) {
    key_.clear();
    tails_->unpack(tail_, Padded(known.substr(0, *head_bytes)), key_);
    tails_->get(tail_++, packed_tail_);
    if (!key_.view().substr(*head_bytes).starts_with(known.from(*head_bytes)))
      fail(Fault::kCorrupt, "an origin sent the tail of another key");
    key.advance(known.size(), Padded(key_.view()).from(known.size()));
  }
  return Padded(packed_tail_.view());
}

bool PacketReader::load() {
  if (!packets_.more()) return false;
  std::string joined;
  ByteReader packet(join_pieces(joined));
  const uint64_t header = packet.varint();
  records_ = header / 2;
  record_ = tail_ = tail_count_ = 0;
  if (header % 2 == 1) load_tails(packet);
  unpack_stream(packet.sized(), flags_);
  unpack_stream(packet.sized(), numbers_);
  unpack_stream(packet.rest(), texts_, words_of(model_));
  if (records_ == 0 || records_ > 8 * flags_.size()) fail(Fault::kCorrupt, "a packet miscounts its records");
  number_fields_ = ByteReader(numbers_);
  const size_t text_bytes = texts_.size();
  texts_.append(kPaddingBytes, '\0');
  line_ends_.resize(1 + std::min(records_, text_bytes) + kMostSpareEnds);
  line_ends_.resize(run_fastest<list_line_ends>(Padded({texts_.data(), text_bytes}), std::span(line_ends_)));
  line_ = 0;
  return true;
}

}  // namespace prefixsort
