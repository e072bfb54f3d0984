#include "cluster/local_cluster.h"

#include <thread>

#include "base/clock.h"
#include "catalog/etcd/etcd_client.h"
#include "client/status.h"
#include "cluster/etcd/etcd_program.h"
#include "cluster/etcd/etcd_setup.h"
#include "cluster/keeper_calls.h"
#include "cluster/local_files.h"
#include "cluster/process.h"

namespace prefixsort {
namespace {

constexpr int64_t kReadyMs = 60'000;
constexpr int64_t kReadyMsPerNode = 100;
constexpr int64_t kProbeMs = 1000;
constexpr std::chrono::milliseconds kPollGap{25};
constexpr uint64_t kLogTailBytes = 1000;

struct Started {
  std::string label;
  Path log;
  Process process;
  bool was_running = false;
};

std::vector<Process> load_all(const std::vector<Path>& pid_files) {
  std::vector<Process> processes;
  for (const Path& file : pid_files)
    if (const std::optional<Process> process = Process::load(file)) processes.push_back(*process);
  return processes;
}

std::string last_line(const Path& log) {
  const File file = File::open(log);
  const uint64_t size = std::min(file.size(), kLogTailBytes);
  std::string tail = file.read_at(file.size() - size, size);
  tail.erase(tail.find_last_not_of('\n') + 1);
  return tail.substr(tail.rfind('\n') + 1);
}

// Runs `prefixsort COMMAND --cluster FILE OPTION=NAME`, unless it runs already.
Started ensure_running(const ClusterFile& cluster, const std::string& command, const std::string& option,
                       const std::string& name, const Path& pid_file) {
  const std::string label = command + " " + name;
  const Path log = log_folder(cluster) / fmt::format("{}-{}.log", command, name);
  if (const std::optional<Process> known = Process::load(pid_file)) {
    if (known->is_running()) return {label, log, *known, true};
    end_processes({*known});
  }
  const Process process = Process::start_detached(
      {std::filesystem::read_symlink("/proc/self/exe"), command, "--cluster", cluster.path, option, name},
      log);
  try {
    save_pid(cluster, process, pid_file);
  } catch (const std::exception&) {
    end_processes({process});  // or `cluster down` could not find it
    throw;
  }
  return {label, log, process};
}

// Whether the member that was started from this folder runs. Ends what is left of one that does not.
bool settle_member(const ClusterFile& cluster, size_t member) {
  const Path etcd_file = etcd_pid_file(cluster, member);
  const Path supervisor_file = supervisor_pid_file(cluster, member);
  // When either of the two is killed, the other follows only a moment later.
  const std::vector<Process> pair = load_all({supervisor_file, etcd_file});
  if (!pair.empty() && std::ranges::all_of(pair, &Process::is_running)) return true;
  end_processes(pair);
  Process::forget(etcd_file);
  return false;
}

Started ensure_member(const ClusterFile& cluster, size_t member) {
  settle_member(cluster, member);
  return ensure_running(cluster, "etcd", "--machine", cluster.etcd[member].machine,
                        supervisor_pid_file(cluster, member));
}

class Startup {
 public:
  explicit Startup(const ClusterFile& cluster) : cluster_(cluster) {}

  void start_members() {
    const File lock = lock_folder(pid_folder(cluster_));
    // Before any starts, or one whose twin is down would join the other cluster.
    for (size_t member = 0; member < cluster_.etcd.size(); ++member)
      if (!settle_member(cluster_, member)) EtcdSetup(cluster_, member).refuse_twin();
    for (size_t member = 0; member < cluster_.etcd.size(); ++member)
      members_.push_back(ensure_member(cluster_, member));
  }

  void await_members() {
    EtcdAccess access(cluster_, nullptr);
    EtcdClient etcd(access);
    for (size_t member = 0; member < members_.size(); ++member)
      while (!member_is_ready(etcd, member)) keep_waiting_for(members_[member]);
  }

  // Returns those that were not running.
  std::vector<NodeId> start_nodes() {
    const File lock = lock_folder(pid_folder(cluster_));
    std::vector<NodeId> started;
    for (NodeId node = 0; node < cluster_.nodes.size(); ++node) {
      nodes_.push_back(ensure_running(cluster_, "node", "--name", cluster_.nodes[node].name,
                                      node_pid_file(cluster_, node)));
      if (!nodes_.back().was_running) started.push_back(node);
    }
    return started;
  }

  void await_nodes() {
    ClusterClient client(cluster_);
    while (const Started* late = find_late_node(client)) keep_waiting_for(*late);
    // Until a restarted keeper has caught up, the cluster may not survive the next loss.
    for (const NodeId keeper : cluster_.keepers)
      while (!has_caught_up(keeper, ask_keepers(client, {keeper})[keeper])) keep_waiting_for(nodes_[keeper]);
  }

 private:
  bool member_is_ready(EtcdClient& etcd, size_t member) const {
    return etcd.member_serves(member) && inspect_etcd_disk(cluster_.etcd[member].dir) == EtcdDisk::kOwn;
  }

  const Started* find_late_node(ClusterClient& client) const {
    const pb::StatusReply status = try_status(client, kProbeMs).value_or(pb::StatusReply());
    // The pid tells a restarted node from its earlier life, which the leader may still take for up.
    for (int node = 0; node < static_cast<int>(nodes_.size()); ++node)
      if (!is_up(status, node) || static_cast<pid_t>(status.nodes(node).pid()) != nodes_[node].process.pid())
        return &nodes_[node];
    return nullptr;
  }

  void keep_waiting_for(const Started& late) {
    if (steady_ms() >= next_check_ms_) {
      next_check_ms_ = steady_ms() + kProbeMs;
      for (const auto* group : {&members_, &nodes_})
        for (const Started& one : *group)
          if (!one.process.is_running())
            fail(Fault::kFailed, "{} has stopped; {} ends with: {}", one.label, one.log.string(),
                 last_line(one.log));
    }
    if (steady_ms() > deadline_ms_)
      fail(Fault::kFailed, "{} (pid {}) is not ready: see whether it is paused, and read {}", late.label,
           late.process.pid(), late.log.string());
    std::this_thread::sleep_for(kPollGap);
  }

  const ClusterFile& cluster_;
  std::vector<Started> members_;
  std::vector<Started> nodes_;
  int64_t deadline_ms_ =
      steady_ms() + kReadyMs + kReadyMsPerNode * static_cast<int64_t>(cluster_.nodes.size());
  int64_t next_check_ms_ = 0;
};

}  // namespace

std::vector<NodeId> start_local_cluster(const ClusterFile& cluster) {
  etcd_minor_version();
  make_folder(pid_folder(cluster));
  make_folder(log_folder(cluster));
  Startup startup(cluster);
  startup.start_members();
  // Nodes that find no quorum keep asking, and many of them would hold up etcd's own election.
  startup.await_members();
  std::vector<NodeId> started = startup.start_nodes();
  startup.await_nodes();
  return started;
}

void restart_local_nodes(const ClusterFile& cluster, const std::vector<NodeId>& nodes) {
  std::vector<Path> files(nodes.size());
  std::ranges::transform(nodes, files.begin(), [&](NodeId node) { return node_pid_file(cluster, node); });
  end_processes(load_all(files));
  start_local_cluster(cluster);
}

void start_local_member(const ClusterFile& cluster, size_t member) {
  const File lock = lock_folder(pid_folder(cluster));
  ensure_member(cluster, member);
}

void refuse_running_copy(const ClusterFile& cluster) {
  std::vector<Path> pid_files;
  for (size_t member = 0; member < cluster.etcd.size(); ++member)
    pid_files.insert(pid_files.end(), {supervisor_pid_file(cluster, member), etcd_pid_file(cluster, member)});
  for (size_t node = 0; node < cluster.nodes.size(); ++node)
    pid_files.push_back(node_pid_file(cluster, node));
  for (const Path& file : pid_files)
    if (const std::optional<Path> original = Process::find_original(file))
      fail(Fault::kFailed,
           "this cluster runs from another copy of the folder, {}: use that one, or stop it first",
           original->parent_path().parent_path().string());
  if (std::ranges::any_of(load_all(pid_files), &Process::is_running)) return;
  for (size_t member = 0; member < cluster.etcd.size(); ++member) EtcdSetup(cluster, member).refuse_twin();
}

void stop_local_cluster(const ClusterFile& cluster) {
  if (!cluster.local)
    fail(Fault::kUsage, "{} is for real hosts: stop `prefixsort node` on each of them",
         cluster.path.string());
  refuse_running_copy(cluster);
  if (!exists(pid_folder(cluster))) return;
  const File lock = lock_folder(pid_folder(cluster));
  std::vector<Path> node_files;
  std::vector<Path> etcd_files;
  node_files.reserve(cluster.nodes.size());
  for (size_t node = 0; node < cluster.nodes.size(); ++node)
    node_files.push_back(node_pid_file(cluster, node));
  // A member that has been replaced may run yet.
  for (const auto& entry : std::filesystem::directory_iterator(pid_folder(cluster)))
    if (entry.path().extension() == ".pid" && !entry.path().filename().string().starts_with("node-"))
      etcd_files.push_back(entry);
  // Nodes go first, so that the leader can resign and the next start need not wait out its lease.
  for (const std::vector<Path>& files : {node_files, etcd_files}) {
    end_processes(load_all(files));
    for (const Path& file : files) Process::forget(file);
  }
}

}  // namespace prefixsort
