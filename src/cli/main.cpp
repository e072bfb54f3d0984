#include <csignal>
#include <vector>

#include "base/error.h"
#include "cli/command.h"

namespace prefixsort {
namespace {

std::vector<Command::Define>& definitions() {
  static std::vector<Command::Define> all;
  return all;
}

int run(int argc, char** argv) {
  CLI::App program("Sorts newline-delimited keys, on one machine or a cluster.", "prefixsort");
  program.set_version_flag("--version", PREFIXSORT_VERSION);
  program.require_subcommand(1);
  for (const Command::Define define : definitions()) define(program);
  try {
    program.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return program.exit(error) == 0 ? 0 : 2;
  }
  return 0;
}

}  // namespace

Command::Command(Define define) noexcept { definitions().push_back(define); }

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
