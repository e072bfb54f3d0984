#include "cluster/etcd_member.h"

#include <sys/wait.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <sstream>
#include <thread>

#include "base/clock.h"
#include "base/log.h"
#include "cluster/etcd_setup.h"
#include "cluster/local_files.h"
#include "cluster/process.h"

namespace prefixsort {
namespace {

constexpr int64_t kPollMs = 25;
constexpr int64_t kSlowPollMs = 250;
constexpr int64_t kEagerMs = 3000;
constexpr int64_t kRetryMs = 500;
// Members that are just starting still show their beacons, and must be given time to elect.
constexpr int64_t kAbandonAfterMs = 5000;

}  // namespace

class EtcdMember::Supervisor {
 public:
  Supervisor(ClusterFile cluster, size_t index)
      : cluster_(std::move(cluster)), index_(index), setup_(cluster_, index), thread_([this] { run(); }) {}

  ~Supervisor() {
    {
      const std::scoped_lock lock(mutex_);
      stopping_ = true;
    }
    wake_.notify_all();
    wait();
  }

  void wait() {
    if (thread_.joinable()) thread_.join();
  }

 private:
  enum class End : uint8_t { kByUs, kKilled, kGaveUp };

  const EtcdConfig& config() const { return cluster_.etcd[index_]; }
  size_t majority() const { return cluster_.etcd.size() / 2 + 1; }

  // False if it is time to stop.
  bool pause(int64_t duration_ms) {
    std::unique_lock lock(mutex_);
    return !wake_.wait_for(lock, std::chrono::milliseconds(duration_ms), [&] { return stopping_; });
  }

  void run() {
    End end = End::kByUs;
    do {
      try {
        const std::optional<EtcdSetup::Command> command = decide(end == End::kGaveUp);
        if (command) end = run_etcd(*command);
        if (end == End::kKilled && cluster_.local) return;
      } catch (const std::exception& error) {
        log("etcd_not_started", "{}", error.what());
      }
      beacon_.reset();
    } while (pause(kRetryMs));
  }

  std::optional<EtcdSetup::Command> decide(bool gave_up) {
    const EtcdDisk disk = setup_.disk();
    if (disk == EtcdDisk::kOwn) {
      // etcd exits when the leader remembers entries that its disk lacks, or if it has been removed.
      const std::optional<size_t> peer = gave_up ? setup_.find_serving_peer() : std::nullopt;
      return peer ? rejoin(*peer) : setup_.command();
    }
    log("etcd_waiting", "{} is {}, so this member waits for a quorum of the others, or for all of them",
        config().dir.string(), disk == EtcdDisk::kCopy ? "a copy" : "empty");
    beacon_.emplace(config().beacon_address, disk);
    const int64_t start_ms = steady_ms();
    do {
      const Beacons beacons = count_beacons(cluster_);
      if (beacons.total() == cluster_.etcd.size() && beacons.copies < majority()) {
        setup_.empty_disk();
        return setup_.command();
      }
      if (disk == EtcdDisk::kCopy && beacons.copies >= majority()) return setup_.command();
      if (const std::optional<size_t> peer = setup_.find_serving_peer()) return rejoin(*peer);
    } while (pause(steady_ms() - start_ms < kEagerMs ? kPollMs : kSlowPollMs));
    return std::nullopt;
  }

  EtcdSetup::Command rejoin(size_t peer) {
    log("etcd_rejoining", "removing this member and adding it anew, through {}", cluster_.etcd[peer].machine);
    return setup_.rejoin(peer);
  }

  End run_etcd(const EtcdSetup::Command& command) {
    const Process child = Process::start_child(command, {"GOMAXPROCS=4"});
    std::optional<int> status;
    try {
      if (cluster_.local && exists(pid_folder(cluster_))) child.save(etcd_pid_file(cluster_, index_));
      status = watch(child);
    } catch (const std::exception& error) {
      log("etcd_stopped", "{}", error.what());
    }
    if (!status) {
      // Asked politely, etcd takes seconds to hand over. It is built to survive this.
      child.send(SIGKILL);
      ::waitpid(child.pid(), nullptr, 0);
    } else if (WIFSIGNALED(*status)) {
      log("etcd_killed", "by signal {}", WTERMSIG(*status));
      return End::kKilled;
    }
    if (cluster_.local) remove(etcd_pid_file(cluster_, index_));
    if (status) log("etcd_exited", "with code {}", WEXITSTATUS(*status));
    return status ? End::kGaveUp : End::kByUs;
  }

  // Returns the child's wait status, or nothing if it is to be ended.
  std::optional<int> watch(const Process& child) {
    bool has_served = false;
    int64_t hopeful_ms = steady_ms();
    while (pause(has_served ? kSlowPollMs : kPollMs)) {
      int status = 0;
      if (::waitpid(child.pid(), &status, WNOHANG) == child.pid()) return status;
      if (!has_served && setup_.serves()) {
        has_served = true;
        setup_.mark_disk_as_own();
        beacon_.reset();
      }
      if (has_served) setup_.reserve_space();
      if (!quorum_is_lost_for_good()) hopeful_ms = steady_ms();
      if (steady_ms() - hopeful_ms < kAbandonAfterMs) continue;
      child.send(SIGKILL);
      setup_.empty_disk();
      log("etcd_abandoned", "most members have lost their disks: starting over, from the keepers' records");
      break;
    }
    return std::nullopt;
  }

  bool quorum_is_lost_for_good() {
    // A beacon of our own means that this start is the founding, or a rejoin.
    if (beacon_) return false;
    const Beacons beacons = count_beacons(cluster_);
    return beacons.total() >= majority() && beacons.copies < majority() && !setup_.serves();
  }

  const ClusterFile cluster_;
  const size_t index_;
  EtcdSetup setup_;
  std::optional<Beacon> beacon_;
  std::mutex mutex_;
  std::condition_variable wake_;
  bool stopping_ = false;
  std::thread thread_;
};

EtcdMember::EtcdMember(const ClusterFile& cluster, size_t index) {
  require_etcd_program();
  supervisor_ = std::make_unique<Supervisor>(cluster, index);
}

EtcdMember::~EtcdMember() = default;

void EtcdMember::wait() { supervisor_->wait(); }

void require_etcd_program() {
  const char* path = std::getenv("PATH");
  std::istringstream folders(path != nullptr ? path : "/bin:/usr/bin");
  for (std::string folder; std::getline(folders, folder, ':');)
    if (::access((Path(folder) / "etcd").c_str(), X_OK) == 0) return;
  fail(Fault::kMissing, "the etcd program is not on the PATH: install it with `apt-get install etcd-server`");
}

}  // namespace prefixsort
