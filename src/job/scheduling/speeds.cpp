#include "job/scheduling/speeds.h"

#include <algorithm>
#include <cmath>

#include "protocol/timing.h"

namespace prefixsort {
namespace {

// Uneven keys and TCP explain a rate down to this share of the usual one.
constexpr double kLeastUsualSpeed = 0.75;
// A node that is given little cannot show that it has recovered.
constexpr double kDoublingMs = 120'000;
// The best rate of a job's start may not be possible later, when the cores have more to do.
constexpr double kUsualFadingMs = 60'000;

// One bad period may be a pause.
constexpr unsigned kPeriodsToBeBehind = 2;
// Any node keeps up with commands alone.
constexpr double kLeastTellingBytesPerMs = 32;

// Long enough for every node to be heard, and for a rate to mean something.
int64_t period_ms(size_t nodes) { return std::max<int64_t>(1000, heartbeat_gap_ms(nodes) * 5 / 4); }

}  // namespace

void Speeds::hear(NodeId node, const pb::Heartbeat& heartbeat, int64_t now_ms) {
  gauges_.resize(world_.nodes.size());
  if (heartbeat.has_waiting_on() && heartbeat.waiting_on() < gauges_.size())
    ++gauges_[heartbeat.waiting_on()].votes;
  Gauge& gauge = gauges_.at(node);
  gauge.latest = {world_.nodes[node].incarnation, now_ms};
  for (const Counter counter : {Counter::kSort, Counter::kReplication}) {
    if (const auto at = static_cast<int>(index_of(counter)); at < heartbeat.sent_size())
      gauge.latest.sent_bytes += heartbeat.sent(at);
  }
  world_.nodes[node].sent_bytes = gauge.latest.sent_bytes;
  if (gauge.judged.at_ms == 0 || gauge.judged.incarnation != gauge.latest.incarnation ||
      gauge.judged.sent_bytes > gauge.latest.sent_bytes)
    gauge.judged = gauge.latest;
}

std::vector<NodeId> Speeds::judge(int64_t now_ms) {
  const int64_t passed_ms = now_ms - judged_ms_;
  if (passed_ms < period_ms(world_.nodes.size())) return {};
  judged_ms_ = now_ms;
  gauges_.resize(world_.nodes.size());
  std::vector<NodeId> heard;
  std::vector<double> rates;
  double votes = 0;
  for (NodeId node = 0; node < gauges_.size(); ++node) {
    Gauge& gauge = gauges_[node];
    votes += gauge.votes;
    const int64_t span_ms = gauge.latest.at_ms - gauge.judged.at_ms;
    if (!world_.up(node)) {
      gauge.periods_behind = 0;
      world_.nodes[node].is_behind = false;
    }
    if (!world_.up(node) || span_ms < heartbeat_ms(gauges_.size())) continue;
    const uint64_t bytes = gauge.latest.sent_bytes - std::exchange(gauge.judged, gauge.latest).sent_bytes;
    rates.push_back(world_.nodes[node].bytes_per_ms =
                        static_cast<double>(bytes) / static_cast<double>(span_ms));
    heard.push_back(node);
  }
  usual_bytes_per_ms_ *=
      world_.running_jobs == 0 ? 0 : std::exp2(static_cast<double>(-passed_ms) / kUsualFadingMs);
  if (!rates.empty() && world_.running_jobs > 0) {
    const auto middle = rates.begin() + (std::ssize(rates) / 2);
    std::ranges::nth_element(rates, middle);
    usual_bytes_per_ms_ = std::max(usual_bytes_per_ms_, *middle);
  }
  // A slow owner finds every origin late, and so do all owners while every sort is the limit.
  const auto count = static_cast<double>(gauges_.size());
  const double chance_votes = votes / count;
  for (const NodeId node : heard) {
    const double deviations = world_.nodes[node].is_behind ? 1 : 2.5;
    const double least_votes = std::max(3.0, chance_votes + (deviations * std::sqrt(chance_votes)));
    // Owners that fetch far ahead wait for any that is a little slower, and lose nothing by it.
    const bool stands_out = 8 * gauges_[node].votes >= votes ||
                            world_.nodes[node].bytes_per_ms < kLeastUsualSpeed * usual_bytes_per_ms_;
    judge_node(node, 2 * votes >= count && gauges_[node].votes >= least_votes && stands_out, passed_ms);
  }
  for (Gauge& gauge : gauges_) gauge.votes /= 3;
  std::erase_if(heard, [&](NodeId node) { return gauges_[node].periods_behind != kPeriodsToBeBehind; });
  return heard;
}

void Speeds::judge_node(NodeId node, bool is_behind, int64_t passed_ms) {
  NodeView& view = world_.nodes[node];
  Gauge& gauge = gauges_[node];
  const double share = usual_bytes_per_ms_ > 0 ? view.bytes_per_ms / usual_bytes_per_ms_ : 0;
  gauge.periods_behind = is_behind ? gauge.periods_behind + 1 : 0;
  view.is_behind = gauge.periods_behind >= kPeriodsToBeBehind;
  const double last_share = std::exchange(gauge.last_share, share);
  gauge.estimate =
      view.is_behind
          ? std::max(share, last_share)
          : std::max(gauge.estimate * std::exp2(static_cast<double>(passed_ms) / kDoublingMs),
                     usual_bytes_per_ms_ < kLeastTellingBytesPerMs ? 0 : std::min(share, last_share));
  gauge.estimate = std::clamp(gauge.estimate, 1.0 / 32, 1.0);
  view.speed = gauge.estimate < kLeastUsualSpeed ? gauge.estimate : 1;
  const int64_t periods = gauge.periods_behind == kPeriodsToBeBehind ? kPeriodsToBeBehind : 1;
  const auto lost_ms = std::llround((1 - view.speed) * static_cast<double>(periods * passed_ms));
  view.lost_ms = view.is_behind && view.speed < 1 ? view.lost_ms + lost_ms : 0;
}

}  // namespace prefixsort
