#include "leader/tables/table_rights.h"

#include <algorithm>

namespace prefixsort {
namespace {

[[noreturn]] void refuse(const std::string& name) {
  fail(Fault::kForbidden,
       "this token is not for table {}, or not for all that it stands for; `prefixsort token list` shows "
       "what is",
       name);
}

}  // namespace

bool TableRights::has(const std::string& table) const {
  return permitted_.empty() || std::ranges::count(permitted_, table) > 0;
}

void TableRights::check(const std::string& name) const {
  if (records_.views().contains(name)) return check(records_.views().at(name));
  if (!has(name)) refuse(name);
}

void TableRights::check(const pb::View& view) const {
  if (!std::ranges::all_of(view.tables(), std::bind_front(&TableRights::has, this))) refuse(view.name());
}

void TableRights::check(const pb::Takedown& takedown) const {
  if (!cover(takedown)) refuse(takedown.table());
}

bool TableRights::cover(const pb::Takedown& takedown) const {
  if (takedown.reaches().empty()) return has(takedown.table());
  return std::ranges::all_of(takedown.reaches(), std::bind_front(&TableRights::has, this),
                             &pb::Takedown::Reach::table);
}

}  // namespace prefixsort
