#include "http/outback/captures.h"

#include "base/ascii.h"
#include "base/error.h"
#include "cdx/cdx_line.h"
#include "cdx/surt.h"
#include "client/json.h"
#include "strings/entry.h"

namespace prefixsort {
namespace {

constexpr size_t kTimestampDigits = 14;
constexpr size_t kShownBytes = 300;

[[noreturn]] void refuse(std::string_view line, std::string_view why) {
  fail(Fault::kBadInput, "nothing was done, since a line {}. At line: {}", why, line.substr(0, kShownBytes));
}

std::string key_of(const CdxLine& line, std::string_view url) {
  // Without that field, only the indexer's key has the request's body.
  const size_t query = line.urlkey().find('?');
  const bool key_has_body = line.urlkey().find("__wb_method=", query) != std::string_view::npos ||
                            line.urlkey().find("__wb_post_data=", query) != std::string_view::npos;
  const auto method = line.field("method");
  const auto body = line.field("requestBody");
  if (!key_has_body || (method && body))
    return to_surt(with_request_body(std::string(url), method.value_or(""), body.value_or("")));
  return to_surt(std::string(url.substr(0, url.find_first_of("?#"))).append(line.urlkey().substr(query)));
}

// A file that has lost its line ends starts like its header, and must not be dropped with it.
bool is_header(std::string_view line) {
  std::string_view rest = line;
  bool is_whole = true;
  if (take_prefix(rest, " CDX")) {
    for (rest = trimmed(rest); is_whole && !rest.empty();) is_whole = take_word(rest).size() <= 1;
  } else if (take_prefix(rest, "!meta ")) {
    is_whole = Json::accept(rest.substr(std::min(rest.find('{'), rest.size())));
  } else {
    return false;
  }
  if (is_whole) return true;
  fail(Fault::kUsage,
       "nothing was done, since more follows a header on its line. Lines must end with LF, so give curl "
       "--data-binary, not -d. At line: {}",
       line.substr(0, kShownBytes));
}

}  // namespace

std::optional<std::string_view> find_capture(std::string_view posted) {
  take_prefix(posted, "\xEF\xBB\xBF");
  posted = trimmed(posted, "\r");
  if (posted.empty() || is_header(posted)) return std::nullopt;
  if (posted.starts_with("@alias ")) fail(Fault::kUsage, "nothing was done: @alias lines are not supported");
  return posted;
}

std::string to_stored_capture(std::string_view posted) {
  const CdxLine line(posted);
  const std::string_view time = line.timestamp();
  if (!is_digits(time) || time.size() > kTimestampDigits)
    refuse(posted, "has no timestamp of up to 14 digits");
  const std::optional<std::string_view> url = line.field("url");
  if (!url || !line.is_understood()) refuse(posted, "is neither CDX with clear columns nor CDXJ with a url");
  const std::string rest = in_posted_form(line).substr(line.urlkey().size() + 1 + time.size());
  std::string stored = fmt::format("{} {:0<{}}{}", key_of(line, *url), time, kTimestampDigits, rest);
  if (stored.size() > kMaxKeyBytes) refuse(posted, "is longer than 1 MiB with its key");
  if (stored.find_first_of(" \n") + 1 + kTimestampDigits + rest.size() != stored.size())
    refuse(posted, "has a URL that makes no key");
  return stored;
}

std::string in_posted_form(const CdxLine& line) {
  std::string text(line.text().substr(0, line.text().find_last_not_of('\r') + 1));
  const std::string_view digest = line.field("digest").value_or("");
  const size_t at =
      text.find(fmt::format("{0}{1}{0}", line.is_cdxj() ? '"' : ' ', digest), line.urlkey().size() + 1);
  if (at != std::string::npos) text.erase(at + 1, digest.find(':') + 1);
  return text;
}

void check_can_skip(std::string_view start) {
  // A file that has lost its line ends starts with a header or a capture.
  const CdxLine line(find_capture(start).value_or(""));
  if (is_digits(line.timestamp())) {
    fail(Fault::kUsage,
         "nothing was done, since a line that starts as a capture is longer than 1 MiB. Lines must end with "
         "LF, so give curl --data-binary, not -d. At line: {}",
         start.substr(0, kShownBytes));
  }
}

void check_hides_no_capture(std::string_view line) {
  if (line.find('\r') == std::string_view::npos) return;
  for (const std::string_view piece : split(line, '\r')) {
    if (const CdxLine capture(piece); !is_digits(capture.timestamp()) || !capture.is_understood()) continue;
    fail(Fault::kUsage, "nothing was done, since a capture ends with CR. Lines must end with LF. At line: {}",
         piece.substr(0, kShownBytes));
  }
}

std::string start_of(const CdxLine& line) { return fmt::format("{} {} ", line.urlkey(), line.timestamp()); }

std::string with_request_body(std::string url, std::string_view method, std::string_view body) {
  if (method.empty() || lower_case(method) == "get") return url;
  url = url.substr(0, url.find('#'));
  return fmt::format("{}{}__wb_method={}{}{}", url, url.find('?') == std::string::npos ? '?' : '&', method,
                     body.empty() ? "" : "&", body);
}

}  // namespace prefixsort
