#pragma once

#include "client/reading/table_set.h"
#include "http/cdx/cdx_pages.h"
#include "http/cdx/cdx_query.h"

namespace prefixsort {

// The lines that a query matches, after its filters and `collapse`. Any stretch of them can be read alone.
class CdxMatches {
 public:
  // `count_read` gets the bytes of all lines that are read.
  CdxMatches(TableSet& tables, const CdxQuery& query, std::function<void(uint64_t)> count_read);

  // From now on only this page counts, and it is read whole.
  void keep_page(const CdxPages& pages, uint64_t number);
  // Whether the lines are many, and a stretch of them gives what a scan of all would. Few are kept in memory.
  bool is_worth_seeking();

  struct Stretch {
    KeyBounds bounds;
    std::string lead_in;  // `collapse` must see the lines from this key on
  };
  Stretch all() const { return all_; }
  // The lines within these bounds and the query's. None once `collapse` has had to look so far back that a
  // scan is quicker.
  std::optional<Stretch> stretch(KeyBounds bounds);
  // A key about so many lines above this one, or below it. None if that is outside the query's bounds.
  std::optional<std::string> step(std::string key, int64_t lines);

  // Gives `take` the matches in the table's order, until it returns false.
  using Take = std::function<bool(const CdxLine&, uint64_t count)>;
  void scan(const Stretch& stretch, const Take& take);
  // Of the line that is being taken, the copies that earlier answers had.
  uint64_t resumed_copies() const { return resumed_copies_; }

 private:
  using Visit = std::function<bool(const Entry&)>;
  // Only the slices, or the few lines, if there are such.
  void read(KeyBounds bounds, const Visit& visit);
  void read_tables(KeyBounds bounds, const Visit& visit);
  // Shows it what precedes the slices, or else this key.
  void catch_up(RevisitResolver& resolver, std::string end);
  // Has it find the originals of this revisit and of those that follow, however far back they are.
  void search_originals(RevisitResolver& resolver, const std::string& revisit);

  TableSet& tables_;
  TakedownGuard guard_{tables_.takedown_watches()};
  const CdxQuery& query_;
  std::function<void(uint64_t)> count_read_;
  Stretch all_{query_.bounds(), query_.bounds().from};
  std::vector<OrdinalSpan> slices_;  // of the page, unless `all_` has its bounds
  std::optional<std::vector<std::pair<std::string, uint64_t>>> few_;
  std::set<std::string> skipped_prefixes_;  // taken down or of other hosts, and not read
  CdxCollapser collapser_;
  uint64_t resumed_copies_ = 0;
  int64_t lead_in_credit_ = 64 << 10;  // each line within a stretch earns one
};

}  // namespace prefixsort
