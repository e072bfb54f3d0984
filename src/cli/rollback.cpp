#include "cli/arguments.h"
#include "cli/cluster_option.h"
#include "cli/command.h"
#include "cli/terminal.h"
#include "client/versions.h"

namespace prefixsort {
namespace {

struct RollbackOptions {
  std::string table;
  uint64_t version = 0;
  bool discard_appended = false;
};

void define_rollback(CLI::App& program) {
  auto options = std::make_shared<RollbackOptions>();
  CLI::App& command = *program.add_subcommand("rollback", "Make a kept version of a table current again");
  command.add_option("table", options->table, "The table")->required()->type_name("TABLE");
  add_number(command, "version", options->version, decimal(1),
             "The version; by default, the one before the current");
  command.add_flag("--discard-appended", options->discard_appended,
                   "Even if that version lacks appended lines");
  run_with_client(command, [options](ClusterClient& client) {
    const uint64_t current =
        roll_back(client, options->table, options->version, options->discard_appended).current();
    if (current == 0) return tell("{} was rolled back, and has been removed since", options->table);
    tell("{} is now at version {}", options->table, current);
  });
}

const Command rollback_command(define_rollback);

}  // namespace

}  // namespace prefixsort
