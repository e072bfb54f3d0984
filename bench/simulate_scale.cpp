// Runs the real leader on simulated nodes through a first, a rewritten and an appended night, and prints what
// leading costs. The nodes' speeds are assumed, not measured. See simulation/strain.h for STRAIN. With
// `faults`, a node is lost for good in the first night, and the leader changes three times. With `archive`,
// nodes have 8 cores and 10 Gbit/s, and the later nights are 30 merges of 0.3% and three of a few keys, with
// 30 versions kept.
//
//   simulate_scale [NODES = 10000] [GB_A_NODE = 30] [MEMORY_MIB = 3072] [STRAIN = busy | bad | none]
//                  [faults | archive]

#include <cmath>
#include <ctime>
#include <new>

#include "simulation/cluster.h"

namespace {

// The heap that the leader's code has allocated and nobody has freed, as glibc would round it.
bool in_leader = false;
int64_t leader_bytes = 0;
int64_t peak_leader_bytes = 0;
constexpr size_t kTagBytes = 16;

}  // namespace

void* operator new(size_t bytes) {
  auto* block = static_cast<char*>(std::malloc(bytes + kTagBytes));  // NOLINT(*-no-malloc)
  if (block == nullptr) throw std::bad_alloc();
  const auto counted = static_cast<int64_t>(in_leader ? std::max<size_t>(32, (bytes + 23) / 16 * 16) : 0);
  std::memcpy(block, &counted, sizeof counted);
  peak_leader_bytes = std::max(peak_leader_bytes, leader_bytes += counted);
  return block + kTagBytes;
}

void operator delete(void* data) noexcept {
  if (data == nullptr) return;
  char* block = static_cast<char*>(data) - kTagBytes;
  int64_t counted = 0;
  std::memcpy(&counted, block, sizeof counted);
  leader_bytes -= counted;
  std::free(block);  // NOLINT(*-no-malloc)
}

void operator delete(void* data, size_t /*bytes*/) noexcept { operator delete(data); }

namespace prefixsort {
namespace {

constexpr double kSortBytesPerMs = 220e3;
constexpr double kLinkBytesPerMs = 12e3;  // 100 Mbit/s, less headers
constexpr double kWireShare = 0.2;        // of the input, up to commit
constexpr double kSegmentShare = 0.16;
constexpr double kUpdateSpeedup = 3;  // of a range, over sorting it anew
constexpr double kAppendedShare = 0.02;
constexpr double kSlowCore = 2;  // how much longer the leader's code takes there than here
constexpr uint64_t kSplitsPerNode = 64;
constexpr uint64_t kKeyBytes = 100;

double cpu_ms() {
  timespec now{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return (1e3 * static_cast<double>(now.tv_sec)) + (static_cast<double>(now.tv_nsec) / 1e6);
}

std::string tenths(double number) { return fmt::format("{:.1f}", number); }

class ScaleRun {
 public:
  ScaleRun(uint32_t nodes, uint64_t node_bytes, uint64_t memory_bytes)
      : node_bytes_(node_bytes),
        sizing_(size_job({.sources = Ids(nodes),
                          .front_coded_bytes = nodes * node_bytes / 3 * 2,
                          .prefix_credit = nodes * node_bytes / 3},
                         {nodes, 3, memory_bytes})),
        slots_(range_slots(memory_bytes, 1, nodes)),
        nodes_(time_, nodes, nodes),
        cluster_(time_, nodes_, memory_bytes,
                 {.ended = [this](const pb::JobRecord& record,
                                  const JobMachine& machine) { note_verdict(record, machine); },
                  .running = [this](bool leaders, const auto& work) { return measure(leaders, work); }}) {}

  void run_archive(const Strain& strain) {
    constexpr uint32_t kVersions = 30;
    constexpr double kNightShare = 0.003;
    link_bytes_per_ms_ *= 100;
    cores_ = 8;
    spec_.set_keep(kVersions);
    assemble(strain);
    submit(1, 1);
    phase("first night", [&] { return committed_; });
    phase("mirror", [&] { return is_mirrored(); });
    spec_.set_merge(true);
    for (uint64_t job = 2; job <= kVersions + 4; ++job) {
      rest("clearing away");
      const bool is_tiny = job > kVersions + 1;
      submit(job, 4 * kUpdateSpeedup, kNightShare, is_tiny);
      phase(is_tiny ? "a few keys" : fmt::format("night {}", job), [&] { return committed_; });
      fmt::print(
          "  its plan and manifest take {} bytes\n",
          cluster_.records().stored_bytes("plan", job) + cluster_.records().stored_bytes("manifest", job));
    }
    fmt::print("{} ranges\n", cluster_.leader()->tables().version(job_).items());
  }

  void assemble(const Strain& strain) {
    fmt::print(kColumns, "phase", "simulated s", "own CPU s", "calls", "calls/s", "connections",
               "% of slow core", "losses");
    fmt::print(kPeakColumns, "longest step ms", "peak MiB", "counted MiB");
    cluster_.set_strain(strain);
    cluster_.elect(0);
    scrape();
    phase("assemble", [&] { return cluster_.leader()->context().registry.assembled(); });
  }

  void run(const Strain& strain, bool faults) {
    assemble(strain);
    submit(1, 1);
    phase("first night: sort and plan", [&] { return share_done() >= 0; });
    if (faults) {
      phase("exchange to 30%", [&] { return share_done() >= 0.3; });
      cluster_.elect(1);
      phase("new leader, to 50%", [&] { return share_done() >= 0.5; });
      nodes_.alter(static_cast<NodeId>(nodes_.size() / 2)).paused = true;
    }
    phase(faults ? "node lost, to commit" : "exchange, to commit", [&] { return committed_; });
    if (faults) {
      const int64_t half_ms = time_.now_ms() + static_cast<int64_t>(static_cast<double>(node_bytes_) *
                                                                    kSegmentShare / kLinkBytesPerMs / 3);
      phase("mirror begun", [&] { return time_.now_ms() >= half_ms; });
      cluster_.elect(2);
    }
    phase(faults ? "new leader, to mirrored" : "mirror", [&] { return is_mirrored(); });
    rest("clearing away");
    submit(2, kUpdateSpeedup);
    phase("rewritten: sort and plan", [&] { return share_done() >= 0; });
    if (faults) {
      phase("update to 50%", [&] { return share_done() >= 0.5; });
      cluster_.elect(3);
    }
    phase(faults ? "new leader, to commit" : "update, to commit", [&] { return committed_; });
    rest("clearing away");
    submit(3, 4 * kUpdateSpeedup, kAppendedShare);
    phase("appended, to commit", [&] { return committed_; });
    rest("clearing away");
    rest("idle");
    const Records& records = cluster_.records();
    const auto plan = records.get<pb::Plan>("plan", 3).value_or(pb::Plan());
    fmt::print("{} nodes, {} ranges, {} leaders; the second night {} the first\n", nodes_.size(),
               plan.weights_size(), cluster_.epoch(),
               records.job(2).base_job() == 1 ? "updated" : "did not use");
  }

 private:
  static constexpr std::string_view kColumns = "{:<28}{:>12}{:>10}{:>9}{:>8}{:>12}{:>15}{:>7}";
  static constexpr std::string_view kPeakColumns = "{:>16}{:>9}{:>12}\n";

  // The leader's CPU time also passes on the simulated clock, so a leader that cannot keep up delays the job.
  double measure(bool leaders, const std::function<void()>& work) {
    const bool outer = std::exchange(in_leader, leaders);
    const double start_ms = cpu_ms();
    const double before_ms = busy_ms_;
    work();
    busy_ms_ += (static_cast<int>(leaders) - static_cast<int>(outer)) * (cpu_ms() - start_ms);
    in_leader = outer;
    longest_step_ms_ = std::max(longest_step_ms_, busy_ms_ - before_ms);
    return kSlowCore * (busy_ms_ - before_ms);
  }

  // A node's ranges share its link, and so do its copies.
  void submit(uint64_t job, double speedup, double added_share = 0, bool is_tiny = false) {
    const uint64_t bytes = nodes_.size() * node_bytes_;
    const double range_bytes = static_cast<double>(bytes) / static_cast<double>(sizing_.ranges);
    const double share = added_share > 0 ? added_share : 1;
    const auto whole = [](double ms) { return static_cast<int64_t>(ms); };
    nodes_.set_costs(
        {.split_ms =
             whole(share * static_cast<double>(node_bytes_) / kSplitsPerNode / kSortBytesPerMs / cores_),
         .range_ms = whole(slots_ * range_bytes * kWireShare / link_bytes_per_ms_ * 8 / 9 / speedup),
         .protect_ms = whole(range_bytes / kSortBytesPerMs),
         .copy_ms = whole(3 * range_bytes * kSegmentShare / link_bytes_per_ms_)});
    Buckets keys;
    const uint64_t buckets = sizing_.sampling.max_keys();
    const auto bucket_bytes =
        static_cast<uint64_t>(share * static_cast<double>(bytes) / static_cast<double>(buckets));
    for (uint64_t bucket = 0; bucket < buckets; bucket += is_tiny ? job + (buckets / 100) : 1)
      keys[bucket] =
          is_tiny ? Totals{1, kKeyBytes, job} : Totals{bucket_bytes / kKeyBytes, bucket_bytes, job};
    if (is_tiny) nodes_.set_costs({.range_ms = 10});
    if (added_share == 0 || spec_.merge()) files_.clear();
    files_.push_back(std::move(keys));
    nodes_.set_input(job, {files_, kSplitsPerNode * nodes_.size(), 1.0 / 3});
    job_ = job;
    committed_ = false;
    submitted_ = read();
    cluster_.submit(job, spec_, [=, this](const Reply& reply) {
      if (reply.error) throw Error(*reply.error);
      watch(job);
    });
  }

  // As `submit` does, until the table is mirrored.
  void watch(uint64_t job) {
    pb::Request request;
    request.mutable_watch_job()->set_job(job);
    request.mutable_watch_job()->set_wait_ms(1000);
    request.mutable_watch_job()->set_mirrored(true);
    cluster_.ask(request, [=, this](const Reply& reply) {
      if (parse<pb::JobView>(reply.body).mirror_state() != pb::MIRROR_STATE_DONE) watch(job);
    });
  }

  // As a collector of metrics does.
  void scrape() {
    constexpr int64_t kGapMs = 15'000;
    std::array<pb::Request, 3> requests;
    requests[0].mutable_get_status();
    requests[1].mutable_list_tables();
    requests[2].mutable_list_jobs();
    for (const pb::Request& request : requests) cluster_.ask(request, [](const Reply&) {});
    time_.after(kGapMs, [this] { scrape(); });
  }

  void note_verdict(const pb::JobRecord& record, const JobMachine& machine) {
    if (const auto& scheduler = machine.scheduler()) races_ = scheduler->races();
    failure_ = record.error();
    committed_ = record.state() == pb::JOB_COMMITTED;
  }

  double share_done() const {
    const JobMachine* machine = cluster_.machine(job_);
    if (committed_) return 1;
    return machine != nullptr && machine->scheduler() ? machine->scheduler()->share_done() : -1;
  }

  bool is_mirrored() {
    LeaderMachine& leader = *cluster_.leader();
    return leader.tables().has(job_) &&
           leader.tables().mirror_state(leader.context().records.job(job_)) == pb::MIRROR_STATE_DONE;
  }

  void rest(std::string_view name) {
    phase(name, [&, end_ms = time_.now_ms() + 60'000] { return time_.now_ms() >= end_ms; });
  }

  struct Reading {
    int64_t at_ms = 0;
    double busy_ms = 0;
    StrainedMachines::Counts counts;
    unsigned losses = 0;
  };
  Reading read() const { return {time_.now_ms(), busy_ms_, cluster_.counts(), cluster_.losses()}; }

  void phase(std::string_view name, const std::function<bool()>& over) {
    const Reading start = read();
    while (!over()) {
      time_.step();
      if (!failure_.empty()) fail(Fault::kFailed, "the job failed: {}", failure_);
      if (cluster_.leader() == nullptr)
        fail(Fault::kFailed, "the leader gave up:\n{}", cluster_.last_log_lines());
    }
    print_since(start, name);
    fmt::print(kPeakColumns, std::lround(std::exchange(longest_step_ms_, 0)),
               tenths(static_cast<double>(std::exchange(peak_leader_bytes, leader_bytes)) / (1 << 20)),
               tenths(static_cast<double>(cluster_.take_most_memory_bytes()) / (1 << 20)));
    if (committed_ && submitted_) {
      print_since(*submitted_, "  that night in all");
      submitted_.reset();
      fmt::print("  {} races\n", races_);
    }
    static_cast<void>(std::fflush(stdout));
  }

  void print_since(const Reading& start, std::string_view name) const {
    const Reading now = read();
    const auto elapsed_ms = static_cast<double>(now.at_ms - start.at_ms);
    const double busy_ms = now.busy_ms - start.busy_ms;
    const uint64_t calls = now.counts.calls - start.counts.calls;
    fmt::print(kColumns, name, tenths(elapsed_ms / 1000), fmt::format("{:.2f}", busy_ms / 1000), calls,
               std::lround(1000 * static_cast<double>(calls) / elapsed_ms),
               now.counts.connections - start.counts.connections,
               tenths(100 * ((kSlowCore * busy_ms) + now.counts.cpu_ms - start.counts.cpu_ms) / elapsed_ms),
               now.losses - start.losses);
  }

  uint64_t node_bytes_;
  double cores_ = 1;
  double link_bytes_per_ms_ = kLinkBytesPerMs;
  pb::JobSpec spec_ = spec_of(pb::INPUT_SHARED);
  Sizing sizing_;
  unsigned slots_;
  Timeline time_{1};
  SimulatedNodes nodes_;
  SimulatedCluster cluster_;
  uint64_t job_ = 0;
  bool committed_ = false;
  uint32_t races_ = 0;
  std::optional<Reading> submitted_;  // until the commit
  std::string failure_;
  std::vector<Buckets> files_;
  double busy_ms_ = 0;
  double longest_step_ms_ = 0;
};

}  // namespace
}  // namespace prefixsort

int main(int count, char** words) {
  try {
    const auto number = [&](int at, uint64_t usual) { return count > at ? std::stoull(words[at]) : usual; };
    const std::map<std::string, prefixsort::Strain> strains = {
        {"none", {}}, {"busy", prefixsort::kBusyNight}, {"bad", prefixsort::kBadNight}};
    prefixsort::ScaleRun run(static_cast<uint32_t>(number(1, 10'000)), number(2, 30) * 1'000'000'000,
                             number(3, 3072) << 20);
    const prefixsort::Strain& strain = strains.at(count > 4 ? words[4] : "busy");
    count > 5 && std::string_view(words[5]) == "archive" ? run.run_archive(strain)
                                                         : run.run(strain, count > 5);
  } catch (const std::exception& error) {
    fmt::print(stderr, "simulate_scale: {}\n", error.what());
    return 1;
  }
}
