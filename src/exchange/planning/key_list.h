#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "exchange/key_buffer.h"

namespace prefixsort {

// Ascending keys with counts: samples and splitters. It stays front-coded in memory, so a thousand keys
// that share 4 KB take 4 KB.
class KeyList {
 public:
  KeyList() = default;
  explicit KeyList(std::string_view stored);
  std::string stored() const;

  // `key` must not be below the last one. An equal key adds its count.
  void add(std::string_view key, uint64_t count);
  size_t size() const { return items_.size(); }
  size_t bytes() const;  // no less than `stored().size()`
  uint64_t total_count() const;
  size_t longest_key_bytes() const { return last_.longest_bytes(); }
  std::string key(size_t index) const;
  // How many keys pass a test that holds for a first stretch of them.
  size_t count_while(const std::function<bool(std::string_view)>& test) const;
  // For splitters: the first and the last range that the keys from `from` up to `to` fall in.
  std::pair<uint32_t, uint32_t> ranges_within(std::string_view from,
                                              const std::optional<std::string>& to) const;
  size_t lcp(size_t index) const { return items_[index].lcp; }

  class Cursor {
   public:
    explicit Cursor(const KeyList& list) : list_(&list) {}
    Cursor(const KeyList& list, size_t first);  // whose LCP is with the key before it
    bool next();
    const Entry& entry() const { return entry_; }

   private:
    const KeyList* list_;
    size_t next_ = 0;
    KeyBuffer key_;
    Entry entry_;
  };

 private:
  struct Item {
    uint64_t count;
    uint32_t lcp;
    uint32_t suffix_end;
    uint32_t donor;  // the nearest earlier item with a smaller LCP: it holds the bytes before our suffix
  };
  void append(size_t lcp, std::string_view suffix, uint64_t count);
  std::string_view suffix(size_t index) const;
  void spell(size_t index, std::string& key) const;

  std::vector<Item> items_;
  std::string suffixes_;
  KeyBuffer last_;
};

}  // namespace prefixsort
