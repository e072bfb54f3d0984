#pragma once

#include <CLI/CLI.hpp>
#include <algorithm>
#include <string>
#include <vector>

namespace prefixsort {

// The commands directly under `parent` that its --help shows, by name.
inline std::vector<const CLI::App*> visible_commands(const CLI::App& parent) {
  std::vector<const CLI::App*> commands = parent.get_subcommands(
      [](const CLI::App* command) { return !command->get_name().empty() && !command->get_group().empty(); });
  std::ranges::sort(commands, {}, &CLI::App::get_name);
  return commands;
}

inline std::vector<const CLI::Option*> visible_options(const CLI::App& command) {
  return command.get_options([](const CLI::Option* option) { return !option->get_group().empty(); });
}

// "prefixsort job wait", say.
inline std::string full_name(const CLI::App& command) {
  const CLI::App* parent = command.get_parent();
  return parent == nullptr ? command.get_name() : full_name(*parent) + " " + command.get_name();
}

// "-o" and "--output", say. A positional argument has none.
inline std::vector<std::string> option_spellings(const CLI::Option& option) {
  std::vector<std::string> spellings;
  for (const std::string& name : option.get_snames()) spellings.push_back("-" + name);
  for (const std::string& name : option.get_lnames()) spellings.push_back("--" + name);
  return spellings;
}

}  // namespace prefixsort
