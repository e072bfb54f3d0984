#include "mirror/segment_pager.h"

#include <algorithm>

namespace prefixsort {
namespace {

// Each page costs the target a search of its runs.
constexpr uint64_t kPageStoredBytes = 56 << 10;
constexpr size_t kPageTextBytes = 160 << 10;

}  // namespace

SegmentPager::SegmentPager(File segment, std::vector<bool> known, const TextModel* model)
    : segment_(std::move(segment)),
      known_(std::move(known)),
      any_known_(std::ranges::count(known_, true) > 0),
      model_(model) {}

CopyPage SegmentPager::page_at(uint64_t offset) {
  while (next_block_ < segment_.blocks() && segment_.extent(next_block_).begin < offset) take_block(nullptr);
  if (next_block_ == segment_.blocks()) return {UINT64_MAX};
  if (const uint64_t begin = segment_.extent(next_block_).begin; begin > offset) return {begin};

  KeyPageWriter page;
  uint64_t end = offset;
  while (next_block_ < segment_.blocks() && end - offset < kPageStoredBytes &&
         page.text_bytes() < kPageTextBytes && !page.is_too_long()) {
    const Extent extent = segment_.extent(next_block_);
    if (extent.begin != end) break;
    take_block(&page);
    end = extent.end;
  }
  return {end, page.is_too_long() ? "" : page.finish(model_)};
}

void SegmentPager::take_block(KeyPageWriter* page) {
  const uint64_t block = next_block_++;
  if (page == nullptr && !any_known_) return;  // otherwise the order must keep step
  const std::string_view stored = segment_.view_block(block, buffer_);
  keys_.load(stored);
  do {
    const bool is_known = any_known_ && std::ranges::any_of(order_.next(), [&](uint32_t position) {
                            return position < known_.size() && known_[position];
                          });
    if (page != nullptr) page->add(keys_.entry(), is_known);
  } while (keys_.next());
  if (page != nullptr) page->end_block(stored);
}

}  // namespace prefixsort
