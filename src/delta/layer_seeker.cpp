#include "delta/layer_seeker.h"

namespace prefixsort {

LayerSeeker::LayerSeeker(const KeyFile& file)
    : file_(file),
      stored_(file.index()),
      blocks_{Block{BlockIterator(file.key_model())}, Block{BlockIterator(file.key_model())}} {}

LayerSeeker::Block& LayerSeeker::block_with(uint64_t ordinal) {
  const auto has_it = [&](const Block& block) {
    return block.all.begin <= ordinal && ordinal < block.all.end;
  };
  if (!has_it(blocks_[latest_])) latest_ = 1 - latest_;
  Block& block = blocks_[latest_];
  if (has_it(block)) return block;
  if (!stored_.seek_ordinal(ordinal)) fail(Fault::kCorrupt, "a delta does not fit its parent");
  const IndexEntry& entry = stored_.entry();
  block.all = {};
  block.keys.load(stored_.read(), entry.separator);
  if (block.keys.keys_before(block.keys.entries()) != entry.keys || ordinal - entry.ordinal >= entry.keys)
    fail(Fault::kCorrupt, "a block does not fit its index");
  block.all = {entry.ordinal, entry.ordinal + entry.keys};
  block.position = entry.position;
  block.ordinal = entry.ordinal;
  return block;
}

Ordinals LayerSeeker::ordinals_of(std::string_view key) {
  if (!stored_.seek_key(key)) return {};
  Block& block = block_with(stored_.entry().ordinal);
  const bool is_within = block.keys.seek(key);
  block.ordinal = block.all.begin + block.keys.keys_before(block.keys.number());
  if (!is_within) return {block.all.end, block.all.end};
  return {block.ordinal, block.ordinal + (block.keys.entry().key == key ? block.keys.entry().count : 0)};
}

std::string_view LayerSeeker::key_at(uint64_t ordinal) {
  Block& block = block_with(ordinal);
  size_t number = block.keys.number();
  const auto count_of = [&](size_t entry) { return block.keys.stored_entry(entry).count; };
  while (block.ordinal > ordinal) block.ordinal -= count_of(--number);
  while (block.ordinal + count_of(number) <= ordinal) block.ordinal += count_of(number++);
  if (number == block.keys.number() + 1) block.keys.next();
  if (number != block.keys.number()) block.keys.move_to(number);
  return block.keys.entry().key;
}

uint64_t LayerSeeker::position_of(uint64_t ordinal) {
  if (ordinal == file_.keys()) return stored_.index().head().text_bytes;
  Block& block = block_with(ordinal);
  uint64_t position = block.position;
  for (uint64_t at = block.all.begin, keys = 0; at < ordinal; at += keys) {
    const size_t line_bytes = key_at(at).size() + 1;
    keys = std::min(block.keys.entry().count, ordinal - at);
    position += keys * line_bytes;
  }
  return position;
}

}  // namespace prefixsort
