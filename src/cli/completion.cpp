// Bash completion is drawn from the same definitions as --help, so it cannot go stale.
#include <fmt/format.h>

#include "cli/command.h"
#include "cli/command_tree.h"

namespace prefixsort {
namespace {

// Follows the words typed so far down the tree. Where it offers nothing, bash offers file names.
constexpr std::string_view kLookUp = R"(  local command=prefixsort word offered
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    [[ " ${commands[$command]} " == *" $word "* ]] && command+=" $word"
  done
  word=${COMP_WORDS[COMP_CWORD]}
  if [[ $word == -* ]]; then offered=${options[$command]}; else offered=${commands[$command]}; fi
  mapfile -t COMPREPLY < <(compgen -W "$offered" -- "$word")
}
complete -o default -F _prefixsort prefixsort
)";

void print_tables(const CLI::App& command) {
  std::vector<std::string> commands;
  std::vector<std::string> options;
  for (const CLI::App* child : visible_commands(command)) commands.push_back(child->get_name());
  for (const CLI::Option* option : visible_options(command))
    std::ranges::copy(option_spellings(*option), std::back_inserter(options));
  fmt::print("  commands['{0}']='{1}'\n  options['{0}']='{2}'\n", full_name(command),
             fmt::join(commands, " "), fmt::join(options, " "));
  for (const CLI::App* child : visible_commands(command)) print_tables(*child);
}

void define_completion(CLI::App& program) {
  program.add_subcommand("completion", "Print the completion script for bash")
      ->group("")
      ->callback([&program] {
        fmt::print("_prefixsort() {{\n  local -A commands options\n");
        print_tables(program);
        fmt::print("{}", kLookUp);
      });
}

const Command completion_command(define_completion);

}  // namespace
}  // namespace prefixsort
