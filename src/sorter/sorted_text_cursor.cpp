#include "sorter/sorted_text_cursor.h"

#include <utility>

#include "base/error.h"
#include "strings/lcp.h"

namespace prefixsort {
namespace {

// The start of a key, safe to print on a terminal.
std::string excerpt(std::string_view key) {
  constexpr size_t kShownBytes = 200;
  std::string shown;
  for (const char byte : key.substr(0, kShownBytes)) {
    const bool is_plain = byte >= ' ' && byte <= '~';
    shown += is_plain ? std::string(1, byte) : fmt::format("\\x{:02x}", static_cast<uint8_t>(byte));
  }
  return key.size() > kShownBytes ? shown + "..." : shown;
}

}  // namespace

SortedTextCursor::SortedTextCursor(InputPiece piece, Options options)
    : name_(piece.file.path()),
      piece_(std::move(piece)),
      refuse_repeats_(options.refuse_repeats),
      skip_header_(options.skip_header),
      reader_([this] { return std::exchange(piece_, std::nullopt); }),
      buffer_(kMaxKeyBytes + 1) {}

// Headers are skipped here and not by the reader, so that each key's line number is known.
std::optional<std::string_view> SortedTextCursor::read_line() {
  while (true) {
    if (unread_.empty()) {
      entry_.key = kept_key_ = entry_.key;
      unread_ = {buffer_.data(), reader_.read(buffer_.data(), buffer_.size())};
      if (unread_.empty()) return std::nullopt;
    }
    const std::string_view line = unread_.substr(0, unread_.find('\n'));
    unread_.remove_prefix(line.size() + 1);
    ++lines_;
    if (!skip_header_ || !headers_.is_header(line)) return line;
  }
}

bool SortedTextCursor::next() {
  if (!std::exchange(started_, true)) {
    if (const auto first = read_line()) ahead_ = Entry{*first};
  }
  if (!ahead_) return false;
  entry_ = *std::exchange(ahead_, std::nullopt);
  while (const auto line = read_line()) {
    const size_t lcp = common_prefix(entry_.key, *line);
    const int step = byte_or_end(*line, lcp) - byte_or_end(entry_.key, lcp);
    if (step < 0 || (step == 0 && refuse_repeats_)) refuse(*line, step == 0);
    if (step > 0) {
      ahead_ = Entry{*line, static_cast<uint32_t>(lcp)};
      break;
    }
    ++entry_.count;
  }
  return true;
}

void SortedTextCursor::refuse(std::string_view line, bool is_repeat) const {
  throw Disorder(fmt::format("{}:{}: disorder: {}\nLine {} {} the line before it. Sort that file first{}.",
                             name_, lines_, excerpt(line), lines_, is_repeat ? "repeats" : "belongs above",
                             is_repeat ? ", with -u" : ""));
}

}  // namespace prefixsort
