#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <vector>

#include "base/error.h"
#include "cli/arguments.h"
#include "cli/command.h"
#include "cli/report_file.h"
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

// A file that got the number of a closed stream would be read or written in its place. What stands in can be
// neither, even if it is opened again as /dev/stdin.
void hold_closed_streams() {
  int descriptor = 0;
  while ((descriptor = ::open("/", O_PATH)) >= 0 && descriptor <= STDERR_FILENO) {
  }
  ::close(descriptor);
}

int run(int argc, char** argv) {
  hold_closed_streams();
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
  ClusterClient::report_obstacle = [](const std::string& why) { tell("waiting for a leader: {}", why); };
  const std::span words(argv + 1, argv + argc);
  clear_report(program, words);
  try {
    program.parse(spell_out(program, words));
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
    return prefixsort::fault_of(error) == prefixsort::Fault::kUsage ? 2 : 1;
  }
}
