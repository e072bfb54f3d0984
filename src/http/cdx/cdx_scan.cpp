#include "http/cdx/cdx_scan.h"

#include <boost/algorithm/hex.hpp>
#include <charconv>
#include <utility>

#include "base/ascii.h"
#include "base/checksum.h"
#include "base/error.h"

namespace prefixsort {
namespace {

constexpr size_t kMostResumeBytes = 1 << 10;  // it has to fit into a request

constexpr std::string_view kResumeMark = "r";  // those of 0.6.0, which lack it, counted other lines

// A field may have a megabyte.
Hash128 hash_of(std::string_view value) {
  static const KeyedHash hash(KeyedHash::new_secret());
  return hash(value);
}

bool is_revisit(const CdxLine& line) { return line.field("mime") == "warc/revisit"; }

// Without the name of its algorithm, which only some indexers write.
std::string_view digest_of(const CdxLine& line) {
  const std::string_view digest = line.field("digest").value_or("-");
  return digest.substr(digest.find(':') + 1);
}

// Whether a capture takes the place of an earlier original with its digest.
bool supersedes(const CdxLine& line, std::string_view original) {
  return !is_revisit(line) && line.urlkey() != CdxLine(original).urlkey();
}

}  // namespace

uint64_t CdxCollapser::kept(const CdxLine& line, uint64_t copies) {
  if (!keeps(line)) return 0;
  return copies > 1 && keeps(line) ? copies : 1;
}

bool CdxCollapser::keeps(const CdxLine& line) {
  // A line that passes all settled tests would have come to the next from any beginning, and so settles it.
  const size_t first_open = settled_;
  for (size_t at = 0; Field & field : fields_) {
    if (at++ == first_open) ++settled_;
    if (line.is_understood()) line.check_can_have(field.name);
    const std::optional<std::string_view> value = line.field(field.name);
    const auto hash = value ? std::optional(hash_of(value->substr(0, field.bytes))) : std::nullopt;
    if (std::exchange(field.last, hash) == hash && hash) return false;
  }
  if (time_digits_ == 0) return true;
  const std::string time = fmt::format("{} {}", line.urlkey(), line.timestamp().substr(0, time_digits_));
  const std::string_view text = line.field("status").value_or("");
  unsigned status = UINT_MAX;  // if it is no number, as in a revisit
  std::from_chars(text.begin(), text.end(), status);
  if (first_open == fields_.size() || (first_open == fields_.size() + 1 && time != last_time_)) ++settled_;
  if (std::exchange(last_time_, time) == time && status >= best_status_) return false;
  best_status_ = status;
  return true;
}

bool RepeatFinder::is_repeat(const CdxLine& line) {
  constexpr size_t kMostForms = 16 << 10;
  const CdxLine first(first_);
  if (first_.empty() || line.urlkey() != first.urlkey() || line.timestamp() != first.timestamp()) {
    first_ = line.text();
    forms_.clear();
    return false;
  }
  if (forms_.empty()) forms_.insert(hash_of(usual_form_(first)));
  const Hash128 form = hash_of(usual_form_(line));
  return forms_.size() < kMostForms ? !forms_.insert(form).second : forms_.contains(form);
}

bool RevisitResolver::needs_search(const CdxLine& line) const {
  if (has_all_ || !is_revisit(line) || digest_of(line) == "-") return false;
  const Hash128 hash = hash_of(digest_of(line));
  return !by_digest_.contains(hash) && !sought_.contains(hash);
}

void RevisitResolver::begin_search() {
  sought_.clear();
  ahead_.clear();
  sought_bytes_ = 0;
}

bool RevisitResolver::look_ahead(const CdxLine& line) {
  constexpr size_t kMostDigests = 2048;
  const Hash128 hash = hash_of(digest_of(line));
  if (!is_revisit(line)) {
    if (ahead_.size() == kMostDigests) ahead_.clear();
    ahead_.insert(hash);
  } else if (needs_search(line) && !ahead_.contains(hash)) {
    if (sought_.empty()) first_sought_ = hash;
    sought_[hash];
  }
  return sought_.size() < kMostDigests;
}

void RevisitResolver::offer(const CdxLine& line) {
  const auto found =
      sought_.empty() || is_revisit(line) ? sought_.end() : sought_.find(hash_of(digest_of(line)));
  if (found == sought_.end() || (!found->second.empty() && !supersedes(line, found->second))) return;
  sought_bytes_ -= found->second.size();
  if (sought_bytes_ + line.text().size() <= kMostBytes || found->first == first_sought_) {
    std::string(line.text()).swap(found->second);
    sought_bytes_ += found->second.size();
  } else {
    sought_.erase(found);  // it gets a search of its own
  }
}

void RevisitResolver::resolve(CdxLine& line) {
  remember(line);
  std::string_view text;
  if (is_revisit(line)) {
    const Hash128 hash = hash_of(digest_of(line));
    if (const auto far = sought_.find(hash); far != sought_.end()) text = far->second;
    if (const auto near = by_digest_.find(hash); near != by_digest_.end() && text.empty())
      text = near->second->line;
  }
  const CdxLine original(text);
  for (const std::string name : {"mime", "status"})
    if (const auto value = original.certain_field(name)) line.set_field(name, *value);
  for (const std::string name : {"length", "offset", "filename"}) {
    const auto value = original.certain_field(name);
    if (value || line.is_understood())
      line.set_field("orig." + name, value.value_or(line.field("orig." + name).value_or("-")));
  }
}

void RevisitResolver::remember(const CdxLine& line) {
  offer(line);
  const Hash128 hash = hash_of(digest_of(line));
  // Real lines are longer than this, and shorter ones would take many times their size.
  const auto bytes_of = [](std::string_view text) {
    return std::max<size_t>(text.size(), kMostBytes / kMostLines);
  };
  if (const auto found = by_digest_.find(hash); found != by_digest_.end()) {
    if (!supersedes(line, found->second->line))
      return originals_.splice(originals_.end(), originals_, found->second);
    bytes_ -= bytes_of(found->second->line);
    originals_.erase(found->second);
    by_digest_.erase(found);
  }
  if (is_revisit(line) || digest_of(line) == "-") return;
  by_digest_.emplace(hash, originals_.insert(originals_.end(), {hash, std::string(line.text())}));
  for (bytes_ += bytes_of(line.text()); bytes_ > kMostBytes; originals_.pop_front()) {
    bytes_ -= bytes_of(originals_.front().line);
    by_digest_.erase(originals_.front().digest);
    has_all_ = false;
  }
}

ResumeKey ResumeKey::parse(std::string_view text) {
  const bool is_ours = take_prefix(text, kResumeMark);
  const std::vector<std::string_view> parts = split(text.substr(0, 4 * kMostResumeBytes), '-');
  const auto read = [](std::string_view digits, uint64_t& number) {
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
    return error == std::errc() && end == digits.end();
  };
  ResumeKey key;
  if (!is_ours || parts.size() < 2 || parts.size() > 3 || !read(parts[0], key.copies) ||
      parts[1].size() % 2 != 0 || parts[1].find_first_not_of("0123456789abcdef") != std::string_view::npos ||
      (parts.size() == 3 && !read(parts[2], key.long_line.emplace())))
    fail(Fault::kUsage, "resumeKey must be the last line of an answer to showResumeKey=true");
  key.from = boost::algorithm::unhex(std::string(parts[1]));
  return key;
}

ResumeKey ResumeKey::of(std::string_view line, uint64_t copies) {
  return {std::string(line.substr(0, kMostResumeBytes)), copies,
          line.size() > kMostResumeBytes ? std::optional(checksum(line)) : std::nullopt};
}

std::string ResumeKey::text() const {
  return fmt::format("{}{}-{}{}", kResumeMark, copies, boost::algorithm::hex_lower(from),
                     long_line ? fmt::format("-{}", *long_line) : "");
}

uint64_t ResumeKey::pass(std::string_view line, uint64_t count) {
  if (long_line && !line.starts_with(from)) check_passed();
  if (long_line && checksum(line) != *long_line) return count;
  const bool is_named = std::exchange(long_line, std::nullopt) || line == from;
  return is_named ? std::min(copies, count) : 0;
}

void ResumeKey::check_passed() const {
  if (long_line)
    fail(Fault::kUsage,
         "the long line that resumeKey names is no longer in the table; repeat the query from its start");
}

}  // namespace prefixsort
