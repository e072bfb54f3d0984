#pragma once

#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "strings/entry.h"

namespace prefixsort {

struct KeyChange {
  std::string_view key;
  int64_t copies = 0;  // added, or if negative removed
};

// Adds up a few sorted cursors, some of keys that are added and some of keys that are removed. It gives each
// of their keys once, also where they cancel out.
class NetChanges {
 public:
  static constexpr int64_t kAdded = 1;
  static constexpr int64_t kRemoved = -1;

  // Makes a cursor. All are added before the first `next`, and none may give a key twice.
  template <typename Cursor, typename... Arguments>
  void add(int64_t sign, Arguments&&... arguments) {
    auto keys = std::make_shared<Cursor>(std::forward<Arguments>(arguments)...);
    sources_.push_back({[keys] { return keys->next() ? &keys->entry() : nullptr; }, sign});
    at_key_ = sources_.size();
  }

  bool next() {
    for (; at_key_ > 0; --at_key_) sources_[at_key_ - 1].entry = sources_[at_key_ - 1].next();
    std::erase_if(sources_, [](const Source& source) { return source.entry == nullptr; });
    for (size_t at = 0; at < sources_.size(); ++at) {
      const Entry& entry = *sources_[at].entry;
      const int order = at == 0 ? -1 : entry.key.compare(change_.key);
      if (order > 0) continue;
      if (order < 0) {
        change_ = {entry.key};
        at_key_ = 0;
      }
      change_.copies += sources_[at].sign * static_cast<int64_t>(entry.count);
      if (at != at_key_) std::swap(sources_[at], sources_[at_key_]);
      ++at_key_;
    }
    return at_key_ > 0;
  }
  const KeyChange& change() const { return change_; }

 private:
  struct Source {
    std::function<const Entry*()> next;
    int64_t sign;
    const Entry* entry = nullptr;
  };

  std::vector<Source> sources_;  // that have not ended; those at the key come first
  size_t at_key_ = 0;
  KeyChange change_;
};

}  // namespace prefixsort
