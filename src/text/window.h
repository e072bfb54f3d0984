#pragma once

#include <cstdint>
#include <cstring>

namespace prefixsort::text {

// Tests many elements at once, and answers with a bit of `Mask` for each.
template <typename Mask, typename Element = uint8_t>
class Window {
 public:
  [[gnu::always_inline]] explicit Window(const void* elements) {
    std::memcpy(&elements_, elements, sizeof elements_);
  }

  [[gnu::always_inline]] Mask equal(Element value) const { return mask_of(elements_ == value); }
  [[gnu::always_inline]] Mask equal(const Window& other) const {
    return mask_of(elements_ == other.elements_);
  }
  [[gnu::always_inline]] Mask within(Element first, Element last) const {
    return mask_of(elements_ - first <= static_cast<Element>(last - first));
  }

 private:
  using Elements __attribute__((ext_vector_type(8 * sizeof(Mask)))) = Element;
  using Bits __attribute__((ext_vector_type(8 * sizeof(Mask)))) = bool;

  [[gnu::always_inline]] static Mask mask_of(const auto& answers) {
    return __builtin_bit_cast(Mask, __builtin_convertvector(answers, Bits));
  }

  Elements elements_;
};

}  // namespace prefixsort::text
