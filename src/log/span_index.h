#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "log/log.pb.h"

namespace prefixsort {

using LogSpans = google::protobuf::RepeatedPtrField<wal::Span>;

// Finds who wants a line, in one search however many spans there are.
class SpanIndex {
 public:
  // One member's spans may overlap.
  void add(uint64_t member, const LogSpans& spans);
  // Visits every bound, once for all of them.
  void remove(const std::set<uint64_t>& members);
  std::span<const uint64_t> find(uint64_t table, std::string_view line) const;
  bool has_table(uint64_t table) const { return tables_.contains(table); }

 private:
  // The members from each bound up to the next, in order.
  using Bounds = std::map<std::string, std::vector<uint64_t>, std::less<>>;

  static Bounds::iterator cut(Bounds& bounds, const std::string& at);

  std::map<uint64_t, Bounds> tables_;
};

}  // namespace prefixsort
