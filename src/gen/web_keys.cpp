#include "gen/web_keys.h"

#include <fmt/compile.h>

#include <array>
#include <vector>

namespace prefixsort {
namespace {

constexpr unsigned kWordBits = 14;
constexpr unsigned kSiteBits = 22;
constexpr std::string_view kHexDigits = "0123456789abcdef";
constexpr std::string_view kBase32Digits = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567";

template <size_t kCount>
using Choices = std::array<std::string_view, kCount>;

// Made-up words. The common ones, which come first, are the shortest.
std::vector<std::string> invent_words() {
  std::vector<std::string> words(size_t{1} << kWordBits);
  Dice dice(0, 0);
  for (size_t rank = 0; rank < words.size(); ++rank) {
    for (uint64_t syllables = dice.between(2, rank < 100 ? 2 : 4); syllables > 0; --syllables) {
      dice.append(words[rank], 1, "bcddfghklmmnnpprrssttvw");
      dice.append(words[rank], 1, "aaeeeiioou");
      if (dice.one_in(3)) dice.append(words[rank], 1, "lnrst");
    }
  }
  return words;
}

const std::string& word(uint64_t rank) {
  static const std::vector<std::string> words = invent_words();
  return words[rank % words.size()];
}

void append_number(std::string& out, uint64_t number) { out += fmt::format_int(number).c_str(); }

void append_slug(Dice& page, std::string& out) {
  for (uint64_t more = page.between(2, 8); more > 0; --more) out.append(word(page.rank(kWordBits))) += '-';
  out.pop_back();
}

// Everything about a site follows from its rank, so no table of sites is kept.
class Site {
 public:
  Site(uint64_t seed, uint64_t rank) {
    constexpr Choices<12> kDomains = {"com", "com", "com", "com", "com", "org",
                                      "org", "net", "de",  "fr",  "jp",  "edu"};
    constexpr Choices<6> kHosts = {"www", "www", "www", "blog", "shop", "en"};
    Dice dice(seed, rank);
    name_ = word(dice.next());
    name_ += word(dice.rank(kWordBits));
    domain_ = dice.pick(kDomains);
    host_ = dice.pick(kHosts);
    scheme_ = dice.one_in(6) ? "http://" : "https://";
    sections_ = dice.next() >> 1;
    layout_ = dice.below(4);
  }

  void append_origin(std::string& out) const {
    out.append(scheme_).append(host_).append(".").append(name_).append(".").append(domain_);
  }

  void append_surt(std::string& out) const {
    out.append(domain_).append(",").append(name_);
    if (host_ != "www") out.append(",").append(host_);
    out += ')';
  }

  void append_path(Dice& page, std::string& out) const {
    out.append("/").append(word(sections_ + page.rank(5))) += '/';
    if (layout_ == 0) {
      append_article(page, out);
    } else if (layout_ == 1) {
      append_query(page, out);
    } else if (layout_ == 2) {
      append_product(page, out);
    } else {
      append_asset(page, out);
    }
    if (page.one_in(20'000)) page.append(out.append("&state="), page.between(500, 4000), kBase32Digits);
  }

 private:
  static void append_article(Dice& page, std::string& out) {
    append_number(out, 2025 - page.rank(4));
    out += '/';
    append_number(out, page.between(1, 12));
    append_slug(page, out += '/');
  }

  static void append_query(Dice& page, std::string& out) {
    append_number(out.append("index.php?id="), page.below(10'000'000));
    for (uint64_t more = page.below(4); more > 0; --more) {
      out.append("&").append(word(page.below(12))) += '=';
      out += word(page.rank(kWordBits));
    }
  }

  void append_product(Dice& page, std::string& out) const {
    out.append(word(sections_ + 32 + page.rank(8))) += '/';
    append_slug(page, out);
    append_number(out += '-', page.below(1'000'000));
    out += ".html";
  }

  static void append_asset(Dice& page, std::string& out) {
    page.append(out.append("files/"), 24, kHexDigits);
    out.append("/").append(word(page.rank(kWordBits)));
    out += page.pick(Choices<4>{".jpg", ".png", ".pdf", ".js"});
  }

  std::string name_;
  std::string_view domain_, host_, scheme_;
  uint64_t sections_ = 0;
  uint64_t layout_ = 0;
};

Site site_of(const KeyDraw& draw, Dice& page) {
  return {draw.seed, draw.one_host ? 0 : page.rank(kSiteBits)};
}

void append_page_url(const KeyDraw& draw, Dice page, std::string& out) {
  const Site site = site_of(draw, page);
  site.append_origin(out);
  site.append_path(page, out);
}

// One visit in twenty is to a well-known page, which makes for duplicates.
Dice draw_page(KeyDraw& draw) {
  return {~draw.seed, draw.own.one_in(20) ? draw.own.rank(20) : draw.own.next()};
}

// A CDXJ line up to the end of its URL.
void append_cdx_start(const KeyDraw& draw, Dice& page, std::string_view timestamp, std::string& out) {
  const Site site = site_of(draw, page);
  site.append_surt(out);
  const size_t path_begin = out.size();
  site.append_path(page, out);
  const size_t path_bytes = out.size() - path_begin;
  out.append(" ").append(timestamp).append(R"( {"url": ")");
  site.append_origin(out);
  out.append(out, path_begin, path_bytes);
}

// `month` counts from January 2025.
std::string timestamp(uint64_t month, uint64_t second) {
  return fmt::format(FMT_COMPILE("2025{:02}{:02}{:02}{:02}{:02}"), 1 + month, 1 + second / 86'400,
                     second / 3600 % 24, second / 60 % 60, second % 60);
}

}  // namespace

void append_url(KeyDraw& draw, std::string& out) { append_page_url(draw, draw_page(draw), out); }

void append_popular_url(KeyDraw& draw, std::string& out) {
  append_page_url(draw, {~draw.seed, draw.own.one_in(2) ? 0 : draw.own.rank(16)}, out);
}

void append_cdx_line(KeyDraw& draw, std::string& out) {
  Dice page = draw_page(draw);
  Dice& visit = draw.own;
  const uint64_t second = visit.below(28 * 86'400);
  const uint64_t day = 1 + second / 86'400;
  append_cdx_start(draw, page, timestamp(1, second), out);
  out.append(R"(", "mime": ")").append(page.one_in(8) ? "application/pdf" : "text/html");
  out.append(R"(", "status": ")").append(visit.one_in(10) ? "301" : "200");
  page.append(out.append(R"(", "digest": ")"), 32, kBase32Digits);
  append_number(out.append(R"(", "length": ")"), 400 + page.rank(17));
  append_number(out.append(R"(", "offset": ")"), visit.below(1'000'000'000));
  out += fmt::format(
      FMT_COMPILE(R"(", "filename": "crawl-2025-02/segments/{:04}/warc/202502{:02}-{:05}.warc.gz"}})"),
      second / 3600, day, visit.below(900));
}

// The fields of Common Crawl's index. Twelve crawls each have 100 segments of 900 files.
void append_capture(KeyDraw& draw, std::string& out) {
  constexpr uint64_t kBytesPerPage = 2000;
  Dice& visit = draw.own;
  const uint64_t pages = 1 + draw.total_bytes / kBytesPerPage;
  Dice page(~draw.seed, visit.one_in(20) ? visit.rank(16) : visit.below(pages));
  const uint64_t month = visit.below(12);
  const uint64_t segment = visit.below(100);
  Dice batch(draw.seed, month * 100 + segment);
  const uint64_t begin_s = segment * 11'000 + batch.below(11'000);
  append_cdx_start(draw, page, timestamp(month, begin_s + visit.below(10'800)), out);

  const bool is_html = !page.one_in(8);
  const bool is_found = !visit.one_in(8);
  const std::string_view type = is_html ? "text/html" : "application/pdf";
  out.append(R"(", "mime": ")").append(type).append(R"(", "mime-detected": ")");
  out.append(is_html && page.one_in(5) ? "application/xhtml+xml" : type).append(R"(", "status": ")");
  out.append(is_found ? "200" : visit.pick(Choices<4>{"301", "301", "302", "404"}));
  // Half of the pages change between captures.
  const uint64_t identity = page.next();
  Dice content(identity, page.one_in(2) ? visit.next() : 0);
  content.append(out.append(R"(", "digest": ")"), 32, kBase32Digits);
  append_number(out.append(R"(", "length": ")"), 400 + page.rank(17) + content.below(300));
  append_number(out.append(R"(", "offset": ")"), visit.below(1'200'000'000));
  out += fmt::format(
      FMT_COMPILE(
          R"(", "filename": "crawl-data/WEB-MAIN-2025-{:02}/segments/{}.{}/{}/WEB-MAIN-{}-{}-{:05}.warc.gz")"),
      5 + month * 4, 1'736'000'000'000 + month * 2'600'000'000 + begin_s, batch.below(100),
      is_found ? "warc" : "crawldiagnostics", timestamp(month, begin_s), timestamp(month, begin_s + 10'800),
      visit.below(900));
  if (is_html && is_found) {
    out.append(R"(, "charset": ")").append(page.one_in(12) ? "ISO-8859-1" : "UTF-8");
    out.append(R"(", "languages": ")")
        .append(page.pick(Choices<6>{"eng", "eng", "eng", "deu,eng", "fra", "jpn"}));
    out += '"';
  }
  out += '}';
}

}  // namespace prefixsort
