#include "format/block_iterator.h"

#include "format/codec.h"
#include "format/fixed_record.h"
#include "format/key_model_codes.h"
#include "strings/lcp.h"

namespace prefixsort {
namespace {

void require(bool holds) {
  if (!holds) fail(Fault::kCorrupt, "a block of keys does not parse");
}

}  // namespace

void BlockIterator::load(std::string_view stored_blocks, std::string_view base) {
  unload();
  ByteReader frame(stored_blocks);
  take_record<uint32_t>(frame);
  ByteReader body(frame.sized());
  const uint64_t entries = body.varint();
  const auto& words = model_->codes().words;
  unpack(body.rest(), kMostBlockBytes, text_, words ? &*words : nullptr);
  require(entries > 0 && entries <= text_.size());
  std::vector<Item> items(entries);
  size_t start = 0;
  for (Item& item : items) {
    const size_t end = text_.find('\n', start);
    require(end != std::string::npos);
    item.start = start;
    item.suffix_bytes = end - start;
    start = end + 1;
  }
  ByteReader numbers(std::string_view(text_).substr(start));
  size_t longest = 0;
  for (size_t last_bytes = base.size(); Item & item : items) {
    const uint64_t tagged = numbers.varint();
    require(tagged / 2 <= last_bytes);
    item.lcp = tagged / 2;
    item.count = tagged % 2 == 0 ? 1 : numbers.varint();
    longest = std::max(longest, last_bytes = item.lcp + item.suffix_bytes);
  }
  require(longest <= kMaxKeyBytes);
  base_ = base.substr(0, items[0].lcp);
  const std::string last_key(entry_.key);
  key_.resize(longest + kPaddingBytes);
  items_ = std::move(items);
  move_to(0);
  entry_.lcp = common_prefix(last_key, entry_.key);
}

void BlockIterator::step_to(size_t number) {
  const Item& item = items_[number_ = number];
  text_.copy(key_.data() + item.lcp, item.suffix_bytes, item.start);
  entry_ = {{key_.data(), item.lcp + item.suffix_bytes}, number == 0 ? 0 : item.lcp, item.count};
}

bool BlockIterator::next() {
  if (number_ + 1 >= entries()) return false;
  step_to(number_ + 1);
  return true;
}

bool BlockIterator::seek(std::string_view key) {
  for (move_to(0); entry_.key < key;)
    if (!next()) return false;
  return true;
}

void BlockIterator::move_to(size_t number) {
  invariant(number < entries(), "the block has that entry");
  base_.copy(key_.data(), base_.size());
  for (size_t at = 0; at <= number; ++at) step_to(at);
}

uint64_t BlockIterator::keys_before(size_t number) const {
  uint64_t keys = 0;
  for (size_t at = 0; at < number; ++at) keys += items_[at].count;
  return keys;
}

}  // namespace prefixsort
