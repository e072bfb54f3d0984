#include "http/metrics.h"

#include <algorithm>
#include <span>

#include "base/clock.h"
#include "client/job_json.h"

namespace prefixsort {
namespace {

// A metric that has one field of each object in a list for its values.
struct Metric {
  const char* name;
  const char* field;
  const char* help;
};

constexpr auto kNodeMetrics = std::to_array<Metric>({
    {"node_up", "up", "Whether the leader hears from the node."},
    {"node_disk_failed", "disk_failed",
     "Whether the node's disk has failed, so that none of its files counts."},
    {"node_stored_bytes", "stored_bytes", "The size of the node's data files."},
    {"node_oldest_check_age_seconds", "oldest_check_age_seconds",
     "The longest that a file of the node has gone unchecked."},
    {"node_tasks", "tasks", "Tasks that the node is working on."},
    {"node_connections", "connections", "Open connections of the node."},
    {"node_memory_bytes", "memory_bytes", "The node's resident memory."},
    {"node_cpu_seconds_total", "cpu_seconds", "CPU time that the node has used."},
    {"node_input_bytes_total", "input_bytes", "Input that the node has sorted."},
    {"node_received_bytes_total", "received", "Bytes received from other nodes."},
});

constexpr auto kTableMetrics = std::to_array<Metric>({
    {"table_version", "version", "The number of the current version."},
    {"table_keys", "keys", "Keys in the table."},
    {"table_bytes", "bytes", "The table's keys, each with an LF."},
    {"table_stored_bytes", "stored_bytes", "What the table takes on disk."},
    {"table_mirrored", "mirrored", "Whether every part is whole on two machines."},
    {"table_ranges_at_risk", "at_risk",
     "Ranges of kept versions that would not survive the loss of one more machine."},
    {"table_ranges_unreadable", "unreadable", "Ranges of kept versions that cannot be read now."},
});

constexpr auto kDatasetMetrics = std::to_array<Metric>({
    {"dataset_bytes", "bytes", "The dataset's lines, each with an LF."},
    {"dataset_chunks_at_risk", "at_risk", "Chunks that would not survive the loss of one more machine."},
});

std::string label(std::string_view name, const std::string& value) {
  std::string escaped;
  for (const char letter : value) {
    if (letter == '\\' || letter == '"' || letter == '\n') escaped += '\\';
    escaped += letter == '\n' ? 'n' : letter;
  }
  return fmt::format("{}=\"{}\"", name, escaped);
}

class Exposition {
 public:
  void start(std::string_view name, std::string_view help) {
    start(name, help, name.ends_with("_total") ? "counter" : "gauge");
  }

  void start(std::string_view name, std::string_view help, std::string_view type) {
    name_ = fmt::format("prefixsort_{}", name);
    text_ += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name_, help, type);
  }

  void add(const std::string& labels, const Json& value, std::string_view suffix = {}) {
    const Json number = value.is_boolean() ? Json(value.get<bool>() ? 1 : 0) : value;
    text_ +=
        fmt::format("{}{}{} {}\n", name_, suffix, labels.empty() ? "" : "{" + labels + "}", number.dump());
  }

  void add_all(std::span<const Metric> metrics, std::string_view label_name, const Json& objects) {
    for (const Metric& metric : metrics) {
      start(metric.name, metric.help);
      for (const Json& object : objects) add(label(label_name, object["name"]), object[metric.field]);
    }
  }

  std::string take() { return std::move(text_); }

 private:
  std::string name_;
  std::string text_;
};

// So that one alert covers every kept version.
Json with_other_versions(Json tables) {
  for (Json& table : tables) {
    for (const char* field : {"at_risk", "unreadable"}) {
      auto ranges = table[field].get<uint64_t>();
      for (const Json& other : table["other_versions"]) ranges += other[field].get<uint64_t>();
      table[field] = ranges;
    }
  }
  return tables;
}

double seconds(int64_t ms) { return static_cast<double>(ms) / 1e3; }

// A table's jobs run in turn, so only one that is cancelled or never leaves its upload can end out of turn.
// If `next` seems to have been submitted first, the clock was set back between the two.
bool has_ended_later(const pb::JobRecord& next, const pb::JobRecord& earlier) {
  if (next.loading_for().empty() && next.state() != pb::JOB_CANCELLED) return true;
  return next.ended_unix_ms() >= earlier.ended_unix_ms() ||
         next.submitted_unix_ms() < earlier.submitted_unix_ms();
}

void add_table_times(Exposition& out, const pb::JobList& jobs, const Json& tables) {
  out.start("table_last_commit_timestamp_seconds", "When the current version was committed.");
  for (const Json& table : tables)
    out.add(label("table", table["name"]), seconds(table["committed_unix_ms"]));

  std::map<std::string, const pb::JobRecord*> last_ended;
  std::map<std::string, int64_t> open_since_ms;
  for (const pb::JobView& job : jobs.jobs()) {
    const pb::JobRecord& record = job.record();
    const std::string& table = record.has_spec() ? record.spec().table() : record.loading_for();
    if (table.empty()) continue;
    if (record.state() <= pb::JOB_RUNNING) {
      open_since_ms.emplace(table, record.submitted_unix_ms());
    } else if (!last_ended.contains(table) || has_ended_later(record, *last_ended[table])) {
      last_ended[table] = &record;
    }
  }
  out.start("table_last_job_duration_seconds", "From submission to verdict, of the last job that has ended.");
  for (const auto& [table, job] : last_ended)
    out.add(label("table", table), seconds(job->ended_unix_ms() - job->submitted_unix_ms()));
  out.start("table_last_job_failed", "Whether that job failed.");
  for (const auto& [table, job] : last_ended) out.add(label("table", table), job->state() == pb::JOB_FAILED);
  out.start("table_open_job_age_seconds", "Since the oldest job that has not ended was submitted.");
  for (const auto& [table, since_ms] : open_since_ms)
    out.add(label("table", table), seconds(unix_ms() - since_ms));
}

}  // namespace

std::string format_node_metrics(const std::string& node, const LookupStatistics& lookups, const Path& disk) {
  Exposition out;
  const std::string labels = label("node", node);
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(disk, error);
  out.start("node_disk_free_bytes", "Room left on the disk of the node's folder; 0 if that is gone.");
  out.add(labels, error ? 0 : space.available);
  out.start("lookup_errors_total", "Look-ups at this node that failed through no fault of their client.");
  out.add(labels, lookups.errors.load());
  out.start("lookup_duration_seconds", "The time that look-ups at this node took to find their keys.",
            "histogram");
  const auto& limits_us = LookupStatistics::kBucketsUs;
  uint64_t count = 0;
  for (size_t at = 0; at < lookups.counts.size(); ++at) {
    const std::string limit =
        at < limits_us.size() ? fmt::to_string(static_cast<double>(limits_us[at]) / 1e6) : "+Inf";
    out.add(labels + "," + label("le", limit), count += lookups.counts[at], "_bucket");
  }
  out.add(labels, static_cast<double>(lookups.total_us) / 1e6, "_sum");
  out.add(labels, count, "_count");
  return out.take();
}

std::string format_health_metrics(bool leader_answers, const std::optional<std::set<std::string>>& alarms) {
  Exposition out;
  out.start("leader_up",
            "Whether a leader answers. If not, the metrics of jobs, tables and other nodes are left out.");
  out.add("", leader_answers);
  out.start("etcd_up", "Whether a quorum of etcd answers.");
  out.add("", alarms.has_value());
  if (!alarms) return out.take();
  out.start("etcd_alarm", "Whether etcd has raised the alarm. It then refuses writes.");
  for (const char* name : {"NOSPACE", "CORRUPT"}) out.add(label("alarm", name), alarms->contains(name));
  return out.take();
}

std::string format_cluster_metrics(const Json& cluster, const pb::JobList& jobs, const Json& tables) {
  Exposition out;
  out.start("leader_epoch", "Grows with each change of leader.");
  out.add(label("node", cluster["leader"]), cluster["epoch"]);
  out.start("node_drained", "Whether the node is drained. One that is also down has no other metrics.");
  Json nodes = Json::array();
  for (const Json& node : cluster["nodes"]) {
    out.add(label("node", node["name"]), node["drained"]);
    if (node["up"] || !node["drained"]) nodes.push_back(node);
  }
  out.add_all(kNodeMetrics, "node", nodes);
  out.start("node_sent_bytes_total", "Bytes sent to other nodes, by what they were for.");
  for (const Json& node : nodes) {
    for (const char* kind : kCounterNames)
      out.add(label("node", node["name"]) + "," + label("kind", kind), node["sent"][kind]);
  }
  out.start("jobs", "Jobs that the cluster remembers, by state.");
  for (int state = pb::JobState_MIN; state <= pb::JobState_MAX; ++state) {
    const auto is_in_state = [&](const pb::JobView& job) { return job.record().state() == state; };
    out.add(label("state", job_state_name(static_cast<pb::JobState>(state))),
            std::ranges::count_if(jobs.jobs(), is_in_state));
  }
  out.add_all(kTableMetrics, "table", with_other_versions(tables["tables"]));
  add_table_times(out, jobs, tables["tables"]);
  out.add_all(kDatasetMetrics, "dataset", tables["datasets"]);
  return out.take();
}

}  // namespace prefixsort
