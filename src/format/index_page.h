#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace prefixsort {

// What an index says of a block, or its top level of a page and all of that page's blocks.
// A *position* counts bytes of text from the start of the file: each key with an LF, repeats included.
struct IndexEntry {
  std::string separator;  // a start of the first key that is above all earlier keys
  uint64_t offset = 0;
  uint64_t bytes = 0;
  uint64_t ordinal = 0;
  uint64_t keys = 0;
  uint64_t position = 0;
  uint64_t text_bytes = 0;
  size_t next = 0;  // where the entry after it starts in the page

  // What the first entry of this entry's page is coded against.
  IndexEntry start() const { return {.separator = separator, .ordinal = ordinal, .position = position}; }
};

// The two halves of a coded entry. Separators may be as long as keys, so a writer codes each as it comes.
void append_separator(std::string_view before, std::string_view separator, std::string& page);
void append_measures(uint64_t end_of_last, const IndexEntry& entry, std::string& page);
// Moves to the next of some coded entries, if there is one, but only measures its separator.
bool skim_entry(std::string_view coded, IndexEntry& entry, size_t& separator_bytes);

// Front-coded index entries: a page, or the top level. They stay coded in memory, beside a whole copy of
// one in about 30, at which a search starts. Immutable. Damage throws kCorrupt.
class IndexPage {
 public:
  IndexPage(std::string coded, IndexEntry start);

  // Moves one of its entries to the next, if there is one.
  bool advance(IndexEntry& entry) const;
  // These find the last entry that does not start above the goal, or else the first. It must have one.
  void find(std::string_view key, IndexEntry& entry) const;
  void find_ordinal(uint64_t goal, IndexEntry& entry) const;
  // The same from an entry on, within so many. False unless it has met a later one that starts above the key.
  bool walk_to(std::string_view key, IndexEntry& entry, size_t most_steps) const;

  bool ends_at(uint64_t ordinal, uint64_t position) const {
    return end_ordinal_ == ordinal && end_position_ == position;
  }
  std::string_view coded() const { return coded_; }
  size_t memory_bytes() const { return memory_bytes_; }

 private:
  std::string coded_;
  std::vector<IndexEntry> restarts_;
  uint64_t end_ordinal_ = 0;
  uint64_t end_position_ = 0;
  size_t memory_bytes_;
};

}  // namespace prefixsort
