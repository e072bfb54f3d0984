// Each tail is a *row*. Its digests, names and text (pieces.h) each have a state: new, the same as in the row
// before, or *linked*. Linked digests or names are those of an earlier row. Linked text starts like the last.
//
//   column = sized bits | the new bytes of each row's pieces
//   bits   = 5 bits: a count | that many times (5 bits: three states, 3 bits: the length of their code)
//            | for each piece, 1 bit: whether all new ones have the same size, and if so that size | rows
//   row    = its states | for each piece that is new: its size, unless that was given
//                                         linked: how many rows back, or the bytes kept and the bytes added
//
// How often rows share pieces depends on how dense the block is, so each block has its own code for states.

#include "tails/tail_column.h"

#include <utility>

#include "tails/model.h"
#include "text/prefix_code.h"

namespace prefixsort {

using namespace tails;

namespace {

enum State : uint8_t { kNew, kSame, kLinked };

constexpr size_t kAllStates = 27;
constexpr unsigned kStatesBits = 5;
constexpr unsigned kLengthBits = 3;
constexpr size_t kMostRowsBack = 4096;

constexpr auto kStatesOf = [] {
  std::array<std::array<uint8_t, kPieces>, kAllStates> states{};
  for (unsigned i = 0; i < kAllStates; ++i)
    for (unsigned piece = 0, rest = i; piece < kSharedPieces; ++piece, rest /= 3) states[i][piece] = rest % 3;
  return states;
}();

// Most sizes have a symbol of their own.
constexpr size_t kLongSize = kNumberSymbols - 1;

[[gnu::always_inline]] inline void put_size(const Code& code, size_t size, Writer& out) {
  out.put(code, std::min(size, kLongSize));
  if (size >= kLongSize) out.put(size, 32);
}

[[gnu::always_inline]] inline size_t take_size(const Code& code, Reader& in) {
  const size_t size = in.take(code);
  return size < kLongSize ? size : in.take(32);
}

// Elias's gamma code, of a number that is at least 2.
[[gnu::always_inline]] inline void put_rows_back(unsigned rows, Writer& out) {
  const unsigned bits = std::bit_width(rows) - 1;
  out.put((text::low_bits(rows, bits) << 1 | 1) << (bits - 1), 2 * bits);
}

[[gnu::always_inline]] inline size_t take_rows_back(Reader& in) {
  const unsigned bits = std::countr_zero(in.peek() | kMostRowsBack) + 1;
  return size_t{1} << bits | in.take(2 * bits) >> bits;
}

}  // namespace

template <Piece kPiece>
unsigned TailColumnWriter::add_whole(Padded piece, Row& row) {
  const auto take_from = [&](size_t rows_back) {
    if (rows_back - 1 >= std::min(rows_.size(), kMostRowsBack)) return false;
    const Row& earlier = rows_[rows_.size() - rows_back];
    row.starts[kPiece] = earlier.starts[kPiece];
    row.links[kPiece] = rows_back;
    return equal(piece, padded(bytes_.view().data() + earlier.starts[kPiece], earlier.sizes[kPiece]));
  };
  // Before the first row, all pieces count as empty.
  if (piece.empty() && (rows_.empty() || rows_.back().sizes[kPiece] == 0)) return kSame;
  // A digest is a hash already.
  const auto hash =
      static_cast<uint8_t>(kPiece == kDigests && !piece.empty() ? piece[0] : WordIndex::hash_of(piece));
  const uint16_t candidate = std::exchange(row_by_hash_[kPiece][hash], rows_.size());
  if (take_from(1)) return kSame;
  if (take_from(static_cast<uint16_t>(rows_.size() - candidate))) return kLinked;
  row.starts[kPiece] = bytes_.size();
  append(bytes_.extend(piece.size()), piece);
  return kNew;
}

unsigned TailColumnWriter::add_text(Padded piece, Row& row) {
  const size_t common = common_bytes(piece, Padded(last_text_.view()));
  if (common == piece.size() && common == last_text_.size()) return kSame;
  const size_t kept = row.links[kText] = std::min(common, kStride);
  append(bytes_.extend(piece.size() - kept), piece.from(kept));
  last_text_.clear();
  append(last_text_.extend(piece.size()), piece);
  return kept > 0 ? kLinked : kNew;
}

void TailColumnWriter::add(Padded packed) {
  const Pieces pieces = split_pieces(packed);
  Row row{};
  for (size_t piece = 0; piece < kPieces; ++piece) row.sizes[piece] = pieces[piece].size();
  row.states = add_whole<kDigests>(pieces[kDigests], row);
  row.states += 3 * add_whole<kNames>(pieces[kNames], row);
  row.states += 9 * add_text(pieces[kText], row);
  append(bytes_.extend(pieces[kNumbers].size()), pieces[kNumbers]);
  rows_.push_back(row);
}

void TailColumnWriter::finish(std::string& out) {
  if (rows_.empty()) return;
  invariant(bytes_.size() <= UINT32_MAX, "a column of tails is under 4 GiB");
  const ColumnCodes& codes = model_->column;
  std::array<uint32_t, kAllStates> counts{};
  std::array<uint32_t, kPieces> some_bits{};  // of the sizes of new pieces
  std::array<uint32_t, kPieces> missing_bits{};
  for (const Row& row : rows_) {
    ++counts[row.states];
    for (size_t piece = 0; piece < kPieces; ++piece) {
      const uint32_t is_new = kStatesOf[row.states][piece] == kNew ? UINT32_MAX : 0;
      some_bits[piece] |= row.sizes[piece] & is_new;
      missing_bits[piece] |= ~row.sizes[piece] & is_new;
    }
  }

  last_text_.clear();
  Writer bits(last_text_.extend(kStride * (rows_.size() + 2)), tally_);
  std::vector<uint32_t> used_counts;
  std::ranges::remove_copy(counts, std::back_inserter(used_counts), 0U);
  const std::string lengths = text::code_lengths(used_counts, (1 << kLengthBits) - 1);
  const std::vector<uint16_t> used_codes = text::codes_of(lengths, (1 << kLengthBits) - 1);
  std::array<std::pair<uint8_t, uint8_t>, kAllStates> state_codes;
  bits.put(lengths.size(), kStatesBits);
  for (size_t states = 0, used = 0; states < kAllStates; ++states) {
    if (counts[states] == 0) continue;
    state_codes[states] = {used_codes[used], lengths[used]};
    bits.put(states | lengths[used++] << kStatesBits, kStatesBits + kLengthBits);
  }
  std::array<bool, kPieces> varies{};
  for (size_t piece = 0; piece < kPieces; ++piece) {
    varies[piece] = (some_bits[piece] & missing_bits[piece]) != 0 || tally_ != nullptr;
    bits.put(varies[piece] ? 0 : 1, 1);
    if (!varies[piece]) put_size(codes.sizes[piece], some_bits[piece], bits);
  }

  for (const Row& row : rows_) {
    bits.put(state_codes[row.states].first, state_codes[row.states].second);
#pragma unroll
    for (size_t piece = 0; piece < kPieces; ++piece) {
      const uint8_t state = piece < kSharedPieces ? kStatesOf[row.states][piece] : kNew;
      if (varies[piece] && state == kNew) put_size(codes.sizes[piece], row.sizes[piece], bits);
      if (state != kLinked) continue;
      if (piece == kText) {
        put_size(codes.kept, row.links[piece], bits);
        put_size(codes.added, row.sizes[piece] - row.links[piece], bits);
      } else {
        put_rows_back(row.links[piece], bits);
      }
    }
  }
  append_varint(out, bits.bytes().size());
  out.append(bits.bytes()).append(bytes_.view());
  rows_.clear();
  bytes_.clear();
  last_text_.clear();
  row_by_hash_ = {};
}

void TailColumnReader::open(Padded column, size_t count) {
  rows_.clear();
  if (count == 0) return;
  const ColumnCodes& codes = model_->column;
  ByteReader bytes(column);
  Reader bits(Padded(bytes.sized()));
  std::array<uint8_t, 1 << kStatesBits> used_states{};
  states_.lengths.resize(bits.take(kStatesBits));
  for (size_t i = 0; i < states_.lengths.size(); ++i) {
    used_states[i] = bits.take(kStatesBits);
    require(used_states[i] < kAllStates);
    states_.lengths[i] = static_cast<char>(bits.take(kLengthBits));
  }
  states_.prepare(states_.lengths.size());
  std::array<size_t, kPieces> sizes{};
  for (size_t piece = 0; piece < kPieces; ++piece)
    sizes[piece] = bits.take(1) == 0 ? SIZE_MAX : take_size(codes.sizes[piece], bits);

  texts_.clear();
  char* text = texts_.extend(column.size() + (count * kStride));
  Pieces row;
  row.fill(padded(text, 0));
  rows_.reserve(count);
  for (size_t index = 0; index < count; ++index) {
    const auto& states = kStatesOf[used_states[bits.take(states_)]];
#pragma unroll
    for (size_t piece = 0; piece < kPieces; ++piece) {
      if (piece == kNumbers || states[piece] == kNew) {
        row[piece] = Padded(
            bytes.bytes(sizes[piece] == SIZE_MAX ? take_size(codes.sizes[piece], bits) : sizes[piece]));
        require(piece == kText || row[piece].size() <= kMostShortBytes);
      } else if (states[piece] == kLinked && piece == kText) {
        const size_t kept = take_size(codes.kept, bits);
        require(kept <= std::min(kStride, row[piece].size()));
        const Padded added(bytes.bytes(take_size(codes.added, bits)));
        append(append(text, padded(row[piece].data(), kept)), added);
        row[piece] = padded(text, kept + added.size());
        text += row[piece].size();
      } else if (states[piece] == kLinked) {
        const size_t rows_back = take_rows_back(bits);
        require(rows_back <= index);
        row[piece] = rows_[index - rows_back][piece];
      }
    }
    rows_.push_back({row[0], row[1], row[2], row[3]});
  }
  require(bytes.done() && bits.bits_left() >= 0);
}

void TailColumnReader::get(size_t index, ByteBuffer& out) const {
  require(index < rows_.size());
  join_pieces(rows_[index], out);
}

void TailColumnReader::unpack(size_t index, Padded head, ByteBuffer& out) const {
  require(index < rows_.size());
  unpack_key(*model_, head, rows_[index], out);
}

}  // namespace prefixsort
