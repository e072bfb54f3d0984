#pragma once

#include <cstdint>
#include <cstring>

namespace prefixsort::text {

// Tests many bytes at once, and answers with a bit of `Mask` for each.
template <typename Mask>
class Window {
 public:
  [[gnu::always_inline]] explicit Window(const void* elements) {
    std::memcpy(&elements_, elements, sizeof elements_);
  }

  // With capitals as small letters, and some other bytes changed too.
  [[gnu::always_inline]] Window lowered() const {
    const Elements lower = elements_ | 0x20;
    return Window(&lower);
  }
  [[gnu::always_inline]] Mask equal(uint8_t value) const { return mask_of(elements_ == value); }
  [[gnu::always_inline]] Mask equal(const Window& other) const {
    return mask_of(elements_ == other.elements_);
  }
  [[gnu::always_inline]] Mask within(uint8_t first, uint8_t last) const {
    return mask_of(elements_ - first <= static_cast<uint8_t>(last - first));
  }

 private:
  using Elements __attribute__((ext_vector_type(8 * sizeof(Mask)))) = uint8_t;
  using Bits __attribute__((ext_vector_type(8 * sizeof(Mask)))) = bool;

  [[gnu::always_inline]] static Mask mask_of(const auto& answers) {
    return __builtin_bit_cast(Mask, __builtin_convertvector(answers, Bits));
  }

  Elements elements_;
};

}  // namespace prefixsort::text
