#include <malloc.h>

#include <cstdlib>

#include "cli/arguments.h"
#include "cli/cluster_option.h"
#include "cli/command.h"
#include "cli/terminal.h"
#include "client/reading/table_read.h"
#include "sorter/machine.h"

namespace prefixsort {
namespace {

struct CatOptions {
  std::string table;
  Selection selection;
};

// Replies are freed as fast as they come, and giving that memory back would cost a fault for each page.
void keep_freed_memory() {
  // NOLINTBEGIN(concurrency-mt-unsafe): no threads yet
  ::mallopt(M_ARENA_MAX, 1);
  ::mallopt(M_MMAP_THRESHOLD, 16 << 20);
  ::mallopt(M_TRIM_THRESHOLD, 64 << 20);
  // NOLINTEND(concurrency-mt-unsafe)
}

void define_cat(CLI::App& program) {
  auto options = std::make_shared<CatOptions>();
  Selection& selection = options->selection;
  CLI::App& command = *program.add_subcommand("cat", "Print a table's keys, in order");
  command.add_option("table", options->table, "The table")->required()->type_name("TABLE");
  command.add_option("--part", selection.part, "Only this part, counted from 0")
      ->transform(decimal(0))
      ->type_name("K");
  command.add_option("--prefix", selection.prefix, "Only keys that start with this")->type_name("P");
  command.add_option("--from", selection.bounds.from, "Only keys from this one on")->type_name("KEY");
  // CLI11 would take an empty value for none, but no key is below the empty one.
  const auto take_to = [&selection](const std::string& key) { selection.bounds.to = key; };
  command.add_option_function<std::string>("--to", take_to, "Only keys below this one")->type_name("KEY");
  command.callback([options, load_cluster = add_cluster_option(command)] {
    keep_freed_memory();
    ClusterClient client(load_cluster());
    // The read ends first, or its version would stay pinned.
    TableRead(client, options->table, options->selection).write_lines(write_to_output, usable_cores());
    // Nothing is buffered, and stopping the threads in turn would take a twentieth of a look-up.
    std::_Exit(0);
  });
}

const Command cat_command(define_cat, "cat");

}  // namespace
}  // namespace prefixsort
