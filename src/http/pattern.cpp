#include "http/pattern.h"

#define PCRE2_CODE_UNIT_WIDTH 8
#include <pcre2.h>

#include <boost/regex.hpp>

#include "base/usage.h"
#include "http/ascii.h"

namespace prefixsort {
namespace {

constexpr uint64_t kMostMatchMs = 250;
constexpr uint32_t kMostHeapKib = 4 << 10;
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

// Java writes [[:alpha:]] as \p{Alpha}.
std::string with_posix_classes(std::string_view expression) {
  static const boost::regex token(
      R"(\\(p)\{(Alpha|Alnum|ASCII|Blank|Cntrl|Digit|Graph|Lower|Print|Punct|Space|Upper|XDigit)\}|\\.|\[:\w+:\]|[][])",
      boost::regex::icase);
  bool is_in_set = false;
  const auto translate = [&](const boost::smatch& found) {
    if (found.length() == 1) is_in_set = found.str() == "[";
    if (!found[1].matched) return found.str();
    const std::string set = std::string(found.str(1) == "P" ? "[:^" : "[:") + lower_case(found.str(2)) + ":]";
    return is_in_set ? set : "[" + set + "]";
  };
  return boost::regex_replace(std::string(expression), token, std::cref(translate));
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
  const std::string text = with_posix_classes(expression);
  int error = 0;
  PCRE2_SIZE offset = 0;
  pcre2_code* code = pcre2_compile(start_of(text), text.size(), options, &error, &offset, nullptr);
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
