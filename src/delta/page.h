#pragma once

#include "delta/delta_merge.h"
#include "format/block_builder.h"
#include "format/indexed_cursor.h"

namespace prefixsort {

// A *page* is a holder's reply to a reader: consecutive blocks, and what each delta adds to and removes from
// them. It has the segment's keys at the ordinals [begin, end). The format is drawn in page.cpp.
struct Page {
  // Throws kCorrupt unless it passes its checksum. The bytes must outlive it.
  static Page verified(std::string_view bytes);
  explicit Page(std::string_view bytes);

  uint64_t begin = 0;
  uint64_t end = 0;
  std::string_view end_key;  // above its keys, and not above the next; it means nothing at the segment's end
  uint64_t model_id = 0;
  std::string_view model;  // in stored form, if the reader lacks it
  std::string_view separator;
  std::string_view layers;
};

class PageWriter {
 public:
  // With no arguments, for a page that needs no model.
  explicit PageWriter(uint64_t model_id = 0, std::string_view model = {}, std::string_view separator = {},
                      Codec codec = Codec::kLight);

  size_t bytes() const { return page_.size(); }
  void reserve(size_t bytes) { page_.reserve(page_.size() + bytes); }
  // The lowest layer comes first. It takes either stored blocks or entries, and the others only entries.
  void start_layer(uint64_t first_ordinal);
  void add_stored(std::string_view block) { page_ += block; }
  void add(Entry entry);
  // Whether the layer has so many bytes, in blocks that would take no such entry.
  bool is_full_before(const Entry& next, size_t bytes);
  // `ordinal` is that of the page's first key once this layer applies. For `spans` see removed_spans.h.
  void end_layer(uint64_t ordinal, std::string_view spans = {});
  std::string finish(uint64_t end, std::string_view end_key);

 private:
  size_t layer_bytes() const { return page_.size() - layer_start_; }
  void end_block();

  std::string page_;
  uint64_t model_id_;
  uint64_t begin_ = 0;
  size_t layer_start_ = 0;
  BlockBuilder block_;
  uint64_t block_ordinal_ = 0;
  uint64_t block_keys_ = 0;
};

// A cursor over a page, whose bytes must outlive it.
class PageCursor {
 public:
  PageCursor(const Page& page, std::shared_ptr<const KeyModel> model);

  [[gnu::always_inline]] bool next() {
    if (!deltas_.has_deltas()) return whole_.next();
    ordinal_ += std::exchange(entry_.count, 0);
    return deltas_.next(whole_, entry_);
  }
  const Entry& entry() const { return deltas_.has_deltas() ? entry_ : whole_.entry(); }
  uint64_t ordinal() const { return deltas_.has_deltas() ? ordinal_ : whole_.ordinal(); }

 private:
  // Puts the deltas in place, and returns the lowest layer.
  StretchCursor open(const Page& page, std::shared_ptr<const KeyModel> model);

  uint64_t ordinal_ = 0;
  DeltaMerge<StretchCursor> deltas_;
  StretchCursor whole_;
  Entry entry_{.count = 0};
};

}  // namespace prefixsort
