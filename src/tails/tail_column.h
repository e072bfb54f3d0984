// The packed tails of one block. What a tail shares with those before it is left out, without decoding.

#pragma once

#include <array>
#include <vector>

#include "tails/code.h"
#include "tails/tail_code.h"

namespace prefixsort {

// The code must outlive a writer or reader. Each is made to be used for many blocks.
class TailColumnWriter {
 public:
  explicit TailColumnWriter(const TailCode& code) : model_(&code.model()) {}
  // For training.
  TailColumnWriter(const tails::TailModel& model, tails::SymbolCounts& tally)
      : model_(&model), tally_(&tally) {}

  // Takes what `TailCode::pack` or `TailColumnReader::get` made with the same code. Throws kCorrupt.
  void add(Padded packed);
  size_t count() const { return rows_.size(); }
  // About what `finish` would append.
  size_t size() const { return bytes_.size() + rows_.size(); }
  // Appends the column, and starts a new one. The caller stores its size and count.
  void finish(std::string& out);

 private:
  struct Row {
    std::array<uint32_t, tails::kPieces> sizes;
    std::array<uint32_t, tails::kSharedPieces> starts;  // in `bytes_`
    std::array<uint16_t, tails::kSharedPieces> links;   // rows back, or bytes kept
    uint8_t states;
  };

  template <tails::Piece kPiece>
  unsigned add_whole(Padded piece, Row& row);
  unsigned add_text(Padded piece, Row& row);

  const tails::TailModel* model_;
  tails::SymbolCounts* tally_ = nullptr;
  std::vector<Row> rows_;
  ByteBuffer bytes_;
  ByteBuffer last_text_;
  std::array<std::array<uint16_t, 256>, tails::kSharedPieces> row_by_hash_{};
};

class TailColumnReader {
 public:
  explicit TailColumnReader(const TailCode& code) : model_(&code.model()) {}

  // Finds all tails, and decodes none. `column` must stay while they are read. It takes 64 bytes of memory
  // a tail, so the caller bounds `count`. Throws kCorrupt.
  void open(Padded column, size_t count);
  // Appends a packed tail. Any order will do.
  void get(size_t index, ByteBuffer& out) const;
  // As `get` and then `TailCode::unpack`, but quicker.
  void unpack(size_t index, Padded head, ByteBuffer& out) const;

 private:
  const tails::TailModel* model_;
  std::vector<tails::Pieces> rows_;
  ByteBuffer texts_;
  tails::Code states_;
};

}  // namespace prefixsort
