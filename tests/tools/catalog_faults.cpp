// catalog_faults SEED SECONDS NODES
//
// The nodes from the fourth on fight to lead and count upwards in the catalogue, as fast as they can,
// while machines are stopped, paused, emptied and restored. Aborts if a leader finds less than was
// confirmed or served before, finds half a write, or if counting does not resume after a fault.
#include <atomic>
#include <random>

#include "cluster/test_cluster.h"

namespace prefixsort {
namespace {

constexpr NodeId kMachinesAtFault = 3;

struct History {
  std::atomic<uint64_t> known = 0;  // the highest count that was confirmed, or served by a new leader
  std::atomic<uint64_t> terms = 0;
  std::atomic<bool> over = false;

  void raise(uint64_t count) {
    for (uint64_t seen = known; seen < count && !known.compare_exchange_weak(seen, count);) {
    }
  }
};

// Every 50th is large enough to take several transactions.
std::string payload_of(uint64_t count) {
  return std::to_string(count) + std::string(count % 50 == 0 ? 700'000 : 9, 'x');
}

void lead_once(Catalog& catalog, History& history, uint64_t writes) {
  const uint64_t known_before = history.known;
  const auto term = catalog.campaign();
  if (!term) return;
  ++history.terms;
  Catalog::Records records = term->take_records();
  uint64_t count = records.empty() ? 0 : std::stoull(records["count"]);
  invariant(count >= known_before, "no confirmed or served write is lost");
  invariant(count == 0 || records["payload"] == payload_of(count), "a write is all or nothing");
  history.raise(count);
  for (; writes > 0 && !history.over; --writes) {
    ++count;
    const Catalog::Records changes = {{"count", std::to_string(count)}, {"payload", payload_of(count)}};
    if (writes / 20 % 2 == 0) {
      term->write_ahead_of_etcd(changes);
    } else {
      term->write(changes, {});
    }
    history.raise(count);
  }
}

void contend(Catalog& catalog, History& history, unsigned seed) {
  for (std::mt19937 random(seed); !history.over; std::this_thread::sleep_for(std::chrono::milliseconds(20))) {
    try {
      lead_once(catalog, history, random() % 300);
    } catch (const Error& error) {
      invariant(error.fault() == Fault::kStale, "a write fails only by ending the term");
    }
  }
}

void strike(TestCluster& cluster, std::mt19937& random) {
  const auto linger = [&] { std::this_thread::sleep_for(std::chrono::milliseconds(random() % 1500)); };
  const size_t machine = random() % kMachinesAtFault;
  const std::vector<Path> disks = {cluster.file.etcd[machine].dir, cluster.file.nodes[machine].dir};
  const auto restart = [&](const std::function<void(const Path&)>& meanwhile) {
    cluster.stop_etcd(machine);
    cluster.stop_node(machine);
    for (const Path& disk : disks) meanwhile(disk);
    linger();
    cluster.start_etcd(machine);
    cluster.start_node(machine);
  };
  const unsigned kind = random() % 6;
  if (kind == 0) {
    cluster.signal_etcd(machine, SIGSTOP);
    linger();
    cluster.signal_etcd(machine, SIGCONT);
  } else if (kind == 1) {
    restart([](const Path&) {});
  } else if (kind == 2) {
    restart([](const Path& disk) { remove_all(disk); });
  } else if (kind == 3) {
    for (size_t member = 0; member < 3; ++member) cluster.stop_etcd(member);
    for (const EtcdConfig& member : cluster.file.etcd) remove_all(member.dir);
    for (size_t member = 0; member < 3; ++member) cluster.start_etcd(member);
  } else {
    restart([&](const Path& disk) { cluster.save(disk); });
    linger();
    restart([&](const Path& disk) { kind == 4 ? cluster.restore_copy(disk) : cluster.roll_back(disk); });
  }
}

void run(unsigned seed, int64_t seconds, size_t nodes) {
  TestCluster cluster(nodes);
  History history;
  std::vector<std::thread> contenders;
  for (NodeId node = kMachinesAtFault; node < nodes; ++node)
    contenders.emplace_back([&, node] { contend(cluster.node(node), history, seed + node); });
  std::mt19937 random(seed);
  uint64_t faults = 0;
  for (const int64_t end_ms = steady_ms() + seconds * 1000;; ++faults) {
    cluster.await_etcd();
    await("counting to resume", [&, before = history.known.load()] { return history.known > before + 20; });
    if (steady_ms() > end_ms) break;
    strike(cluster, random);
  }
  history.over = true;
  for (std::thread& contender : contenders) contender.join();
  fmt::print("seed {}: {} faults, {} terms, {} writes, none lost\n", seed, faults, history.terms.load(),
             history.known.load());
}

}  // namespace
}  // namespace prefixsort

int main(int argc, char** argv) {
  prefixsort::invariant(argc == 4, "usage: catalog_faults SEED SECONDS NODES");
  prefixsort::run(std::stoul(argv[1]), std::stol(argv[2]), std::stoul(argv[3]));
}
