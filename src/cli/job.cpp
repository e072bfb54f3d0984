#include "base/duration.h"
#include "cli/arguments.h"
#include "cli/cluster_option.h"
#include "cli/command.h"
#include "cli/explanation_text.h"
#include "cli/follow_job.h"
#include "cli/terminal.h"
#include "client/explain/explanation.h"
#include "client/job_json.h"
#include "client/jobs.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

struct JobOptions {
  uint64_t job = 0;
  bool json = false;
  bool mirrored = false;
  uint64_t link_mbit = 0;
};

std::string describe_detail(const Json& job) {
  if (job.contains("error")) return job["error"];
  const bool is_committed = job["state"] == "committed";
  if (is_committed && job["mirror_state"] == "none") return "";
  std::string detail =
      is_committed ? "mirror " + job["mirror_state"].get<std::string>() : job["phase"].get<std::string>();
  if (job["total"] > 0)
    detail += fmt::format(" {:.0f}%", 100 * job["done"].get<double>() / job["total"].get<double>());
  if (job["waiting_for"] != "" && !detail.starts_with("waiting"))
    detail += ", waiting for " + job["waiting_for"].get<std::string>();
  if (job["limited_by"] != "") detail += ", limited by " + job["limited_by"].get<std::string>();
  for (const Json& node : job["stragglers"]) detail += fmt::format(", {} is slow", node.get<std::string>());
  return detail;
}

void print_jobs(const Json& jobs) {
  std::vector<std::vector<std::string>> rows = {{"JOB", "TABLE", "STATE", "SUBMITTED", "TIME", "DETAIL"}};
  for (const Json& job : jobs) {
    rows.push_back({job["job"], job["table"] == "" ? "-" : job["table"], job["state"],
                    format_time(job["submitted_unix_ms"]),
                    format_duration(std::llround(job["seconds"].get<double>() * 1000)),
                    describe_detail(job)});
  }
  write_to_output(format_columns("<<<<><", rows));
}

void list(ClusterClient& client, const JobOptions& options) {
  const Json json = jobs_json(client, list_jobs(client));
  options.json ? write_to_output(to_text(json)) : print_jobs(json["jobs"]);
}

void status(ClusterClient& client, const JobOptions& options) {
  const Json json = job_json(client, fetch_job(client, options.job));
  options.json ? write_to_output(to_text(json)) : print_jobs(Json::array({json}));
}

void wait(ClusterClient& client, const JobOptions& options) {
  const pb::JobView job = follow_job(client, options.job, options.mirrored);
  announce_verdict(client, job);
  if (!options.mirrored || job.mirror_state() == pb::MIRROR_STATE_DONE) return;
  fail(Fault::kFailed, "job {} will not be mirrored: {}", job_name(options.job),
       job.mirror_state() == pb::MIRROR_STATE_OFF ? "it was submitted with --mirror never"
                                                  : "its table was replaced or removed first");
}

void cancel(ClusterClient& client, const JobOptions& options) {
  const pb::JobState state = cancel_job(client, options.job).record().state();
  if (state == pb::JOB_COMMITTED) {
    fail(Fault::kFailed, "job {} has already committed; `prefixsort rollback` undoes it",
         job_name(options.job));
  }
  tell("job {} {}", job_name(options.job), state == pb::JOB_FAILED ? "had already failed" : "is cancelled");
}

void report(ClusterClient& client, const JobOptions& options) {
  write_to_output(to_text(report_json(client, fetch_report(client, options.job))));
}

void explain(ClusterClient& client, const JobOptions& options) {
  const Json json = explain_job(client, fetch_report(client, options.job), options.link_mbit);
  write_to_output(options.json ? to_text(json) : explanation_text(json));
}

void define_job(CLI::App& program) {
  auto options = std::make_shared<JobOptions>();
  CLI::App& job = *program.add_subcommand("job", "Follow, cancel and report on jobs");
  job.require_subcommand(1);
  using Action = void (*)(ClusterClient&, const JobOptions&);
  const auto add = [&](const char* name, Action action, const char* description) {
    CLI::App* command = job.add_subcommand(name, description);
    run_with_client(*command, [options, action](ClusterClient& client) { action(client, *options); });
    if (action == list) return command;
    const auto take_id = [options](const std::string& id) { options->job = parse_job_id(id); };
    command->add_option_function<std::string>("id", take_id, "The job")->required()->type_name("ID");
    return command;
  };
  add("list", list, "List the recent jobs")->add_flag("--json", options->json, "Print JSON");
  add("status", status, "Show a job's state and progress")->add_flag("--json", options->json, "Print JSON");
  add("wait", wait, "Wait for a job's verdict; exit with 1 unless it is committed")
      ->add_flag("--mirrored", options->mirrored, "Also wait until its table is mirrored");
  add("cancel", cancel, "Stop a job that has not committed");
  add("report", report, "Print a job's keys, time and bytes, as JSON");
  CLI::App* explaining =
      add("explain", explain, "Show where a job's time went, beside the hardware's limits");
  explaining->add_flag("--json", options->json, "Print JSON");
  add_number(*explaining, "--link-mbit", options->link_mbit, decimal(1),
             "A node's link, in Mbit/s (default: the most that a median one has carried)");
}

const Command job_command(define_job);

}  // namespace
}  // namespace prefixsort
