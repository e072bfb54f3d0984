#include "node/usage/usage_log.h"

#include <numeric>

#include "base/clock.h"
#include "base/disk_call.h"
#include "node/usage/busy_cores.h"
#include "node/usage/gauge_log.h"
#include "protocol/rpc.h"
#include "protocol/usage.pb.h"

namespace prefixsort {
namespace {

constexpr int64_t kPeriodMs = 240;       // just under a multiple of most ticks
constexpr int64_t kPauseMs = 2000;       // no tick comes so late while the process runs
constexpr int64_t kLinkWindowMs = 2000;  // what sockets have buffered does not pass for a fast link
constexpr size_t kMostReadings = 2048;
constexpr size_t kMostSpans = 512;
constexpr int kMostEdges = 1024;

// What a millisecond of a core is worth on a link of 100 Mbit/s, and on a disk.
constexpr double kLinkUnit = 12'500;
constexpr double kDiskUnit = 500'000;
constexpr GaugeLog::Values kUnits = {1, 1, 1, 1, kLinkUnit, kLinkUnit, kLinkUnit, kDiskUnit, kDiskUnit};
static_assert(GaugeLog::kGauges == pb::Usage::Gauge_ARRAYSIZE);

struct Span {
  int64_t begin_ms = 0;
  int64_t end_ms = 0;
  unsigned open = 0;
};

double total_of(const ByteCounts& counts) {
  return static_cast<double>(std::reduce(counts.begin(), counts.end()));
}

}  // namespace

struct UsageLog::State {
  void read_gauges(int64_t least_gap_ms);
  void drop_a_span(int64_t now_ms);

  const Meter& meter;
  const unsigned allowed_cores = core_ticks().cores;
  const int64_t started_ms = steady_ms();

  std::mutex gauges_mutex;  // is held while /proc is read, so no work waits for it
  unsigned cores = 1;
  GaugeLog log{kMostReadings, kUnits};
  GaugeLog::Values values{};
  int64_t read_ms = started_ms;
  int64_t disk_call_us = 0;
  BusyCores busy_cores;
  double link_bytes_per_s = 0;

  std::mutex spans_mutex;
  std::map<std::pair<uint64_t, WorkPhase>, Span> spans;  // by job
};

void UsageLog::State::read_gauges(int64_t least_gap_ms) {
  const int64_t now_ms = steady_ms();
  if (now_ms - read_ms < least_gap_ms) return;
  const auto passed_ms = static_cast<double>(now_ms - std::exchange(read_ms, now_ms));
  const double cpu_ms = static_cast<double>(process_cpu_ms()) - values[pb::Usage::CPU_MS];
  const int64_t earlier_us = std::exchange(disk_call_us, time_in_disk_calls_us());
  const Traffic traffic = meter.total();
  values[pb::Usage::CPU_MS] += cpu_ms;
  values[pb::Usage::BUSY_MS] += passed_ms * busy_cores.share(passed_ms, cpu_ms, cores);
  values[pb::Usage::DISK_MS] +=
      std::clamp(static_cast<double>(disk_call_us - earlier_us) / 1000, 0.0, passed_ms);
  values[pb::Usage::PAUSED_MS] += passed_ms > kPauseMs ? passed_ms : 0;
  values[pb::Usage::SENT_BYTES] = total_of(traffic.sent);
  values[pb::Usage::RECEIVED_BYTES] = total_of(traffic.received);
  values[pb::Usage::MIRROR_BYTES] = static_cast<double>(traffic.sent[index_of(Counter::kMirror)]);
  if (disk_call_us != earlier_us) {
    const DiskBytes disk = process_disk_bytes();
    values[pb::Usage::DISK_READ_BYTES] = static_cast<double>(disk.read);
    values[pb::Usage::DISK_WRITTEN_BYTES] = static_cast<double>(disk.written);
  }
  log.add(now_ms, values);
  const double lately =
      values[pb::Usage::RECEIVED_BYTES] - log.at(now_ms - kLinkWindowMs)[pb::Usage::RECEIVED_BYTES];
  link_bytes_per_s = std::max(link_bytes_per_s, lately * 1000 / kLinkWindowMs);
}

// Short jobs, such as appends, would otherwise push out last night's.
void UsageLog::State::drop_a_span(int64_t now_ms) {
  const auto worth = [&](const auto& entry) {
    const Span& span = entry.second;
    return std::pair(span.open, static_cast<double>(span.end_ms - span.begin_ms + 1) /
                                    static_cast<double>(now_ms - span.end_ms + 1));
  };
  const auto least = std::ranges::min_element(spans, {}, worth);
  if (least->second.open == 0) spans.erase(least);
}

UsageLog::UsageLog(const Meter& meter) : state_(new State{.meter = meter}) {
  state_->log.add(state_->started_ms, {});
}

UsageLog::~UsageLog() = default;

void UsageLog::tick(unsigned threads) {
  // Heartbeats go by this thread, so it waits for no client.
  const std::unique_lock lock(state_->gauges_mutex, std::try_to_lock);
  if (!lock) return;
  state_->cores = std::max(1U, std::min(threads, state_->allowed_cores));
  state_->read_gauges(kPeriodMs);
}

UsageLog::Work UsageLog::begin(uint64_t job, WorkPhase phase) {
  const std::lock_guard lock(state_->spans_mutex);
  const int64_t now_ms = steady_ms();
  Span& span = state_->spans.try_emplace({job, phase}, Span{now_ms, now_ms}).first->second;
  ++span.open;
  if (state_->spans.size() > kMostSpans) state_->drop_a_span(now_ms);
  return {&span, [state = state_.get()](Span* ended) {
            const std::lock_guard ending(state->spans_mutex);
            ended->end_ms = steady_ms();
            --ended->open;
          }};
}

std::string UsageLog::describe(std::string_view request) {
  const auto get = parse<pb::GetUsage>(request);
  if (get.edges_ms_size() > kMostEdges) fail(Fault::kUsage, "ask for at most {} steps", kMostEdges - 1);
  pb::Usage usage;
  usage.set_measured_from_ms(state_->started_ms);
  if (!get.edges_ms().empty()) {
    const std::lock_guard lock(state_->gauges_mutex);
    state_->read_gauges(kPeriodMs / 10);
    usage.set_cores(state_->cores);
    usage.set_link_bytes_per_s(static_cast<uint64_t>(state_->link_bytes_per_s));
    for (size_t gauge = 0; gauge < GaugeLog::kGauges; ++gauge) usage.add_series();
    GaugeLog::Values before = state_->log.at(get.edges_ms(0));
    for (int edge = 1; edge < get.edges_ms_size(); ++edge) {
      const GaugeLog::Values after = state_->log.at(get.edges_ms(edge));
      for (int gauge = 0; gauge < usage.series_size(); ++gauge)
        usage.mutable_series(gauge)->add_rises(static_cast<float>(after.at(gauge) - before.at(gauge)));
      before = after;
    }
  }
  const std::lock_guard lock(state_->spans_mutex);
  for (const auto& [key, span] : state_->spans) {
    if (key.first != get.job()) continue;
    pb::Usage::Span& told = *usage.add_spans();
    told.set_phase(static_cast<pb::Usage::Phase>(key.second));
    told.set_begin_ms(span.begin_ms);
    if (span.open == 0) told.set_end_ms(span.end_ms);
  }
  usage.set_steady_ms(steady_ms());
  usage.set_unix_ms(unix_ms());
  return usage.SerializeAsString();
}

}  // namespace prefixsort
