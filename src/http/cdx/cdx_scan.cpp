#include "http/cdx/cdx_scan.h"

#include <array>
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

constexpr size_t kFilterBits = 2 << 20;

std::array<size_t, 3> filter_bits_of(Hash128 hash) {
  const auto bit = [&](int shift) { return static_cast<size_t>(hash >> shift) % kFilterBits; };
  return {bit(0), bit(32), bit(64)};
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

void RecentOriginals::add(const CdxLine& line) {
  if (digest_of(line) == "-") return;
  const Hash128 digest = hash_of(digest_of(line));
  const Hash128 key = hash_of(line.urlkey());
  if (const auto found = by_digest_.find(digest); found != by_digest_.end()) {
    if (is_revisit(line) || found->second->key == key)
      return originals_.splice(originals_.end(), originals_, found->second);
    drop(found->second);
  }
  const auto is_set = [&](size_t bit) -> bool { return lost_by_busy_key_[bit]; };
  if (is_revisit(line) || (key == busy_key_ && std::ranges::all_of(filter_bits_of(digest), is_set))) return;
  // Real lines are longer than this, and shorter ones would take many times their size.
  const size_t bytes = std::max<size_t>(line.text().size(), kMostBytes / kMostLines);
  keep({digest, key, bytes, std::string(keeps_lines_ ? line.text() : "")});
  for (; bytes_ > kMostBytes; drop(originals_.begin())) {
    has_dropped_ = true;
    if (originals_.front().key != key) continue;
    if (std::exchange(busy_key_, key) != key) lost_by_busy_key_.assign(kFilterBits, false);
    for (const size_t bit : filter_bits_of(originals_.front().digest)) lost_by_busy_key_[bit] = true;
  }
}

void RecentOriginals::keep(Original original) {
  bytes_ += original.bytes;
  const auto kept = originals_.insert(originals_.end(), std::move(original));
  by_digest_.emplace(kept->digest, kept);
}

void RecentOriginals::drop(std::list<Original>::iterator original) {
  bytes_ -= original->bytes;
  by_digest_.erase(original->digest);
  originals_.erase(original);
}

std::optional<std::string_view> RecentOriginals::find(Hash128 digest) const {
  const auto found = by_digest_.find(digest);
  if (found == by_digest_.end()) return std::nullopt;
  return found->second->line;
}

RecentOriginals RecentOriginals::outline() const {
  RecentOriginals copy;
  copy.keeps_lines_ = false;
  copy.busy_key_ = busy_key_;
  copy.lost_by_busy_key_ = lost_by_busy_key_;
  for (const Original& original : originals_) copy.keep({original.digest, original.key, original.bytes, {}});
  return copy;
}

bool RevisitResolver::needs_search(const CdxLine& line) const {
  if ((has_seen_all_ && !recent_.has_dropped()) || !is_revisit(line) || digest_of(line) == "-") return false;
  const Hash128 hash = hash_of(digest_of(line));
  return !recent_.find(hash) && !sought_.contains(hash);
}

// Each search reads all earlier lines, so it must foresee just which originals will not be recent.
void RevisitResolver::begin_search(const std::function<void(const Visit&)>& read) {
  constexpr size_t kMostDigests = 2048;
  sought_.clear();
  needed_.clear();
  sought_bytes_ = 0;
  RecentOriginals by_then = recent_.outline();
  read([&](const CdxLine& line) {
    if (is_revisit(line) && digest_of(line) != "-") {
      const Hash128 hash = hash_of(digest_of(line));
      if (!by_then.find(hash) && sought_.try_emplace(hash).second) needed_.push_back(hash);
    }
    by_then.add(line);
    return needed_.size() < kMostDigests;
  });
}

void RevisitResolver::offer(const CdxLine& line) {
  const auto found =
      sought_.empty() || is_revisit(line) ? sought_.end() : sought_.find(hash_of(digest_of(line)));
  if (found == sought_.end() || (!found->second.empty() && CdxLine(found->second).urlkey() == line.urlkey()))
    return;
  sought_bytes_ = sought_bytes_ - found->second.size() + line.text().size();
  std::string(line.text()).swap(found->second);
  // Those that are needed last are left to the next search.
  for (; sought_bytes_ > RecentOriginals::kMostBytes && needed_.size() > 1; needed_.pop_back())
    sought_bytes_ -= sought_.extract(needed_.back()).mapped().size();
}

void RevisitResolver::resolve(CdxLine& line) {
  remember(line);
  std::string_view text;
  if (is_revisit(line)) {
    const Hash128 hash = hash_of(digest_of(line));
    const auto far = sought_.find(hash);
    text = far != sought_.end() ? std::string_view(far->second) : recent_.find(hash).value_or("");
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
  recent_.add(line);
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
