#include "client/explain/measured_job.h"

#include "base/clock.h"
#include "client/jobs.h"
#include "client/status.h"

namespace prefixsort {
namespace {

constexpr int64_t kAnswerMs = 3000;
constexpr int64_t kAnswerIfDownMs = 300;  // it may only be the node's disk that is
constexpr size_t kCallsAtOnce = 256;

pb::Request usage_request(const pb::GetUsage& get = {}) {
  pb::Request request;
  request.set_get_usage(get.SerializeAsString());
  return request;
}

void add_steps(std::vector<int64_t>& edges_ms, int64_t to_ms, int64_t most_steps) {
  constexpr int64_t kLeastStepMs = 250;  // nodes read their gauges no more often
  const int64_t from_ms = edges_ms.back();
  const int64_t steps = std::clamp<int64_t>((to_ms - from_ms) / kLeastStepMs, 1, most_steps);
  for (int64_t step = 1; step <= steps; ++step)
    edges_ms.push_back(from_ms + ((to_ms - from_ms) * step / steps));
}

// The job and its mirror each get their own steps, since a mirror may wait for hours. All nodes' figures
// together take at most 4 MB.
void choose_steps(MeasuredJob& job, int64_t age_ms) {
  const pb::JobRecord& record = job.view.record();
  const pb::Report& report = job.view.report();
  const int64_t steps = std::clamp<int64_t>(65'000 / std::max(1U, record.nodes()), 10, 160);
  const int64_t end_ms = has_ended(job.view) ? record.ended_unix_ms() - record.submitted_unix_ms() : age_ms;
  job.verdict_ms = std::max<int64_t>(1, end_ms);
  job.edges_ms = {std::min(report.started_ms(), job.verdict_ms - 1)};
  add_steps(job.edges_ms, job.verdict_ms, steps);
  const int64_t mirrored_ms =
      job.view.mirror_state() == pb::MIRROR_STATE_RUNNING ? age_ms : report.mirrored_ms();
  if (mirrored_ms > job.verdict_ms) add_steps(job.edges_ms, mirrored_ms, steps / 2);
}

// Moves a node's times to the job's clock.
MeasuredNode place(const MeasuredJob& job, NodeId node, pb::Usage usage, int64_t submitted_ms) {
  const auto is_whole = [&](const pb::Usage::Series& series) {
    return std::cmp_equal(series.rises_size() + 1, job.edges_ms.size());
  };
  if (usage.series_size() < pb::Usage::Gauge_ARRAYSIZE || !std::ranges::all_of(usage.series(), is_whole))
    fail(Fault::kCorrupt, "a node has answered with other steps than it was asked for");
  usage.set_measured_from_ms(usage.measured_from_ms() - submitted_ms);
  for (pb::Usage::Span& span : *usage.mutable_spans()) {
    span.set_begin_ms(span.begin_ms() - submitted_ms);
    if (span.has_end_ms()) span.set_end_ms(span.end_ms() - submitted_ms);
  }
  const pb::Report& report = job.view.report();
  const auto input = std::ranges::find(report.node_inputs(), node, &pb::Report::NodeInput::node);
  const bool is_faulty = usage.measured_from_ms() > 0 || std::ranges::count(report.crashed(), node) > 0;
  return {"", std::move(usage), input == report.node_inputs().end() ? 0 : input->bytes(), is_faulty};
}

}  // namespace

double MeasuredJob::rise(const MeasuredNode& node, pb::Usage::Gauge gauge, int64_t from_ms,
                         int64_t to_ms) const {
  double sum = 0;
  const auto first = std::ranges::upper_bound(edges_ms.begin() + 1, edges_ms.end(), from_ms);
  for (auto end = first; end != edges_ms.end() && end[-1] < to_ms; ++end) {
    const auto within_ms = static_cast<double>(std::min(*end, to_ms) - std::max(end[-1], from_ms));
    const float rise = node.usage.series(gauge).rises(static_cast<int>(end - edges_ms.begin() - 1));
    sum += rise * std::max(0.0, within_ms) / static_cast<double>(*end - end[-1]);
  }
  return sum;
}

// No two clocks need agree: the leader's dates the job, and each node is first asked for its own.
MeasuredJob measure_job(ClusterClient& client, pb::JobView view) {
  MeasuredJob job{.view = std::move(view)};
  const pb::JobRecord& record = job.view.record();
  const int64_t age_ms = client.ask<pb::Usage>(usage_request()).unix_ms() - record.submitted_unix_ms();
  const int64_t own_submitted_ms = steady_ms() - age_ms;
  choose_steps(job, age_ms);

  const ClusterFile cluster = client.cluster();
  const size_t count = std::min<size_t>(record.nodes(), cluster.nodes.size());
  std::map<NodeId, int64_t> submitted_ms;  // by each node's clock
  std::map<NodeId, MeasuredNode> measured;
  Calls calls(client.network(), [] {});
  const auto ask = [&, status = fetch_status(client)](NodeId node, const pb::GetUsage& get) {
    calls.start(node, node, usage_request(get),
                {.timeout_ms = is_up(status, node) ? kAnswerMs : kAnswerIfDownMs, .lane = Lane::kControl});
  };
  for (NodeId next = 0; next < count || calls.in_flight() > 0;) {
    for (; next < count && calls.in_flight() < kCallsAtOnce; ++next) ask(next, {});
    const Calls::Finished finished = calls.next();
    if (finished.reply.error) continue;
    const auto node = static_cast<NodeId>(finished.tag);
    auto usage = parse<pb::Usage>(finished.reply.body);
    if (submitted_ms.try_emplace(node, own_submitted_ms + usage.steady_ms() - steady_ms()).second) {
      pb::GetUsage get;
      get.set_job(record.id());
      for (const int64_t edge_ms : job.edges_ms) get.add_edges_ms(submitted_ms[node] + edge_ms);
      ask(node, get);
    } else {
      measured[node] = place(job, node, std::move(usage), submitted_ms[node]);
    }
  }

  for (NodeId node = 0; node < count; ++node) {
    const auto found = measured.find(node);
    const bool has_measured =
        found != measured.end() && found->second.usage.measured_from_ms() < job.edges_ms.back();
    if (cluster.nodes[node].drained && (!has_measured || found->second.usage.spans().empty())) continue;
    if (has_measured) {
      job.nodes.emplace_back(std::move(found->second)).name = cluster.nodes[node].name;
    } else {
      job.unmeasured.push_back(cluster.nodes[node].name);
    }
  }
  return job;
}

}  // namespace prefixsort
