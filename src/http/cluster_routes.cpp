#include "client/job_json.h"
#include "client/jobs.h"
#include "client/status.h"
#include "client/tables.h"
#include "http/metrics.h"
#include "http/routes.h"

namespace prefixsort {
namespace {

// Within the time that Prometheus gives a scrape.
constexpr int64_t kStatusPatienceMs = 8'000;
constexpr int64_t kProbePatienceMs = 2'000;

Json node_json(const ClusterClient& client, NodeId id, const pb::NodeStatus& node) {
  const std::vector<NodeConfig>& configs = client.cluster().nodes;
  const pb::Heartbeat& last = node.last();
  ByteCounts sent{};
  std::copy_n(last.sent().begin(), std::min<size_t>(last.sent().size(), kCounters), sent.begin());
  const bool waits = node.up() && last.has_waiting_on() && last.waiting_on() != kNoNode;
  return {{"name", client.node_name(id)},
          {"machine", client.machine_name(id)},
          {"up", node.up()},
          {"drained", id < configs.size() && configs[id].drained},
          {"files", node.files()},
          {"stored_bytes", node.stored_bytes()},
          {"tasks", last.tasks()},
          {"waiting_on", waits ? Json(client.node_name(last.waiting_on())) : Json()},
          {"connections", last.connections()},
          {"memory_bytes", last.memory_bytes()},
          {"cpu_seconds", static_cast<double>(last.cpu_ms()) / 1000},
          {"input_bytes", last.input_bytes()},
          {"sent", bytes_by_counter_json(sent)},
          {"received", last.received()}};
}

Json cluster_json(ClusterClient& client) {
  const pb::StatusReply status = fetch_status(client, {.patience_ms = kStatusPatienceMs});
  Json nodes = Json::array();
  for (int id = 0; id < status.nodes_size(); ++id) nodes.push_back(node_json(client, id, status.nodes(id)));
  return {
      {"leader", client.node_name(status.leader())}, {"epoch", status.epoch()}, {"nodes", std::move(nodes)}};
}

void describe(const ApiCall& call) { call.answer(cluster_json(call.client)); }

void metrics(const ApiCall& call) {
  const Json cluster = cluster_json(call.client);
  const std::string text =
      format_metrics(cluster, list_jobs(call.client), tables_json(list_tables(call.client)));
  call.connection.respond({.content_type = "text/plain; version=0.0.4; charset=utf-8"}, text);
}

}  // namespace

void serve_health(Gateway& gateway, HttpConnection& connection) {
  // The cheapest question that only a working leader answers: there is no job 0.
  pb::Request request;
  request.set_pin(0);
  try {
    gateway.client()->ask(request, {.patience_ms = kProbePatienceMs});
  } catch (const Error& error) {
    if (error.fault() != Fault::kMissing)
      fail(Fault::kUnreachable, "no leader answers this node; see `prefixsort cluster status`");
  }
  connection.respond({}, to_text({{"status", "ok"}}, -1));
}

std::vector<Route> cluster_routes() {
  return {{"GET", "/v1/cluster", describe}, {"GET", "/metrics", metrics}};
}

}  // namespace prefixsort
