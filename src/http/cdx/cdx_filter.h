#pragma once

#include <memory>

#include "cdx/cdx_line.h"
#include "http/cdx/pattern.h"

namespace prefixsort {

// One `filter` of a CDX query. Throws kUsage if it makes no sense, or cannot be judged on some line.
class CdxFilter {
 public:
  CdxFilter(std::string text, bool is_from_wayback);

  bool passes(const CdxLine& line, MatchTime& time) const;

 private:
  bool holds(std::string_view value, MatchTime& time) const;

  std::string text_;
  std::string field_;  // empty for the whole line
  std::string wanted_;
  bool negated_ = false;
  bool equals_ = false;
  bool contains_ = false;
  std::optional<Pattern> pattern_;
  // For lines without the field, if its name may be a host's, as in example.org:8080.
  std::unique_ptr<CdxFilter> on_line_;
};

}  // namespace prefixsort
