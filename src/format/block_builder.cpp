// A stored block. Numbers are varints, and `sized` is a length and that many bytes.
//
//   block    low half of the body's checksum:4 | sized body
//   body     entries | text and numbers, packed (codec.cpp)
//   text     for each entry, what follows its LCP, and an LF
//   numbers  for each entry, 2 x LCP + (count is not 1), and then the count if it is not 1

#include "format/block_builder.h"

#include <utility>

#include "format/fixed_record.h"
#include "format/key_model_codes.h"

namespace prefixsort {

BlockBuilder::BlockBuilder(std::shared_ptr<const KeyModel> model, BlockScale size, Codec general)
    : model_(std::move(model)),
      most_bytes_(static_cast<size_t>(size) * (model_->empty() ? 16 << 10 : 4 << 10)),
      general_(general) {}

void BlockBuilder::add(const Entry& entry) {
  invariant(!ends_before(entry), "a full block takes no more entries");
  least_lcp_ = std::min(least_lcp_, entry.lcp);
  const std::string_view suffix = entry.key.substr(entry.lcp);
  copy_text(suffix, text_.extend(suffix.size()));
  text_.add_byte('\n');
  numbers_.add_varint((2 * entry.lcp) + (entry.count == 1 ? 0 : 1));
  if (entry.count != 1) numbers_.add_varint(entry.count);
  ++entries_;
}

void BlockBuilder::finish(std::string& out, uint64_t seed) {
  invariant(!empty(), "a block has an entry");
  if (std::cmp_not_equal(std::ranges::count(text_.view(), '\n'), entries_))
    fail(Fault::kCorrupt, "a key holds a line end");
  body_.clear();
  append_varint(body_, entries_);
  copy_text(numbers_.view(), text_.extend(numbers_.size()));
  const auto& words = model_->codes().words;
  pack(text_.view(), words ? Codec::kSmall : general_, body_, words ? &*words : nullptr);
  out += bytes_of(static_cast<uint32_t>(checksum(body_, seed)));
  append_varint(out, body_.size());
  out += body_;
  text_.clear();
  numbers_.clear();
  entries_ = 0;
  least_lcp_ = UINT32_MAX;
}

}  // namespace prefixsort
