// Highway compiles this file once for each kind of vector instructions. Only its headers are used, because
// Debian ships no static library; hence the choice by hand at the end.

#include "strings/sort_words.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/error.h"

#define VQSORT_ONLY_STATIC 1
#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SSE4 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "strings/sort_words.cpp"
#include <hwy/foreach_target.h>  // NOLINT(misc-header-include-cycle)

#include <hwy/contrib/sort/traits128-inl.h>
#include <hwy/contrib/sort/vqsort-inl.h>
#include <hwy/highway.h>

#if HWY_TARGET == HWY_AVX3 || HWY_TARGET == HWY_AVX2
HWY_BEFORE_NAMESPACE();
namespace prefixsort::HWY_NAMESPACE {

namespace vectors = hwy::HWY_NAMESPACE;

// A key's place is the number of smaller words, counted without a branch.
template <size_t kSize>
void sort_by_counting(std::span<KeyRef> keys) {
  const vectors::CappedTag<uint64_t, kSize> tag;
  HWY_ALIGN std::array<uint64_t, kSize> words;
  HWY_ALIGN std::array<uint64_t, kSize> places;
  std::array<KeyRef, kSize> copies;
  std::array<uint8_t, kSize> taken{};
  for (size_t i = 0; i < kSize; ++i) {
    copies[i] = keys[std::min(i, keys.size() - 1)];
    words[i] = copies[i].word;
  }
  for (size_t at = 0; at < keys.size(); at += Lanes(tag)) {
    const auto mine = Load(tag, &words[at]);
    auto smaller = Zero(tag);
    for (size_t i = 0; i < keys.size(); ++i)
      smaller = Sub(smaller, VecFromMask(tag, Lt(Set(tag, words[i]), mine)));
    Store(smaller, tag, &places[at]);
  }
  for (size_t i = 0; i < keys.size(); ++i) keys[places[i] + taken[places[i]]++] = copies[i];
}

// vqsort (Blacher, Giesen, Sanders and Wassenberg), on pairs of a value and a key.
void vqsort(std::span<KeyRef> keys) {
#if HWY_MAJOR > 1 || HWY_MINOR >= 1
  vectors::VQSortStatic(reinterpret_cast<hwy::K64V64*>(keys.data()), keys.size(), hwy::SortAscending());
#else
  // Debian 12's Highway 1.0.3 has no entry point that works without its library.
  const vectors::SortTag<uint64_t> tag;
  const vectors::detail::SharedTraits<vectors::detail::Traits128<vectors::detail::OrderAscendingKV128> >
      traits;
  HWY_ALIGN std::array<uint64_t, hwy::SortConstants::BufNum<uint64_t>(HWY_LANES(uint64_t))> buffer{};
  vectors::detail::Generator random(keys.size());
  auto* const lanes = reinterpret_cast<uint64_t*>(keys.data());
  const size_t count = 2 * keys.size();
  vectors::detail::Recurse(tag, traits, lanes, lanes + count, count, buffer.data(), random,
                           (2 * std::bit_width(count)) + 4);
#endif
}

void sort_words(std::span<KeyRef> keys) {
  // vqsort pads with the largest word, and would mix up its padding with keys that have it.
  if (keys.size() > 32) {
    const auto largest =
        std::ranges::partition(keys, [](const KeyRef& key) { return key.word != UINT64_MAX; });
    keys = keys.first(keys.size() - largest.size());
    if (keys.empty()) return;
  }
  if (keys.size() <= 8) return sort_by_counting<8>(keys);
  if (keys.size() <= 16) return sort_by_counting<16>(keys);
  if (keys.size() <= 32) return sort_by_counting<32>(keys);
  vqsort(keys);
}

}  // namespace prefixsort::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif

#if HWY_ONCE
// Highway's own assertions call this, in builds with sanitizers or without optimisation.
void hwy::Abort(const char* file, int line, const char* /*format*/, ...) {
  prefixsort::abort_on_bug(fmt::format("Highway's claim at {}:{} holds", file, line).c_str(),
                           std::source_location::current());
}

namespace prefixsort {

const std::vector<SortWords>& word_sorters() {
  static const std::vector<SortWords> sorters = [] {
    std::vector<SortWords> found;
#if HWY_ARCH_X86_64
    if (__builtin_cpu_supports("x86-64-v4")) found.push_back(N_AVX3::sort_words);
    if (__builtin_cpu_supports("x86-64-v3")) found.push_back(N_AVX2::sort_words);
#endif
    found.push_back([](std::span<KeyRef> keys) { std::ranges::sort(keys, {}, &KeyRef::word); });
    return found;
  }();
  return sorters;
}

}  // namespace prefixsort
#endif
