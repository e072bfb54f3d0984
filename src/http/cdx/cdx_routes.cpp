#include "http/cdx/cdx_routes.h"

#include <fmt/chrono.h>

#include <map>

#include "export/gzip_writer.h"
#include "http/cdx/cdx_matches.h"
#include "http/cdx/cdx_pages.h"
#include "http/cdx/cdx_time.h"
#include "http/http_error.h"
#include "http/read_response.h"

namespace prefixsort {
namespace {

// Lines that are put in another order are read once for each this much of the answer.
constexpr uint64_t kSortBytes = 2 << 20;
constexpr uint64_t kMostPasses = 64;
// A seek reads stretches of so many lines at first, and doubles that up to what one pass usually holds.
constexpr int64_t kFirstStepLines = 16;
constexpr int64_t kMostStepLines = 2048;

// The lines of the lowest ranks, as many as are wanted and fit.
class BestLines {
 public:
  struct Line {
    std::string text;
    std::string other;  // the stored line, unless the text is that
    uint64_t count = 0;

    std::string_view stored() const {
      return other.empty() ? std::string_view(text).substr(0, text.size() - 1) : other;
    }
    uint64_t bytes() const { return bytes_of(text) + other.size(); }
  };
  static uint64_t bytes_of(std::string_view text) { return text.size() + 128; }

  explicit BestLines(uint64_t wanted) : wanted_(wanted) {}

  bool admits(CdxQuery::Rank rank) const { return !dropped_from_ || rank < *dropped_from_; }

  void add(CdxQuery::Rank rank, std::string_view stored, std::string text, uint64_t count) {
    Line line{std::move(text), {}, count};
    if (line.stored() != stored) line.other = stored;
    bytes_ += line.bytes();
    lines_.emplace(rank, std::move(line));
    while ((bytes_ > kSortBytes && lines_.size() > 1) || lines_.size() > wanted_) {
      const auto worst = lines_.extract(std::prev(lines_.end()));
      bytes_ -= worst.mapped().bytes();
      dropped_from_ = worst.key();
    }
  }

  const std::map<CdxQuery::Rank, Line>& lines() const { return lines_; }
  bool has_dropped() const { return dropped_from_.has_value(); }

 private:
  uint64_t wanted_;
  std::map<CdxQuery::Rank, Line> lines_;
  uint64_t bytes_ = 0;
  std::optional<CdxQuery::Rank> dropped_from_;
};

TableSet open_tables(const ApiCall& call, const KeyBounds& bounds, ReadResponse& response) {
  return {
      call.client,
      call.names[0],
      {.bounds = bounds, .watcher = response.watcher(), .permit = std::bind_front(&ApiCall::permit, &call)}};
}

class CdxSearch {
 public:
  CdxSearch(TableSet& tables, const CdxQuery& query, ReadResponse& response)
      : query_(query), response_(response), tables_(tables) {}

  void run() {
    ResponseHead head;
    if (!window_.shows_pages)
      head.content_type = query_.wants_json() ? "text/x-ndjson" : "text/plain; charset=utf-8";
    if (query_.wants_gzip()) {
      head.fields["Content-Encoding"] = "gzip";
      gzip_.emplace(Z_BEST_SPEED);
    }
    response_.start(tables_.summary(), std::move(head), {tables_.takedown_watches()});
    if (window_.shows_pages || window_.page) {
      write_page();
    } else {
      write_lines();
    }
    if (gzip_) write({}, true);
  }

 private:
  void write_page() {
    const CdxPages pages(tables_, query_.bounds(), window_.page_blocks);
    if (window_.shows_pages)
      return write(to_text(
          {{"pages", pages.count()}, {"pageSize", window_.page_blocks}, {"blocks", pages.blocks()}}, -1));
    const uint64_t page = window_.page.value_or(0);
    if (page >= std::max<uint64_t>(pages.count(), 1))
      throw HttpError(
          400, fmt::format("there is no page {}: they count from 0, and there are {}", page, pages.count()));
    if (pages.count() == 0) return;
    matches_.keep_page(pages, query_.is_reversed() ? pages.count() - 1 - page : page);
    write_lines();
    // cdx_toolkit takes an empty answer for the end, and goes on after this one.
    if (query_.wants_json() && lines_left_ == window_.limit && lines_left_ > 0 && page + 1 < pages.count())
      throw HttpError(404,
                      fmt::format("no captures on page {} match; there are {} pages", page, pages.count()));
  }

  using Stretch = CdxMatches::Stretch;

  void write_lines() {
    if (const auto& closest_ms = query_.closest_ms()) return write_closest({*closest_ms});
    if (query_.joins_keys())
      return write_sorted({matches_.all()}, {}, window_.from_end ? count_surplus() : 0);
    if (query_.is_reversed()) {
      return go_backwards([&](const Stretch& stretch) {
        write_sorted({stretch}, {});
        return lines_left_ > 0;
      });
    }
    Stretch rest = matches_.all();
    uint64_t to_skip = 0;
    if (window_.from_end) {
      go_backwards([&](const Stretch& stretch) {
        matches_.scan(stretch, [&](const CdxLine&, uint64_t count) {
          to_skip += count;
          return true;
        });
        rest = {{stretch.bounds.from, to_skip == 0 ? stretch.bounds.from : rest.bounds.to}, stretch.lead_in};
        return to_skip < lines_left_;
      });
      if (to_skip == 0) return;
      to_skip -= std::min(to_skip, lines_left_);
    }
    matches_.scan(rest, [&](const CdxLine& line, uint64_t count) {
      const uint64_t skipped = std::min(to_skip, count);
      to_skip -= skipped;
      if (skipped == count) return true;
      const uint64_t passed = skipped + write_copies(line.text(), query_.format(line), count - skipped);
      if (!window_.shows_resume_key) return lines_left_ > 0;
      // The key names the next line of the answer, so the last answer has none.
      if (passed == count) return true;
      response_.note_key(line.text());
      write(fmt::format("\n{}\n", ResumeKey::of(line.text(), matches_.resumed_copies() + passed).text()));
      return false;
    });
  }

  // How many more lines match than the limit allows.
  uint64_t count_surplus() {
    uint64_t lines = 0;
    matches_.scan(matches_.all(), [&](const CdxLine&, uint64_t count) { return (lines += count) > 0; });
    return lines - std::min(lines, lines_left_);
  }

  // Visits all matches, in stretches from the last to the first, until `visit` returns false.
  void go_backwards(const std::function<bool(const Stretch&)>& visit) {
    Stretch rest = matches_.all();
    const bool seeks = rest.bounds.to && matches_.is_worth_seeking();
    while (seeks) {
      const auto from = matches_.step(rest.bounds.to.value_or(""), -next_step());
      const auto last = from ? matches_.stretch({*from, rest.bounds.to}) : std::nullopt;
      if (!last) break;
      if (!visit(*last)) return;
      rest.bounds.to = from;
    }
    visit(rest);
  }

  // One URL's captures are written in rings around the time. Steps to either side only choose their widths.
  void write_closest(TimeRing ring) {
    const std::optional<std::string>& prefix = query_.url_prefix();
    if (!prefix || !matches_.is_worth_seeking()) return write_sorted({matches_.all()}, ring);
    const auto distance_ms = [&](const std::optional<std::string>& key) {
      return key ? query_.rank(CdxLine(*key), 0).first : INT64_MAX;
    };
    const std::string centre = fmt::format("{}{:%Y%m%d%H%M%S}", *prefix, fmt::gmtime(ring.centre_ms / 1000));
    std::optional<std::string> below = matches_.step(centre, -step_lines_);
    std::optional<std::string> above = matches_.step(centre, step_lines_);
    while (below || above) {
      ring.most_ms = std::min(distance_ms(below), distance_ms(above));
      if (ring.most_ms >= ring.least_ms && !write_ring(*prefix, ring)) break;
      if (lines_left_ == 0) return;
      ring.least_ms = std::max(ring.least_ms, ring.most_ms + 1);
      if (below && distance_ms(below) < ring.least_ms) below = matches_.step(*below, -next_step());
      if (above && distance_ms(above) < ring.least_ms) above = matches_.step(*above, next_step());
    }
    ring.most_ms = INT64_MAX;
    if (!write_ring(*prefix, ring)) write_sorted({matches_.all()}, ring);
  }

  // False if it cannot be read alone.
  bool write_ring(const std::string& prefix, const TimeRing& ring) {
    std::vector<Stretch> stretches;
    for (const KeyBounds& bounds : bounds_of_ring(prefix, ring)) {
      const std::optional<Stretch> stretch = matches_.stretch(bounds);
      if (!stretch) return false;
      stretches.push_back(*stretch);
    }
    write_sorted(stretches, ring);
    return true;
  }

  int64_t next_step() { return std::exchange(step_lines_, std::min(2 * step_lines_, kMostStepLines)); }

  void write_sorted(const std::vector<Stretch>& stretches, const TimeRing& ring, uint64_t to_skip = 0) {
    std::optional<CdxQuery::Rank> last_written;
    TakedownGuard takedowns(tables_.takedown_watches());
    for (bool more = true; more && lines_left_ > 0;) {
      BestLines best(lines_left_ + to_skip);
      int64_t matches = 0;
      uint64_t bytes = 0;
      const auto take = [&](const CdxLine& line, uint64_t count) {
        const CdxQuery::Rank rank = query_.rank(line, matches);
        if (rank.first < ring.least_ms || rank.first > ring.most_ms) return true;
        ++matches;
        if (rank > last_written && best.admits(rank)) best.add(rank, line.text(), query_.format(line), count);
        if (std::cmp_less_equal(matches, lines_left_)) bytes += BestLines::bytes_of(line.text());
        if (!last_written && bytes > kMostPasses * kSortBytes)
          fail(Fault::kUsage,
               "too many captures match to be put in that order; give a lower limit, or from and to");
        return true;
      };
      for (const Stretch& stretch : stretches) matches_.scan(stretch, take);
      more = best.has_dropped();
      for (const auto& [rank, line] : best.lines()) {
        // The rest must pass the scan's guard again.
        if (takedowns.look()) {
          more = true;
          break;
        }
        const uint64_t skipped = std::min(to_skip, line.count);
        to_skip -= skipped;
        write_copies(line.stored(), line.text, line.count - skipped);
        last_written = rank;
      }
    }
  }

  // Returns how many the limit allows.
  uint64_t write_copies(std::string_view stored, std::string_view text, uint64_t count) {
    count = std::min(count, lines_left_);
    for (uint64_t copy = 0; copy < count; ++copy) {
      response_.note_key(stored);
      write(text);
    }
    lines_left_ -= count;
    return count;
  }

  void write(std::string_view text, bool ends = false) {
    if (!gzip_) return response_.write(text);
    gzip_->pack(text, ends, [this](std::string_view packed) { response_.write(packed); });
  }

  const CdxQuery& query_;
  const CdxQuery::Window& window_ = query_.window();
  ReadResponse& response_;
  TableSet& tables_;
  CdxMatches matches_{tables_, query_, [this](uint64_t bytes) { response_.count_read(bytes); }};
  uint64_t lines_left_ = window_.limit;
  int64_t step_lines_ =
      static_cast<int64_t>(std::clamp<uint64_t>(lines_left_, kFirstStepLines, kMostStepLines));
  std::optional<GzipWriter> gzip_;
};

KeyBounds bounds_of(const std::string& prefix) {
  KeyBounds bounds;
  bounds.keep_prefix(prefix);
  return bounds;
}

bool has_lines(const ApiCall& call, const std::string& prefix, ReadResponse& response) {
  TableSet tables = open_tables(call, bounds_of(prefix), response);
  return TableSet::Cursor(tables, bounds_of(prefix)).next();
}

void search(const ApiCall& call) {
  serve_read(call, ReadKind::kLookup,
             [&](ReadResponse& response) { read_captures(call, call.target, {}, response); });
}

}  // namespace

// A query's keys and compiled filters take megabytes, so it exists only within a turn.
void read_captures(const ApiCall& call, const Target& target, const CdxVariant& variant,
                   ReadResponse& response) {
  for (size_t attempt = 0;; ++attempt) {
    CdxQuery query(target, variant, attempt, call.came_unix_ms);
    if (const auto& prefix = query.usual_prefix(); prefix && !has_lines(call, *prefix, response)) continue;
    TableSet tables = open_tables(call, query.scope(), response);
    query.keep_prefixes(
        [&](const std::string& one) { return TableSet::Cursor(tables, bounds_of(one)).next(); });
    return CdxSearch(tables, query, response).run();
  }
}

unsigned status_of(const std::exception& error, std::string_view target) {
  const unsigned status = status_of(error);
  const bool is_paged = target.substr(0, target.find('?')).ends_with("/cdx") && has_parameter(target, "page");
  if (!is_paged || dynamic_cast<const HttpError*>(&error) != nullptr) return status;
  if (status == 400) return 422;
  return status == 404 ? 410 : status;
}

std::vector<Route> cdx_routes() {
  return {{"GET", "/v1/tables/*/cdx", search, CdxQuery::parameters(), Right::kRead, true}};
}

}  // namespace prefixsort
