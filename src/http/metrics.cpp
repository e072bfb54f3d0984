#include "http/metrics.h"

#include <algorithm>
#include <span>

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
    {"node_stored_bytes", "stored_bytes", "The size of the node's data files."},
    {"node_tasks", "tasks", "Tasks that the node is working on."},
    {"node_connections", "connections", "Open connections of the node."},
    {"node_memory_bytes", "memory_bytes", "The node's resident memory."},
    {"node_cpu_seconds_total", "cpu_seconds", "CPU time that the node has used."},
    {"node_input_bytes_total", "input_bytes", "Input that the node has sorted."},
    {"node_received_bytes_total", "received", "Bytes received from other nodes."},
});

constexpr auto kTableMetrics = std::to_array<Metric>({
    {"table_keys", "keys", "Keys in the table."},
    {"table_bytes", "bytes", "The table's keys, each with an LF."},
    {"table_stored_bytes", "stored_bytes", "What the table takes on disk."},
    {"table_mirrored", "mirrored", "Whether every part is whole on two machines."},
    {"table_ranges_at_risk", "at_risk", "Ranges that would not survive the loss of one more machine."},
    {"table_ranges_unreadable", "unreadable", "Ranges that cannot be read now."},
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
    name_ = fmt::format("prefixsort_{}", name);
    text_ += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name_, help,
                         name.ends_with("_total") ? "counter" : "gauge");
  }

  void add(const std::string& labels, const Json& value) {
    const Json number = value.is_boolean() ? Json(value.get<bool>() ? 1 : 0) : value;
    text_ += fmt::format("{}{{{}}} {}\n", name_, labels, number.dump());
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

}  // namespace

std::string format_metrics(const Json& cluster, const pb::JobList& jobs, const Json& tables) {
  Exposition out;
  out.start("leader_epoch", "Grows with each change of leader.");
  out.add(label("node", cluster["leader"]), cluster["epoch"]);
  out.add_all(kNodeMetrics, "node", cluster["nodes"]);
  out.start("node_sent_bytes_total", "Bytes sent to other nodes, by what they were for.");
  for (const Json& node : cluster["nodes"]) {
    for (const char* kind : kCounterNames)
      out.add(label("node", node["name"]) + "," + label("kind", kind), node["sent"][kind]);
  }
  out.start("jobs", "Jobs that the cluster remembers, by state.");
  for (int state = pb::JobState_MIN; state <= pb::JobState_MAX; ++state) {
    const auto is_in_state = [&](const pb::JobView& job) { return job.record().state() == state; };
    out.add(label("state", job_state_name(static_cast<pb::JobState>(state))),
            std::ranges::count_if(jobs.jobs(), is_in_state));
  }
  out.add_all(kTableMetrics, "table", tables["tables"]);
  out.add_all(kDatasetMetrics, "dataset", tables["datasets"]);
  return out.take();
}

}  // namespace prefixsort
