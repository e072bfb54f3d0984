#include <algorithm>
#include <csignal>
#include <vector>

#include "base/error.h"
#include "cli/command.h"
#include "cli/terminal.h"
#include "client/cluster_client.h"

namespace prefixsort {
namespace {

struct Definition {
  Command::Define define;
  std::string_view name;
};

std::vector<Definition>& definitions() {
  static std::vector<Definition> all;
  return all;
}

int run(int argc, char** argv) {
  CLI::App program("Sorts newline-delimited keys, on one machine or a cluster.", "prefixsort");
  program.set_version_flag("--version", PREFIXSORT_VERSION);
  program.require_subcommand(1);
  const auto is_named = [&](const Definition& one) {
    return argc > 1 && !one.name.empty() && one.name == argv[1];
  };
  const bool alone = std::ranges::any_of(definitions(), is_named);
  for (const Definition& one : definitions()) {
    if (!alone || is_named(one)) one.define(program);
  }
  // CLI11 would take this word for the end of the command, and so leave a file out without a word.
  for (int at = 1; at < argc && std::string_view(argv[at]) != "--"; ++at) {
    if (std::string_view(argv[at]) == "++")
      fail(Fault::kUsage, "write a file named ++ as ./++, and a value as --option=++");
  }
  ClusterClient::report_obstacle = [](const std::string& why) { tell("waiting for a leader: {}", why); };
  try {
    program.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return program.exit(error) == 0 ? 0 : 2;
  }
  return 0;
}

}  // namespace

Command::Command(Define define, std::string_view name) noexcept { definitions().push_back({define, name}); }

}  // namespace prefixsort

int main(int argc, char** argv) {
  try {
    return prefixsort::run(argc, argv);
  } catch (const std::exception& error) {
    static_cast<void>(std::fprintf(stderr, "prefixsort: %s\n", error.what()));
    const auto* ours = dynamic_cast<const prefixsort::Error*>(&error);
    return ours != nullptr && ours->fault() == prefixsort::Fault::kUsage ? 2 : 1;
  }
}
