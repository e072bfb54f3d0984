#include "client/table_read.h"

namespace prefixsort {
namespace {

KeyBounds bounds_of(const Selection& selection) {
  KeyBounds bounds = selection.bounds;
  bounds.keep_prefix(selection.prefix);
  return bounds;
}

}  // namespace

TableRead::TableRead(ClusterClient& client, const std::string& name, const Selection& selection,
                     ReadWatcher watcher)
    : table_(client, name, selection.part ? KeyBounds{} : bounds_of(selection), selection.part,
             std::move(watcher)),
      part_(selection.part ? std::optional(find_part(table_, *selection.part)) : std::nullopt),
      options_{.slices = part_ ? std::vector{part_->slice} : table_.everything(),
               .bounds = bounds_of(selection)},
      limit_(selection.limit) {}

}  // namespace prefixsort
