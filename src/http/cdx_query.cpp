#include "http/cdx_query.h"

#include <boost/regex.hpp>
#include <chrono>

#include "base/error.h"
#include "http/ascii.h"
#include "http/surt.h"

namespace prefixsort {
namespace {

constexpr std::string_view kLatest = "29991231235959";
constexpr size_t kMostUrlBytes = 16 << 10;
constexpr size_t kMostItems = 32;  // filters, collapses or fields
constexpr size_t kMostFilterBytes = 1 << 10;

// pywb fills in a template, so it sends an option that is not set as an empty one.
std::string option(const Target& target, const std::string& name) { return target.text(name).value_or(""); }

std::vector<std::string> repeated_option(const Target& target, const std::string& name) {
  std::vector<std::string> texts = target.texts(name);
  std::erase(texts, "");
  if (texts.size() > kMostItems) fail(Fault::kUsage, "{} may be given {} times", name, kMostItems);
  return texts;
}

std::string timestamp_option(const Target& target, const std::string& name) {
  std::string text = option(target, name);
  if (!text.empty() && (!is_digits(text) || text.size() > kLatest.size()))
    fail(Fault::kUsage, "{} must be the first 1 to 14 digits of YYYYMMDDhhmmss, not '{}'", name, text);
  return text;
}

// As in pywb, a short timestamp stands for its last moment, and a number out of range for the nearest.
int64_t seconds_of(std::string_view timestamp) {
  using namespace std::chrono;
  const size_t digits =
      std::min({timestamp.find_first_not_of("0123456789"), timestamp.size(), kLatest.size()});
  const std::string whole = std::string(timestamp.substr(0, digits)).append(kLatest.substr(digits));
  const auto number = [&](size_t at, unsigned least, unsigned most) {
    return std::clamp(static_cast<unsigned>(std::stoi(whole.substr(at, 2))), least, most);
  };
  const year_month in_month = year(std::stoi(whole.substr(0, 4))) / month(number(4, 1, 12));
  const sys_days date = in_month / day(number(6, 1, static_cast<unsigned>((in_month / last).day())));
  const sys_seconds time =
      date + hours(number(8, 0, 23)) + minutes(number(10, 0, 59)) + seconds(number(12, 0, 59));
  return time.time_since_epoch().count();
}

bool take_prefix(std::string_view& text, std::string_view prefix) {
  const bool found = text.starts_with(prefix);
  if (found) text.remove_prefix(prefix.size());
  return found;
}

// The two servers disagree. With a tilde, pywb matches a regular expression and wayback looks for the text.
// With no sign it is the other way round, and here either will do unless the filter is known to be wayback's.
std::function<bool(const CdxLine&)> parse_filter(const std::string& filter, bool is_from_wayback) {
  if (filter.size() > kMostFilterBytes) fail(Fault::kUsage, "a filter may have {} bytes", kMostFilterBytes);
  std::string_view rest = filter;
  bool negated = take_prefix(rest, "!");
  const bool equals = take_prefix(rest, "=");
  const bool has_tilde = !equals && take_prefix(rest, "~");
  if (has_tilde && !negated && take_prefix(rest, "!")) negated = is_from_wayback = true;
  const size_t colon = rest.find(':');
  const std::string field(colon == std::string_view::npos ? "" : rest.substr(0, colon));
  const std::string wanted(rest.substr(colon + 1));
  if (is_digits(field)) fail(Fault::kUsage, "the filter '{}' must name its field, not number it", filter);
  is_from_wayback |= pywb_name(field) != field;
  const bool contains = !equals && has_tilde == is_from_wayback;
  const bool starts = has_tilde && !contains;
  const boost::regex pattern(wanted, boost::regex::perl | boost::regex::no_except);
  const bool is_pattern = !equals && !(has_tilde && contains) && pattern.status() == 0;
  if (!equals && !contains && !is_pattern)
    fail(Fault::kUsage, "the filter '{}' has no valid regular expression", filter);

  const auto holds = [=](const std::string& value) {
    if (equals) return value == wanted;
    if (starts) return boost::regex_search(value, pattern, boost::match_continuous);
    return (contains && value.find(wanted) != std::string::npos) ||
           (is_pattern && boost::regex_match(value, pattern));
  };
  return [=](const CdxLine& line) {
    try {
      return holds(field.empty() ? std::string(line.text()) : line.field(field).value_or("")) != negated;
    } catch (const std::runtime_error&) {
      fail(Fault::kUsage, "the filter '{}' takes too long to match; simplify it", filter);
    }
  };
}

}  // namespace

std::vector<std::string_view> CdxQuery::parameters() {
  return split(
      "url alt_url matchType from to limit fastLatest sort closest reverse filter collapse collapseTime "
      "resolveRevisits page pageSize showNumPages resumeKey showResumeKey output fl gzip",
      ' ');
}

CdxQuery::CdxQuery(const Target& target)
    : from_(timestamp_option(target, "from")),
      to_(timestamp_option(target, "to")),
      resolves_revisits_(target.flag("resolveRevisits")),
      gzip_(target.flag("gzip")) {
  take_scope(target);
  take_order(target);
  take_window(target);
  take_collapses(target);
  take_output(target);
  for (const std::string& filter : repeated_option(target, "filter"))
    filters_.push_back(parse_filter(filter, window_.shows_resume_key));
}

void CdxQuery::take_scope(const Target& target) {
  const std::string text = option(target, option(target, "alt_url").empty() ? "url" : "alt_url");
  std::string_view url = text;
  std::string type = option(target, "matchType");
  if ((type.empty() || type == "domain") && take_prefix(url, "*.")) {
    type = "domain";
  } else if ((type.empty() || type == "prefix") && url.ends_with('*')) {
    type = "prefix";
    url.remove_suffix(1);
  }
  if (url.empty() || url.size() > kMostUrlBytes)
    fail(Fault::kUsage, "url must be a URL of up to {} bytes, as in url=example.org/*", kMostUrlBytes);

  std::string key = to_surt(url);
  const std::string host = key.substr(0, key.find(")/"));
  if (type.empty() || type == "exact") {
    bounds_.from = key + " " + from_;
    if (!to_.empty()) bounds_.to = key + " " + to_ + "\xff";
    bounds_.keep_prefix(key + " ");
  } else if (type == "prefix") {
    // A key has lost its last slash or question mark, but the prefix means it.
    if ((url.ends_with('/') || url.ends_with('?')) && key.back() != url.back()) key += url.back();
    bounds_.keep_prefix(key);
  } else if (type == "host") {
    bounds_.keep_prefix(host + ")/");
  } else if (type == "domain") {
    bounds_ = {host + ")/", host + "-"};  // the comma before a subdomain is the byte below the dash
  } else {
    fail(Fault::kUsage, "matchType must be exact, prefix, host or domain, not '{}'", type);
  }
}

void CdxQuery::take_order(const Target& target) {
  const std::string sort = option(target, "sort");
  if (!sort.empty() && sort != "regular" && sort != "reverse" && sort != "closest")
    fail(Fault::kUsage, "sort must be reverse or closest, not '{}'", sort);
  if (sort == "closest" && !target.text("closest"))
    fail(Fault::kUsage, "sort=closest needs closest=TIMESTAMP");
  reverse_ = sort == "reverse" || target.flag("reverse");
  if (option(target, "closest") == "now") {
    closest_seconds_ = std::time(nullptr);
  } else if (const std::string closest = timestamp_option(target, "closest"); !closest.empty()) {
    closest_seconds_ = seconds_of(closest);
  }
  if (reverse_ && closest_seconds_) fail(Fault::kUsage, "give closest or reverse order, not both");
}

void CdxQuery::take_window(const Target& target) {
  constexpr uint64_t kMostPageBlocks = 1'000'000;
  if (const auto text = target.text("limit")) {
    std::string_view digits = *text;
    window_.from_end = take_prefix(digits, "-");
    window_.limit = parse_number("limit", digits);
  }
  window_.page = target.number("page");
  window_.page_blocks = target.number("pageSize").value_or(window_.page_blocks);
  if (window_.page_blocks == 0 || window_.page_blocks > kMostPageBlocks)
    fail(Fault::kUsage, "pageSize must be from 1 to {}", kMostPageBlocks);
  window_.shows_pages = target.flag("showNumPages");
  window_.shows_resume_key = target.flag("showResumeKey");
  const std::string resume_key = option(target, "resumeKey");
  const bool resumes = window_.shows_resume_key || !resume_key.empty();
  if (is_sorted() && (resumes || window_.from_end))
    fail(Fault::kUsage, "a resume key or a negative limit needs the table's order, not reverse or closest");
  if (resumes && window_.page) fail(Fault::kUsage, "give page or a resume key, not both");
  if (resume_key.empty()) return;
  window_.start = ResumeKey::parse(resume_key);
  bounds_.from = std::max(bounds_.from, window_.start.from);
}

void CdxQuery::take_collapses(const Target& target) {
  for (const std::string& text : repeated_option(target, "collapse")) {
    const size_t colon = text.find(':');
    collapser_.add_field(text.substr(0, colon),
                         colon == std::string::npos
                             ? SIZE_MAX
                             : parse_number("the length in collapse", text.substr(colon + 1)));
  }
  collapser_.set_time_digits(target.number("collapseTime").value_or(0));
}

void CdxQuery::take_output(const Target& target) {
  const std::string output = option(target, "output");
  std::string list = option(target, "fl");
  // Only wayback has resume keys, and its clients take the columns by position.
  if (list.empty() && output.empty() && window_.shows_resume_key)
    list = "urlkey,timestamp,original,mimetype,statuscode,digest,length";
  for (const std::string_view name : split(list, ',')) {
    if (fields_.size() == kMostItems) fail(Fault::kUsage, "fl may name {} fields", kMostItems);
    if (std::ranges::count(fields_, pywb_name(name), pywb_name) > 0)
      fail(Fault::kUsage, "fl names {} twice", name);
    fields_.emplace_back(name);
  }
  if (output == "json") {
    output_ = Output::kJson;
  } else if (output == "text" || (!fields_.empty() && (output.empty() || output == "cdxj"))) {
    output_ = Output::kText;
  } else if (output == "cdxj") {
    output_ = Output::kCdxj;
  } else if (!output.empty()) {
    fail(Fault::kUsage, "output must be json, cdxj or text, not '{}'", output);
  }
}

bool CdxQuery::matches(const CdxLine& line) const {
  return line.timestamp() >= from_ && line.timestamp().substr(0, to_.size()) <= to_ &&
         std::ranges::all_of(filters_, [&](const auto& filter) { return filter(line); });
}

CdxQuery::Rank CdxQuery::rank(const CdxLine& line, int64_t position) const {
  if (!closest_seconds_) return {0, -position};
  return {std::abs(seconds_of(line.timestamp()) - *closest_seconds_), position};
}

std::string CdxQuery::format(const CdxLine& line) const {
  if (output_ == Output::kStored && !resolves_revisits_) return fmt::format("{}\n", line.text());
  if (output_ == Output::kCdxj || (output_ == Output::kStored && line.is_cdxj())) {
    Json rest = line.fields();
    rest.erase("urlkey");
    rest.erase("timestamp");
    return fmt::format("{} {} {}", line.urlkey(), line.timestamp(), to_text(rest, -1));
  }
  if (output_ == Output::kJson) {
    Json chosen = Json::object();
    for (const std::string& name : fields_) {
      if (const auto value = line.field(name)) chosen[name] = *value;
    }
    return to_text(fields_.empty() ? line.fields() : chosen, -1);
  }
  std::vector<std::string> values;
  for (const std::string& name : fields_) values.push_back(line.field(name).value_or("-"));
  if (fields_.empty()) {
    for (const auto& [name, value] : line.fields().items()) values.push_back(line.field(name).value_or("-"));
  }
  std::string text = fmt::to_string(fmt::join(values, " "));
  std::ranges::replace(text, '\n', ' ');  // a JSON string may have one
  return text + "\n";
}

}  // namespace prefixsort
