#include "cli/terminal.h"

#include <fmt/chrono.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "base/error.h"

namespace prefixsort {

void write_to_output(std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t written = ::write(STDOUT_FILENO, bytes.data(), bytes.size());
    if (written < 0 && errno != EINTR) {
      fail(Fault::kDisk, "cannot write to standard output: {}", describe_errno(errno));
    }
    bytes.remove_prefix(std::max<ssize_t>(written, 0));
  }
}

std::string printable(std::string text) {
  std::ranges::replace_if(
      text, [](unsigned char byte) { return std::iscntrl(byte) != 0 && byte != '\n'; }, '?');
  return text;
}

void write_message(const std::string& line) {
  static_cast<void>(std::fputs((printable(line) + "\n").c_str(), stderr));
}

std::string format_count(uint64_t count) {
  if (count < 1000) return std::to_string(count);
  return fmt::format("{},{:03}", format_count(count / 1000), count % 1000);
}

std::string format_count(uint64_t count, std::string_view singular) {
  return fmt::format("{} {}{}", format_count(count), singular, count == 1 ? "" : "s");
}

std::string format_time(int64_t unix_ms) { return fmt::format("{:%F %T}", fmt::localtime(unix_ms / 1000)); }

std::string format_columns(std::string_view alignment, const std::vector<std::vector<std::string>>& rows) {
  std::vector<size_t> widths(alignment.size());
  for (const auto& row : rows) {
    for (size_t at = 0; at < row.size(); ++at) widths[at] = std::max(widths[at], row[at].size());
  }
  std::string text;
  for (const auto& row : rows) {
    for (size_t at = 0; at < row.size(); ++at) {
      const std::string padding(widths[at] - row[at].size(), ' ');
      text += (alignment[at] == '<' ? row[at] + padding : padding + row[at]) + "  ";
    }
    text.erase(text.find_last_not_of(' ') + 1);
    text += '\n';
  }
  return printable(text);
}

}  // namespace prefixsort
