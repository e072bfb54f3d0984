#include "delta/read_page.h"

#include "delta/page.h"

namespace prefixsort {
namespace {

// Stored blocks of a segment's lowest layer, and each delta's changes to them.
class StoredPage {
 public:
  // From the block that the cursor is at.
  StoredPage(StoredBlockCursor& blocks, uint64_t model_id, std::string_view model, size_t max_bytes)
      : page_(model_id, model, blocks.entry().separator),
        bounds_{blocks.entry().separator},
        begin_(blocks.entry().ordinal),
        end_(begin_) {
    constexpr size_t kSlackBytes = 32 << 10;
    page_.reserve(max_bytes + kSlackBytes);
    page_.start_layer(begin_);
    const size_t full_bytes = page_.bytes() + max_bytes;
    bool more = true;
    for (; more && page_.bytes() < full_bytes; more = blocks.next()) {
      page_.add_stored(blocks.read());
      end_ += blocks.entry().keys;
    }
    if (more) bounds_.to = blocks.entry().separator;
    page_.end_layer(begin_);
    most_bytes_ = page_.bytes() + (max_bytes / 2) + (3 * kSlackBytes);
  }

  // False where they would swell the page, which bounds the reader's memory.
  bool add_deltas(const Segment& segment) {
    if (segment.parent() == nullptr) return true;
    if (!add_deltas(*segment.parent())) return false;
    KeyFileCursor added(segment.top(), bounds_.from);
    bool more = added.next();
    const uint64_t added_before = more ? added.ordinal() : segment.top().keys();
    uint64_t added_keys = 0;
    page_.start_layer(0);
    for (; more && (!bounds_.to || added.entry().key < *bounds_.to); more = added.next()) {
      if (page_.bytes() + added.entry().key.size() > most_bytes_) return false;
      page_.add(added.entry());
      added_keys += added.entry().count;
    }
    const std::string spans =
        SpanReader(segment.top(), begin_, &segment.edit_index()).take_record(begin_, end_);
    SpanReader removed(spans);
    begin_ += added_before - removed.removed_below(begin_);
    end_ += added_before + added_keys - removed.removed_below(end_);
    page_.end_layer(begin_, spans);
    return page_.bytes() <= most_bytes_;
  }

  bool has(uint64_t ordinal) const { return begin_ <= ordinal && ordinal < end_; }
  std::string finish() { return page_.finish(end_, bounds_.to ? *bounds_.to : std::string_view()); }

 private:
  PageWriter page_;
  Bounds bounds_;
  uint64_t begin_;  // in the last layer added
  uint64_t end_;
  size_t most_bytes_ = 0;
};

std::optional<std::string> read_stored(const Segment& segment, const pb::ReadBlocks& request,
                                       size_t max_bytes) {
  // A look-up's few keys are a small part of their block, and may have to cross a full link.
  if (request.has_to() || !segment.bottom().is_indexed()) return std::nullopt;
  const BlockIndex& index = segment.bottom().index();
  const uint64_t model_id = index.head().model_id;
  const bool lacks_model = model_id != 0 && std::ranges::count(request.models(), model_id) == 0;
  if (lacks_model && !request.takes_model()) return std::nullopt;

  StoredBlockCursor blocks(index);
  std::optional<StoredPage> page;
  const auto fill = [&] {
    const std::string_view model = lacks_model ? segment.bottom().key_model()->stored() : std::string_view();
    return page.emplace(blocks, model_id, model, max_bytes).add_deltas(segment);
  };
  const bool found = request.has_key()             ? blocks.seek_key(request.key())
                     : segment.parent() == nullptr ? blocks.seek_ordinal(request.ordinal())
                                                   : blocks.seek_key(request.hint());
  if (!found || !fill()) return std::nullopt;
  const auto answers = [&] { return request.has_key() || page->has(request.ordinal()); };
  if (answers() || (blocks.seek_key(segment.key_near(request.ordinal())) && fill() && answers()))
    return page->finish();
  return std::nullopt;
}

// From the first key that the request wants, or from the last key if there is none: a reader learns of the
// end from a page that reaches it.
std::string read_merged(const Segment& segment, const pb::ReadBlocks& request, size_t max_bytes) {
  SegmentCursor keys(segment, {request.has_key() ? request.key() : request.hint()});
  const uint64_t place =
      keys.ordinal() + std::max(request.keys_away(), -static_cast<int64_t>(keys.ordinal()));
  const uint64_t ordinal = std::min(request.has_key() ? place : request.ordinal(), segment.keys() - 1);
  if (!(keys.ordinal() == ordinal ? keys.next() : keys.seek_ordinal(ordinal)))
    fail(Fault::kCorrupt, "its copy ends too early");
  const uint64_t begin = keys.ordinal();
  // To pack and unpack a look-up's few lines takes longer than to find them.
  PageWriter page(0, {}, {},
                  request.has_key() && keys.entry().key.size() < max_bytes ? Codec::kNone : Codec::kLight);
  page.start_layer(begin);
  bool more = true;
  for (bool wanted = true; more && wanted && !page.is_full_before(keys.entry(), max_bytes);
       more = keys.next()) {
    page.add(keys.entry());
    wanted = !request.has_to() || keys.entry().key < request.to();
  }
  page.end_layer(begin);
  return page.finish(keys.ordinal(), more ? keys.entry().key.substr(0, keys.entry().lcp + 1) : "");
}

}  // namespace

std::string read_page(const Segment& segment, const pb::ReadBlocks& request, size_t max_bytes) {
  if (segment.keys() == 0) return "";
  std::optional<std::string> page = read_stored(segment, request, max_bytes);
  return page ? *std::move(page) : read_merged(segment, request, max_bytes);
}

}  // namespace prefixsort
