#pragma once

#include <csignal>
#include <mutex>
#include <thread>

#include "base/clock.h"
#include "catalog/catalog.h"
#include "cluster/etcd/etcd_member.h"
#include "cluster/etcd/etcd_setup.h"
#include "cluster/layout.h"
#include "cluster/local_files.h"
#include "cluster/process.h"

namespace prefixsort {

inline void await(const std::string& what, const std::function<bool()>& condition) {
  const int64_t deadline_ms = steady_ms() + 30'000;
  while (!condition()) {
    if (steady_ms() > deadline_ms) throw std::runtime_error("gave up waiting for " + what);
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
}

// Three real etcd members, and catalogues that call one another directly in place of nodes.
class TestCluster {
 public:
  explicit TestCluster(size_t nodes = 3) : catalogs_(nodes) {
    std::string name = std::filesystem::temp_directory_path() / "prefixsort-test-XXXXXX";
    folder_ = ::mkdtemp(name.data());
    file = lay_out_local_cluster({.folder = folder_, .nodes = nodes}).cluster;
    make_folder(pid_folder(file));
    for (size_t member = 0; member < members_.size(); ++member) start_etcd(member);
    for (NodeId node = 0; node < nodes; ++node) start_node(node);
    poller_ = std::jthread([this](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::milliseconds(20)))
        poll_keepers();
    });
    await_etcd();
  }
  ~TestCluster() {
    poller_ = {};
    members_ = {};
    remove_all(folder_);
  }

  void start_etcd(size_t member) {
    members_[member] = std::make_unique<EtcdMember>(file, file.etcd[member].machine);
  }
  void stop_etcd(size_t member) { members_[member].reset(); }
  void signal_etcd(size_t member, int signal) const {
    Process::load(etcd_pid_file(file, member))->send(signal);
  }
  bool etcd_serves(size_t member) const {
    EtcdSetup setup(file, member);
    return setup.serves() && setup.disk() == EtcdDisk::kOwn;
  }
  void await_etcd() const {
    for (size_t member = 0; member < members_.size(); ++member)
      if (members_[member]) await("etcd", [&] { return etcd_serves(member); });
  }
  nlohmann::json etcd_status(size_t member) const {
    EtcdAccess access(file, nullptr);
    return EtcdClient(access).call_member(member, "maintenance/status", nlohmann::json::object(), 5000);
  }
  std::string etcd_id(size_t member) const { return etcd_status(member)["header"]["member_id"]; }
  size_t etcd_leader() const {
    size_t member = 0;
    await("etcd's leader", [&] {
      member = (member + 1) % members_.size();
      return members_[member] && etcd_status(member).value("leader", "") == etcd_id(member);
    });
    return member;
  }

  void start_node(NodeId node) {
    const auto call_peer = [this](NodeId peer, std::string request, Charge charge, Network::Callback done) {
      std::unique_lock lock(mutex_);
      Reply reply;
      const bool is_lost = peer == reached_only_by_spare && !charge.repeated && !Catalog::is_poll(request);
      if (const std::shared_ptr<Catalog> catalog = catalogs_[peer]; catalog && !is_lost) {
        reply.body = catalog->serve_peer(request);
      } else {
        reply.error = Error(Fault::kUnreachable, "it is down");
      }
      lock.unlock();
      done(reply);
    };
    const std::scoped_lock lock(mutex_);
    catalogs_[node] = std::make_shared<Catalog>(
        Catalog::Options{[this] { return std::make_shared<const ClusterFile>(file); }, node,
                         file.nodes[node].dir / "catalog", &meter, call_peer});
  }
  void stop_node(NodeId node) {
    const std::scoped_lock lock(mutex_);
    catalogs_[node].reset();
  }
  Catalog& node(NodeId node) { return *catalogs_[node]; }

  std::unique_ptr<Catalog::Term> elect(NodeId candidate) {
    std::unique_ptr<Catalog::Term> term;
    await("an election", [&] { return (term = node(candidate).campaign()) != nullptr; });
    return term;
  }

  // Keeps a folder's files as they are now. `roll_back` puts their bytes back in place, as a disk's
  // snapshot would, and `restore_copy` makes new files, as a backup would.
  void save(const Path& dir) const {
    remove_all(saved(dir));
    copy(dir, saved(dir), kEverything);
  }
  void roll_back(const Path& dir) const {
    std::vector<Path> newer;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(dir))
      if (!exists(saved(dir) / entry.path().lexically_relative(dir))) newer.push_back(entry);
    for (const Path& path : newer) remove_all(path);
    copy(saved(dir), dir, kEverything);
  }
  void restore_copy(const Path& dir) const {
    remove_all(dir);
    rename(saved(dir), dir);
  }

  ClusterFile file;
  Meter meter;
  std::atomic<NodeId> reached_only_by_spare = kNoNode;

 private:
  static constexpr auto kEverything =
      std::filesystem::copy_options::recursive | std::filesystem::copy_options::overwrite_existing;
  void poll_keepers() {
    std::unique_lock lock(mutex_);
    const auto running = catalogs_;
    lock.unlock();
    for (const auto& catalog : running)
      if (catalog) catalog->poll_keepers();
  }
  Path saved(const Path& dir) const { return folder_ / ("saved-" + dir.filename().string()); }

  Path folder_;
  std::array<std::unique_ptr<EtcdMember>, 3> members_;
  std::mutex mutex_;
  std::vector<std::shared_ptr<Catalog>> catalogs_;
  std::jthread poller_;
};

}  // namespace prefixsort
