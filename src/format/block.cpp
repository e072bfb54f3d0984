#include "format/block.h"

#include "format/codec.h"
#include "format/fixed_record.h"

namespace prefixsort {

size_t size_of_block(std::string_view stored_blocks) {
  ByteReader fields(stored_blocks);
  take_record<uint32_t>(fields);
  fields.sized();
  return stored_blocks.size() - fields.rest().size();
}

size_t verify_block(std::string_view stored_blocks, uint64_t seed) {
  ByteReader fields(stored_blocks);
  const auto sum = take_record<uint32_t>(fields);
  if (static_cast<uint32_t>(checksum(fields.sized(), seed)) != sum)
    fail(Fault::kCorrupt, "a block of keys fails its checksum");
  return stored_blocks.size() - fields.rest().size();
}

std::string_view tails_of_block(std::string_view stored_block) {
  ByteReader fields(stored_block);
  take_record<uint32_t>(fields);
  return ByteReader(fields.sized()).sized();
}

std::string block_without_tails(std::string_view stored_block) {
  const std::string_view columns(tails_of_block(stored_block).end(), stored_block.end());
  std::string block(sizeof(uint32_t), '\0');
  append_varint(block, 1 + columns.size());
  return std::move(block.append(1, '\0').append(columns));
}

uint64_t text_bytes_of_block(std::string_view stored_block) {
  ByteReader fields(stored_block);
  take_record<uint32_t>(fields);
  ByteReader body(fields.sized());
  if (const uint64_t bytes = body.varint(); bytes > 0) return bytes;
  body.sized();
  return unpacked_bytes_of(body.rest());
}

}  // namespace prefixsort
