#include <unistd.h>

#include "backup/commands.h"
#include "base/clock.h"
#include "cli/arguments.h"
#include "cli/client_files.h"
#include "cli/cluster_option.h"
#include "cli/command.h"
#include "cli/file_operands.h"
#include "cli/follow_job.h"
#include "cli/report_file.h"
#include "cli/terminal.h"
#include "client/job_json.h"
#include "client/job_spec.h"
#include "client/jobs.h"
#include "client/status.h"
#include "input/listing/path_list.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

struct SubmitOptions {
  JobRequest request;
  std::vector<std::string> files;
  std::vector<Path> removed_keys;  // files of them
  std::vector<std::string> removed_prefixes;
  RestoreOptions restore;
  std::string report;
  bool detach = false;
};

std::vector<Path> named_inputs(const SubmitOptions& options) {
  std::vector<Path> inputs = options.removed_keys;
  inputs.insert(inputs.end(), options.files.begin(), options.files.end());
  inputs.insert(inputs.end(), options.request.inputs.begin(), options.request.inputs.end());
  inputs.emplace_back("/dev/stdin");
  return inputs;
}

void write_report(const ClusterClient& client, const pb::JobView& job, const std::string& path) {
  if (path.empty()) return;
  const std::string text = to_text(report_json(client, job));
  try {
    put_report(path, text);
  } catch (const Error& error) {
    fail(Fault::kDisk, "{}. Job {} is {}; `prefixsort job report` has its report", error.what(),
         job_name(job.record().id()), job_state_name(job.record().state()));
  }
}

// Hands the job over, and fills in its id as soon as it has one. It is queued from when the leader may have
// it whole. Returns whether it is an earlier job, with the same request id.
bool start_job(ClusterClient& client, const SubmitOptions& options, pb::JobRecord& record) {
  uint64_t announced = 0;
  const auto announce = [&](uint64_t job) {
    if (std::exchange(announced, job) == job) return;
    record.set_id(job);
    if (!options.detach) tell("job {}", job_name(job));
  };
  if (record.spec().input_kind() == pb::INPUT_BACKUP) {
    const pb::Submit submit = prepare_restore(client, record.spec(), options.restore);
    record.set_state(pb::JOB_QUEUED);
    announce(submit_job(client, submit));
    return announced != submit.job();
  }
  const bool removes = !options.removed_keys.empty() || !options.removed_prefixes.empty();
  // A takedown that is typed in has no keys to add.
  const bool only_removes =
      removes && options.request.merge && options.files.empty() && ::isatty(STDIN_FILENO) != 0;
  const bool uploads = record.spec().input_kind() == pb::INPUT_UPLOAD && !only_removes;
  if (!uploads && !removes) {
    pb::Submit submit;
    submit.set_job(new_job_id());
    *submit.mutable_spec() = record.spec();
    // So that a cluster which is down leaves no doubt.
    if (!options.report.empty()) fetch_status(client, {.patience_ms = kHandOverPatienceMs});
    record.set_state(pb::JOB_QUEUED);
    announce(submit_job(client, submit));
    return announced != submit.job();
  }
  const auto is_standard_input = [](const auto& name) { return name == "-"; };
  if (uploads && std::ranges::any_of(options.removed_keys, is_standard_input) &&
      (options.files.empty() || std::ranges::any_of(options.files, is_standard_input))) {
    fail(Fault::kUsage,
         "standard input cannot be both the input and the keys to remove; name /dev/null as the input");
  }
  std::optional<ClientFiles> files;
  if (uploads) files.emplace(options.files);
  std::optional<RemovalLists> removals;
  if (removes) {
    const InputPieces no_keys = [] { return std::nullopt; };
    removals.emplace(options.removed_keys.empty() ? no_keys : open_files(options.removed_keys),
                     options.removed_prefixes, RemovalLists::Options{upload_options().scratch});
  }
  Upload upload(client, record.spec(), removals ? &*removals : nullptr, upload_options());
  if (!upload.is_repeat()) announce(upload.job());
  if (files) files->store(upload);
  record.set_state(pb::JOB_QUEUED);
  announce(upload.submit());
  return upload.is_repeat() || announced != upload.job();
}

void submit(const std::function<ClusterFile()>& load_cluster, const SubmitOptions& options) {
  if (!options.report.empty()) check_report(options.report, named_inputs(options));
  pb::JobView view;
  pb::JobRecord& record = *view.mutable_record();
  *record.mutable_spec() = options.request.to_spec();
  record.set_submitted_unix_ms(unix_ms());
  ClusterClient client(load_cluster());
  bool is_repeat = false;
  try {
    is_repeat = start_job(client, options, record);
  } catch (const Error& error) {
    // The cluster has no report on a job that it never accepted. An offer with no answer leaves the verdict
    // open.
    const bool is_open = error.fault() == Fault::kUnreachable && record.state() == pb::JOB_QUEUED;
    record.set_state(error.fault() == Fault::kCancelled ? pb::JOB_CANCELLED : pb::JOB_FAILED);
    record.set_error(error.what());
    record.set_ended_unix_ms(unix_ms());
    if (!is_open) write_report(client, view, options.report);
    throw;
  }
  if (options.detach) return write_to_output(job_name(record.id()) + "\n");
  view = follow_job(client, record.id(), false);
  write_report(client, view, options.report);
  if (is_repeat && view.record().state() != pb::JOB_COMMITTED)
    tell("job {} has this --request-id already; use another to try again", job_name(view.record().id()));
  announce_verdict(client, view);
}

void add_input_options(CLI::App& command, SubmitOptions& options) {
  std::vector<CLI::Option*> inputs = {
      add_file_operands(command, options.files, "The client's own files; standard input by default")};
  const auto add = [&](const char* name, pb::InputKind kind, const char* description) {
    const auto take = [&request = options.request, kind](const std::string& value) {
      request.input_kind = kind;
      request.inputs.push_back(kind == pb::INPUT_DATASET ? value : absolute_pattern(value));
    };
    CLI::Option* option =
        command.add_option_function<std::string>(name, take, description)->trigger_on_parse();
    for (CLI::Option* other : inputs) option->excludes(other);
    inputs.push_back(option->type_name(kind == pb::INPUT_DATASET ? "NAME" : "GLOB"));
  };
  add("--dataset", pb::INPUT_DATASET, "Input stored earlier by `prefixsort load`");
  add("--local", pb::INPUT_LOCAL, "Each node's own files; {node} stands for its name");
  const auto take_list = [&request = options.request](const std::string& list) {
    request.input_kind = pb::INPUT_SHARED;
    request.inputs.push_back(absolute_list(list));
  };
  CLI::Option* list = command.add_option_function<std::string>(
      "--shared-list", take_list, "A shared file or S3 object that lists such files, one a line");
  for (CLI::Option* other : inputs) list->excludes(other);
  list->trigger_on_parse()->type_name("FILE");
  add("--shared", pb::INPUT_SHARED, "Files that every node can read, or s3://BUCKET/GLOB");
}

// With what all jobs have. The options last as long as the command.
SubmitOptions& define_job_command(CLI::App& command, bool merge) {
  auto options = std::make_shared<SubmitOptions>();
  JobRequest& request = options->request;
  request.merge = merge;
  command.add_option("table", request.table, merge ? "The table to change" : "The table to make or replace")
      ->required()
      ->type_name("TABLE");
  const auto add = std::bind_front(add_setting, std::ref(command));
  add("--patience", request.patience, "DURATION", "How long to wait for a node that the job needs");
  add("--keep", request.keep, "N", "How many versions the table keeps from now on; at first, 2");
  add("--max-shrink", request.max_shrink, "PERCENT", "Fail if the table would lose more of its keys");
  add("--if-version", request.if_version, "N", "Fail unless this version is current; 0 for no table");
  add("--request-id", request.request_id, "ID",
      "A repeat with this id follows the first job; another request is refused");
  add("--priority", request.priority, "LEVEL", "high, normal or low: which queued job starts first");
  if (!merge) command.add_flag("--from-scratch", request.from_scratch, "Use nothing of the current version");
  if (!merge) command.add_flag("--discard-appended", request.discard_appended, "Replace appended lines too");
  command.add_flag("--allow-empty", request.allow_empty,
                   "Let a result with no keys replace one that has some");
  CLI::Option* report = command.add_option("--report", options->report, "Write the job's report, as JSON");
  command.add_flag("--detach", options->detach, "Print the job's id, and do not wait for its verdict")
      ->excludes(report->type_name("FILE"));
  command.callback([options, load_cluster = add_cluster_option(command)] { submit(load_cluster, *options); });
  return *options;
}

void define_sorting_command(CLI::App& command, bool merge) {
  SubmitOptions& options = define_job_command(command, merge);
  JobRequest& request = options.request;
  add_input_options(command, options);
  const auto add = std::bind_front(add_setting, std::ref(command));
  add("--part-size", request.part_size, "SIZE",
      merge ? "The most bytes of keys in a part; by default as before"
            : "The most bytes of keys in a part; by default 256M");
  add("--mirror", request.mirror, "WHEN", "Copy whole parts: after-commit, before-commit or never");
  add("--optimize", request.optimize, "GOAL", "bytes, or cpu to compress less on a fast network");
  add("--nodes", request.nodes, "LIST", "The nodes that hold --local input, as n0,n3 or ^n2; default: all");
  add_repeated(command, "--remove", options.removed_keys, "FILE",
               "Leave out every copy of the keys in this file");
  add_repeated(command, "--remove-prefix", options.removed_prefixes, "P",
               "Leave out the keys that start with this");
  if (!merge) {
    command.add_flag("--keep-removed", request.keep_removed,
                     "Leave out what merges and deletes have removed");
    command.add_flag("--undo-removals", request.undo_removals,
                     "Take those keys back, and forget their removal");
  }
  command.add_flag("-u,--unique", request.unique, "Keep one of each run of equal keys");
  command.add_flag("--skip-cdx-header", request.skip_cdx_header,
                   "Drop the header lines of CDX and CDXJ files");
}

void define_restore(CLI::App& command) {
  SubmitOptions& options = define_job_command(command, false);
  options.request.input_kind = pb::INPUT_BACKUP;
  const auto take = [&](const std::string& place) { options.request.inputs = {absolute_place(place)}; };
  command.add_option_function<std::string>("source", take, "The folder or s3://BUCKET/FOLDER of the backups")
      ->required()
      ->type_name("SOURCE");
  // If every machine has an old copy of the place, only the user can tell.
  options.restore.announce = [](const pb::RestoredFrom& backup) {
    tell("restoring backup {}, of version {}, made {}", backup.number(), backup.version(),
         format_time(backup.unix_ms()));
  };
  command.get_option("--if-version")->transform(decimal(0));
  command.get_option("--keep")->description(
      "How many versions the table keeps from now on; at first, as backed up");
  for (CLI::Option* option : {command.get_option("--keep"),
                              command.add_option("--version", options.restore.version,
                                                 "The version that was backed up; by default the last"),
                              command.add_option("--backup", options.restore.number,
                                                 "The backup's own number, if versions repeat")})
    option->transform(decimal(1))->type_name("N");
}

void define_submit(CLI::App& program) {
  define_sorting_command(
      *program.add_subcommand("submit", "Sort keys into a table, sending only what it lacks"), false);
  define_sorting_command(*program.add_subcommand("merge", "Add keys to a table, and take some away"), true);
  define_restore(
      *program.add_subcommand("restore", "Make a table from a backup, fetching only what it lacks"));
}

const Command submit_command(define_submit);

}  // namespace
}  // namespace prefixsort
