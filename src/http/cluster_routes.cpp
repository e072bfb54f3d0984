#include "catalog/etcd/etcd_client.h"
#include "client/job_json.h"
#include "client/jobs.h"
#include "client/status.h"
#include "client/tables.h"
#include "http/metrics.h"
#include "http/read_response.h"

namespace prefixsort {
namespace {

// Together within the time that Prometheus gives a scrape.
constexpr int64_t kStatusPatienceMs = 6'000;
constexpr int64_t kEtcdPatienceMs = 1'500;

constexpr int64_t kProbePatienceMs = 2'000;

Json node_json(const ClusterClient& client, const std::vector<NodeConfig>& configs, NodeId id,
               const pb::NodeStatus& node) {
  const pb::Heartbeat& last = node.last();
  ByteCounts sent{};
  std::copy_n(last.sent().begin(), std::min<size_t>(last.sent().size(), kCounters), sent.begin());
  const bool waits = node.up() && last.has_waiting_on() && last.waiting_on() != kNoNode;
  return {{"name", client.node_name(id)},
          {"machine", client.machine_name(id)},
          {"up", node.up()},
          {"drained", id < configs.size() && configs[id].drained},
          {"disk_failed", node.up() && last.disk_failed()},
          {"files", node.files()},
          {"stored_bytes", node.stored_bytes()},
          {"oldest_check_age_seconds", node.oldest_check_age_s()},
          {"tasks", last.tasks()},
          {"waiting_on", waits ? Json(client.node_name(last.waiting_on())) : Json()},
          {"connections", last.connections()},
          {"memory_bytes", last.memory_bytes()},
          {"cpu_seconds", static_cast<double>(last.cpu_ms()) / 1000},
          {"input_bytes", last.input_bytes()},
          {"sent", bytes_by_counter_json(sent)},
          {"received", last.received()}};
}

Json cluster_json(const ClusterClient& client, const pb::StatusReply& status) {
  const ClusterFile cluster = client.cluster();
  Json nodes = Json::array();
  for (int id = 0; id < status.nodes_size(); ++id)
    nodes.push_back(node_json(client, cluster.nodes, id, status.nodes(id)));
  return {
      {"leader", client.node_name(status.leader())}, {"epoch", status.epoch()}, {"nodes", std::move(nodes)}};
}

void describe(const ApiCall& call) {
  const pb::StatusReply status = fetch_status(call.client, {.patience_ms = kStatusPatienceMs});
  serve_listing(call, [&] { return cluster_json(call.client, status); });
}

std::optional<std::set<std::string>> fetch_etcd_alarms(const ClusterFile& cluster) {
  try {
    EtcdAccess access(cluster, nullptr);
    const auto reply =
        EtcdClient(access).call("maintenance/alarm", {{"action", "GET"}}, for_ms(kEtcdPatienceMs));
    std::set<std::string> names;
    for (const auto& alarm : reply.value("alarms", nlohmann::json::array()))
      names.insert(alarm.value("alarm", ""));
    return names;
  } catch (const Error&) {
    return std::nullopt;
  }
}

ResponseHead metrics_head() { return {.content_type = "text/plain; version=0.0.4; charset=utf-8"}; }

std::string own_metrics(const ApiCall& call) {
  Gateway& gateway = call.gateway;
  return format_node_metrics(call.client.node_name(gateway.self()), gateway.lookups(), gateway.scratch());
}

// It answers without a leader too, since that is when etcd's alarms matter.
void metrics(const ApiCall& call) {
  ClusterClient& client = call.client;
  const auto alarms = fetch_etcd_alarms(client.cluster());
  try {
    const pb::StatusReply status = fetch_status(client, {.patience_ms = kStatusPatienceMs});
    serve_listing(call, metrics_head(), [&] {
      return own_metrics(call) + format_health_metrics(true, alarms) +
             format_cluster_metrics(cluster_json(client, status), list_jobs(client),
                                    tables_json(list_tables(client)));
    });
  } catch (const Error& error) {
    if (error.fault() != Fault::kUnreachable) throw;
    call.connection.respond(metrics_head(), own_metrics(call) + format_health_metrics(false, alarms));
  }
}

void node_metrics(const ApiCall& call) { call.connection.respond(metrics_head(), own_metrics(call)); }

void check_leader(Gateway& gateway) {
  // The cheapest question that only a working leader answers: there is no job 0.
  pb::Request request;
  request.set_pin(0);
  try {
    gateway.client()->ask(request, {.patience_ms = kProbePatienceMs});
  } catch (const Error& error) {
    if (error.fault() != Fault::kMissing)
      fail(Fault::kUnreachable, "no leader answers this node; see `prefixsort cluster status`");
  }
}

void check_reads(Gateway& gateway) {
  // The cheapest question that a keeper answers too, if it can open tables.
  pb::Request request;
  request.mutable_open_table()->set_held_takedowns(0);
  try {
    gateway.client()->ask<pb::TableView>(request, {.patience_ms = kProbePatienceMs, .takes_stand_in = true});
  } catch (const Error&) {
    fail(Fault::kUnreachable, "no leader or keeper answers this node; see `prefixsort cluster status`");
  }
}

}  // namespace

void serve_health(Gateway& gateway, HttpConnection& connection) {
  const std::optional<std::string> purpose = Target(connection.request().target).text("for");
  if (purpose && purpose != "reads") fail(Fault::kUsage, "'for' can only be 'reads'");
  purpose ? check_reads(gateway) : check_leader(gateway);
  connection.respond({}, to_text({{"status", "ok"}}, -1));
}

std::vector<Route> cluster_routes() {
  return {
      {"GET", "/v1/cluster", describe}, {"GET", "/metrics", metrics}, {"GET", "/metrics/node", node_metrics}};
}

}  // namespace prefixsort
