// The man page is drawn from the same definitions as --help, so it cannot go stale.
#include <fmt/format.h>

#include "cli/command.h"
#include "cli/command_tree.h"

namespace prefixsort {
namespace {

constexpr std::string_view kOpening = R"(.SH NAME
prefixsort \- sort newline\-delimited keys, on one machine or a cluster
.SH SYNOPSIS
.B prefixsort
.IR "COMMAND " [ ARGUMENTS ]
.SH DESCRIPTION
A key is a line without its LF, of at most 1 MiB, and order is bytewise, as with
.BR "LC_ALL=C sort" .
Input may be plain text, gzip or zstd.
Data goes to standard output, and messages to standard error.
Sizes take K, M, G and T, which are powers of 1024.
.SH COMMANDS
)";

constexpr std::string_view kClosing = R"(.SH EXIT STATUS
0 if done, 1 if the command failed or a check was not met, and 2 for wrong usage.
.SH SEE ALSO
.BR sort (1),
.BR etcd (1),
and the pages in
.IR /usr/share/doc/prefixsort .
)";

// Makes text a line of roff that holds no requests or escapes.
std::string roff(std::string_view text) {
  std::string escaped = "\\&";
  for (const char letter : text) {
    if (letter == '\\' || letter == '-') escaped += '\\';
    escaped += letter == '\\' ? 'e' : letter;
    if (letter == '\n') escaped += "\\&";
  }
  return escaped;
}

void print_option(const CLI::Option& option) {
  std::string heading =
      option.nonpositional() ? fmt::to_string(fmt::join(option_spellings(option), ", ")) : option.get_name();
  if (option.nonpositional() && option.get_type_size() != 0 && option.get_expected_max() != 0)
    heading += " " + option.get_type_name();
  fmt::print(".TP\n\\fB{}\\fR\n{}\n", roff(heading), roff(option.get_description()));
  if (!option.get_default_str().empty()) fmt::print("(default: {})\n", roff(option.get_default_str()));
  if (!option.get_envname().empty()) fmt::print("(or set {})\n", roff(option.get_envname()));
  if (option.get_required()) fmt::print("(required)\n");
}

void print_commands(const CLI::App& parent) {
  for (const CLI::App* command : visible_commands(parent)) {
    fmt::print(".SS {}\n{}\n", roff(full_name(*command)), roff(command->get_description()));
    for (const CLI::Option* option : visible_options(*command))
      if (option != command->get_help_ptr()) print_option(*option);
    if (!command->get_footer().empty()) fmt::print(".PP\n.nf\n{}\n.fi\n", roff(command->get_footer()));
    print_commands(*command);
  }
}

void define_manual(CLI::App& program) {
  program.add_subcommand("manual", "Print the man page, as roff")->group("")->callback([&program] {
    fmt::print(".TH PREFIXSORT 1 \"\" \"prefixsort {}\"\n{}", PREFIXSORT_VERSION, kOpening);
    print_commands(program);
    fmt::print("{}", kClosing);
  });
}

const Command manual_command(define_manual);

}  // namespace
}  // namespace prefixsort
