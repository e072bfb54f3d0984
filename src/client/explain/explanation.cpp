#include "client/explain/explanation.h"

#include <numeric>

#include "client/explain/last_nodes.h"
#include "client/job_json.h"

namespace prefixsort {
namespace {

constexpr double kBytesPerMbit = 125'000;
constexpr double kBusyShare = 0.85;
constexpr double kFullLinkShare = 0.7;
constexpr double kOnDiskShare = 0.5;

enum State : uint8_t {
  kComputing,
  kSending,
  kBoth,
  kOnDisk,
  kAwaitsStart,
  kAwaitsPlan,
  kAwaitsOthers,
  kStates
};
constexpr std::array<const char*, kStates> kStateNames = {
    "computing", "sending", "both", "on_disk", "waiting_for_start", "waiting_for_plan", "waiting_for_others"};

double rounded(double value) { return std::round(value * 1000) / 1000; }
double seconds(double ms) { return std::round(ms) / 1000; }
Json moment(int64_t ms) {
  return ms == PhaseTimes::kUnfinished ? Json() : Json(seconds(static_cast<double>(ms)));
}

class Explainer {
 public:
  Explainer(const MeasuredJob& job, uint64_t link_mbit) : job_(job), phases_(job) {
    // No node knows its link's rate. One that has never carried this much has not been tried.
    constexpr double kLeastTriedBytesPerS = 500'000;
    const double seen =
        quantile(of_each([](const MeasuredNode& node) { return node.usage.link_bytes_per_s(); }), 0.5);
    link_bytes_per_s_ = seen >= kLeastTriedBytesPerS ? seen : 0;
    if (link_mbit > 0) link_bytes_per_s_ = static_cast<double>(link_mbit) * kBytesPerMbit;
    // A new leader may have noted a later plan, or none.
    const int64_t noted_ms = job.view.report().planned_ms();
    planned_ms_ =
        std::min(noted_ms > 0 ? noted_ms : PhaseTimes::kUnfinished, phases_.ranges.first_begin_ms());
  }

  Json json() const {
    const bool has_mirror = job_.edges_ms.back() > job_.verdict_ms;
    return {{"measured_nodes", job_.nodes.size()},
            {"unmeasured", job_.unmeasured},
            {"link_mbit", link_bytes_per_s_ > 0 ? Json(rounded(link_bytes_per_s_ / kBytesPerMbit)) : Json()},
            {"started", moment(job_.edges_ms.front())},
            {"planned", moment(planned_ms_)},
            {"to_verdict", stretch_json(job_.edges_ms.front(), job_.verdict_ms, phases_.ranges)},
            {"to_mirror",
             has_mirror ? stretch_json(job_.verdict_ms, job_.edges_ms.back(), phases_.mirror) : Json()},
            {"phases", phases_json()},
            {"timeline", timeline_json()}};
  }

 private:
  std::vector<double> of_each(const auto& figure) const {
    std::vector<double> figures;
    figures.reserve(job_.nodes.size());
    for (const MeasuredNode& node : job_.nodes) figures.push_back(static_cast<double>(figure(node)));
    return figures;
  }
  std::vector<double> rises(pb::Usage::Gauge gauge, int64_t from_ms, int64_t to_ms) const {
    return of_each([&](const MeasuredNode& node) { return job_.rise(node, gauge, from_ms, to_ms); });
  }
  static double mean(const std::vector<double>& values) {
    return std::reduce(values.begin(), values.end()) /
           static_cast<double>(std::max<size_t>(1, values.size()));
  }

  // A node's mean. The report has this job's alone, but only from its verdict on, and its mirror's later.
  double needed_bytes(int64_t to_ms) const {
    const pb::Report& report = job_.view.report();
    const bool with_mirror =
        to_ms > job_.verdict_ms || (report.mirrored_ms() > 0 && report.mirrored_ms() <= to_ms);
    if (report.nodes().empty()) return mean(rises(pb::Usage::SENT_BYTES, 0, to_ms));
    uint64_t bytes = 0;
    for (const pb::NodeCounts& life : report.nodes()) {
      for (const Counter counter : {Counter::kSort, Counter::kReplication, Counter::kMirror}) {
        const int at = static_cast<int>(counter);
        if (at < life.sent_size() && (with_mirror || counter != Counter::kMirror)) bytes += life.sent(at);
      }
    }
    return static_cast<double>(bytes) /
           static_cast<double>(std::max<size_t>(1, job_.nodes.size() + job_.unmeasured.size()));
  }

  State state_of(const MeasuredNode& node, int64_t from_ms, int64_t to_ms) const {
    const auto per_ms = [&](pb::Usage::Gauge gauge) {
      return job_.rise(node, gauge, from_ms, to_ms) / static_cast<double>(to_ms - from_ms);
    };
    const double bytes_per_s =
        1000 * std::max(per_ms(pb::Usage::SENT_BYTES), per_ms(pb::Usage::RECEIVED_BYTES));
    const bool sends = link_bytes_per_s_ > 0 && bytes_per_s > kFullLinkShare * link_bytes_per_s_;
    if (per_ms(pb::Usage::BUSY_MS) > kBusyShare) return sends ? kBoth : kComputing;
    if (sends) return kSending;
    if (per_ms(pb::Usage::DISK_MS) > kOnDiskShare) return kOnDisk;
    const int64_t middle_ms = std::midpoint(from_ms, to_ms);
    if (middle_ms >= std::min(planned_ms_, job_.verdict_ms)) return kAwaitsOthers;
    return middle_ms < phases_.reading.first_begin_ms() ? kAwaitsStart : kAwaitsPlan;
  }

  Json shares_json(int64_t from_ms, int64_t to_ms) const {
    if (job_.nodes.empty()) return {};
    std::array<double, kStates> spent_ms{};
    for (auto edge = std::ranges::lower_bound(job_.edges_ms, from_ms); *edge < to_ms; ++edge) {
      const int64_t end_ms = std::min(edge[1], to_ms);
      for (const MeasuredNode& node : job_.nodes)
        spent_ms.at(state_of(node, *edge, end_ms)) += static_cast<double>(end_ms - *edge);
    }
    Json shares;
    const double all_ms = std::reduce(spent_ms.begin(), spent_ms.end());
    for (size_t state = 0; state < kStates; ++state)
      shares[kStateNames.at(state)] = rounded(spent_ms.at(state) / all_ms);
    return shares;
  }

  // Limits and sums count from the job's start, and shares from `from_ms` until 90% have ended `last_phase`.
  Json stretch_json(int64_t from_ms, int64_t to_ms, const PhaseTimes& last_phase) const {
    const double bytes = needed_bytes(to_ms);
    const int64_t most_ms = std::clamp(last_phase.end_ms(0.9), from_ms + 1, to_ms);
    const auto median = [&](pb::Usage::Gauge gauge) { return quantile(rises(gauge, 0, to_ms), 0.5); };
    Json json = {{"seconds", moment(to_ms)},
                 {"bytes_a_node", std::llround(bytes)},
                 {"link_limit", link_bytes_per_s_ > 0 ? Json(rounded(bytes / link_bytes_per_s_)) : Json()},
                 {"core_limit", seconds(mean(rises(pb::Usage::BUSY_MS, 0, to_ms)))},
                 {"shares_until", moment(most_ms)},
                 {"shares", shares_json(from_ms, most_ms)},
                 {"median_node",
                  {{"cpu_seconds", seconds(median(pb::Usage::CPU_MS))},
                   {"disk_read_bytes", std::llround(median(pb::Usage::DISK_READ_BYTES))},
                   {"disk_written_bytes", std::llround(median(pb::Usage::DISK_WRITTEN_BYTES))}}}};
    if (job_.nodes.empty()) json["core_limit"] = json["median_node"] = nullptr;
    return json;
  }

  Json phases_json() const {
    Json json = Json::array();
    for (const PhaseTimes* phase : {&phases_.reading, &phases_.sorting, &phases_.ranges, &phases_.mirror}) {
      if (phase->parts.empty()) continue;
      json.push_back({{"phase", phase->name},
                      {"nodes", phase->parts.size()},
                      {"half", moment(phase->end_ms(0.5))},
                      {"most", moment(phase->end_ms(0.9))},
                      {"last", moment(phase->end_ms(1))},
                      {"last_nodes", last_nodes_json(job_, *phase, link_bytes_per_s_)}});
    }
    return json;
  }

  Json timeline_json() const {
    Json steps = Json::array();
    for (size_t step = 1; step < job_.edges_ms.size() && !job_.nodes.empty(); ++step) {
      const int64_t from_ms = job_.edges_ms[step - 1];
      const int64_t to_ms = job_.edges_ms[step];
      const auto step_ms = static_cast<double>(to_ms - from_ms);
      const auto per_ms = [&](pb::Usage::Gauge gauge) {
        return mean(rises(gauge, from_ms, to_ms)) / step_ms;
      };
      const auto own = [&](const MeasuredNode& node) {
        return job_.rise(node, pb::Usage::CPU_MS, from_ms, to_ms) / step_ms /
               std::max(1U, node.usage.cores());
      };
      steps.push_back({{"until", moment(to_ms)},
                       {"mbit", rounded(per_ms(pb::Usage::RECEIVED_BYTES) * 1000 / kBytesPerMbit)},
                       {"busy", rounded(per_ms(pb::Usage::BUSY_MS))},
                       {"cpu", rounded(mean(of_each(own)))},
                       {"disk", rounded(per_ms(pb::Usage::DISK_MS))}});
    }
    return steps;
  }

  const MeasuredJob& job_;
  JobPhases phases_;
  double link_bytes_per_s_ = 0;  // 0 if it is not known
  int64_t planned_ms_ = 0;
};

}  // namespace

Json explanation_json(const MeasuredJob& job, uint64_t link_mbit) { return Explainer(job, link_mbit).json(); }

Json explain_job(ClusterClient& client, const pb::JobView& view, uint64_t link_mbit) {
  Json json = job_json(client, view);
  json.update(explanation_json(measure_job(client, view), link_mbit));
  return json;
}

}  // namespace prefixsort
