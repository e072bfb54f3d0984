#include "http/pattern.h"

#define PCRE2_CODE_UNIT_WIDTH 8
#include <pcre2.h>

#include "base/usage.h"

namespace prefixsort {
namespace {

constexpr uint64_t kMostMatchMs = 250;
constexpr uint32_t kMostHeapKib = 2 << 10;
// A step takes no longer than a pass over the text.
constexpr uint64_t kStepsPerLook = 256;

template <typename Object>
auto own(Object* object, void (*release)(Object*)) {
  if (object == nullptr) throw std::bad_alloc();
  return std::unique_ptr<Object, void (*)(Object*)>(object, release);
}

PCRE2_SPTR start_of(std::string_view text) {
  return reinterpret_cast<PCRE2_SPTR>(text.empty() ? "" : text.begin());
}

int take_step(pcre2_callout_block* /*place*/, void* time) {
  return static_cast<MatchTime*>(time)->is_up() ? PCRE2_ERROR_CALLOUT : 0;
}

}  // namespace

bool MatchTime::is_up() {
  if (++steps_ % kStepsPerLook != 0) return false;
  const uint64_t now_ms = thread_cpu_ms();
  if (!since_ms_) since_ms_ = now_ms;
  return now_ms - *since_ms_ > kMostMatchMs;
}

std::optional<Pattern> Pattern::compile(std::string_view expression, Extent extent) {
  const uint32_t options = PCRE2_AUTO_CALLOUT | PCRE2_NEVER_UTF | PCRE2_DOTALL | PCRE2_ANCHORED |
                           (extent == Extent::kWhole ? PCRE2_ENDANCHORED : 0);
  int error = 0;
  PCRE2_SIZE offset = 0;
  pcre2_code* code =
      pcre2_compile(start_of(expression), expression.size(), options, &error, &offset, nullptr);
  if (code == nullptr) return std::nullopt;
  Pattern pattern;
  pattern.code_ = own(code, pcre2_code_free);
  return pattern;
}

std::optional<bool> Pattern::matches(std::string_view text, MatchTime& time) const {
  const auto data = own(pcre2_match_data_create(1, nullptr), pcre2_match_data_free);
  const auto context = own(pcre2_match_context_create(nullptr), pcre2_match_context_free);
  pcre2_set_heap_limit(context.get(), kMostHeapKib);
  pcre2_set_callout(context.get(), take_step, &time);
  const int result = pcre2_match(static_cast<const pcre2_code*>(code_.get()), start_of(text), text.size(), 0,
                                 0, data.get(), context.get());
  if (result < 0 && result != PCRE2_ERROR_NOMATCH) return std::nullopt;
  return result >= 0;
}

}  // namespace prefixsort
