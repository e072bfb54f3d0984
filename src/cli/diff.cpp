#include "cli/cluster_option.h"
#include "cli/command.h"
#include "cli/terminal.h"
#include "client/reading/table_changes.h"

namespace prefixsort {
namespace {

void define_diff(CLI::App& program) {
  auto names = std::make_shared<std::pair<std::string, std::string>>();
  CLI::App& command = *program.add_subcommand(
      "diff", "Print the keys that were added (+) and removed (-), and takedowns (!)");
  command.add_option("from", names->first, "The version to start from")->required()->type_name("TABLE@A");
  command.add_option("to", names->second, "The version to arrive at")->required()->type_name("TABLE@B");
  run_with_client(command, [names](ClusterClient& client) {
    TableChanges changes(client, names->first, names->second);
    changes.add_takedowns();
    changes.write_lines(write_to_output, [](uint64_t) {});
  });
}

const Command diff_command(define_diff, "diff");

}  // namespace
}  // namespace prefixsort
