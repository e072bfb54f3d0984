#pragma once

#include "base/tape.h"

namespace prefixsort {

// What an origin keeps of a key whose head it has sent.
struct Unsent {
  uint64_t count = 0;
  uint64_t sent = 0;
  uint64_t proven = 0;
  std::string_view rest;

  [[gnu::always_inline]] static Unsent read(ByteReader& fields) {
    return {fields.varint(), fields.varint(), fields.varint(), fields.sized()};
  }
  void write(Tape& tape) const { tape.add_text(rest, count, sent, proven); }
  // Only from a tape that has the heads too.
  std::string_view key() const { return {rest.data() - sent, sent + rest.size()}; }
};

// How far a head has grown since its key was put on the tape.
struct Grown {
  uint64_t index = UINT64_MAX;
  uint64_t sent = 0;
  uint64_t proven = 0;

  void write(Tape& tape) const {
    for (const uint64_t number : {index, sent, proven}) tape.add_number(number);
  }
};

// The keys as they stand now. Few heads grow in a round, so a round rewrites only the list of those.
class UnsentReader {
 public:
  // With `with_heads`, each key was put on the tape whole, in place of its rest.
  UnsentReader(const Tape& unsent, const Tape& grown, bool with_heads)
      : keys_(unsent), grown_(grown), with_heads_(with_heads) {
    read_grown();
  }

  bool more() { return keys_.more(); }
  uint64_t index() const { return index_; }  // of the next key

  Unsent next() {
    Unsent key = Unsent::read(keys_.fields());
    if (with_heads_) key.rest.remove_prefix(key.sent);
    if (index_++ != next_grown_.index) return key;
    key = {key.count, next_grown_.sent, next_grown_.proven, key.rest.substr(next_grown_.sent - key.sent)};
    read_grown();
    return key;
  }

  // Passes over keys, and copies what is known of their growth.
  void skip(uint64_t keys, Tape& grown) {
    for (; keys > 0 && keys_.more(); --keys, ++index_) Unsent::read(keys_.fields());
    keep_grown(index_, grown);
  }
  void keep_grown(uint64_t end_index, Tape& grown) {
    for (; next_grown_.index < end_index; read_grown()) next_grown_.write(grown);
  }

 private:
  void read_grown() {
    const auto number = [&] { return grown_.more() ? grown_.fields().varint() : UINT64_MAX; };
    next_grown_ = {number(), number(), number()};
  }

  Tape::Reader keys_;
  Tape::Reader grown_;
  bool with_heads_;
  uint64_t index_ = 0;
  Grown next_grown_;
};

}  // namespace prefixsort
