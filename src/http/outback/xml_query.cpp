#include <fmt/chrono.h>

#include <boost/algorithm/string/replace.hpp>

#include "base/ascii.h"
#include "cdx/surt.h"
#include "http/outback/answer.h"

// OpenWayback's query, as in q=type:urlquery+url:example.org. pywb speaks it too.
namespace prefixsort {
namespace {

constexpr uint64_t kUsualLimit = 10'000;  // results beyond the page are counted up to this too

// XML has no way to write control characters, U+FFFE, U+FFFF or bytes that are not UTF-8.
std::string element(std::string_view name, std::string_view value) {
  const bool is_ascii = std::ranges::all_of(value, [](uint8_t byte) { return byte < 0x80; });
  std::string mended = is_ascii ? "" : Json::parse(to_text(Json(value), -1)).get<std::string>();
  for (const char* forbidden : {"\uFFFE", "\uFFFF"}) boost::replace_all(mended, forbidden, "\uFFFD");
  std::string text;
  text.reserve((2 * name.size()) + value.size() + sizeof "<></>");
  ((text += '<') += name) += '>';
  for (const char byte : is_ascii ? value : mended) {
    if (byte == '<' || byte == '>' || byte == '&') {
      text += fmt::format("&#{};", static_cast<int>(byte));
    } else {
      text += static_cast<uint8_t>(byte) < ' ' ? ' ' : byte;
    }
  }
  ((text += "</") += name) += '>';
  return text;
}

std::string element(std::string_view name, uint64_t value) { return element(name, std::to_string(value)); }

// The terms of `q` are escaped once more, just as parameters are.
std::string terms_as_target(std::string_view terms) {
  std::string target = "/?q=";
  for (const std::string_view term : split(terms, ' ')) {
    const size_t colon = term.find(':');
    if (colon == std::string_view::npos)
      fail(Fault::kUsage, "q is a list of NAME:VALUE, as in url:example.org");
    target += fmt::format("&{}=", term.substr(0, colon));
    for (const char byte : term.substr(colon + 1)) byte == '&' ? target += "%26" : target += byte;
  }
  return target;
}

class XmlAnswer : public OutbackAnswer {
 public:
  using OutbackAnswer::OutbackAnswer;

  void answer(const Target& target) {
    const std::string text = terms_as_target(target.text("q").value_or(""));
    const Target terms(text);
    const std::string type = lower_case(terms.text("type").value_or("urlquery"));
    if (type != "urlquery" && type != "prefixquery") fail(Fault::kUsage, "type is urlquery or prefixquery");
    lists_urls_ = type == "prefixquery";
    date_ = terms.number("date");
    limit_ = std::min<uint64_t>(target.number("count").value_or(terms.number("limit").value_or(kUsualLimit)),
                                INT32_MAX);
    const auto page = target.number("start_page");
    offset_ = page ? limit_ * (std::clamp<uint64_t>(*page, 1, INT32_MAX) - 1)
                   : std::min<uint64_t>(terms.number("offset").value_or(0), INT64_MAX);
    const std::string url = terms.text("url").value_or("");
    // Here a prefix is the URL's bare key, so that a folder's own page is listed. The empty fragment keeps
    // the CDX server from putting the last slash back.
    add_parameter("url", url.ends_with('/') || url.ends_with('?') ? url + '#' : url);
    add_parameter("matchType", lists_urls_ ? "prefix" : "exact");
    run("application/xml; charset=UTF-8", R"(<?xml version="1.0" encoding="UTF-8"?><wayback>)");
    if (!held_.empty()) end_result(nullptr);
    if (returned_ == 0) {
      return put("<error>" + element("title", "Resource Not In Archive") +
                 element("message", "The Resource you requested is not in this archive.") +
                 "</error></wayback>");
    }
    put("</results><request>" + element("startdate", "19960101000000") +
        element("enddate", fmt::format("{:%Y%m%d%H%M%S}", fmt::gmtime(came_unix_ms() / 1000))) +
        element("type", type) + element("firstreturned", offset_) + element("url", to_surt(url)) +
        element("resultsrequested", limit_) +
        element("resultstype", lists_urls_ ? "resultstypeurl" : "resultstypecapture") +
        element("numreturned", returned_) + element("numresults", results_) + "</request></wayback>");
  }

 private:
  // A result is a capture, or all captures of a URL. It ends when the next line is known.
  bool take(const CdxLine& line) override {
    if (!held_.empty() && (!lists_urls_ || CdxLine(held_).urlkey() != line.urlkey())) end_result(&line);
    if (results_ >= std::max(offset_ + limit_, kUsualLimit)) return false;
    if (held_.empty()) url_ = {std::string(line.timestamp())};
    ++url_.captures;
    const std::string digest = outback_text(line, "digest");
    url_.versions += std::exchange(url_.digest, digest) == digest ? 0 : 1;
    held_ = line.text();
    return true;
  }

  void end_result(const CdxLine* next) {
    const std::string text = std::exchange(held_, {});
    if (const uint64_t number = results_++; number < offset_ || number >= offset_ + limit_) return;
    const CdxLine line(text);
    put(returned_++ == 0 ? "<results><result>" : "<result>");
    put(element("urlkey", line.urlkey()) + (lists_urls_ ? describe_url(line) : describe_capture(line, next)) +
        "</result>");
  }

  std::string describe_url(const CdxLine& last) const {
    return element("originalurl", outback_text(last, "url")) + element("numversions", url_.versions) +
           element("numcaptures", url_.captures) + element("firstcapturets", url_.first_time) +
           element("lastcapturets", last.timestamp());
  }

  std::string describe_capture(const CdxLine& line, const CdxLine* next) {
    static const std::map<std::string_view, std::string_view> fields = {
        {"capturedate", "timestamp"},   {"url", "url"},       {"mimetype", "mime"},
        {"httpresponsecode", "status"}, {"digest", "digest"}, {"redirecturl", "redirect"},
        {"robotflags", "robotflags"},   {"file", "filename"}, {"compressedoffset", "offset"}};
    std::string text;
    for (const auto& [name, field] : fields) text += element(name, outback_text(line, field));
    if (const std::string length = outback_text(line, "length"); length != "-")
      text += element("compressedendoffset", length);
    const auto distance = [date = date_.value_or(0)](const CdxLine& capture) {
      const uint64_t time = parse_number("a timestamp", capture.timestamp());
      return std::max(time, date) - std::min(time, date);
    };
    if (!date_ || (next != nullptr && distance(*next) <= distance(line))) return text;
    date_.reset();
    return text + element("closest", "true");
  }

  struct Url {
    std::string first_time;
    std::string digest;
    uint64_t captures = 0;
    uint64_t versions = 0;
  };
  bool lists_urls_ = false;
  std::optional<uint64_t> date_;  // until the capture closest to it has been marked
  uint64_t limit_ = 0;
  uint64_t offset_ = 0;
  uint64_t results_ = 0;
  uint64_t returned_ = 0;
  std::string held_;  // the last line of a result that has not ended
  Url url_;
};

}  // namespace

void answer_xml_query(const ApiCall& call, ReadResponse& response) {
  XmlAnswer(call, response).answer(call.target);
}

}  // namespace prefixsort
