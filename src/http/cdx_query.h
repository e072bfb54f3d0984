#pragma once

#include <functional>

#include "client/key_bounds.h"
#include "http/cdx_line.h"
#include "http/target.h"

namespace prefixsort {

// A request to the CDX server, as docs/cdx.md describes it.
class CdxQuery {
 public:
  static std::vector<std::string_view> parameters();
  // Throws kUsage, naming the parameter.
  explicit CdxQuery(const Target& target);

  // The lines that may match.
  const KeyBounds& bounds() const { return bounds_; }
  bool matches(const CdxLine& line) const;
  // Of neighbouring matches that have the same of this, only the first counts.
  std::optional<std::string> collapse_key(const CdxLine& line) const;
  uint64_t limit() const { return limit_; }

  // If the answer is not in the table's order, it is in the order of these.
  using Rank = std::pair<int64_t, int64_t>;
  bool is_sorted() const { return reverse_ || closest_seconds_; }
  Rank rank(const CdxLine& line, int64_t position) const;

  std::string content_type() const { return output_ == Output::kJson ? "text/x-ndjson" : "text/plain"; }
  bool wants_gzip() const { return gzip_; }
  // With its LF.
  std::string format(const CdxLine& line) const;

 private:
  enum class Output : uint8_t { kStored, kJson, kCdxj, kText };
  struct Collapse {
    std::string field;
    size_t bytes = SIZE_MAX;
  };

  void take_scope(const Target& target);
  void take_order(const Target& target);
  void take_collapses(const Target& target);
  void take_output(const Target& target);

  KeyBounds bounds_;
  std::string from_;
  std::string to_;
  std::vector<std::function<bool(const CdxLine&)>> filters_;
  std::vector<Collapse> collapses_;
  uint64_t limit_;
  bool reverse_ = false;
  std::optional<int64_t> closest_seconds_;
  Output output_ = Output::kStored;
  std::vector<std::string> fields_;  // empty for all
  bool gzip_;
};

}  // namespace prefixsort
