#include "client/append.h"
#include "base/clock.h"
#include "base/size.h"
#include "cli/arguments.h"
#include "cli/client_files.h"
#include "cli/cluster_option.h"
#include "cli/command.h"
#include "cli/file_operands.h"
#include "cli/terminal.h"
#include "client/job_spec.h"

namespace prefixsort {
namespace {

struct AppendOptions {
  AppendRequest request{.waits_for_room = true};
  std::vector<std::string> files;
  std::string patience = JobRequest().patience;
};

void append(const std::function<ClusterFile()>& load_cluster, AppendOptions options) {
  const int64_t began_ms = steady_ms();
  options.request.patience_ms = parse_patience_ms(options.patience);
  LineBatches batches = read_batches(open_fixed(fix_files({options.files.begin(), options.files.end()})), {});
  ClusterClient client(load_cluster());
  OpenPost post(client, options.request.table, options.request.request_id, options.request.patience_ms,
                began_ms);
  const Appended appended = append_lines(client, options.request, post, std::move(batches), upload_options());
  tell("appended {} to {}, in version {}", format_count(appended.lines, "line"), options.request.table,
       appended.version);
}

void define_append(CLI::App& program) {
  auto options = std::make_shared<AppendOptions>();
  CLI::App& command = *program.add_subcommand("append", "Add lines to a table, as often as they come");
  command.add_option("table", options->request.table, "The table, which is made if there is none")
      ->required()
      ->type_name("TABLE");
  add_file_operands(command, options->files, "The client's own files; standard input by default");
  command.add_option("--request-id", options->request.request_id, "A repeat within ten minutes adds nothing")
      ->type_name("ID");
  add_setting(command, "--patience", options->patience, "DURATION",
              "How long to wait for a leader, or a job on this table");
  command.callback([options, load_cluster = add_cluster_option(command)] { append(load_cluster, *options); });
}

const Command append_command(define_append, "append");

}  // namespace
}  // namespace prefixsort
