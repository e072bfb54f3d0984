// A *block* is some sorted entries, packed. BlockBuilder writes it and BlockIterator reads it. This is what
// can be done with it without its model.

#pragma once

#include <string>
#include <string_view>

#include "strings/entry.h"

namespace prefixsort {

// About how many KB of text a block holds, without what LCPs cover. Readers need not know it.
enum class BlockScale : uint8_t {
  kSmall = 4,   // for tables: a few KB, in which a key is found in some microseconds
  kLarge = 32,  // for runs and recovery files, which are read in order
};

// No block unpacks to more text. Packed tails may outgrow theirs, so a stored block has a record's limit.
constexpr size_t kMostBlockBytes = kMaxKeyBytes + (512 << 10);

// The size of the first of some stored blocks that lie end to end. Throws kCorrupt if it is cut short.
size_t size_of_block(std::string_view stored_blocks);
// The same, but it also verifies the checksum. `seed` is the one that the block was finished with.
size_t verify_block(std::string_view stored_blocks, uint64_t seed = 0);

// Of a block whose model packs tails: their column, and the block without it and with no valid checksum.
std::string_view tails_of_block(std::string_view stored_block);
std::string block_without_tails(std::string_view stored_block);

// How much text a block unpacks to, without what LCPs cover. Its model must pack no tails.
uint64_t text_bytes_of_block(std::string_view stored_block);

// A block, and what a file's index says of it.
struct PackedBlock {
  std::string stored;
  std::string separator;
  uint64_t keys = 0;
  uint64_t text_bytes = 0;
  size_t longest_key_bytes = 0;
};

}  // namespace prefixsort
