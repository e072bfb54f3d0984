#include "client/explain/last_nodes.h"

#include <fmt/format.h>

#include <ranges>

#include "base/duration.h"
#include "base/size.h"

namespace prefixsort {
namespace {

// What a node did from the start of a phase until it had ended it.
struct Effort {
  double ms = 0;
  double late_ms = 0;  // of those, before it began
  double work_bytes = 0;
  double cpu_ms = 0;
  double busy_ms = 0;
  double disk_ms = 0;
  double paused_ms = 0;
  double link_bytes_per_s = 0;  // its fastest

  double cores_when_busy() const { return cpu_ms / std::max(1.0, busy_ms); }
};

Effort effort_of(const MeasuredJob& job, const PhaseTimes::Part& part, int64_t from_ms) {
  const int64_t to_ms = std::min(part.end_ms, job.edges_ms.back());
  const auto rise = [&](pb::Usage::Gauge gauge) { return job.rise(*part.node, gauge, from_ms, to_ms); };
  return {static_cast<double>(to_ms - from_ms),
          static_cast<double>(part.begin_ms - from_ms),
          part.work_bytes,
          rise(pb::Usage::CPU_MS),
          rise(pb::Usage::BUSY_MS),
          rise(pb::Usage::DISK_MS),
          rise(pb::Usage::PAUSED_MS),
          static_cast<double>(part.node->usage.link_bytes_per_s())};
}

Effort median_of(const std::vector<Effort>& efforts) {
  Effort median;
  for (const auto field : {&Effort::ms, &Effort::late_ms, &Effort::work_bytes, &Effort::cpu_ms,
                           &Effort::busy_ms, &Effort::disk_ms, &Effort::link_bytes_per_s}) {
    const auto values = efforts | std::views::transform(field);
    median.*field = quantile(std::vector(values.begin(), values.end()), 0.5);
  }
  return median;
}

std::string duration(double ms) { return format_duration(std::llround(ms)); }

// A cause must account for half of the time by which the node was later than the median one.
std::pair<std::string_view, std::string> cause_of(const Effort& own, const Effort& median,
                                                  std::string_view work, bool on_links) {
  const double half_ms = (own.ms - median.ms) / 2;
  const auto against = [](const std::string& what, const std::string& usual) {
    return fmt::format("{}, against {} for the median node", what, usual);
  };
  const auto size = [](double bytes) { return format_size(static_cast<uint64_t>(bytes)); };
  if (own.paused_ms > half_ms) return {"fault", "it stood still for " + duration(own.paused_ms)};
  if (median.work_bytes > 0 && median.ms * ((own.work_bytes / median.work_bytes) - 1) > half_ms)
    return {"more work", against(fmt::format("{} {}", size(own.work_bytes), work), size(median.work_bytes))};
  // Whatever a starved thread does seems slow, and copying from the page cache is a call to a file system.
  const double busier_ms = own.busy_ms - median.busy_ms;
  const bool is_starved = own.cores_when_busy() < 0.8 * median.cores_when_busy();
  if (own.disk_ms - median.disk_ms > half_ms + std::max(0.0, busier_ms))
    return {"slower disk", against(duration(own.disk_ms) + " in calls to it", duration(median.disk_ms))};
  if (busier_ms > half_ms && is_starved) {
    return {"slower machine", against(fmt::format("{:.2f} of a core when busy", own.cores_when_busy()),
                                      fmt::format("{:.2f}", median.cores_when_busy()))};
  }
  if (on_links && own.link_bytes_per_s < median.link_bytes_per_s / 2 &&
      own.work_bytes > median.work_bytes / 2) {
    return {"slower link",
            against(size(own.link_bytes_per_s) + "/s at best", size(median.link_bytes_per_s) + "/s")};
  }
  if (own.late_ms - median.late_ms > half_ms)
    return {"waiting",
            fmt::format("it began {} after the median node", duration(own.late_ms - median.late_ms))};
  const bool was_at_work = std::max(own.busy_ms, own.disk_ms) > 0.7 * own.ms;
  if (was_at_work && own.cpu_ms - median.cpu_ms > half_ms)
    return {"more CPU", against(duration(own.cpu_ms), duration(median.cpu_ms))};
  return {was_at_work ? "unclear" : "waiting",
          fmt::format("its cores were busy for {:.0f}% of the time, and its disks for {:.0f}%",
                      100 * own.busy_ms / own.ms, 100 * own.disk_ms / own.ms)};
}

}  // namespace

Json last_nodes_json(const MeasuredJob& job, const PhaseTimes& phase, double link_bytes_per_s) {
  constexpr size_t kMostNamed = 3;
  constexpr double kLeastLeadMs = 500;  // two readings of the gauges
  constexpr double kLeastLeadShare = 0.02;
  Json last = Json::array();
  if (phase.end_ms(0.5) == PhaseTimes::kUnfinished) return last;
  std::vector<PhaseTimes::Part> parts = phase.parts;
  std::ranges::stable_sort(parts, std::greater(), &PhaseTimes::Part::end_ms);
  std::vector<Effort> efforts;
  efforts.reserve(parts.size());
  const int64_t from_ms = phase.first_begin_ms();
  for (const PhaseTimes::Part& part : parts) efforts.push_back(effort_of(job, part, from_ms));
  const bool on_links = link_bytes_per_s > 0 && phase.work != PhaseTimes::kInput;
  const Effort median = median_of(efforts);
  for (size_t rank = 0; rank < std::min(parts.size(), kMostNamed); ++rank) {
    if (efforts[rank].ms - median.ms < std::max(kLeastLeadMs, kLeastLeadShare * median.ms)) break;
    const PhaseTimes::Part& part = parts[rank];
    auto [cause, evidence] = cause_of(efforts[rank], median, phase.work, on_links);
    if (part.node->is_faulty) std::tie(cause, evidence) = std::pair("fault", "it restarted, or was given up");
    const bool has_ended = part.end_ms != PhaseTimes::kUnfinished;
    last.push_back({{"name", part.node->name},
                    {"seconds", has_ended ? Json(static_cast<double>(part.end_ms) / 1000) : Json()},
                    {"cause", cause},
                    {"evidence", evidence}});
  }
  return last;
}

}  // namespace prefixsort
