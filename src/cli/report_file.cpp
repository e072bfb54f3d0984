#include "cli/report_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/stream.h"

namespace prefixsort {
namespace {

// One report and nothing else: in any layout, or in ours and cut short.
bool is_report(const std::string& text) try {
  const auto json = nlohmann::json::parse(text);
  return std::ranges::all_of(std::array{"job", "table", "state", "total_bytes"},
                             [&](const char* field) { return json.contains(field); });
} catch (const nlohmann::json::parse_error& error) {
  return error.byte > text.size() && text.starts_with("{\n  \"job\": \"");
}

// Wrong words may name any file, such as an input.
void empty_if_report(const Path& path) try {
  constexpr uint64_t kMostReportBytes = 16 << 20;
  if (is_regular_file(path) && !open_stream(path).is_open() && file_size(path) <= kMostReportBytes &&
      is_report(read_file(path)))
    resize_file(path, 0);
} catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): `check_report` says what is wrong
}

}  // namespace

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
  empty_if_report(report);
}

void check_report(const Path& report, std::span<const Path> inputs) {
  std::error_code ignored;
  for (const Path& input : inputs) {
    if (is_regular_file(input, ignored) && equivalent(input, report, ignored))
      fail(Fault::kUsage, "--report: {} is also the job's input", report.string());
  }
  if (open_stream(report).is_open()) return;
  if (is_directory(report)) fail(Fault::kUsage, "--report: {} is a folder", report.string());
  const Path folder = follow_links(absolute(report)).parent_path();
  // By the job's end, that number may be one of this client's own connections.
  if (!exists(report) && equivalent(folder, "/proc/self/fd", ignored))
    fail(Fault::kUsage, "--report: {} is not open", report.string());
  if (::access((exists(report) ? report : folder).c_str(), W_OK) != 0)
    fail(Fault::kFailed, "--report: cannot write {}: {}", report.string(), describe_errno(errno));
  // An earlier report is empty by now. A pattern may match this, or `--report in/*` have named an input.
  if (is_regular_file(report) && file_size(report) > 0)
    fail(Fault::kUsage, "--report: {} holds something other than a report; remove it first", report.string());
}

void put_report(const Path& report, std::string_view text) {
  empty_if_report(report);
  File file = open_stream(report);
  if (!file.is_open())
    file = File(::open(report.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666), report);
  if (!file.is_open()) fail_to_write(report);
  write_stream(file, text);
  // Closing a descriptor is when a network file system reports a failed write.
  if (::close(::dup(file.descriptor())) != 0) fail_to_write(report);
}

}  // namespace prefixsort
