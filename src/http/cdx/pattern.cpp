#include "http/cdx/pattern.h"

#define PCRE2_CODE_UNIT_WIDTH 8
#include <pcre2.h>
#include <utf8proc.h>

#include <array>

#include "base/error.h"
#include "base/usage.h"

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

std::shared_ptr<void> compile(std::string_view expression, uint32_t options, uint32_t newline) {
  const auto context = own(pcre2_compile_context_create(nullptr), pcre2_compile_context_free);
  pcre2_set_newline(context.get(), newline);
  int error = 0;
  PCRE2_SIZE offset = 0;
  pcre2_code* code = pcre2_compile(start_of(expression), expression.size(), options | PCRE2_UTF, &error,
                                   &offset, context.get());
  if (code != nullptr) return own(code, pcre2_code_free);
  std::array<char, 256> reason{};
  pcre2_get_error_message(error, reinterpret_cast<PCRE2_UCHAR*>(reason.data()), reason.size());
  fail(Fault::kUsage, "{}", reason.data());
}

std::string as_utf8(std::string_view text) {
  std::string valid;
  while (!text.empty()) {
    utf8proc_int32_t letter = 0;
    const auto bytes = utf8proc_iterate(start_of(text), std::ssize(text), &letter);
    const size_t taken = bytes > 0 ? static_cast<size_t>(bytes) : 1;
    valid += bytes > 0 ? text.substr(0, taken) : "\uFFFD";
    text.remove_prefix(taken);
  }
  return valid;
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

Pattern::Pattern(std::string_view expression, Dialect dialect) {
  constexpr uint32_t kOptions = PCRE2_AUTO_CALLOUT | PCRE2_ANCHORED;
  const auto [text, unsure] = translate_to_pcre2(expression, dialect);
  code_ = dialect == Dialect::kPython ? compile(text, kOptions | PCRE2_UCP, PCRE2_NEWLINE_LF)
                                      : compile(text, kOptions | PCRE2_ENDANCHORED, PCRE2_NEWLINE_ANY);
  if (!unsure.empty()) unsure_ = compile("[" + unsure + "]", 0, PCRE2_NEWLINE_LF);
}

bool Pattern::matches(std::string_view text, MatchTime& time) const {
  const auto data = own(pcre2_match_data_create(1, nullptr), pcre2_match_data_free);
  const auto context = own(pcre2_match_context_create(nullptr), pcre2_match_context_free);
  pcre2_set_heap_limit(context.get(), kMostHeapKib);
  pcre2_set_callout(context.get(), take_step, &time);
  const auto run = [&](const std::shared_ptr<void>& code) {
    return pcre2_match(static_cast<const pcre2_code*>(code.get()), start_of(text), text.size(), 0, 0,
                       data.get(), context.get());
  };
  if (unsure_ && run(unsure_) >= 0) {
    const PCRE2_SIZE* found = pcre2_get_ovector_pointer(data.get());
    fail(Fault::kUsage, "it is not supported on a line with the character {:?}",
         text.substr(found[0], found[1] - found[0]));
  }
  const int result = run(code_);
  if (result <= PCRE2_ERROR_UTF8_ERR1 && result >= PCRE2_ERROR_UTF8_ERR21)
    return matches(as_utf8(text), time);
  if (result < 0 && result != PCRE2_ERROR_NOMATCH)
    fail(Fault::kUsage, "it takes too long, or too much memory, to match");
  return result >= 0;
}

}  // namespace prefixsort
