#include <map>

#include "client/table_cursor.h"
#include "client/table_read.h"
#include "http/cdx_pages.h"
#include "http/cdx_query.h"
#include "http/gzip_writer.h"
#include "http/http_error.h"
#include "http/read_response.h"

namespace prefixsort {
namespace {

// An answer in another order than the table's takes a pass over the matches for each this much of it.
constexpr uint64_t kSortBytes = 2 << 20;
constexpr uint64_t kMostPasses = 64;

// The lines of the lowest ranks, as many as are wanted and fit.
class BestLines {
 public:
  struct Line {
    std::string text;
    uint64_t count = 0;
  };
  static uint64_t bytes_of(std::string_view text) { return text.size() + 128; }

  explicit BestLines(uint64_t wanted) : wanted_(wanted) {}

  bool admits(CdxQuery::Rank rank) const { return !dropped_from_ || rank < *dropped_from_; }

  void add(CdxQuery::Rank rank, std::string text, uint64_t count) {
    bytes_ += bytes_of(text);
    lines_.emplace(rank, Line{std::move(text), count});
    while ((bytes_ > kSortBytes && lines_.size() > 1) || lines_.size() > wanted_) {
      const auto worst = lines_.extract(std::prev(lines_.end()));
      bytes_ -= bytes_of(worst.mapped().text);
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

class CdxSearch {
 public:
  CdxSearch(const ApiCall& call, const CdxQuery& query, ReadResponse& response)
      : query_(query),
        response_(response),
        table_(call.client, call.names[0], query.bounds(), std::nullopt, response.watcher()) {}

  void run() {
    ResponseHead head;
    if (!window_.shows_pages)
      head.content_type = query_.wants_json() ? "text/x-ndjson" : "text/plain; charset=utf-8";
    if (query_.wants_gzip()) {
      head.fields["Content-Encoding"] = "gzip";
      gzip_.emplace([this](std::string_view packed) { response_.write(packed); });
    }
    response_.start(table_.summary(), std::move(head));
    if (window_.shows_pages || window_.page) {
      write_page();
    } else {
      write_lines();
    }
    if (gzip_) gzip_->finish();
  }

 private:
  void write_page() {
    const CdxPages pages(table_, query_.bounds(), window_.page_blocks);
    if (window_.shows_pages)
      return write(to_text(
          {{"pages", pages.count()}, {"pageSize", window_.page_blocks}, {"blocks", pages.blocks()}}, -1));
    const uint64_t page = window_.page.value_or(0);
    if (page >= std::max<uint64_t>(pages.count(), 1))
      throw HttpError(
          400, fmt::format("there is no page {}: they count from 0, and there are {}", page, pages.count()));
    if (pages.count() == 0) return;
    read_ = {.slices = pages.page(query_.is_reversed() ? pages.count() - 1 - page : page), .bounds = {}};
    write_lines();
    // cdx_toolkit takes an empty answer for the end, and goes on after this one.
    if (query_.wants_json() && lines_left_ == window_.limit && lines_left_ > 0 && page + 1 < pages.count())
      throw HttpError(404,
                      fmt::format("no captures on page {} match; there are {} pages", page, pages.count()));
  }

  void write_lines() {
    if (query_.is_sorted()) return write_sorted();
    uint64_t to_skip = 0;
    if (window_.from_end) {
      scan([&](const CdxLine&, uint64_t count) {
        to_skip += count;
        return true;
      });
      to_skip -= std::min(to_skip, lines_left_);
    }
    scan([&](const CdxLine& line, uint64_t count) {
      const uint64_t skipped = std::min(to_skip, count);
      to_skip -= skipped;
      if (skipped == count) return true;
      const uint64_t passed = skipped + write_copies(query_.format(line), count - skipped);
      if (!window_.shows_resume_key) return lines_left_ > 0;
      // The key names the next line of the answer, so the last answer has none.
      if (passed < count)
        write(fmt::format("\n{}\n", ResumeKey::of(line.text(), resumed_copies_ + passed).text()));
      return passed == count;
    });
  }

  void write_sorted() {
    std::optional<CdxQuery::Rank> last_written;
    for (bool more = true; more && lines_left_ > 0;) {
      BestLines best(lines_left_);
      int64_t matches = 0;
      uint64_t bytes = 0;
      scan([&](const CdxLine& line, uint64_t count) {
        const CdxQuery::Rank rank = query_.rank(line, matches++);
        if (rank > last_written && best.admits(rank)) best.add(rank, query_.format(line), count);
        if (std::cmp_less_equal(matches, lines_left_)) bytes += BestLines::bytes_of(line.text());
        if (!last_written && bytes > kMostPasses * kSortBytes)
          fail(Fault::kUsage,
               "too many captures match to be put in that order; give a lower limit, or from and to");
        return true;
      });
      for (const auto& [rank, line] : best.lines()) {
        write_copies(line.text, line.count);
        last_written = rank;
      }
      more = best.has_dropped();
    }
  }

  // Gives `take` the matches in the table's order, until it returns false.
  void scan(const std::function<bool(const CdxLine&, uint64_t count)>& take) {
    TableCursor cursor(table_, read_);
    CdxCollapser collapser = query_.collapser();
    RevisitResolver resolver;
    ResumeKey start = window_.start;
    while (cursor.next()) {
      CdxLine line(cursor.entry().key);
      response_.count_read(line.text().size());
      resumed_copies_ = start.pass(line.text(), cursor.entry().count);
      const uint64_t count = cursor.entry().count - resumed_copies_;
      // First, as in pywb, so that filters see what the answer shows.
      if (query_.resolves_revisits()) resolver.resolve(line);
      if (count == 0 || !query_.matches(line)) continue;
      if (const uint64_t kept = collapser.kept(line, count); kept > 0 && !take(line, kept)) return;
    }
    start.check_passed();
  }

  // Returns how many the limit allows.
  uint64_t write_copies(std::string_view text, uint64_t count) {
    count = std::min(count, lines_left_);
    for (uint64_t copy = 0; copy < count; ++copy) write(text);
    lines_left_ -= count;
    return count;
  }

  void write(std::string_view text) { gzip_ ? gzip_->write(text) : response_.write(text); }

  const CdxQuery& query_;
  const CdxQuery::Window& window_ = query_.window();
  ReadResponse& response_;
  OpenTable table_;
  ReadOptions read_{.slices = table_.everything(), .bounds = query_.bounds()};
  uint64_t resumed_copies_ = 0;  // of the line that is being taken, those that earlier answers had
  uint64_t lines_left_ = window_.limit;
  std::optional<GzipWriter> gzip_;
};

bool has_lines(const ApiCall& call, const std::string& prefix, ReadResponse& response) {
  bool found = false;
  TableRead(call.client, call.names[0], {.prefix = prefix, .limit = 1}, response.watcher())
      .write_lines([&](std::string_view) { found = true; });
  return found;
}

// A query's keys and compiled filters take megabytes, so it exists only within a turn.
void read_captures(const ApiCall& call, ReadResponse& response) {
  std::optional<CdxQuery> query(call.target);
  if (const auto& prefix = query->usual_prefix(); prefix && !has_lines(call, *prefix, response))
    query.emplace(call.target, true);
  CdxSearch(call, *query, response).run();
}

void search(const ApiCall& call) {
  try {
    serve_read(call, ReadKind::kLookup, std::bind_front(read_captures, std::cref(call)));
  } catch (const HttpError&) {
    throw;
  } catch (const Error& error) {
    // Clients that page take any 400 for the end, and any 404 for a page without captures.
    if (!call.target.text("page")) throw;
    if (status_of(error) == 400) throw HttpError(422, error.what());
    if (status_of(error) == 404) throw HttpError(410, error.what());
    throw;
  }
}

}  // namespace

std::vector<Route> cdx_routes() { return {{"GET", "/v1/tables/*/cdx", search, CdxQuery::parameters()}}; }

}  // namespace prefixsort
