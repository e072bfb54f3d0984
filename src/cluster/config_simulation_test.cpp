// Runs the real commands of edit.cpp against the real AgreedConfig and ConfigSync of a few hosts in one
// process, under seeded faults. Only what keepers say of the catalogue is modelled: a leader verifies them
// when all have healed. Each change leaves a mark, and none that was confirmed may go without consent.
#include <gtest/gtest.h>

#include <random>
#include <shared_mutex>

#include "catalog/config/tokens.h"
#include "catalog/keepers/quorum.h"
#include "cluster/edit.h"
#include "cluster/ports.h"
#include "cluster/test_cluster.h"
#include "node/config_sync.h"
#include "protocol/rpc.h"

namespace prefixsort {
namespace {

using Marks = std::set<std::string>;

Marks marks_in(const pb::ConfigBundle& bundle) {
  Marks marks;
  if (bundle.secrets().contains(kGrantsName))
    for (const auto& [hash, grant] : parse_grants(bundle.secrets().at(kGrantsName))) marks.insert(grant.name);
  return marks;
}

void replace_folder(const Path& from, const Path& to) {
  remove_all(to);
  copy(from, to, std::filesystem::copy_options::recursive);
}

// What becomes of a command's calls to one host.
struct Mishap {
  int calls_before = INT_MAX;
  enum Kind : uint8_t { kLostCall, kLostAnswer, kLostFromNowOn, kRival } kind = kLostCall;
};

struct SimulatedHost {
  Path folder;
  std::shared_mutex life;  // held alone while it restarts
  std::optional<AgreedConfig> agreed;
  std::optional<ConfigSync> sync;
  std::unique_ptr<Network> network;
  keeper::Answer catalog;
  bool is_cut_off = false;
  Mishap mishap;
};

class Simulation {
 public:
  explicit Simulation(unsigned seed) : random_(seed), hosts_(3 + (seed % 4)) {
    std::string name = std::filesystem::temp_directory_path() / "prefixsort-test-XXXXXX";
    root_ = ::mkdtemp(name.data());
    HostsRequest request{.folder = root_ / "init",
                         .hosts = {},
                         .first_port = reserve_ports(1, root_)[0],
                         .data_folder = root_ / "now",
                         .authority_key = {},
                         .settings = {}};
    for (size_t node = 0; node < hosts_.size(); ++node)
      request.hosts.push_back({fmt::format("127.0.0.{}", node + 1)});
    file_ = lay_out_hosts(request);
    make_folder(root_ / "now");
    for (const int client : {0, 1}) replace_folder(request.folder, client_file(client).parent_path());
    for (const NodeId node : file_.keepers) {
      hosts_[node].folder = file_.nodes[node].dir;
      hosts_[node].network = std::make_unique<Network>(
          NetworkOptions{.self = {node, 1},
                         .listen = file_.nodes[node].address,
                         .secrets = tokens_of(file_),
                         .tls = file_.tls,
                         .address_of = [this](NodeId peer) { return file_.nodes.at(peer).address; }});
      restart(node, [&] { empty_disks(node); });
      hosts_[node].network->serve([this, node](const std::shared_ptr<Incoming>& call) {
        const std::scoped_lock lock(mutex_);
        if (workers_)
          workers_->post([=, this] { answer_or_refuse(*call, [&] { return serve(node, *call); }); });
      });
    }
    heal();
    take_snapshot("old");
  }

  ~Simulation() {
    std::unique_lock lock(mutex_);
    std::unique_ptr<Workers> workers = std::move(workers_);
    lock.unlock();
    workers.reset();
    hosts_.clear();
    remove_all(root_);
  }

  void step() {
    const NodeId node = pick(hosts_.size());
    const unsigned choice = pick(12);
    if (choice < 5) return change_with_mishaps();
    if (choice < 7) return set_cut_off(node, !hosts_[node].is_cut_off);
    if (choice == 7) return restart(node, [] {});
    if (choice == 8) return hosts_[node].sync->catch_up();
    if (choice == 9 && !std::exchange(has_forgetful_, true))
      return restart(node, [&] { pick(2) == 0 ? empty_disks(node) : restore(node, "old"); });
    if (choice == 10) return recover_without(node);
    heal();
  }

  // Single faults seldom line up so: two majorities share only a host that forgets in between.
  void forget_between_two_majorities() {
    heal();
    std::vector<NodeId> nodes = file_.keepers;
    std::ranges::shuffle(nodes, random_);
    const size_t minority = (nodes.size() - 1) / 2;
    for (size_t at = 0; at < minority; ++at) set_cut_off(nodes[at], true);
    await("a change", [&] { return change(0); });
    for (size_t at = 0; at < 2 * minority; ++at) set_cut_off(nodes[at], at >= minority);
    restart(nodes.back(), [&] { pick(2) == 0 ? empty_disks(nodes.back()) : restore(nodes.back(), "old"); });
    change(1);
    heal();
  }

  // All go back in time and make a change. Then one returns with more changes, of the abandoned history.
  void return_from_abandoned_history() {
    heal();
    take_snapshot("early");
    const Marks before = confirmed_;
    for (int count = 0; count < 2; ++count) await("a change", [&] { return change(0); });
    take_snapshot("late");
    for (const NodeId node : file_.keepers) restart(node, [&] { restore(node, "early"); });
    replace_folder(root_ / "early/client0", client_file(0).parent_path());
    confirmed_ = before;
    heal();
    await("a change", [&] { return change(0); });
    heal();
    const NodeId returned = pick(hosts_.size());
    restart(returned, [&] { restore(returned, "late"); });
    for (const NodeId node : file_.keepers) {
      hosts_[node].sync->catch_up();
      if (node != returned) expect_confirmed_in(hosts_[node].agreed->get()->bundle);
    }
    EXPECT_FALSE(hosts_[returned].agreed->is_current());
    const Marks kept = confirmed_;
    await("a recovery", [&] { return try_recovering_without(returned); });
    confirmed_ = kept;
    heal();
  }

  void heal() {
    for (const NodeId node : file_.keepers) set_cut_off(node, false);
    await("all to run one bundle", [&] {
      std::set<uint64_t> checksums;
      for (SimulatedHost& host : hosts_) host.sync->catch_up();
      for (SimulatedHost& host : hosts_) checksums.insert(host.agreed->get()->bundle.checksum());
      return checksums.size() == 1;
    });
    expect_confirmed_in(hosts_[0].agreed->get()->bundle);
    const std::scoped_lock lock(mutex_);
    ++epoch_;
    has_forgetful_ = false;
    for (SimulatedHost& host : hosts_) {
      host.catalog.set_accepted(true);
      host.catalog.set_standing(keeper::SOUND);
      host.catalog.set_verified(true);
      host.catalog.mutable_stamp()->set_epoch(epoch_);
      host.catalog.set_config(majority_config(file_.keepers).SerializeAsString());
    }
  }

 private:
  unsigned pick(size_t count) { return random_() % count; }
  Path client_file(int client) const { return root_ / fmt::format("now/client{}/cluster.json", client); }

  std::string serve(NodeId node, const Incoming& call) {
    SimulatedHost& host = hosts_[node];
    const auto request = parse<pb::Request>(call.body);
    if (request.has_get_status()) return {};
    if (request.has_find_leader()) {
      pb::LeaderHint hint;
      hint.set_node(node);
      return hint.SerializeAsString();
    }
    const NodeId caller = call.from.node;
    const bool is_from_node = caller < hosts_.size();
    std::unique_lock lock(mutex_);
    std::optional<Mishap::Kind> mishap;
    if (!is_from_node && host.mishap.calls_before-- <= 0) mishap = host.mishap.kind;
    if (mishap && mishap != Mishap::kLostFromNowOn) host.mishap = {};
    // Nodes only fetch, since nothing waits for what they send, which could then outlive a rollback.
    const bool is_lost = is_from_node
                             ? hosts_[caller].is_cut_off || ConfigSync::needs_disk(request.exchange_config())
                             : mishap == Mishap::kLostCall || mishap == Mishap::kLostFromNowOn;
    if (host.is_cut_off || is_lost) fail(Fault::kUnreachable, "it is cut off");
    std::string answer = host.catalog.SerializeAsString();
    if (mishap == Mishap::kRival) ++rivals_due_;
    lock.unlock();
    if (mishap == Mishap::kRival) {
      const std::scoped_lock turn(rival_mutex_);  // rivals share a folder
      change(1);
      --rivals_due_;
    }
    if (const std::shared_lock life(host.life); request.has_exchange_config())
      answer = host.sync->exchange(request.exchange_config(), caller).SerializeAsString();
    if (mishap == Mishap::kLostAnswer) fail(Fault::kUnreachable, "its answer is lost");
    return answer;
  }

  // Returns whether it was confirmed.
  bool change(int client) try {
    const std::string mark = fmt::format("mark{}", ++marks_);
    const auto add_mark = [&](Secrets& secrets) {
      Grants grants = parse_grants(secrets[kGrantsName]);
      grants[hash_of_token(mark)].name = mark;
      secrets[kGrantsName] = format_grants(grants);
    };
    std::unique_lock lock(mutex_);
    const Marks before = confirmed_;
    lock.unlock();
    const Path path = client_file(client);
    const Edited edited = marks_ % 2 == 0
                              ? edit_secrets(ClusterFile::load(path), add_mark)
                              : edit_cluster(path, [&](ClusterFile&, Secrets& all) { add_mark(all); });
    const Marks after = marks_in(edited.bundle);
    EXPECT_TRUE(after.contains(mark) && std::ranges::includes(after, before)) << mark;
    lock.lock();
    confirmed_.insert(mark);
    return true;
  } catch (const Error&) {
    return false;
  }

  void change_with_mishaps() {
    std::unique_lock lock(mutex_);
    // A command that dies loses all of its calls from some round on.
    const bool dies = pick(4) == 0;
    const int round = static_cast<int>(pick(4));
    for (SimulatedHost& host : hosts_) {
      const Mishap mishap{round + static_cast<int>(pick(2)), static_cast<Mishap::Kind>(pick(4))};
      if (dies) host.mishap = {mishap.calls_before, Mishap::kLostFromNowOn};
      if (!dies && pick(3) == 0) host.mishap = mishap;
    }
    lock.unlock();
    change(0);
    lock.lock();
    for (SimulatedHost& host : hosts_) host.mishap = {};
    lock.unlock();
    // The command may have given up on the call that its rival holds up.
    while (rivals_due_ > 0) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }

  bool try_recovering_without(NodeId lost) try {
    set_cut_off(lost, true);
    const Edited edited = edit_cluster_without(client_file(0), {lost}, [](ClusterFile&, Secrets&) {});
    // The operator consents to the loss of what only that host had, which takes another that has forgotten.
    if (!has_forgetful_) expect_confirmed_in(edited.bundle);
    confirmed_ = marks_in(edited.bundle);
    return true;
  } catch (const Error&) {
    return false;
  }

  void recover_without(NodeId lost) {
    for (const NodeId node : file_.keepers) set_cut_off(node, false);
    await("a recovery", [&] { return try_recovering_without(lost); });
    heal();
  }

  void expect_confirmed_in(const pb::ConfigBundle& bundle) {
    Marks lost;
    std::ranges::set_difference(confirmed_, marks_in(bundle), std::inserter(lost, lost.end()));
    EXPECT_EQ(lost, Marks());
  }

  void set_cut_off(NodeId node, bool is_cut_off) {
    const std::scoped_lock lock(mutex_);
    hosts_[node].is_cut_off = is_cut_off;
    if (is_cut_off) hosts_[node].catalog.clear_verified();
  }

  void restart(NodeId node, const std::function<void()>& meanwhile) {
    SimulatedHost& host = hosts_[node];
    const std::scoped_lock lock(host.life, mutex_);
    host.sync.reset();
    host.agreed.reset();
    meanwhile();
    host.catalog.clear_verified();
    host.agreed.emplace(ClusterFile::load(host.folder / "etc/cluster.json"), node);
    host.sync.emplace(*host.agreed, *host.network, node);
  }

  void empty_disks(NodeId node) {
    remove_all(hosts_[node].folder);
    make_folder(hosts_[node].folder);
    replace_folder(root_ / "init", hosts_[node].folder / "etc");
    hosts_[node].catalog.Clear();
    hosts_[node].catalog.set_accepted(true);
  }

  void take_snapshot(const char* name) { replace_folder(root_ / "now", root_ / name); }
  void restore(NodeId node, const char* snapshot) {
    replace_folder(root_ / snapshot / hosts_[node].folder.filename(), hosts_[node].folder);
  }

  std::mt19937 random_;
  Path root_;
  ClusterFile file_;
  std::mutex mutex_;  // for the faults, the catalogue and `confirmed_`
  std::mutex rival_mutex_;
  std::atomic<int> rivals_due_ = 0;  // raised under `mutex_`, as the mishap is drawn
  std::deque<SimulatedHost> hosts_;
  std::unique_ptr<Workers> workers_ = std::make_unique<Workers>(16);
  std::atomic<int> marks_ = 0;
  Marks confirmed_;
  uint64_t epoch_ = 0;
  bool has_forgetful_ = false;  // the protocol allows for one at a time
};

class ConfigSimulation : public testing::TestWithParam<unsigned> {};

TEST_P(ConfigSimulation, NoConfirmedChangeIsUndoneWithoutConsent) {
  constexpr int kSteps = 30;
  Simulation simulation(GetParam());
  for (int step = 0; step < kSteps && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    simulation.step();
  }
  simulation.forget_between_two_majorities();
  simulation.return_from_abandoned_history();
}

// CONFIG_SEEDS=200 runs more.
unsigned seeds() {
  const char* wanted = std::getenv("CONFIG_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  return wanted == nullptr ? 4 : std::stoul(wanted);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ConfigSimulation, testing::Range(0U, seeds()));

}  // namespace
}  // namespace prefixsort
