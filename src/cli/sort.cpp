#include <malloc.h>

#include <algorithm>
#include <charconv>
#include <cstdlib>
#include <memory>

#include "base/error.h"
#include "base/size.h"
#include "cli/command.h"
#include "sorter/machine.h"
#include "sorter/sort_files.h"

namespace prefixsort {
namespace {

constexpr size_t kMostDefaultThreads = 32;
constexpr size_t kMostThreads = 256;

struct Arguments {
  SortOptions options;
  std::string memory;
  bool merge = false;
  bool check = false;
};

// As in GNU sort, a bare number is in KiB, "b" means bytes, and "%" is a share of all memory.
uint64_t parse_memory(std::string_view text) {
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  const std::string_view unit(end, text.end());
  if (error == std::errc() && unit == "%")
    return physical_memory_bytes() / 100 * std::min<uint64_t>(number, 100);
  if (error == std::errc() && unit == "b") return number;
  try {
    return parse_size(error == std::errc() && unit.empty() ? fmt::format("{}K", number) : std::string(text));
  } catch (const Error& cause) {
    fail(Fault::kUsage, "-S: {}", cause.what());
  }
}

void complete(Arguments& arguments) {
  SortOptions& options = arguments.options;
  if (options.inputs.empty()) options.inputs = {"-"};
  if (options.scratch_folders.empty()) {
    const char* const folder = std::getenv("TMPDIR");  // NOLINT(concurrency-mt-unsafe): no threads yet
    options.scratch_folders = {folder != nullptr && *folder != '\0' ? folder : "/tmp"};
  }
  const uint64_t usable_bytes = usable_memory_bytes();
  const uint64_t asked_bytes = arguments.memory.empty() ? usable_bytes / 2 : parse_memory(arguments.memory);
  options.memory_bytes = std::max(std::min(asked_bytes, usable_bytes), kLeastSortMemoryBytes);
  options.threads = std::min({options.threads, kMostThreads, spare_descriptors() / 2});
}

void run(Arguments& arguments) {
  complete(arguments);
  // Large buffers of one phase must go back to the system before the next phase takes its own.
  ::mallopt(M_MMAP_THRESHOLD, 512 << 10);  // NOLINT(concurrency-mt-unsafe): no threads yet
  const SortOptions& options = arguments.options;
  if (arguments.check) {
    if (options.inputs.size() > 1)
      fail(Fault::kUsage, "-c checks one file, so {} is one too many", options.inputs[1].string());
    check_files(options);
  } else if (arguments.merge) {
    merge_files(options);
  } else {
    sort_files(options);
  }
}

void define_sort(CLI::App& program) {
  auto arguments = std::make_shared<Arguments>();
  SortOptions& options = arguments->options;
  options.threads = std::min(usable_cores(), kMostDefaultThreads);
  const CLI::Validator not_empty([](const std::string& text) { return text.empty() ? "is empty" : ""; }, "");

  CLI::App* command = program.add_subcommand("sort", "Sort lines on this machine, as LC_ALL=C sort does");
  command->add_option("files", options.inputs, "Plain, gzip or zstd; none, or -, is standard input")
      ->type_name("FILE");
  CLI::Option* output =
      command->add_option("-o,--output", options.output, "Write here, atomically; it may be an input")
          ->type_name("FILE")
          ->check(not_empty);
  command->add_flag("-u,--unique", options.unique, "Keep one of equal lines; with -c, refuse equal lines");
  command->add_flag("-m,--merge", arguments->merge, "Merge files that are already sorted");
  command->add_flag("-c,--check", arguments->check, "Only check that one file is sorted")->excludes(output);
  command
      ->add_option("-S,--buffer-size", arguments->memory,
                   "Most memory to use (default: half of what is free)")
      ->type_name("SIZE")
      ->take_last()
      ->check(not_empty);
  command
      ->add_option("-T,--temporary-directory", options.scratch_folders,
                   "Scratch folder; may be repeated (default: $TMPDIR, or /tmp)")
      ->type_name("DIR")
      ->allow_extra_args(false)
      ->check(not_empty);
  command->add_option("--parallel", options.threads, "Most threads to use (default: one a core, up to 32)")
      ->type_name("N")
      ->take_last()
      ->check(CLI::Range(1, 1'000'000).description(""));
  command->add_flag("--skip-cdx-header", options.skip_header,
                    "Drop \" CDX\" and \"!\" lines that start a file");
  command->callback([arguments] { run(*arguments); });
}

const Command sort_command(define_sort, "sort");

}  // namespace
}  // namespace prefixsort
