#include "cluster/etcd/etcd_member.h"

#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/clock.h"
#include "base/log.h"
#include "base/pause.h"
#include "catalog/config/cluster_watch.h"
#include "cluster/etcd/etcd_outage.h"
#include "cluster/etcd/etcd_program.h"
#include "cluster/etcd/etcd_reserve.h"
#include "cluster/etcd/etcd_setup.h"
#include "cluster/local_files.h"

namespace prefixsort {
namespace {

constexpr int64_t kPollMs = 25;
constexpr int64_t kSlowPollMs = 250;
constexpr int64_t kEagerMs = 3000;
constexpr int64_t kRetryMs = 500;
constexpr int kMostRetryDoublings = 3;
constexpr int64_t kFirstAuditMs = 1000;
constexpr int64_t kAuditGapMs = 4000;
// Members that are just starting still show their beacons, and must be given time to elect.
constexpr int64_t kAbandonAfterMs = 5000;
constexpr const char* kNeverSettles = "most members run, but for a long time none has served";
constexpr const char* kLeadsInVain = "the others have elected this member but cannot follow it";
constexpr const char* kRemoved = "it is no longer in etcd's member list";

}  // namespace

class EtcdMember::Supervisor {
 public:
  Supervisor(const ClusterFile& cluster, std::string machine, NodeId node)
      : machine_(std::move(machine)), node_(node), watch_(cluster) {
    if (follow_file()) etcd_minor_version();
    thread_ = std::thread([this] { run(); });
  }

  ~Supervisor() {
    stop_.request_stop();
    wait();
  }

  std::string wait() {
    if (thread_.joinable()) thread_.join();
    return last_end_;
  }

  void hand_over() const {
    const auto cluster = watch_.get();
    if (const std::optional<size_t> index = find_own(*cluster)) EtcdSetup(*cluster, *index).hand_over();
  }

 private:
  enum class End : uint8_t { kByUs, kKilled, kExited };

  const EtcdConfig& config() const { return cluster_.etcd[index_]; }
  size_t majority() const { return cluster_.etcd.size() / 2 + 1; }

  std::optional<size_t> find_own(const ClusterFile& cluster) const {
    const std::optional<size_t> index = cluster.find_member(machine_);
    return index && (node_ == kNoNode || cluster.node_of(cluster.etcd[*index]) == node_) ? index
                                                                                         : std::nullopt;
  }

  // False if it is time to stop.
  bool pause(int64_t duration_ms) { return pause_unless_stopped(stop_.get_token(), duration_ms); }

  // Returns whether the file gives this machine a member. If it no longer does, the last view is kept.
  bool follow_file() {
    watch_.poll();
    const auto now = watch_.get();
    const std::optional<size_t> index = find_own(*now);
    if (index && (!setup_ || now->etcd != cluster_.etcd)) {
      setup_.reset();
      cluster_ = *now;
      index_ = *index;
      setup_ = std::make_unique<EtcdSetup>(cluster_, index_);
    }
    return index.has_value();
  }

  void run() {
    bool was_no_member = false;
    do {
      try {
        if (!follow_file()) {
          last_end_ = "was replaced";
          if (cluster_.local) return;
          was_no_member = true;
          continue;
        }
        // Any files are those of a member that was replaced.
        if (was_no_member) setup_->set_disk_aside();
        was_no_member = false;
        minor_version_ = etcd_minor_version();
        const std::optional<EtcdSetup::Command> command = decide();
        const End end = command ? run_etcd(*command) : End::kByUs;
        const bool cannot_start = !has_ever_served_ && failed_starts_ > kMostRetryDoublings;
        if (cluster_.local && (end == End::kKilled || cannot_start)) return;
      } catch (const std::exception& error) {
        log("etcd_not_started", "{}", error.what());
      }
      beacon_.reset();
    } while (pause(kRetryMs << std::clamp(failed_starts_ - 1, 0, kMostRetryDoublings)));
  }

  std::optional<EtcdSetup::Command> decide() {
    if (failed_starts_ > 0 && must_begin_again()) abandon_disk(kNeverSettles);
    const EtcdDisk disk = setup_->disk();
    if (disk == EtcdDisk::kOwn) {
      const bool has_doubts = !disk_fault_.empty() || failed_starts_ > 0;
      std::optional<size_t> peer = has_doubts ? setup_->find_serving_peer() : std::nullopt;
      // This member may have led the others. Started at once, it could win their election again.
      if (!peer && !disk_fault_.empty() && !is_damaged_ && pause(kAuditGapMs))
        peer = setup_->find_serving_peer();
      if (peer && setup_->was_removed(*peer)) disk_fault_ = kRemoved;
      if (peer && !disk_fault_.empty()) return rejoin(*peer, disk_fault_);
      disk_fault_.clear();
      return setup_->command(minor_version_);
    }
    log("etcd_waiting", "{} is {}, so this member waits for a quorum of the others, or for all of them",
        config().dir.string(), disk == EtcdDisk::kCopy ? "a copy" : "empty");
    beacon_.emplace(cluster_, index_, disk);
    const int64_t start_ms = steady_ms();
    do {
      const Beacons beacons = count_beacons(cluster_);
      const bool are_all_here = beacons.total() == cluster_.etcd.size() && beacons.copies < majority();
      if (are_all_here || (outage_.is_known_to_all() && beacons.empty >= majority())) {
        outage_.end();
        setup_->set_disk_aside();
        return setup_->command(minor_version_);
      }
      if (disk == EtcdDisk::kCopy && beacons.copies >= majority()) return setup_->command(minor_version_);
      if (const std::optional<size_t> peer = setup_->find_serving_peer())
        return rejoin(*peer, "it has no files of its own");
      if (must_begin_again() && disk == EtcdDisk::kCopy) {
        abandon_disk(kNeverSettles);
        break;
      }
    } while (pause(steady_ms() - start_ms < kEagerMs ? kPollMs : kSlowPollMs) && follow_file());
    return std::nullopt;
  }

  EtcdSetup::Command rejoin(size_t peer, std::string_view reason) {
    invariant(peer != index_, "a member gives up its disk only on the word of another");
    log("etcd_rejoining", "{}: removing this member and adding it anew, through {}", reason,
        cluster_.etcd[peer].machine);
    EtcdSetup::Command command = setup_->rejoin(peer, minor_version_);
    disk_fault_.clear();
    return command;
  }

  End run_etcd(const EtcdSetup::Command& command) {
    const std::string authorities = read_file(cluster_.authority_file());
    EtcdRun etcd(command);
    if (cluster_.local && exists(pid_folder(cluster_)))
      save_pid(cluster_, etcd.process(), etcd_pid_file(cluster_, index_));
    const std::optional<int> status = watch(etcd, authorities);
    if (status && WIFSIGNALED(*status)) {
      last_end_ = fmt::format("was killed by signal {}", WTERMSIG(*status));
      log("etcd_killed", "{}", last_end_);
      return End::kKilled;
    }
    if (cluster_.local) Process::forget(etcd_pid_file(cluster_, index_));
    if (!status) return End::kByUs;
    ++failed_starts_;
    last_end_ = fmt::format("exited with code {}: {}", WEXITSTATUS(*status), etcd.last_words());
    log("etcd_exited", "{}", last_end_);
    is_damaged_ = etcd.blames_its_files();
    if (is_damaged_) disk_fault_ = "etcd reports that its files are damaged or old";
    if (reserve_.make_room(config().dir, etcd)) {
      log("etcd_reserve_used", "the disk of {} is full: free some space", config().dir.string());
      failed_starts_ = 0;
    }
    return End::kExited;
  }

  // Returns etcd's wait status, or nothing if it is to be ended.
  std::optional<int> watch(EtcdRun& etcd, const std::string& authorities) {
    bool has_served = false;
    int64_t hopeful_ms = steady_ms();
    int64_t next_audit_ms = steady_ms() + (setup_->disk() == EtcdDisk::kOwn ? kFirstAuditMs : kAuditGapMs);
    while (pause(has_served ? kSlowPollMs : kPollMs)) {
      if (const std::optional<int> status = etcd.poll()) return status;
      // A member that is being replaced serves on, until its successor removes it.
      if (!follow_file()) continue;
      const bool begins_to_serve = !has_served && setup_->serves() && setup_->mark_disk_as_own();
      if (begins_to_serve) {
        has_served = has_ever_served_ = true;
        failed_starts_ = 0;
        is_damaged_ = false;
        outage_.end();
        beacon_.reset();
      }
      if (has_served) setup_->reserve_space();
      // It may be stopped before the first audit, and its next start may need space.
      if (begins_to_serve) reserve_.begin(config().dir);
      if (has_served && must_restart_to_distrust(authorities)) break;
      if (steady_ms() >= next_audit_ms) {
        if (has_served) reserve_.refill(config().dir);
        if (must_begin_again()) {
          etcd.process().send(SIGKILL);
          abandon_disk(kNeverSettles);
          break;
        }
        if (setup_->leads_in_vain() && pause(kAuditGapMs) && setup_->leads_in_vain()) {
          step_aside(etcd, has_served);
          break;
        }
        // These need a member that serves. Without one, each of their calls would only delay the next look.
        if (!outage_.has_begun()) {
          setup_->announce_address();
          disk_fault_ = audit();
          if (!disk_fault_.empty()) {
            log("etcd_ended", "{}", disk_fault_);
            break;
          }
          setup_->clear_space_alarm();
        }
        next_audit_ms = steady_ms() + kAuditGapMs;
      }
      if (!quorum_is_lost_for_good()) hopeful_ms = steady_ms();
      if (steady_ms() - hopeful_ms < kAbandonAfterMs) continue;
      etcd.process().send(SIGKILL);
      abandon_disk("most members have lost their disks");
      break;
    }
    return std::nullopt;
  }

  // The pause lets the others elect one of their own.
  void step_aside(EtcdRun& etcd, bool has_served) {
    log("etcd_stepping_aside", "{}", kLeadsInVain);
    etcd.process().send(SIGKILL);
    // If it has served with them, it may only be slow.
    if (!has_served) disk_fault_ = kLeadsInVain;
    pause(kAuditGapMs);
  }

  bool must_begin_again() {
    outage_.look(*watch_.get(), *setup_, is_damaged_);
    return outage_.is_hopeless();
  }

  void abandon_disk(std::string_view reason) {
    setup_->set_disk_aside();
    log("etcd_abandoned", "{}: starting over, from the keepers' records", reason);
  }

  // What shows that the running member's disk is of no use, if anything does.
  std::string audit() {
    try {
      const bool serves = setup_->serves();
      const std::optional<size_t> peer = serves ? std::nullopt : setup_->find_serving_peer();
      return peer && setup_->was_removed(*peer) ? kRemoved : setup_->find_split(serves).value_or("");
    } catch (const std::exception&) {
      return "";
    }
  }

  // etcd reads its authorities only when it starts. Members restart in turn, and only while all serve.
  bool must_restart_to_distrust(const std::string& authorities) {
    const bool is_dropped = read_file(cluster_.authority_file()).find(authorities) == std::string::npos;
    if (!is_dropped || !setup_->has_turn_to_restart()) return false;
    log("etcd_restarting", "so that it no longer trusts the old authority");
    setup_->hand_over();
    return true;
  }

  bool quorum_is_lost_for_good() {
    // A beacon of our own means that this start is the founding, or a rejoin.
    if (beacon_) return false;
    const Beacons beacons = count_beacons(cluster_);
    return beacons.total() >= majority() && beacons.copies < majority() && !setup_->serves();
  }

  const std::string machine_;
  const NodeId node_;
  ClusterWatch watch_;
  ClusterFile cluster_;
  size_t index_ = 0;
  std::unique_ptr<EtcdSetup> setup_;
  std::optional<Beacon> beacon_;
  int minor_version_ = 0;
  int failed_starts_ = 0;  // exits since it last served
  bool has_ever_served_ = false;
  std::string disk_fault_;   // the evidence against its own disk
  bool is_damaged_ = false;  // by what etcd said as it last exited
  EtcdOutage outage_;
  EtcdReserve reserve_;
  std::string last_end_;
  std::stop_source stop_;
  std::thread thread_;
};

EtcdMember::EtcdMember(const ClusterFile& cluster, const std::string& machine, NodeId node)
    : supervisor_(std::make_unique<Supervisor>(cluster, machine, node)) {}

void EtcdMember::hand_over() const { supervisor_->hand_over(); }

EtcdMember::~EtcdMember() = default;

std::string EtcdMember::wait() { return supervisor_->wait(); }

}  // namespace prefixsort
