#include "client/reading/table_read.h"

namespace prefixsort {
namespace {

KeyBounds bounds_of(const Selection& selection) {
  KeyBounds bounds = selection.bounds;
  bounds.keep_prefix(selection.prefix);
  return bounds;
}

TableSet::Options narrowed(TableSet::Options options, const Selection& selection) {
  options.part = selection.part;
  if (!selection.part) options.bounds = bounds_of(selection);
  return options;
}

}  // namespace

TableRead::TableRead(ClusterClient& client, const std::string& name, const Selection& selection,
                     TableSet::Options options)
    : tables_(client, name, narrowed(std::move(options), selection)),
      part_(selection.part ? std::optional(find_part(tables_.head(), *selection.part)) : std::nullopt),
      options_{.slices = part_ ? std::vector{part_->slice} : tables_.head().everything(),
               .bounds = bounds_of(selection),
               .as_stored = selection.as_stored},
      limit_(selection.limit) {}

}  // namespace prefixsort
