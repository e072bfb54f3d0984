#pragma once

#include <deque>

#include "client/open_table.h"
#include "format/key_block.h"
#include "strings/loser_tree.h"

namespace prefixsort {

// Reads a range without its segment, by merging pages of its spares and of the other origins' runs. Only
// the wanted keys travel, once, straight to the reader. It is of no use after it has thrown.
class SpreadCursor {
 public:
  struct Options {
    size_t range = 0;
    KeyBounds bounds;
    size_t round_bytes = 0;       // the most for one page from every file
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
    Pages(ClusterClient& client, NodeId node, const pb::FileName& name, const Options& options, size_t files);
    bool next() { return block_.next() || turn_page(); }
    const Entry& entry() const { return block_.entry(); }

   private:
    void request(const std::string& from, size_t page_bytes);
    bool turn_page();

    NodeId node_;
    pb::FileName name_;
    const KeyBounds& bounds_;
    size_t max_page_bytes_;
    size_t page_bytes_ = 0;
    Calls calls_;
    BlockDecoder block_;
  };

  Options options_;
  bool ends_at_bound_ = false;
  bool unique_ = false;
  size_t spares_ = 0;  // they come first among the files
  std::deque<Pages> files_;
  LoserTree<Pages> tree_{{}};
  Entry entry_;
};

}  // namespace prefixsort
