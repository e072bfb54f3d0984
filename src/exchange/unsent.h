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
};

// The texts lie apart from the numbers, so that a round passes over most keys without touching them.
struct UnsentKeys {
  explicit UnsentKeys(Scratch& scratch) : numbers(scratch), texts(scratch) {}

  // The text must be the last that was added to `texts`.
  [[gnu::always_inline]] void add_numbers(const Unsent& key) {
    numbers.add_numbers(key.count, key.sent, key.proven, key.start, key.text.size());
  }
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

// How far a head has grown since its key was put on the spill buffer.
struct Grown {
  uint64_t index = UINT64_MAX;
  uint64_t sent = 0;
  uint64_t proven = 0;

  void write(SpillBuffer& buffer) const { buffer.add_numbers(index, sent, proven); }
};

// The keys as they stand now. Few heads grow in a round, so a round rewrites only the list of those.
class UnsentReader {
 public:
  UnsentReader(const UnsentKeys& unsent, const SpillBuffer& grown)
      : numbers_(unsent.numbers), texts_(unsent.texts), grown_(grown) {
    read_grown();
  }

  bool more() { return numbers_.more(); }
  uint64_t index() const { return index_; }  // of the next key

  [[gnu::always_inline]] Unsent next() {
    Unsent key = read();
    if (index_++ != next_grown_.index) return key;
    key.sent = next_grown_.sent;
    key.proven = next_grown_.proven;
    read_grown();
    return key;
  }

  // Passes over keys, and copies what is known of their growth.
  void skip(uint64_t keys, SpillBuffer& grown) {
    for (; keys > 0 && more(); --keys, ++index_) read();
    keep_grown(index_, grown);
  }
  void keep_grown(uint64_t end_index, SpillBuffer& grown) {
    for (; next_grown_.index < end_index; read_grown()) next_grown_.write(grown);
  }

 private:
  [[gnu::always_inline]] Unsent read() {
    ByteReader fields = numbers_.fields();  // a copy that can live in registers
    Unsent key{fields.varint(), fields.varint(), fields.varint(), fields.varint()};
    const uint64_t bytes = fields.varint();
    numbers_.fields() = fields;
    if (bytes > 0 && texts_.more()) key.text = texts_.fields().bytes(bytes);
    return key;
  }

  void read_grown() {
    ByteReader& fields = grown_.fields();
    next_grown_ = grown_.more() ? Grown{fields.varint(), fields.varint(), fields.varint()} : Grown{};
  }

  SpillBuffer::Reader numbers_;
  SpillBuffer::Reader texts_;
  SpillBuffer::Reader grown_;
  uint64_t index_ = 0;
  Grown next_grown_;
};

}  // namespace prefixsort
