// A page. `sized` is a varint length and that many bytes.
//
//   page    header | sized model | sized separator | layers, from the bottom up | end key
//   header  checksum of all else:8 | begin:8 | end:8 | model's id:8 | bytes of the end key:8
//   layer   bytes of its blocks:4 | blocks (block_builder.cpp) | ordinal, as a varint | sized spans
//
// The model and the separator are for the lowest layer. The blocks of a delta need neither, and count their
// ordinals from 0.

#include "delta/page.h"

#include "format/fixed_record.h"

namespace prefixsort {
namespace {

struct Header {
  uint64_t checksum;
  uint64_t begin;
  uint64_t end;
  uint64_t model_id;
  uint64_t end_key_bytes;
};

struct Layer {
  explicit Layer(ByteReader& fields)
      : blocks(fields.bytes(take_record<uint32_t>(fields))),
        ordinal(fields.varint()),
        spans(fields.sized()) {}

  std::string_view blocks;
  uint64_t ordinal;
  std::string_view spans;
};

}  // namespace

Page Page::verified(std::string_view bytes) {
  ByteReader fields(bytes);
  const auto sum = take_record<uint64_t>(fields);
  if (sum != checksum(fields.rest())) fail(Fault::kCorrupt, "a page of keys fails its checksum");
  return Page(bytes);
}

Page::Page(std::string_view bytes) {
  ByteReader fields(bytes);
  const auto header = take_record<Header>(fields);
  begin = header.begin;
  end = header.end;
  model_id = header.model_id;
  model = fields.sized();
  separator = fields.sized();
  layers = fields.bytes(fields.rest().size() - header.end_key_bytes);
  end_key = fields.rest();
}

PageWriter::PageWriter(uint64_t model_id, std::string_view model, std::string_view separator, Codec codec)
    : page_(sizeof(Header), '\0'), model_id_(model_id), block_(KeyModel::none(), BlockScale::kSmall, codec) {
  for (const std::string_view text : {model, separator}) {
    append_varint(page_, text.size());
    page_ += text;
  }
}

void PageWriter::start_layer(uint64_t first_ordinal) {
  layer_start_ = page_.append(sizeof(uint32_t), '\0').size();
  block_ordinal_ = first_ordinal;
}

bool PageWriter::is_full_before(const Entry& next, size_t bytes) {
  if (block_.ends_before(next)) end_block();
  return layer_bytes() >= bytes;
}

void PageWriter::add(Entry entry) {
  if (block_.ends_before(entry)) end_block();
  if (block_.empty() && layer_bytes() == 0) entry.lcp = 0;
  block_.add(entry);
  block_keys_ += entry.count;
}

void PageWriter::end_block() {
  block_.finish(page_, block_ordinal_);
  block_ordinal_ += std::exchange(block_keys_, 0);
}

void PageWriter::end_layer(uint64_t ordinal, std::string_view spans) {
  if (!block_.empty()) end_block();
  page_.replace(layer_start_ - sizeof(uint32_t), sizeof(uint32_t),
                bytes_of(static_cast<uint32_t>(layer_bytes())));
  append_varint(page_, begin_ = ordinal);
  append_varint(page_, spans.size());
  page_ += spans;
}

std::string PageWriter::finish(uint64_t end, std::string_view end_key) {
  page_ += end_key;
  page_.replace(0, sizeof(Header), bytes_of(Header{0, begin_, end, model_id_, end_key.size()}));
  page_.replace(0, sizeof(uint64_t), bytes_of(checksum(std::string_view(page_).substr(sizeof(uint64_t)))));
  return std::move(page_);
}

PageCursor::PageCursor(const Page& page, std::shared_ptr<const KeyModel> model)
    : whole_(open(page, std::move(model))) {}

StretchCursor PageCursor::open(const Page& page, std::shared_ptr<const KeyModel> model) {
  if (model->id() != page.model_id) fail(Fault::kCorrupt, "a page of keys needs another model");
  ByteReader fields(page.layers);
  const Layer whole(fields);
  for (ordinal_ = whole.ordinal; !fields.done();) {
    const Layer delta(fields);
    deltas_.push({KeyModel::none(), {}, 0, delta.blocks}, SpanReader(std::string(delta.spans)),
                 std::exchange(ordinal_, delta.ordinal));
  }
  return {std::move(model), page.separator, whole.ordinal, whole.blocks};
}

}  // namespace prefixsort
