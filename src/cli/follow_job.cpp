#include "cli/follow_job.h"

#include <fmt/ranges.h>

#include "base/duration.h"
#include "base/size.h"
#include "cli/progress_bar.h"
#include "cli/terminal.h"
#include "client/job_json.h"
#include "client/jobs.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

using Rows = std::vector<std::vector<std::string>>;

std::string ratio(uint64_t part, uint64_t whole, std::string_view whole_name) {
  if (whole == 0) return "";
  return fmt::format("{:.2f} x {}", static_cast<double>(part) / static_cast<double>(whole), whole_name);
}

Rows traffic_rows(const Json& report) {
  const uint64_t total = report["total_bytes"];
  const uint64_t prefix_sum = report["distinguishing_prefix_sum"];
  Rows rows = {{"  input", format_size(report["input_bytes"]),
                "D (distinguishing prefixes) is " + format_size(prefix_sum)},
               {"  on the wire", format_size(total), ratio(total, report["input_bytes"], "the input")}};
  for (const std::string name : kCounterNames) {
    const uint64_t bytes = report["bytes"][name];
    std::string note;
    if (name == "sort") {
      note = fmt::format("{}{}the bound is {}", ratio(bytes, prefix_sum, "D"), prefix_sum > 0 ? "; " : "",
                         format_size(report["sort_bound"]));
    }
    if (name == "mirror" && report["mirror_state"] == "running")
      note = "so far; it goes on in the background";
    if (bytes > 0 || !note.empty()) rows.push_back({"    " + name, format_size(bytes), note});
  }
  if (const uint64_t bytes = report["repeated_bytes"]; bytes > 0)
    rows.push_back({"  repeated", format_size(bytes), "of those, sent again, raced or relayed"});
  return rows;
}

void print_summary(const Json& report) {
  tell("committed {}: {} in {}, {} on {}{}", report["table"].get<std::string>(),
       format_count(report["keys"], "key"), format_count(report["parts"], "part"),
       format_duration(std::llround(report["seconds"].get<double>() * 1000)),
       format_count(report["nodes"], "node"),
       report["version"] > 0 ? ", as version " + report["version"].dump() : "");
  std::string traffic = format_columns("<><", traffic_rows(report));
  traffic.pop_back();
  write_message(traffic);
  if (report["base_version"] > 0) {
    const uint64_t kept = report["keys"].get<uint64_t>() - report["changed"]["added"].get<uint64_t>();
    const uint64_t files = report["files_reused"];
    tell("  since version {}: {}{} added and {} removed; the other {} were not sent{}",
         report["base_version"].dump(), report["changed_exact"] == true ? "" : "at most ",
         format_count(report["changed"]["added"], "key"), format_count(report["changed"]["removed"]),
         format_count(kept),
         files > 0 ? fmt::format(", and {} not sorted", format_count(files, "file")) : "");
  }
  if (const std::string why = report["files_unused"]; !why.empty())
    tell("  the files of the version before were read again: {}", why);
  if (const std::string why = report["hashes_unused"]; !why.empty())
    tell("  all keys were sorted again: {}", why);
  if (const std::string why = report["base_unused"]; !why.empty())
    tell("  the version before was not reused: {}", why);
  if (report["keys"] != report["input_keys"]) {
    tell("  dropped {}, {} and {}", format_count(report["dropped"]["duplicates"], "duplicate"),
         format_count(report["dropped"]["headers"], "header line"),
         format_count(report["dropped"]["removed"], "removed key"));
  }
  if (const Json& listed = report["listed"]; listed["keys"] > 0) {
    tell("  {}{} of {} matched nothing", listed["exact"] ? "" : "at least ",
         format_count(listed["unmatched"]), format_count(listed["keys"], "listed key"));
  }
  if (const uint64_t keys = report["removals"]["kept_out"]; keys > 0)
    tell("  --keep-removed left out {} that a merge or a delete had removed", format_count(keys, "key"));
  if (report["removals"]["remembered"] == false) {
    tell(
        "warning: the table has had more removals than it can remember, so its next submit needs "
        "--undo-removals");
  }
  if (const uint64_t keys = report["merged_keys_at_risk"]; keys > 0) {
    tell(
        "warning: merges had added {} since the last submit, and this one {} keys. Those that its input "
        "lacks "
        "may exist nowhere else; `prefixsort diff` shows them while the version before is kept",
        format_count(keys, "key"), report["base_version"] > 0 ? "dropped" : "may have dropped");
  }
  warn_of_unchecked(report["unchecked_objects"]);
  if (const std::vector<std::string> crashed = report["crashed"]; !crashed.empty())
    tell("  {} restarted or went missing, so the bound does not apply", fmt::join(crashed, ", "));
}

}  // namespace

void warn_of_unchecked(uint64_t objects) {
  if (objects == 0) return;
  tell(
      "warning: {} went unchecked, since the server gave no checksum to compare; `object_unchecked` in the "
      "nodes' logs names each; upload them with a checksum",
      format_count(objects, "S3 object"));
}

pb::JobView follow_job(ClusterClient& client, uint64_t job, bool until_mirrored) {
  ProgressBar bar;
  const auto on_progress = [&](const pb::JobView& view) {
    if (has_ended(view) && !until_mirrored) return;
    const std::string& phase = has_ended(view) ? "mirroring" : view.phase();
    bar.show(phase.empty() ? job_state_name(view.record().state()) : phase, view.done(), view.total(),
             phase == "exchanging" || phase == "restoring" ? ProgressBar::Unit::kBytes
                                                           : ProgressBar::Unit::kSteps);
  };
  const auto on_outage = [&](const Error& error) {
    bar.clear();
    tell("still waiting for job {}: {}", job_name(job), error.what());
  };
  return wait_for_job(client, job, {until_mirrored, on_progress, on_outage});
}

void announce_verdict(const ClusterClient& client, const pb::JobView& job) {
  const pb::JobRecord& record = job.record();
  if (record.state() == pb::JOB_CANCELLED) {
    fail(Fault::kCancelled, "job {} was cancelled; nothing was committed", job_name(record.id()));
  }
  if (record.state() != pb::JOB_COMMITTED) {
    fail(Fault::kFailed, "job {} failed and committed nothing: {}", job_name(record.id()),
         printable(record.error()));
  }
  if (!has_report(job)) return tell("committed {}; its report is no longer kept", record.spec().table());
  if (record.has_spec()) print_summary(report_json(client, job));
}

}  // namespace prefixsort
