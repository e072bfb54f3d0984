#include "cli/report_file.h"

#include <filesystem>
#include <fstream>
#include <string_view>

namespace prefixsort {

void clear_report(const CLI::App& program, std::span<char*> words) {
  const auto has_report = [&](const CLI::App* command) {
    return command->get_name() == words[0] && command->get_option_no_throw("--report") != nullptr;
  };
  if (words.empty() || program.get_subcommands(has_report).empty()) return;
  constexpr std::string_view kJoined = "--report=";
  std::string_view report;
  for (std::string_view last; const std::string_view word : words) {
    if (word == "--") break;
    if (word == "--help" || word == "-h") return;
    if (last == "--report") report = word;
    if (word.starts_with(kJoined)) report = word.substr(kJoined.size());
    last = word;
  }
  // The command says so if it cannot write there. Wrong words may name any file, such as an input.
  std::error_code ignored;
  if (!std::filesystem::is_regular_file(report, ignored)) return;
  constexpr std::string_view kStart = "{\n  \"job\": \"";  // of every report, even a torn one
  std::string start(kStart.size(), '\0');
  std::ifstream(std::string(report)).read(start.data(), std::ssize(start));
  if (start == kStart) std::filesystem::resize_file(report, 0, ignored);
}

}  // namespace prefixsort
