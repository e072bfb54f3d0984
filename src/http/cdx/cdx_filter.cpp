#include "http/cdx/cdx_filter.h"

#include <boost/regex.hpp>

#include "base/ascii.h"
#include "base/error.h"

namespace prefixsort {
namespace {

// What comes before a colon may also be the start of an expression, of a URL or of some JSON.
bool is_field_name(std::string_view text) {
  return text.find_first_of(R"(\^$|?*+()[]{}"/,= )") == std::string_view::npos && !text.starts_with('.') &&
         text != "http" && text != "https";
}

// Pieces of keys and URLs, such as `)/a?b[]=c+d`, seldom have any of these.
bool has_signs_of_expression(const std::string& text) {
  static const boost::regex signs(R"([\\|^$*]|\{[\d,]|\[(?!\])|\(\?|[.)]\+)");
  return boost::regex_search(text, signs);
}

}  // namespace

// The two servers disagree. With a tilde, pywb matches a regular expression and wayback looks for the text.
// With no sign it is the other way round, and here either will do unless the filter is known to be wayback's.
CdxFilter::CdxFilter(std::string text, bool is_from_wayback) : text_(std::move(text)) {
  constexpr size_t kMostBytes = 1 << 10;
  if (text_.size() > kMostBytes) fail(Fault::kUsage, "a filter may have {} bytes", kMostBytes);
  std::string_view rest = text_;
  negated_ = take_prefix(rest, "!");
  equals_ = take_prefix(rest, "=");
  const bool has_tilde = !equals_ && take_prefix(rest, "~");
  if (has_tilde && !negated_ && take_prefix(rest, "!")) negated_ = is_from_wayback = true;
  if (const size_t colon = rest.find(':');
      colon != std::string_view::npos && is_field_name(rest.substr(0, colon))) {
    field_ = rest.substr(0, colon);
    if (field_.find('.') != std::string::npos && !field_.starts_with("orig."))
      on_line_ = std::make_unique<CdxFilter>(std::string(text_).insert(text_.size() - rest.size(), ":"),
                                             is_from_wayback);
    rest.remove_prefix(colon + 1);
  }
  wanted_ = rest;
  if (is_digits(field_)) fail(Fault::kUsage, "the filter '{}' must name its field, not number it", text_);
  is_from_wayback |= pywb_name(field_) != field_;
  contains_ = !equals_ && has_tilde == is_from_wayback;
  if (has_tilde && contains_ && has_signs_of_expression(wanted_))
    fail(Fault::kUsage,
         "the filter '{}' looks like a regular expression, but wayback looks for the text after a ~. Leave "
         "out "
         "the ~, and match the whole field, as in mimetype:text/.* or, for the text a*, original:.*a\\*.*",
         text_);
  if (equals_ || (has_tilde && contains_)) return;
  try {
    pattern_.emplace(wanted_, has_tilde ? Dialect::kPython : Dialect::kJava);
  } catch (const Error& error) {
    if (contains_ && !has_signs_of_expression(wanted_)) return;
    fail(Fault::kUsage,
         "the filter '{}' has no usable regular expression: {}. Simplify it, or escape what is meant as text",
         text_, error.what());
  }
}

bool CdxFilter::passes(const CdxLine& line, MatchTime& time) const {
  if (field_.empty()) return holds(trimmed(line.text(), "\r"), time) != negated_;
  if (on_line_ && !line.field(field_)) return on_line_->passes(line, time);
  line.check_spelling(field_);
  if (holds(line.certain_field(field_).value_or(""), time) != negated_) return true;
  line.check_can_have(field_);
  return false;
}

bool CdxFilter::holds(std::string_view value, MatchTime& time) const {
  if (equals_) return value == wanted_;
  if (contains_ && value.find(wanted_) != std::string_view::npos) return true;
  try {
    return pattern_ && pattern_->matches(value, time);
  } catch (const Error& error) {
    fail(Fault::kUsage, "the filter '{}' cannot be applied: {}; simplify it", text_, error.what());
  }
}

}  // namespace prefixsort
