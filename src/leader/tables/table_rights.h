#pragma once

#include "leader/records.h"

namespace prefixsort {

// What a token for some tables may do with views and takedowns. The leader decides, in the same step as it
// acts, since a view could be made anew in between. The checks throw kForbidden, and name no other table.
class TableRights {
 public:
  using Names = google::protobuf::RepeatedPtrField<std::string>;

  // No names stand for all.
  TableRights(const Records& records, const Names& permitted) : records_(records), permitted_(permitted) {}

  // A view needs the right to each of its tables, and its own name counts for nothing.
  void check(const std::string& name) const;
  void check(const pb::View& view) const;
  // A takedown needs the right to each table that it reaches.
  void check(const pb::Takedown& takedown) const;
  bool cover(const pb::Takedown& takedown) const;

 private:
  bool has(const std::string& table) const;

  const Records& records_;
  const Names& permitted_;
};

}  // namespace prefixsort
