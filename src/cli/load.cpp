#include "base/clock.h"
#include "base/duration.h"
#include "base/size.h"
#include "cli/arguments.h"
#include "cli/client_files.h"
#include "cli/cluster_option.h"
#include "cli/command.h"
#include "cli/file_operands.h"
#include "cli/follow_job.h"
#include "cli/terminal.h"
#include "client/job_spec.h"

namespace prefixsort {
namespace {

struct LoadOptions {
  std::string name;
  std::vector<std::string> files;
  std::vector<std::string> local;
  std::string nodes;
  std::string patience = JobRequest().patience;
};

void load(const std::function<ClusterFile()>& load_cluster, const LoadOptions& options) {
  check_name("dataset", options.name);
  check_patterns(options.local, true);
  const int64_t patience_ms = parse_patience_ms(options.patience);
  const int64_t start_ms = steady_ms();
  ClientFiles files(options.files);
  ClusterClient client(load_cluster());
  Upload upload(client, options.name, patience_ms);
  if (!options.local.empty()) {
    upload.store_local(options.local, options.nodes, [](const std::string& node) {
      tell("waiting: node {} does not answer, and only it can read its files", node);
    });
  } else {
    files.store(upload);
  }
  upload.commit();
  tell("loaded {}: {}, {}, in {}", options.name, format_count(upload.totals().keys, "line"),
       format_size(upload.totals().bytes), format_duration(steady_ms() - start_ms));
  warn_of_unchecked(upload.unchecked_objects());
}

void define_load(CLI::App& program) {
  auto options = std::make_shared<LoadOptions>();
  CLI::App& command = *program.add_subcommand("load", "Store input on two machines, for `submit --dataset`");
  command.add_option("name", options->name, "The dataset to make or replace")->required()->type_name("NAME");
  CLI::Option* files =
      add_file_operands(command, options->files, "The client's own files; standard input by default");
  const auto take_local = [options](const std::string& pattern) {
    options->local.push_back(absolute_pattern(pattern));
  };
  CLI::Option* local = command
                           .add_option_function<std::string>(
                               "--local", take_local, "Each node's own files; {node} stands for its name")
                           ->type_name("GLOB")
                           ->trigger_on_parse()
                           ->excludes(files);
  command
      .add_option("--nodes", options->nodes,
                  "The nodes that hold --local input, as n0,n3 or ^n2; default: all")
      ->type_name("LIST")
      ->needs(local);
  add_setting(command, "--patience", options->patience, "DURATION",
              "How long to wait for a node that the load needs");
  command.callback([options, load_cluster = add_cluster_option(command)] { load(load_cluster, *options); });
}

const Command load_command(define_load);

}  // namespace
}  // namespace prefixsort
