#include "input/typed_list.h"

#include <utility>

#include "base/keyed_hash.h"
#include "input/decoding/foreign_formats.h"
#include "input/line_reader.h"
#include "s3/url.h"
#include "strings/entry.h"

namespace prefixsort {

std::string_view without_editor_marks(std::string_view line) {
  if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
  if (line.ends_with('\r')) line.remove_suffix(1);
  return line;
}

bool for_each_typed_line(InputFile list, const std::function<void(std::string_view, uint64_t)>& take) {
  constexpr uint64_t kWindowBytes = 8 << 20;
  list.fix_state();
  bool is_checked = true;
  LineReaderOptions options{.cr_ends_lines = true, .max_window_bytes = kWindowBytes};
  if (is_s3_url(list.path().native())) {
    options.secret = KeyedHash::new_secret();
    options.take_digest = [&](const PieceDigest& read) { is_checked = !read.is_unchecked; };
  }
  std::optional<InputPiece> piece = InputPiece{std::move(list)};
  LineReader reader([&] { return std::exchange(piece, std::nullopt); }, options);
  std::string buffer(kMaxKeyBytes + 1, '\0');
  uint64_t number = 0;
  bool after_cr = false;
  while (const size_t bytes = reader.read(buffer.data(), buffer.size())) {
    std::string_view lines(buffer.data(), bytes);
    if (std::exchange(after_cr, lines.ends_with('\r')) && lines.starts_with('\n')) lines.remove_prefix(1);
    while (!lines.empty()) {
      const size_t end = lines.find_first_of("\r\n");
      const std::string_view line = without_editor_marks(lines.substr(0, end));
      lines.remove_prefix(end + (lines.substr(end).starts_with("\r\n") ? 2 : 1));
      ++number;
      if (!line.empty()) take(line, number);
    }
  }
  return is_checked;
}

}  // namespace prefixsort
