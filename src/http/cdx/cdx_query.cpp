#include "http/cdx/cdx_query.h"

#include <boost/algorithm/string/replace.hpp>
#include <boost/regex.hpp>
#include <chrono>

#include "base/ascii.h"
#include "base/error.h"
#include "cdx/browsertrix_keys.h"
#include "cdx/surt.h"
#include "http/cdx/cdx_time.h"

namespace prefixsort {
namespace {

constexpr size_t kMostUrlBytes = 16 << 10;   // but a POST's body may fill the request
constexpr size_t kMostItems = 32;            // filters, collapses or fields
constexpr size_t kMostTimestampDigits = 17;  // with milliseconds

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
  if (!text.empty() && (!is_digits(text) || text.size() > kMostTimestampDigits))
    fail(Fault::kUsage, "{} must be the first digits of YYYYMMDDhhmmssSSS, not '{}'", name, text);
  return text;
}

// pywb's key for a form leaves out line ends, tabs and trailing spaces, but its request has them escaped,
// just as it has the escapes in a JSON body, which the key keeps.
std::vector<std::string> keys_of_form(const std::string& url) {
  static const std::array breaks = {boost::regex("%0D%0A", boost::regex::icase),  // as browsers send them
                                    boost::regex("%0[9AD]", boost::regex::icase)};
  std::vector<std::string> keys = {to_surt(url)};
  const auto add = [&](const std::string& rest) {
    if (rest.size() == url.size()) return;
    if (std::string key = to_surt(rest); std::ranges::count(keys, key) == 0) keys.push_back(std::move(key));
  };
  for (const boost::regex& dropped : breaks) {
    std::string rest = boost::regex_replace(url, dropped, "");
    add(rest);
    while (rest.ends_with("%20") || rest.ends_with("%0B") || rest.ends_with("%0C"))
      rest.resize(rest.size() - 3);
    add(rest);
  }
  return keys;
}

}  // namespace

std::vector<std::string_view> CdxQuery::parameters() {
  return split(
      "url alt_url matchType from to limit fastLatest sort closest reverse filter collapse collapseTime "
      "resolveRevisits page pageSize showNumPages resumeKey showResumeKey output fl gzip",
      ' ');
}

CdxQuery::CdxQuery(const Target& target, CdxVariant variant, size_t attempt, int64_t now_ms)
    : variant_(std::move(variant)),
      from_(timestamp_option(target, "from")),
      to_(timestamp_option(target, "to")),
      resolves_revisits_(target.flag("resolveRevisits")),
      gzip_(target.flag("gzip")) {
  // A capture that has no milliseconds is at their start.
  while (from_.size() > kSecondsDigits && from_.ends_with('0')) from_.pop_back();
  take_scope(target, attempt);
  set_bounds();
  take_order(target, now_ms);
  take_window(target);
  take_collapses(target);
  take_output(target);
  for (const std::string& filter : repeated_option(target, "filter"))
    filters_.emplace_back(filter, is_waybacks_);
}

void CdxQuery::take_scope(const Target& target, size_t attempt) {
  const bool has_body = !option(target, "alt_url").empty();
  const std::string text = option(target, has_body ? "alt_url" : "url");
  std::string_view url = text;
  std::string type = option(target, "matchType");
  // A star at the end of a request's body is no wildcard.
  const auto may_be = [&](std::string_view wanted) { return !has_body && (type.empty() || type == wanted); };
  if (may_be("domain") && take_prefix(url, "*.")) {
    type = "domain";
  } else if (may_be("prefix") && url.ends_with('*')) {
    type = "prefix";
    url.remove_suffix(1);
  }
  if (url.empty() || (url.size() > kMostUrlBytes && !has_body))
    fail(Fault::kUsage, "url must be a URL of up to {} bytes, as in url=example.org/*", kMostUrlBytes);

  std::string key = to_surt(url);
  // Python, and so pywb, writes "straße" as "strasse". Browsers do not.
  const std::string folded = to_surt(url, true);
  const bool may_fold = folded != key;
  if (may_fold && attempt > 0) key = folded;
  const std::string host = key.substr(0, key.find(")/"));
  if (type.empty() || type == "exact") {
    // Java indexers give a DNS record the key of its host's home page.
    const bool is_dns = key.starts_with("dns:");
    if ((is_dns || has_body) && !may_fold) {
      const std::vector<std::string> keys =
          is_dns ? std::vector{key, java_dns_key(url.substr(url.find(':') + 1))} : keys_of_form(text);
      key = keys.at(attempt);
      if (attempt + 1 < keys.size()) usual_prefix_ = key + " ";
    }
    if (attempt > 0 && is_dns) filters_.emplace_back("~url:[Dd][Nn][Ss]:", false);
    is_exact_ = true;
    take_prefixes(key, is_dns ? std::set<std::string>() : browsertrix_keys(url));
  } else if (type == "prefix") {
    // No indexer's key keeps the order of a query, or what follows a #.
    const bool is_path = url.find_first_of("?#") == std::string_view::npos && !url.ends_with('.');
    take_prefixes(to_surt_prefix(url, attempt > 0),
                  is_path ? browsertrix_keys(url) : std::set<std::string>());
  } else if (type == "host") {
    bounds_.keep_prefix(host + ")/");
  } else if (type == "domain") {
    bounds_ = {host + ")/", host + "-"};  // the comma before a subdomain is the byte below the dash
    if (variant_.domain_has_ports) {
      bounds_.to = host + ";";  // and the colon before a port is the byte below this
      for (char byte = '-'; byte < ':'; ++byte) foreign_prefixes_.insert(host + byte);
    }
  } else {
    fail(Fault::kUsage, "matchType must be exact, prefix, host or domain, not '{}'", type);
  }
  if (may_fold && attempt == 0)
    usual_prefix_ = type == "domain" ? host : (type == "host" ? bounds_.from : first_prefix_);
}

void CdxQuery::take_prefixes(const std::string& usual, const std::set<std::string>& others) {
  const std::string end = is_exact_ ? " " : "";
  std::set<std::string> all = {first_prefix_ = usual + end};
  for (const std::string& other : others) all.insert(other + end);
  for (const std::string& prefix : all) {
    if (several_prefixes_.empty() || !prefix.starts_with(several_prefixes_.back()))
      several_prefixes_.push_back(prefix);
  }
  if (several_prefixes_.size() == 1) first_prefix_ = std::exchange(several_prefixes_, {}).front();
}

// The usual one is looked for last, since the query reads that anyway unless the table has another.
void CdxQuery::keep_prefixes(const std::function<bool(const std::string&)>& has_lines) {
  if (several_prefixes_.empty()) return;
  std::erase_if(several_prefixes_,
                [&](const std::string& one) { return one != first_prefix_ && !has_lines(one); });
  if (several_prefixes_.size() > 1 && !has_lines(first_prefix_)) std::erase(several_prefixes_, first_prefix_);
  if (several_prefixes_.size() == 1) first_prefix_ = std::exchange(several_prefixes_, {}).front();
  set_bounds();
  bounds_.from = std::max(bounds_.from, window_.start.from);
}

void CdxQuery::set_bounds() {
  if (!first_prefix_.empty()) bounds_ = {};
  if (!several_prefixes_.empty()) {
    bounds_.keep_prefix(several_prefixes_.back());
    bounds_.from = several_prefixes_.front();
  } else if (is_exact_) {
    bounds_.from = url_prefix_.emplace(first_prefix_) + from_;
    if (!to_.empty()) bounds_.to = first_prefix_ + to_ + "\xff";
    bounds_.keep_prefix(first_prefix_);
  } else if (!first_prefix_.empty()) {
    bounds_.keep_prefix(first_prefix_);
  }
  scope_from_ = resolves_revisits_ ? url_prefix_.value_or(bounds_.from) : bounds_.from;
}

// Pages and resume keys are places in the table.
bool CdxQuery::joins_keys() const {
  return is_exact_ && !several_prefixes_.empty() && !closest_ms_ && !window_.page &&
         !window_.shows_resume_key && window_.start.from.empty();
}

void CdxQuery::take_order(const Target& target, int64_t now_ms) {
  const std::string sort = option(target, "sort");
  if (!sort.empty() && sort != "regular" && sort != "reverse" && sort != "closest")
    fail(Fault::kUsage, "sort must be reverse or closest, not '{}'", sort);
  if (sort == "closest" && !target.text("closest"))
    fail(Fault::kUsage, "sort=closest needs closest=TIMESTAMP");
  reverse_ = sort == "reverse" || target.flag("reverse");
  if (option(target, "closest") == "now") {
    closest_ms_ = now_ms;
  } else if (const std::string closest = timestamp_option(target, "closest"); !closest.empty()) {
    closest_ms_ = unix_ms_of(closest);
  }
  if (reverse_ && closest_ms_) fail(Fault::kUsage, "give closest or reverse order, not both");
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
  is_waybacks_ = target.flag("showResumeKey");
  // waybackpy asks for a key with every query, but only the table's order has one.
  window_.shows_resume_key = is_waybacks_ && !is_sorted();
  const std::string resume_key = option(target, "resumeKey");
  const bool resumes = is_waybacks_ || !resume_key.empty();
  if (is_sorted() && (!resume_key.empty() || window_.from_end))
    fail(Fault::kUsage, "a resume key or a negative limit needs the table's order, not reverse or closest");
  if (resumes && window_.page) fail(Fault::kUsage, "give page or a resume key, not both");
  if (resume_key.empty()) return;
  window_.start = ResumeKey::parse(resume_key);
  bounds_.from = std::max(bounds_.from, window_.start.from);
}

void CdxQuery::take_collapses(const Target& target) {
  for (const std::string& text : repeated_option(target, "collapse")) {
    const size_t colon = text.find(':');
    if (is_digits(text.substr(0, colon)))
      fail(Fault::kUsage, "collapse={} must name its field, not number it", text);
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
  // Wayback's clients take the columns by position.
  has_seven_columns_ = list.empty() && output.empty() && is_waybacks_;
  if (has_seven_columns_) list = "urlkey,timestamp,original,mimetype,statuscode,digest,length";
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
  const auto starts_it = [&](const std::string& prefix) { return line.text().starts_with(prefix); };
  if (!several_prefixes_.empty() && std::ranges::none_of(several_prefixes_, starts_it)) return false;
  MatchTime time;
  return line.timestamp() >= from_ && line.timestamp().substr(0, to_.size()) <= to_ &&
         std::ranges::all_of(filters_, [&](const CdxFilter& filter) { return filter.passes(line, time); });
}

CdxQuery::Rank CdxQuery::rank(const CdxLine& line, int64_t position) const {
  if (joins_keys()) {
    constexpr int64_t kMiddle = INT64_MAX / 2;  // ranks are not negative
    const int64_t sign = reverse_ ? -1 : 1;
    return {kMiddle + (sign * unix_ms_of(line.timestamp())), sign * position};
  }
  if (!closest_ms_) return {0, -position};
  return {std::abs(unix_ms_of(line.timestamp()) - *closest_ms_), position};
}

std::string CdxQuery::format(const CdxLine& line) const {
  if (output_ == Output::kStored && !resolves_revisits_) return fmt::format("{}\n", line.text());
  const bool gives_cdxj = output_ == Output::kCdxj || (output_ == Output::kStored && line.is_cdxj());
  if (gives_cdxj || output_ == Output::kJson) check_escapes(line);
  if (gives_cdxj)
    return fmt::format("{} {} {}", line.urlkey(), line.timestamp(), to_json_line(line.fields().subspan(2)));
  if (output_ == Output::kJson) {
    std::vector<CdxField> chosen;
    for (const std::string& name : fields_) {
      if (const auto value = line.certain_field(name)) chosen.push_back({name, *value});
    }
    return to_json_line(fields_.empty() ? line.fields() : chosen);
  }
  if (fields_.empty() && !line.is_understood()) return fmt::format("{}\n", line.text());
  std::vector<std::string_view> values;
  for (const std::string& name : fields_) values.push_back(line.certain_field(name).value_or("-"));
  if (fields_.empty()) {
    for (const CdxField& field : line.fields()) values.push_back(field.value);
  }
  std::string text;
  for (const std::string_view value : values) {
    const bool escapes = has_seven_columns_ && value.find(' ') != std::string_view::npos;
    (escapes ? text += boost::replace_all_copy(std::string(value), " ", "%20") : text += value) += ' ';
  }
  text.pop_back();
  std::ranges::replace(text, '\n', ' ');  // a JSON string may have one
  return text + "\n";
}

}  // namespace prefixsort
