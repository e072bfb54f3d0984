#pragma once

#include <deque>

#include "client/reading/open_table.h"
#include "format/key_block.h"
#include "strings/loser_tree.h"

namespace prefixsort {

// Reads a range without its segment, by merging pages of its recovery files and of the other origins' runs.
// Only the wanted keys travel, once, straight to the reader. All that it holds is first taken from the
// client's budget, and it throws if that runs out. It is of no use after it has thrown.
class SpreadCursor {
 public:
  struct Options {
    size_t range = 0;
    KeyBounds bounds;
    std::function<void()> check;  // called while waiting, and may throw to stop
  };
  SpreadCursor(OpenTable& table, Options options);
  SpreadCursor(const SpreadCursor&) = delete;
  SpreadCursor& operator=(const SpreadCursor&) = delete;

  bool next();
  const Entry& entry() const { return entry_; }
  // Whether the bounds end before the range does.
  bool ends_at_bound() const { return ends_at_bound_; }

 private:
  // The keys of one file, fetched a page ahead.
  class Pages {
   public:
    Pages(SpreadCursor& merge, Network& network, NodeId node, const pb::FileName& name);
    // Waits for the page that has been asked for.
    void await();
    bool next() { return block_.next() || turn_page(); }
    const Entry& entry() const { return block_.entry(); }

   private:
    void request(const std::string& from, size_t page_bytes);
    bool turn_page();

    SpreadCursor& merge_;
    NodeId node_;
    pb::FileName name_;
    size_t page_bytes_ = 0;
    size_t max_key_bytes_;
    Calls calls_;
    std::optional<pb::KeyPage> arrived_;
    BlockDecoder block_;
  };

  // What each file may hold, at first.
  struct Sizes {
    size_t first_page_bytes = 0;
    size_t max_page_bytes = 0;
    size_t max_key_bytes = 0;
  };

  void open_files(OpenTable& table, const pb::SpreadView& view);

  Options options_;
  uint64_t digest_;  // of the range
  MergeShare memory_;
  Sizes sizes_;
  bool ends_at_bound_ = false;
  bool unique_ = false;
  size_t recovery_files_ = 0;  // they come first among the files
  std::deque<Pages> files_;
  LoserTree<Pages> tree_{{}};
  Entry entry_;
};

}  // namespace prefixsort
