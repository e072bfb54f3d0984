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
      cursor_(table_, {.slices = part_ ? std::vector{part_->slice} : table_.everything(),
                       .bounds = bounds_of(selection)}),
      lines_left_(selection.limit) {}

void TableRead::write_lines(const std::function<void(std::string_view)>& write) {
  constexpr size_t kPieceBytes = 64 << 10;
  std::string piece(kPieceBytes, '\0');
  size_t used = 0;
  while (lines_left_ > 0 && cursor_.next()) {
    const std::string_view key = cursor_.entry().key;
    const uint64_t count = std::min(cursor_.entry().count, lines_left_);
    lines_left_ -= count;
    for (uint64_t left = count; left > 0; --left) {
      if (used + key.size() >= piece.size()) [[unlikely]] {
        if (used > 0) write({piece.data(), std::exchange(used, 0)});
        if (key.size() >= piece.size()) {
          write(key);
          piece[used++] = '\n';
          continue;
        }
      }
      used += key.copy(&piece[used], key.size());
      piece[used++] = '\n';
    }
  }
  if (used > 0) write({piece.data(), used});
}

}  // namespace prefixsort
