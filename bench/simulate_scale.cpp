// Drives the real JobMachine and Custodian through one job on simulated nodes, one of which is lost in
// mid-exchange, and prints what that costs the coordinator. The nodes' speeds are assumed, not measured.
//
//   simulate_scale [NODES = 10000] [GB_A_NODE = 30]

#include <malloc.h>

#include "base/usage.h"
#include "job/sizing.h"
#include "job/test_leader.h"

namespace prefixsort {
namespace {

constexpr uint64_t kMemoryBytes = uint64_t{3} << 30;
constexpr double kSortBytesPerMs = 100e3;
constexpr double kLinkBytesPerMs = 12e3;  // 100 Mbit/s, less headers
constexpr double kWireShare = 0.43;       // of the input, up to commit
constexpr double kSegmentShare = 0.31;
constexpr uint64_t kSplitsPerNode = 64;

Sizing size_for(uint32_t nodes, uint64_t node_bytes) {
  SourceSet source_set{.sources = Ids(nodes),
                       .front_coded_bytes = nodes * node_bytes / 3 * 2,
                       .prefix_credit = nodes * node_bytes / 3};
  return size_job(source_set, {nodes, 5, kMemoryBytes});
}

// A node's three ranges share its link, and so do its two copies.
SimulatedNodes::Costs costs_for(uint64_t node_bytes, double range_bytes) {
  const auto whole = [](double ms) { return static_cast<int64_t>(ms); };
  return {.split_bytes = node_bytes / kSplitsPerNode,
          .split_ms = whole(static_cast<double>(node_bytes) / kSplitsPerNode / kSortBytesPerMs),
          .range_ms = whole(3 * range_bytes * kWireShare / kLinkBytesPerMs * 8 / 9),
          .protect_ms = whole(range_bytes / kSortBytesPerMs),
          .copy_ms = whole(2 * range_bytes * kSegmentShare / kLinkBytesPerMs)};
}

class ScaleRun {
 public:
  ScaleRun(uint32_t nodes, uint64_t node_bytes)
      : sizing_(size_for(nodes, node_bytes)),
        nodes_(time_, nodes, nodes,
               costs_for(node_bytes,
                         static_cast<double>(nodes * node_bytes) / static_cast<double>(sizing_.ranges))) {
    catalog_.record.set_id(kSimulatedJob);
    catalog_.record.set_nodes(nodes);
    catalog_.record.mutable_spec()->set_input_kind(pb::INPUT_SHARED);
    catalog_.record.mutable_spec()->set_input("/data/keys/*");
    catalog_.record.mutable_spec()->set_patience_ms(600'000);
    leader_ = std::make_shared<SimulatedLeader>(
        time_, nodes_, catalog_,
        SimulatedLeader::Hooks{
            .make_plan =
                [this](const SourceSet&) { return even_plan(sizing_.ranges, sizing_.splitter_bytes); },
            .commanded =
                [this](const NodeCommand& command) {
                  ++commands_;
                  command_bytes_ += command.request.ByteSizeLong();
                }});
  }

  void run() {
    fmt::print("{} nodes, {} ranges\n{:<22}{:>12}{:>10}{:>10}{:>14}{:>10}{:>12}\n", nodes_.size(),
               sizing_.ranges, "phase", "simulated s", "busy s", "share", "worst turn ms", "commands",
               "their MB");
    leader_->start();
    phase("sort", [&] { return catalog_.plan.has_value(); });
    phase("first half", [&] { return leader_->machine()->scheduler()->share_done() >= 0.5; });
    nodes_.kill(static_cast<NodeId>(nodes_.size() / 2));
    phase("node lost, to commit", [&] { return catalog_.manifest.has_value(); });
    const uint64_t files_bytes = weigh_files();
    phase("mirror", [&] { return leader_->mirrored(); });
    fmt::print("list of files at commit {} MiB; whole process, nodes' disks included, {} MiB\n",
               files_bytes >> 20, peak_resident_bytes() >> 20);
    fmt::print("plan {} KiB, manifest {} KiB\n", catalog_.plan->ByteSizeLong() >> 10,
               catalog_.manifest->ByteSizeLong() >> 10);
  }

 private:
  void phase(std::string_view name, const std::function<bool()>& over) {
    const int64_t start_ms = time_.now_ms();
    const double start_busy = leader_->busy_seconds();
    double worst_seconds = 0;
    while (!over()) {
      const double before = leader_->busy_seconds();
      time_.step();
      worst_seconds = std::max(worst_seconds, leader_->busy_seconds() - before);
      if (!catalog_.failure.empty()) fail(Fault::kFailed, "the job failed: {}", catalog_.failure);
    }
    const double seconds = static_cast<double>(time_.now_ms() - start_ms) / 1000;
    const double busy = leader_->busy_seconds() - start_busy;
    fmt::print("{:<22}{:>12.0f}{:>10.1f}{:>9.2f}%{:>14.0f}{:>10}{:>12.1f}\n", name, seconds, busy,
               100 * busy / seconds, 1000 * worst_seconds, std::exchange(commands_, 0),
               static_cast<double>(std::exchange(command_bytes_, 0)) / 1e6);
    static_cast<void>(std::fflush(stdout));
  }

  uint64_t weigh_files() const {
    const uint64_t before = ::mallinfo2().uordblks;
    const auto copy = std::make_unique<JobFiles>(leader_->files());
    return ::mallinfo2().uordblks - before;
  }

  Timeline time_{1};
  Sizing sizing_;
  SimulatedNodes nodes_;
  SimulatedCatalog catalog_;
  std::shared_ptr<SimulatedLeader> leader_;
  uint64_t commands_ = 0;
  uint64_t command_bytes_ = 0;
};

}  // namespace
}  // namespace prefixsort

int main(int count, char** words) {
  try {
    const auto nodes = static_cast<uint32_t>(count > 1 ? std::stoul(words[1]) : 10'000);
    prefixsort::ScaleRun(nodes, (count > 2 ? std::stoull(words[2]) : 30) * 1'000'000'000).run();
  } catch (const std::exception& error) {
    fmt::print(stderr, "simulate_scale: {}\n", error.what());
    return 1;
  }
}
