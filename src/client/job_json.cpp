#include "client/job_json.h"

#include <map>
#include <numeric>

#include "base/clock.h"
#include "client/job_spec.h"
#include "client/jobs.h"
#include "job/budget/tally.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

// Releases up to 0.7.0 stored these errors with a listed key, which the read-only token must not see.
std::string without_keys(const std::string& error) {
  for (const char* start : {"the --remove list has CR line ends, as in ",
                            "the --remove list has CRLF or CR line ends, but the keys do not: "}) {
    if (error.starts_with(start)) return "the --remove list has CRLF or CR line ends, but the keys do not";
  }
  return error;
}

constexpr std::array kStateNames = {"loading", "queued", "running", "committed", "failed", "cancelled"};
constexpr std::array kMirrorStateNames = {"none", "running", "done", "off"};
constexpr std::array kBottleneckNames = {"", "links", "cores", "disks"};
constexpr std::array kInputKindNames = {"upload", "dataset", "shared", "local", "backup"};

template <typename Number>
double to_seconds(Number ms) {
  return static_cast<double>(ms) / 1000;
}

template <typename Counts>
uint64_t sum(const Counts& counts) {
  return std::accumulate(counts.begin(), counts.end(), uint64_t{0});
}

// All lives of one node, or of all nodes.
struct Usage {
  void add(const pb::NodeCounts& life) {
    for (int counter = 0; counter < std::min<int>(life.sent_size(), kCounters); ++counter) {
      sent[counter] += life.sent(counter);
    }
    received += sum(life.received());
    peak_memory_bytes = std::max(peak_memory_bytes, life.peak_memory_bytes());
    cpu_ms += life.cpu_ms();
    messages += life.messages();
    sample_bytes += life.sample_bytes();
    repeated_bytes += life.repeated_bytes();
    lost = lost || life.lost();
  }

  ByteCounts sent{};
  uint64_t received = 0;
  uint64_t peak_memory_bytes = 0;
  uint64_t cpu_ms = 0;
  uint64_t messages = 0;
  uint64_t sample_bytes = 0;
  uint64_t repeated_bytes = 0;
  bool lost = false;
};

Json identity_json(const pb::JobView& job) {
  const pb::JobRecord& record = job.record();
  const int64_t end_ms = has_ended(job) ? record.ended_unix_ms() : unix_ms();
  Json json = {{"job", job_name(record.id())},
               {"table", record.spec().table()},
               {"state", job_state_name(record.state())},
               {"submitted_unix_ms", record.submitted_unix_ms()},
               {"seconds", to_seconds(std::max<int64_t>(0, end_ms - record.submitted_unix_ms()))},
               {"mirror_state", kMirrorStateNames.at(job.mirror_state())}};
  if (record.version() != 0) json["version"] = record.version();
  if (!record.error().empty()) json["error"] = without_keys(record.error());
  return json;
}

Json options_json(const pb::JobSpec& spec) {
  return {{"input_kind", kInputKindNames.at(spec.input_kind())},
          {"input", spec.input()},
          {"part_size", spec.layout().part_bytes()},
          {"mirror", mirror_mode_name(spec.mirror())},
          {"unique", spec.layout().unique()},
          {"skip_cdx_header", spec.skip_cdx_header()},
          {"merge", spec.merge()},
          {"from_scratch", spec.from_scratch()},
          {"optimize", spec.optimize_cpu() ? "cpu" : "bytes"}};
}

Json keys_json(const pb::JobView& job) {
  const pb::Report& report = job.report();
  const pb::InputSummary& input = report.input();
  const bool committed = job.record().state() == pb::JOB_COMMITTED;
  // D is known only once all ranges are merged.
  const auto if_merged = [&](uint64_t bytes) {
    return committed || report.prefix_sum() > 0 ? Json(bytes) : Json();
  };
  return {{"keys", report.kept().keys()},
          {"output_bytes", report.kept().bytes()},
          {"input_keys", input.totals().keys() + input.header_lines() + input.removed_lines()},
          {"input_bytes", input.totals().bytes() + input.header_bytes() + input.removed_bytes()},
          {"dropped",
           {{"duplicates", committed ? input.totals().keys() - report.kept().keys() : 0},
            {"headers", input.header_lines()},
            {"removed", input.removed_lines()}}},
          {"removals",
           {{"kept_out", report.marked_keys()}, {"remembered", !job.record().inheritance().marks().lost()}}},
          {"merged_keys_at_risk", report.merged_keys()},
          {"listed",
           {{"keys", report.listed_keys()},
            {"unmatched", report.unmatched_keys()},
            {"exact", !report.more_unmatched()}}},
          {"version", job.record().version()},
          {"base_version", report.base_version()},
          {"changed", {{"added", report.added_keys()}, {"removed", report.removed_keys()}}},
          {"changed_exact", !report.changed_at_most()},
          {"unchecked_objects", input.unchecked_objects()},
          {"files_reused", report.files_reused()},
          {"base_unused", report.base_unused()},
          {"files_unused", report.files_unused()},
          {"hashes_unused", report.hashes_unused()},
          {"parts", report.parts()},
          {"nodes", job.record().nodes()},
          {"distinguishing_prefix_sum", if_merged(report.prefix_sum())},
          {"sort_bound", if_merged(sort_bound(report.prefix_sum(), job.record().nodes()))},
          {"crash_free", report.crashed().empty() && !report.crashed_unnamed()}};
}

Json names_json(const ClusterClient& client, const auto& nodes) {
  Json names = Json::array();
  for (const NodeId node : nodes) names.push_back(client.node_name(node));
  return names;
}

Json phases_json(const pb::Report::NodeTimes& times) {
  const auto span = [](const auto& ms) {
    return ms.size() == 2 ? Json{to_seconds(ms[0]), to_seconds(ms[1])} : Json();
  };
  return {{"sorting", span(times.sorting_ms())}, {"ranges", span(times.ranges_ms())}};
}

Json work_json(const ClusterClient& client, const pb::Report& report) {
  const auto moment = [](int64_t ms) { return ms > 0 ? Json(to_seconds(ms)) : Json(); };
  return {
      {"phases",
       {{"started", moment(report.started_ms())},
        {"listed", moment(report.listed_ms())},
        {"sorted", moment(report.sorted_ms())},
        {"planned", moment(report.planned_ms())},
        {"mirrored", moment(report.mirrored_ms())}}},
      {"limited_by", kBottleneckNames.at(report.bottleneck())},
      {"stragglers", names_json(client, report.stragglers())},
      {"longest_wait", {{"cause", report.longest_wait()}, {"seconds", to_seconds(report.longest_wait_ms())}}},
      {"ranges", report.ranges()},
      {"ranges_kept", report.ranges_kept()},
      {"races", report.races()},
      {"tie_rounds", report.tie_rounds()},
      {"coordinator_cpu_seconds", to_seconds(report.coordinator_cpu_ms())}};
}

Json traffic_json(const ClusterClient& client, const pb::JobView& job) {
  Usage total;
  std::map<NodeId, Usage> nodes;
  for (NodeId node = 0; node < job.record().nodes(); ++node) nodes[node] = {};
  for (const pb::NodeCounts& life : job.report().nodes()) {
    total.add(life);
    nodes[life.node()].add(life);
  }
  std::map<NodeId, pb::Report::NodeInput> inputs;
  for (const pb::Report::NodeInput& input : job.report().node_inputs()) inputs[input.node()] = input;
  std::map<NodeId, pb::Report::NodeTimes> times;
  for (const pb::Report::NodeTimes& one : job.report().node_times()) times[one.node()] = one;
  Json unknown = Json::array();
  Json per_node = Json::array();
  for (const auto& [node, usage] : nodes) {
    if (usage.lost) unknown.push_back(client.node_name(node));
    if (job.report().abridged()) continue;
    per_node.push_back({{"name", client.node_name(node)},
                        {"sent", sum(usage.sent)},
                        {"received", usage.received},
                        {"peak_memory_bytes", usage.peak_memory_bytes},
                        {"cpu_seconds", to_seconds(usage.cpu_ms)},
                        {"input_files", inputs[node].files()},
                        {"input_bytes", inputs[node].bytes()},
                        {"bytes", bytes_by_counter_json(usage.sent)},
                        {"phases", phases_json(times[node])},
                        {"messages", usage.messages},
                        {"sample_bytes", usage.sample_bytes}});
  }
  return {{"bytes", bytes_by_counter_json(total.sent)},
          {"total_bytes", sum(total.sent)},
          {"repeated_bytes", total.repeated_bytes},
          {"etcd_bytes", job.report().etcd_bytes()},
          {"unknown", std::move(unknown)},
          {"per_node", std::move(per_node)}};
}

}  // namespace

Json bytes_by_counter_json(const ByteCounts& counts) {
  Json json;
  for (size_t counter = 0; counter < kCounters; ++counter) json[kCounterNames.at(counter)] = counts[counter];
  return json;
}

std::string job_state_name(pb::JobState state) { return kStateNames.at(state); }

Json job_json(const ClusterClient& client, const pb::JobView& job) {
  Json json = identity_json(job);
  json.update({{"phase", job.phase()},
               {"done", job.done()},
               {"total", job.total()},
               {"waiting_for", job.waiting_for()},
               {"limited_by", kBottleneckNames.at(job.bottleneck())},
               {"stragglers", names_json(client, job.stragglers())}});
  if (job.input_bytes() > 0) json["input_bytes"] = job.input_bytes();
  return json;
}

Json jobs_json(const ClusterClient& client, const pb::JobList& list) {
  Json jobs = Json::array();
  for (const pb::JobView& job : list.jobs()) jobs.push_back(job_json(client, job));
  return {{"jobs", std::move(jobs)}};
}

bool has_report(const pb::JobView& job) {
  return job.record().state() != pb::JOB_COMMITTED || !job.record().has_spec() || job.report().ranges() > 0;
}

Json report_json(const ClusterClient& client, const pb::JobView& job) {
  if (!has_report(job))
    fail(Fault::kMissing, "the report of job {} is no longer kept", job_name(job.record().id()));
  Json json = identity_json(job);
  json["options"] = options_json(job.record().spec());
  json.update(keys_json(job));
  json["crashed"] = names_json(client, job.report().crashed());
  json.update(work_json(client, job.report()));
  json.update(traffic_json(client, job));
  return json;
}

}  // namespace prefixsort
