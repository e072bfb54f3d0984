#include "http/cdx_scan.h"

#include <boost/algorithm/hex.hpp>
#include <charconv>
#include <utility>

#include "base/error.h"
#include "http/ascii.h"

namespace prefixsort {

bool CdxCollapser::keeps(const CdxLine& line) {
  for (Field& field : fields_) {
    const std::string value = line.field(field.name).value_or("").substr(0, field.bytes);
    if (std::exchange(field.last, value) == value) return false;
  }
  if (time_digits_ == 0) return true;
  const std::string time = fmt::format("{} {}", line.urlkey(), line.timestamp().substr(0, time_digits_));
  const std::string text = line.field("status").value_or("");
  unsigned status = UINT_MAX;  // if it is no number, as in a revisit
  std::from_chars(text.data(), text.data() + text.size(), status);
  if (std::exchange(last_time_, time) == time && status >= best_status_) return false;
  best_status_ = status;
  return true;
}

void RevisitResolver::resolve(CdxLine& line) {
  constexpr size_t kMostBytes = 1 << 20;
  const std::string digest = line.field("digest").value_or("-");
  const bool is_revisit = line.field("mime") == "warc/revisit";
  const auto found = originals_.find(digest);
  const CdxLine original(is_revisit && found != originals_.end() ? std::string_view(found->second) : "");
  for (const std::string name : {"mime", "status"})
    if (const auto value = original.field(name)) line.set_field(name, *value);
  for (const std::string name : {"length", "offset", "filename"})
    line.set_field("orig." + name, original.field(name).value_or("-"));

  if (is_revisit || digest == "-" || found != originals_.end()) return;
  if (bytes_ > kMostBytes) *this = {};
  originals_.emplace(digest, line.text());
  bytes_ += digest.size() + line.text().size() + 128;
}

ResumeKey ResumeKey::parse(std::string_view text) {
  ResumeKey key;
  const auto [dash, error] = std::from_chars(text.begin(), text.end(), key.skip);
  const std::string_view rest(dash, text.end());
  if (error != std::errc() || !rest.starts_with('-') || rest.size() % 2 == 0 ||
      rest.find_first_not_of("0123456789abcdef", 1) != std::string_view::npos)
    fail(Fault::kUsage, "resumeKey must be the last line of an answer to showResumeKey=true");
  key.from = boost::algorithm::unhex(std::string(rest.substr(1)));
  return key;
}

std::string ResumeKey::text() const { return fmt::format("{}-{}", skip, boost::algorithm::hex_lower(from)); }

void ResumeKey::move_to(const CdxLine& line) {
  constexpr size_t kMostBytes = 1 << 10;  // it has to fit into a request
  const std::string_view start =
      line.text().substr(0, std::min(line.urlkey().size() + 1 + line.timestamp().size(), kMostBytes));
  if (start == from) return;
  from = start;
  skip = 0;
}

}  // namespace prefixsort
