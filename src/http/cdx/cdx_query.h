#pragma once

#include <set>

#include "client/reading/key_bounds.h"
#include "http/cdx/cdx_filter.h"
#include "http/cdx/cdx_scan.h"
#include "http/target.h"

namespace prefixsort {

// Where the answers of another protocol differ from the CDX server's.
struct CdxVariant {
  bool domain_has_ports = false;
  std::function<void(CdxLine&)> reword{};  // gives filters and `collapse` the values that the answer shows
  // Of lines with one key and timestamp that have the same such form, only the first is answered.
  std::function<std::string(const CdxLine&)> usual_form{};
};

// A request to the CDX server, as docs/cdx.md describes it.
class CdxQuery {
 public:
  static std::vector<std::string_view> parameters();
  // Throws kUsage, naming the parameter.
  CdxQuery(const Target& target, CdxVariant variant, size_t attempt, int64_t now_ms);

  // Set if an indexer may have given the URL another key. If no line starts with this, the next
  // `attempt` is to be made.
  const std::optional<std::string>& usual_prefix() const { return usual_prefix_; }

  // Indexers give some URLs several keys. At first the query spans them all. This narrows it to those of
  // their prefixes that the table has.
  void keep_prefixes(const std::function<bool(const std::string&)>& has_lines);
  // If several are left, the lines that start with those. They ascend, and none starts another.
  const std::vector<std::string>& several_prefixes() const { return several_prefixes_; }

  // The lines that may match.
  const KeyBounds& bounds() const { return bounds_; }
  // The same, with those that earlier answers had, and all that may be the original of a revisit.
  KeyBounds scope() const { return {scope_from_, bounds_.to}; }
  // Lines that start with these lie within the bounds, but are of other hosts.
  const std::set<std::string>& foreign_prefixes() const { return foreign_prefixes_; }
  const CdxVariant& variant() const { return variant_; }
  // What is before their timestamps, if they are of one URL.
  const std::optional<std::string>& url_prefix() const { return url_prefix_; }
  bool matches(const CdxLine& line) const;
  const CdxCollapser& collapser() const { return collapser_; }
  bool resolves_revisits() const { return resolves_revisits_; }

  // Which of the matches are wanted.
  struct Window {
    uint64_t limit = UINT64_MAX;
    bool from_end = false;
    std::optional<uint64_t> page;
    uint64_t page_blocks = 5;  // as in pywb
    bool shows_pages = false;
    ResumeKey start;
    bool shows_resume_key = false;
  };
  const Window& window() const { return window_; }

  // If the answer is not in the table's order, it is in the order of these.
  using Rank = std::pair<int64_t, int64_t>;
  bool is_reversed() const { return reverse_; }
  bool is_sorted() const { return reverse_ || closest_ms_; }
  // Whether one URL's captures under several keys must be put in the order of their times.
  bool joins_keys() const;
  const std::optional<int64_t>& closest_ms() const { return closest_ms_; }
  Rank rank(const CdxLine& line, int64_t position) const;

  bool wants_json() const { return output_ == Output::kJson; }
  bool wants_gzip() const { return gzip_; }
  // With its LF.
  std::string format(const CdxLine& line) const;

 private:
  enum class Output : uint8_t { kStored, kJson, kCdxj, kText };

  void take_scope(const Target& target, size_t attempt);
  void take_prefixes(const std::string& usual, const std::set<std::string>& others);
  void set_bounds();
  void take_order(const Target& target, int64_t now_ms);
  void take_window(const Target& target);
  void take_collapses(const Target& target);
  void take_output(const Target& target);

  CdxVariant variant_;
  KeyBounds bounds_;
  std::string scope_from_;
  std::set<std::string> foreign_prefixes_;
  std::optional<std::string> url_prefix_;
  std::string first_prefix_;  // the usual one, or else the only one left
  std::vector<std::string> several_prefixes_;
  bool is_exact_ = false;
  std::string from_;
  std::string to_;
  std::optional<std::string> usual_prefix_;
  std::vector<CdxFilter> filters_;
  CdxCollapser collapser_;
  Window window_;
  bool reverse_ = false;
  std::optional<int64_t> closest_ms_;
  Output output_ = Output::kStored;
  std::vector<std::string> fields_;  // empty for all
  bool is_waybacks_ = false;         // only its clients ask for resume keys
  bool has_seven_columns_ = false;
  bool resolves_revisits_;
  bool gzip_;
};

}  // namespace prefixsort
