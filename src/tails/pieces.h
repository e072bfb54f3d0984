// A packed tail is four *pieces* of bits, each filled up to whole bytes. Neighbours in a sorted index often
// share some of the first three, which a block can see without decoding.
//
//   packed tail = 3 bytes: the sizes of digests, names and numbers | digests | names | numbers | text
//
//   digests   their plain bits, and numbers that go with them, each in whole bytes
//   names     the digits of file names, where those are many
//   text      edits to URLs, and whatever is spelled out
//   numbers   the line's shape, lengths, offsets, and the rest of file names

#pragma once

#include <array>

#include "base/byte_buffer.h"
#include "tails/scan.h"

namespace prefixsort::tails {

enum Piece : uint8_t { kDigests, kNames, kText, kNumbers, kPieces };
constexpr size_t kSharedPieces = kNumbers;
constexpr std::array kShortPieces = {kDigests, kNames, kNumbers};
constexpr size_t kMostShortBytes = UINT8_MAX;

using Pieces = std::array<Padded, kPieces>;

[[noreturn]] void fail_damaged();

[[gnu::always_inline]] inline void require(bool is_intact) {
  if (!is_intact) [[unlikely]]
    fail_damaged();
}

[[gnu::always_inline]] inline Pieces split_pieces(Padded packed) {
  require(packed.size() >= kShortPieces.size());
  Pieces pieces;
  size_t at = kShortPieces.size();
  for (size_t i = 0; i < kShortPieces.size(); ++i) {
    pieces[kShortPieces[i]] = padded(packed.data() + at, static_cast<uint8_t>(packed[i]));
    at += static_cast<uint8_t>(packed[i]);
    require(at <= packed.size());
  }
  pieces[kText] = packed.from(at);
  return pieces;
}

[[gnu::always_inline]] inline void join_pieces(const Pieces& pieces, ByteBuffer& packed) {
  size_t size = kShortPieces.size();
  for (const Padded piece : pieces) size += piece.size();
  char* out = packed.extend(size);
  for (const Piece piece : kShortPieces) *out++ = static_cast<char>(pieces[piece].size());
  for (const Piece piece : kShortPieces) out = append(out, pieces[piece]);
  append(out, pieces[kText]);
}

}  // namespace prefixsort::tails
