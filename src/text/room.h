#pragma once

#include <memory>

namespace prefixsort::text {

// Space for the worst case. It is not initialised, so only the part that is used takes memory.
template <typename Element>
class Room {
 public:
  // Forgets the content.
  Element* make(size_t count) {
    if (count > count_) {
      count_ = count + count / 4;
      elements_ = std::make_unique_for_overwrite<Element[]>(count_ + 1 + (kLineBytes / sizeof(Element)));
      start_ = __builtin_align_up(elements_.get(), kLineBytes);
    }
    return get();
  }
  Element* get() const { return start_; }

 private:
  static constexpr size_t kLineBytes = 64;  // a vector that crosses a cache line takes two accesses

  std::unique_ptr<Element[]> elements_;
  Element* start_ = nullptr;
  size_t count_ = 0;
};

}  // namespace prefixsort::text
