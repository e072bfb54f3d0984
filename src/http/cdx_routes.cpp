#include <map>

#include "client/table_cursor.h"
#include "http/cdx_query.h"
#include "http/gzip_writer.h"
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

  void add(CdxQuery::Rank rank, std::string_view text, uint64_t count) {
    if (dropped_from_ && rank > *dropped_from_) return;
    lines_.emplace(rank, Line{std::string(text), count});
    bytes_ += bytes_of(text);
    while (bytes_ > kSortBytes || lines_.size() > wanted_) {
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
      : query_(query), response_(response), table_(call.client, call.names[0], query.bounds()) {}

  void run() {
    ResponseHead head{.content_type = query_.content_type()};
    if (query_.wants_gzip()) {
      head.fields["Content-Encoding"] = "gzip";
      gzip_.emplace([this](std::string_view packed) { response_.write(packed); });
    }
    response_.start(table_.summary(), std::move(head));
    if (query_.is_sorted()) {
      write_sorted();
    } else {
      scan([this](const CdxLine& line, uint64_t count) { write(line, count); });
    }
    if (gzip_) gzip_->finish();
  }

 private:
  void scan(const std::function<void(const CdxLine&, uint64_t count)>& take) {
    TableCursor cursor(table_, {.slices = table_.everything(), .bounds = query_.bounds()});
    std::optional<std::string> last_collapsed;
    while (lines_left_ > 0 && cursor.next()) {
      const CdxLine line(cursor.entry().key);
      response_.count_read(line.text().size());
      if (!query_.matches(line)) continue;
      std::optional<std::string> collapsed = query_.collapse_key(line);
      if (collapsed && collapsed == last_collapsed) continue;
      take(line, collapsed ? 1 : cursor.entry().count);
      last_collapsed = std::move(collapsed);
    }
  }

  void write_sorted() {
    std::optional<CdxQuery::Rank> last_written;
    for (bool more = true; more && lines_left_ > 0;) {
      BestLines best(lines_left_);
      int64_t matches = 0;
      uint64_t bytes = 0;
      scan([&](const CdxLine& line, uint64_t count) {
        const CdxQuery::Rank rank = query_.rank(line, matches++);
        if (rank > last_written) best.add(rank, line.text(), count);
        if (std::cmp_less_equal(matches, lines_left_)) bytes += BestLines::bytes_of(line.text());
        if (!last_written && bytes > kMostPasses * kSortBytes)
          fail(Fault::kUsage,
               "too many captures match to be put in that order; give a lower limit, or from and to");
      });
      for (const auto& [rank, line] : best.lines()) {
        write(CdxLine(line.text), line.count);
        last_written = rank;
      }
      more = best.has_dropped();
    }
  }

  void write(const CdxLine& line, uint64_t count) {
    const std::string text = query_.format(line);
    for (; count > 0 && lines_left_ > 0; --count, --lines_left_)
      gzip_ ? gzip_->write(text) : response_.write(text);
  }

  const CdxQuery& query_;
  ReadResponse& response_;
  OpenTable table_;
  uint64_t lines_left_ = query_.limit();
  std::optional<GzipWriter> gzip_;
};

void search(const ApiCall& call) {
  const CdxQuery query(call.target);
  serve_read(call, ReadKind::kLookup,
             [&](ReadResponse& response) { CdxSearch(call, query, response).run(); });
}

}  // namespace

std::vector<Route> cdx_routes() { return {{"GET", "/v1/tables/*/cdx", search, CdxQuery::parameters()}}; }

}  // namespace prefixsort
