// Hot loops are compiled once for each level of x86-64, and chosen as they are called. (The attribute
// target_clones would do this, but with it clang 19 fails to emit constructors.)

#pragma once

#include <utility>

namespace prefixsort {

// The last is AVX-512 with quick gather instructions. Those are slower than plain loads on AMD's cores, and
// on Intel's before Sapphire Rapids, whose microcode slows them against the Downfall attack.
enum class CpuLevel { kBase, kAvx2, kAvx512, kQuickGathers };

inline CpuLevel best_cpu_level() {
#ifdef __x86_64__
  __builtin_cpu_init();
  if (__builtin_cpu_supports("x86-64-v4")) {
    const bool is_recent_intel = __builtin_cpu_is("intel") && __builtin_cpu_supports("avx512fp16");
    return is_recent_intel ? CpuLevel::kQuickGathers : CpuLevel::kAvx512;
  }
  if (__builtin_cpu_supports("x86-64-v3")) return CpuLevel::kAvx2;
#endif
  return CpuLevel::kBase;
}

// All levels give the same bytes. Tests lower it to see that.
inline CpuLevel cpu_level = best_cpu_level();

#ifdef __x86_64__
template <auto kLoop, typename... Arguments>
[[gnu::target("arch=x86-64-v4"), clang::min_vector_width(512)]] auto run_with_avx512(
    Arguments&&... arguments) {
  return kLoop(std::forward<Arguments>(arguments)...);
}

template <auto kLoop, typename... Arguments>
[[gnu::target("arch=x86-64-v3")]] auto run_with_avx2(Arguments&&... arguments) {
  return kLoop(std::forward<Arguments>(arguments)...);
}
#endif

// `kLoop` must be always_inline, and what it calls gains only if that is inlined too.
template <auto kLoop, typename... Arguments>
auto run_fastest(Arguments&&... arguments) {
#ifdef __x86_64__
  if (cpu_level >= CpuLevel::kAvx512) return run_with_avx512<kLoop>(std::forward<Arguments>(arguments)...);
  if (cpu_level == CpuLevel::kAvx2) return run_with_avx2<kLoop>(std::forward<Arguments>(arguments)...);
#endif
  return kLoop(std::forward<Arguments>(arguments)...);
}

// Keeps the compiler from putting off the work on `value` behind a branch, which it would mispredict.
template <typename Value>
[[gnu::always_inline]] inline Value computed(Value value) {
  asm volatile("" : "+r"(value));
  return value;
}

}  // namespace prefixsort
