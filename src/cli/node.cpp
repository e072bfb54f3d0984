#include "node/node.h"
#include "format/block_index.h"

#include <malloc.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <future>

#include "base/block_cache.h"
#include "base/borrowed.h"
#include "base/disk_call.h"
#include "base/log.h"
#include "base/usage.h"
#include "catalog/config/topology.h"
#include "cli/cluster_option.h"
#include "cli/command.h"
#include "client/cluster_client.h"
#include "cluster/call_nodes.h"
#include "cluster/etcd/etcd_member.h"
#include "cluster/etcd/etcd_program.h"
#include "cluster/granting.h"
#include "cluster/node_start.h"
#include "cluster/replace.h"
#include "http/http_server.h"
#include "node/store/data_folder.h"

namespace prefixsort {
namespace {

void prepare_process(const ClusterFile& cluster) {
  // A node has two connections for each peer.
  raise_open_file_limit();
  static_cast<void>(std::signal(SIGXFSZ, SIG_IGN));

  // The memory budget counts what is in use. An arena for each thread would keep the peak of each, and
  // handing pages back after every range would cost more in page faults than the merge itself.
  // NOLINTBEGIN(concurrency-mt-unsafe): there is only one thread so far
  ::mallopt(M_ARENA_MAX, heap_arenas(cluster));
  ::mallopt(M_MMAP_THRESHOLD, static_cast<int>(std::min<uint64_t>(cluster.memory_bytes / 128, 16 << 20)));
  const Limits limits(cluster);
  const uint64_t kept_bytes = limits.spill_bytes / heap_arenas(cluster);
  ::mallopt(M_TRIM_THRESHOLD, static_cast<int>(std::min<uint64_t>(kept_bytes, 1 << 30)));
  // NOLINTEND(concurrency-mt-unsafe)
  block_cache.keep_up_to(std::min<uint64_t>(limits.cache_bytes, 48 << 20));
  block_cache.trim_near(cluster.memory_bytes);
  most_workspaces = codec_workspaces(cluster);
  most_idle_model_bytes = limits.cache_bytes;
  most_index_cache_bytes = limits.cache_bytes;
}

// Or a power cut soon after the folder was copied here would leave empty files, and a node that cannot start.
void secure_config(const ClusterFile& cluster) try {
  if (!cluster.local) sync_config(cluster);
} catch (const Error& error) {
  log("cluster_file_not_synced", "{}", error.what());
}

// `cluster add` could give this host no etcd member, since it did not run yet. The keepers are spread over
// the racks already, and are few enough to all try. Each moves a member only to itself, since nobody would be
// told that another host cannot run it.
void take_member_from_fatal_rack(const ClusterFile& cluster, NodeId self) try {
  if (cluster.local || std::ranges::count(cluster.keepers, self) == 0 ||
      cluster.find_member(cluster.nodes[self].machine) || !find_member_to_spread(cluster))
    return;
  etcd_minor_version();
  {
    ConfigFolder folder(cluster.path);
    if (folder.is_edited()) return;                     // only a command sends an edit
    folder.install(pb::ConfigBundle(folder.bundle()));  // the member starts only if the move can be stored
  }
  spread_members(cluster.path, self);
} catch (const std::exception& error) {
  log("etcd_not_spread", "{}", error.what());
}

sigset_t stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  return signals;
}

// A node may be killed at any moment. Handing over first only spares the others their timeouts.
void stop_when_told(Node& server, const std::optional<EtcdMember>& etcd) {
  constexpr std::chrono::seconds kHandOverLimit{2};
  const sigset_t signals = stop_signals();
  int signal = 0;
  ::sigwait(&signals, &signal);
  const auto handed_over = std::async(std::launch::async, [&] {
    if (etcd) etcd->hand_over();
    server.hand_over();
  });
  handed_over.wait_for(kHandOverLimit);
  ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  static_cast<void>(std::raise(signal));
}

// Whether calls to the node's address in this file reach this process, as when only its spelling is new.
bool is_reached_by(const ClusterFile& cluster, Peer self) {
  constexpr int64_t kAnswerMs = 5000;
  ClusterClient client(cluster);
  const Reply reply = call_nodes(client, std::vector{self.node}, find_leader_request(), kAnswerMs)[self.node];
  return !reply.error && reply.from.incarnation == self.incarnation;
}

// Nobody calls a node at its old address, and its heartbeats would depose the process at the new one.
void stop_when_moved(const Node& server, ClusterFile known) {
  const Peer self = server.self();
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(250))) {
    const auto now = server.cluster();
    if (now->revision == known.revision) continue;
    const std::string& address = now->nodes[self.node].address;
    if (address != known.nodes[self.node].address && !is_reached_by(*now, self)) {
      log("address_changed", "{} is now at {}, so this process stops", now->nodes[self.node].name, address);
      ::kill(::getpid(), SIGTERM);
      return;
    }
    known = *now;
  }
}

// The etcd member ends with the thread that started it.
[[noreturn]] void restart_when_needed(const AgreedConfig& agreed, const Path& file, const std::string& name) {
  while (!agreed.needs_restart()) std::this_thread::sleep_for(std::chrono::milliseconds(250));
  log("restarting", "{} starts again, since it began on a cluster file that is not the agreed one", name);
  ::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  const sigset_t signals = stop_signals();
  ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  // This very program, even if an upgrade has replaced its file.
  ::execl("/proc/self/exe", program_invocation_name, "node", "--cluster", file.c_str(), "--name",
          name.c_str(), nullptr);
  std::_Exit(1);
}

// On a thread of its own, since any other may be the one that hangs.
[[noreturn]] void watch_for_hangs() {
  constexpr std::chrono::milliseconds kTick{1000};
  for (;; std::this_thread::sleep_for(kTick)) hang_watch().age(kTick.count());
}

const Command command([](CLI::App& program) {
  CLI::App& node = *program.add_subcommand("node", "Run one node of a cluster, in the foreground");
  const auto load_cluster = add_cluster_option(node);
  const auto name = std::make_shared<std::string>();
  node.add_option("--name", *name, "The node's name in the cluster file")->required()->type_name("NAME");
  node.callback([=] {
    ClusterClient::report_obstacle = nullptr;             // the log has it already, and not once a request
    ::prctl(PR_SET_NAME, program_invocation_short_name);  // a restart has made it "exe"
    const ClusterFile file = load_cluster();
    const NodeId id = file.find_node(*name);
    prepare_process(file);
    refuse_later_folder(file.nodes[id].dir);
    secure_config(file);
    AgreedConfig agreed(file, id);
    settle_config(agreed, id);
    const ClusterFile cluster = *agreed.cluster();
    if (cluster.find_node(*name) != id) file.check_follows(cluster);
    prepare_process(cluster);
    const sigset_t signals = stop_signals();
    ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    DiskCall::set_own_folder(cluster.nodes[id].dir);
    std::thread(watch_for_hangs).detach();
    Node server(agreed, cluster, id);
    const HttpServer http(cluster, server.host(), token_routes());
    std::optional<EtcdMember> etcd;
    if (!cluster.local) etcd.emplace(cluster, cluster.nodes[id].machine, id);
    std::thread([&] { stop_when_told(server, etcd); }).detach();
    std::thread([&] { stop_when_moved(server, cluster); }).detach();
    std::thread([&] { restart_when_needed(agreed, file.path, *name); }).detach();
    take_member_from_fatal_rack(cluster, id);
    server.run();
  });
});

}  // namespace
}  // namespace prefixsort
