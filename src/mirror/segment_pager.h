#pragma once

#include <vector>

#include "exchange/recovery/order.h"
#include "mirror/key_page.h"
#include "mirror/pager.h"

namespace prefixsort {

// Repacks a segment's blocks. Its records and index go as stored.
class SegmentPager : public Pager {
 public:
  // `known` says, for each position of the source set, whether the target has that source's keys.
  SegmentPager(File segment, std::vector<bool> known, const TextModel* model);

  CopyPage page_at(uint64_t offset) override;

 private:
  // Moves past the next block, and puts its keys on the page if there is one.
  void take_block(KeyPageWriter* page);

  KeyFile segment_;
  std::vector<bool> known_;
  bool any_known_;
  const TextModel* model_;
  OrderReader order_{segment_};
  BlockDecoder keys_;
  uint64_t next_block_ = 0;
  std::string buffer_;
};

}  // namespace prefixsort
