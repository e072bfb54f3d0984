#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <climits>
#include <cstdlib>
#include <fstream>
#include <iostream>
#include <memory>
#include <utility>

#include "base/error.h"
#include "base/size.h"
#include "cli/arguments.h"
#include "cli/command.h"
#include "cli/file_operands.h"
#include "sorter/machine.h"
#include "sorter/sort_files.h"

namespace prefixsort {
namespace {

constexpr size_t kMostDefaultThreads = 32;
constexpr size_t kMostThreads = 256;
constexpr uint64_t kNamesShare = 32;  // of the memory
constexpr uint64_t kBytesPerOperand = 96;

struct Arguments {
  SortOptions options;
  std::vector<std::string> files;
  std::string memory;
  bool merge = false;
  std::string check;  // how to report disorder; empty unless checking
  bool check_quietly = false;
  std::string compress_program;
  std::string files_from;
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

// The names in a list that `find -print0` wrote.
void read_file_names(const std::string& list, FileNames& paths) {
  std::ifstream file;
  if (list != "-") file.open(list, std::ios::binary);
  std::istream& names = list == "-" ? std::cin : file;
  for (std::string name; std::getline(names, name, '\0');) {
    if (name.empty() || name == "-")
      fail(Fault::kUsage, "--files0-from: name {} in {} is \"{}\", which is no file", paths.size() + 1, list,
           name);
    paths.add(name);
  }
  if (!names.eof()) fail(Fault::kUsage, "--files0-from: cannot read {}: {}", list, describe_errno(errno));
  if (paths.size() == 0) fail(Fault::kUsage, "--files0-from: {} names no file", list);
}

void complete(Arguments& arguments) {
  SortOptions& options = arguments.options;
  options.compress_scratch = !arguments.compress_program.empty();
  arguments.check_quietly =
      arguments.check_quietly || arguments.check == "quiet" || arguments.check == "silent";
  if (arguments.files.empty() && arguments.files_from.empty()) arguments.files = {"-"};
  if (options.scratch_folders.empty()) {
    const char* const folder = std::getenv("TMPDIR");  // NOLINT(concurrency-mt-unsafe): no threads yet
    options.scratch_folders = {folder != nullptr && *folder != '\0' ? folder : "/tmp"};
  }
  const uint64_t usable_bytes = usable_memory_bytes();
  const uint64_t asked_bytes = arguments.memory.empty() ? usable_bytes / 2 : parse_memory(arguments.memory);
  options.memory_bytes = std::max(std::min(asked_bytes, usable_bytes), kLeastSortMemoryBytes);
  options.threads =
      std::min({options.threads, kMostThreads, spare_descriptors() / 2, fit_threads_to_address_space()});
}

void run(Arguments& arguments) {
  complete(arguments);
  // Large buffers of one phase must go back to the system before the next phase takes its own.
  ::mallopt(M_MMAP_THRESHOLD, 512 << 10);  // NOLINT(concurrency-mt-unsafe): no threads yet
  SortOptions& options = arguments.options;
  FileNames names(options.memory_bytes / kNamesShare, options.scratch_folders.front());
  if (!arguments.files_from.empty()) read_file_names(arguments.files_from, names);
  uint64_t operand_bytes = 0;  // which the kernel and the parser keep
  for (const std::string& name : std::exchange(arguments.files, {})) {
    names.add(name);
    operand_bytes += name.size() + kBytesPerOperand;
  }
  names.seal();
  ::malloc_trim(0);
  options.memory_bytes -= names.memory_bytes() + std::min(operand_bytes, options.memory_bytes / 4);
  if (!arguments.check.empty() || arguments.check_quietly) {
    FileNames::Reader all(names);
    all.next();
    if (const std::optional<Path> second = all.next())
      fail(Fault::kUsage, "-c checks one file, so {} is one too many", second->string());
    check_files(names, options);
  } else if (arguments.merge) {
    merge_files(names, options);
  } else {
    sort_files(names, options);
  }
  // A file is read by position, but the next command on the same input must find it used up.
  if (names.has_standard_input()) ::lseek(STDIN_FILENO, 0, SEEK_END);
}

// As in GNU sort, 1 is only for disorder, and any other trouble gives 2, as wrong usage does.
void run_with_gnu_exit_codes(Arguments& arguments) {
  try {
    run(arguments);
  } catch (const Disorder&) {
    if (arguments.check_quietly) std::_Exit(1);
    throw;
  } catch (const std::bad_alloc&) {
    fail(Fault::kUsage, "out of memory; lower -S or --parallel");
  } catch (const std::exception& error) {
    throw Error(Fault::kUsage, error.what());
  }
}

void define_sort(CLI::App& program) {
  auto arguments = std::make_shared<Arguments>();
  SortOptions& options = arguments->options;
  options.threads = std::min(usable_cores(), kMostDefaultThreads);
  const CLI::Validator known_check(
      [](const std::string& text) {
        const bool known = text == "true" || text == "diagnose-first" || text == "quiet" || text == "silent";
        return known ? "" : "takes diagnose-first, quiet or silent";  // "true" is CLI11's word for no value
      },
      "");

  CLI::App* command = program.add_subcommand("sort", "Sort lines on this machine, as LC_ALL=C sort does");
  command->set_help_flag("--help", "Print this help message and exit");  // GNU's -h is an ordering
  command->set_version_flag("--version", PREFIXSORT_VERSION);
  CLI::Option* files =
      add_file_operands(*command, arguments->files, "Plain, gzip or zstd; none, or -, is standard input");
  command->add_option("--files0-from", arguments->files_from, "Read the files named here, each ended by NUL")
      ->type_name("FILE")
      ->excludes(files);
  CLI::Option* output =
      command->add_option("-o,--output", options.output, "Write here, atomically; it may be an input")
          ->type_name("FILE");
  command->add_flag("-u,--unique", options.unique, "Keep one of equal lines; with -c, refuse equal lines");
  command->add_flag("-m,--merge", arguments->merge, "Merge files that are already sorted");
  CLI::Option* check = command
                           ->add_flag("-c,--check", arguments->check,
                                      "Only check that one file is sorted; --check=quiet is -C")
                           ->check(known_check)
                           ->take_last()
                           ->excludes(output);
  command->add_flag("-C", arguments->check_quietly, "As -c, but do not name the line")
      ->excludes(output, check);
  command->add_flag("-s,--stable")->description("Changes nothing, since whole lines are compared");
  command
      ->add_option("-S,--buffer-size", arguments->memory,
                   "Most memory to use (default: half of what is free)")
      ->type_name("SIZE")
      ->take_last();
  add_repeated(*command, "-T,--temporary-directory", options.scratch_folders, "DIR",
               "Scratch folder; may be repeated (default: $TMPDIR, or /tmp)");
  add_number(*command, "--parallel", options.threads, decimal(1, 1'000'000),
             "Most threads to use (default: one a core, up to 32)")
      ->take_last();
  add_number(*command, "--batch-size", options.batch_size, decimal(2, INT_MAX),
             "With -m, the most files to read at once")
      ->take_last();
  command
      ->add_option("--compress-program", arguments->compress_program,
                   "Compress scratch files; a built-in codec is used, and PROGRAM is not run")
      ->type_name("PROGRAM")
      ->take_last();
  command->add_flag("--skip-cdx-header", options.skip_header, "Drop the header lines of CDX and CDXJ files");
  command->callback([arguments, files] {
    files->clear();  // its copy of the names
    run_with_gnu_exit_codes(*arguments);
  });
}

const Command sort_command(define_sort, "sort");

}  // namespace
}  // namespace prefixsort
