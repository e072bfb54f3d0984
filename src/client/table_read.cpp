#include "client/table_read.h"

#include "client/tables.h"

namespace prefixsort {
namespace {

KeyBounds bounds_of(const Selection& selection) {
  KeyBounds bounds = selection.bounds;
  bounds.keep_prefix(selection.prefix);
  return bounds;
}

std::vector<Slice> slices_of(OpenTable& table, const Selection& selection) {
  if (!selection.part) return table.everything();
  return {find_part(table, *selection.part).slice};
}

}  // namespace

TableRead::TableRead(ClusterClient& client, const std::string& name, const Selection& selection)
    : table_(client, name, selection.part ? KeyBounds{} : bounds_of(selection), selection.part),
      cursor_(table_, {.slices = slices_of(table_, selection), .bounds = bounds_of(selection)}) {}

}  // namespace prefixsort
