#include "cli/cluster_option.h"
#include "cli/command.h"
#include "client/tables.h"

namespace prefixsort {
namespace {

struct RmOptions {
  std::string name;
  bool dataset = false;
};

void define_rm(CLI::App& program) {
  auto options = std::make_shared<RmOptions>();
  CLI::App& command = *program.add_subcommand("rm", "Remove a table or a dataset; open readers may finish");
  command.add_option("name", options->name, "The table")->required()->type_name("TABLE");
  command.add_flag("--dataset", options->dataset, "Remove the dataset of this name instead");
  run_with_client(
      command, [options](ClusterClient& client) { remove_table(client, options->name, options->dataset); });
}

const Command rm_command(define_rm);

}  // namespace
}  // namespace prefixsort
