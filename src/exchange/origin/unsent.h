#pragma once

#include "base/spill_buffer.h"

namespace prefixsort {

// What an origin keeps of a key whose head it has sent.
struct Unsent {
  uint64_t count = 0;
  uint64_t sent = 0;
  uint64_t proven = 0;
  uint64_t start = 0;
  std::string_view text;  // the key from `start` on

  std::string_view rest() const { return {text.data() + (sent - start), start + text.size() - sent}; }
  [[gnu::always_inline]] void write(SpillBuffer& numbers) const {
    numbers.add_numbers(count, sent, proven, start, text.size());
  }
};

// The texts lie apart from the numbers, so that a round writes only the numbers anew.
struct UnsentKeys {
  explicit UnsentKeys(Scratch& scratch) : numbers(scratch), texts(scratch) {}

  void seal() {
    numbers.seal();
    texts.seal();
  }
  void clear() {
    numbers.clear();
    texts.clear();
  }

  SpillBuffer numbers;
  SpillBuffer texts;
};

class UnsentReader {
 public:
  explicit UnsentReader(const UnsentKeys& unsent) : numbers_(unsent.numbers), texts_(unsent.texts) {}

  bool more() { return numbers_.more(); }
  [[gnu::always_inline]] Unsent next() {
    ByteReader fields = numbers_.fields();  // a copy that can live in registers
    Unsent key{fields.varint(), fields.varint(), fields.varint(), fields.varint()};
    const uint64_t bytes = fields.varint();
    numbers_.fields() = fields;
    if (bytes > 0 && texts_.more()) key.text = texts_.fields().bytes(bytes);
    return key;
  }

 private:
  SpillBuffer::Reader numbers_;
  SpillBuffer::Reader texts_;
};

}  // namespace prefixsort
