#pragma once

#include <pthread.h>

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "base/clock.h"
#include "base/workers.h"
#include "log/log_host.h"
#include "log/replica/log_disk.h"
#include "log/simulation/test_disk.h"
#include "log/simulation/test_events.h"
#include "net/test_nodes.h"

namespace prefixsort {

// A node has two locks, so that sorting lines holds up no post.
struct Actor {
  NodeId node = kNoNode;
  bool is_follower = false;
};

// What the log's benchmarks run their nodes on. Callbacks run under their actor's lock.
class Fabric {
 public:
  using Answer = std::function<void(std::string)>;
  using Replied = std::function<void(std::optional<std::string>)>;
  static constexpr int64_t kCallLimitMs = 10'000;

  explicit Fabric(size_t nodes) : is_lost(nodes), sent_bytes(nodes) {}
  virtual ~Fabric() = default;

  virtual int64_t now_us() const = 0;
  virtual void after(Actor actor, int64_t wait_us, std::function<void()> work) = 0;
  virtual void call(Actor from, NodeId to, std::string request, Replied done) = 0;
  // Without a lock, on a thread for the disk.
  virtual void on_disk(NodeId node, std::function<void()> work) = 0;
  // Takes its lock, and runs the work here, or if it `is_long` on another thread.
  virtual void run(Actor actor, std::function<void()> work, bool is_long = false) = 0;
  virtual std::unique_ptr<LogDisk> make_disk(const std::string& name) = 0;
  virtual void run_for(int64_t us) = 0;
  // Of all nodes together, or of one's network thread.
  virtual double cpu_seconds(NodeId node = kNoNode) = 0;
  // Afterwards no work runs.
  virtual void stop() {}

  std::function<void(NodeId from, NodeId to, std::string request, Answer)> serve;  // under no lock
  std::vector<std::atomic<bool>> is_lost;                                          // it has fallen silent
  std::vector<std::atomic<uint64_t>> sent_bytes;
  std::atomic<uint64_t> calls = 0;
};

// Each node has the product's network layer, with its own thread and port, and real files.
class SocketFabric final : public Fabric {
 public:
  SocketFabric(size_t nodes, bool tls, Path folder)
      : Fabric(nodes), nodes_(nodes), folder_(std::move(folder)) {
    for (NodeId id = 0; id < nodes; ++id) {
      NetworkOptions options = test_options(id, tls);
      options.address_of = [this](NodeId peer) { return fmt::format("127.0.0.1:{}", nodes_[peer].port); };
      Node& node = nodes_[id];
      node.network = std::make_unique<Network>(options);
      node.network->serve([=, this](const std::shared_ptr<Incoming>& call) { receive(id, call); });
      node.port = node.network->port();
      node.network->call(id, "", {});
    }
    timer_ = std::jthread(std::bind_front(&SocketFabric::keep_time, this));
  }
  ~SocketFabric() override { stop(); }

  void stop() override {
    for (auto& lost : is_lost) lost = true;
    timer_ = {};
    for (Node& node : nodes_) std::scoped_lock(node.mutexes[0], node.mutexes[1]);
    for (Node& node : nodes_) node.disk.reset();
    for (Node& node : nodes_) node.sorter.reset();
    for (Node& node : nodes_) node.network.reset();
  }
  Network& network(NodeId node) { return *nodes_[node].network; }
  void run(Actor actor, std::function<void()> work, bool is_long = false) override {
    if (is_long) return nodes_[actor.node].sorter->post([=, this] { run(actor, work); });
    const std::scoped_lock lock(nodes_[actor.node].mutexes[actor.is_follower ? 1 : 0]);
    if (!is_lost[actor.node]) work();
  }

  int64_t now_us() const override { return steady_us(); }
  void after(Actor actor, int64_t wait_us, std::function<void()> work) override {
    const std::scoped_lock lock(timer_mutex_);
    const auto added = due_.emplace(now_us() + wait_us, std::pair(actor, std::move(work)));
    if (added == due_.begin()) timer_changed_.notify_one();
  }
  void call(Actor from, NodeId to, std::string request, Replied done) override {
    ++calls;
    if (from.node != to) sent_bytes[from.node] += request.size();
    network(from.node).call(to, std::move(request), {.timeout_ms = kCallLimitMs}, [=, this](Reply reply) {
      run(from, [&] { done(reply.error ? std::nullopt : std::optional(std::move(reply.body))); });
    });
  }
  void on_disk(NodeId node, std::function<void()> work) override { nodes_[node].disk->post(std::move(work)); }
  std::unique_ptr<LogDisk> make_disk(const std::string& name) override {
    return std::make_unique<LogFolder>(folder_ / name);
  }
  void run_for(int64_t us) override { std::this_thread::sleep_for(std::chrono::microseconds(us)); }
  double cpu_seconds(NodeId node) override {
    timespec time{};
    ::clock_gettime(node == kNoNode ? CLOCK_PROCESS_CPUTIME_ID : nodes_[node].cpu_clock, &time);
    return static_cast<double>(time.tv_sec) + (static_cast<double>(time.tv_nsec) / 1e9);
  }

 private:
  struct Node {
    std::array<std::recursive_mutex, 2> mutexes;
    std::unique_ptr<Network> network;
    uint16_t port = 0;
    clockid_t cpu_clock{};
    std::unique_ptr<Workers> disk = std::make_unique<Workers>(3);
    std::unique_ptr<Workers> sorter = std::make_unique<Workers>(1, kJobNiceness);
    std::vector<std::shared_ptr<Incoming>> unanswered;
  };

  void receive(NodeId id, const std::shared_ptr<Incoming>& call) {
    if (call->body.empty()) {
      ::pthread_getcpuclockid(::pthread_self(), &nodes_[id].cpu_clock);
      return call->answer("");
    }
    if (is_lost[id]) return nodes_[id].unanswered.push_back(call);
    serve(call->from.node, id, std::move(call->body), [=, this](std::string body) {
      if (call->from.node != id) sent_bytes[id] += body.size();
      call->answer(std::move(body));
    });
  }

  void keep_time(const std::stop_token& stop) {
    for (std::unique_lock lock(timer_mutex_); !stop.stop_requested();) {
      const int64_t next_us = due_.empty() ? now_us() + 1'000'000 : due_.begin()->first;
      if (next_us > now_us()) {
        timer_changed_.wait_for(lock, stop, std::chrono::microseconds(next_us - now_us()),
                                [&] { return !due_.empty() && due_.begin()->first < next_us; });
        continue;
      }
      const auto next = due_.extract(due_.begin());
      lock.unlock();
      next.mapped().first.node == kNoNode ? next.mapped().second()
                                          : run(next.mapped().first, next.mapped().second);
      lock.lock();
    }
  }

  std::vector<Node> nodes_;
  const Path folder_;
  std::mutex timer_mutex_;
  std::condition_variable_any timer_changed_;
  std::multimap<int64_t, std::pair<Actor, std::function<void()>>> due_;
  std::jthread timer_;
};

// Machines of one core, far apart. Only messages take CPU time, and each waits for the core and the link.
class SimulatedFabric final : public Fabric {
 public:
  static constexpr int64_t kMessageUs = 15;  // at each end
  static constexpr int64_t kBytesPerCpuUs = 500;
  static constexpr int64_t kSyncUs = 500;

  SimulatedFabric(size_t nodes, int64_t round_trip_us, int64_t mbit)
      : Fabric(nodes), nodes_(nodes), one_way_us_(round_trip_us / 2), mbit_(mbit) {}

  int64_t now_us() const override { return time_.now_us(); }
  void after(Actor actor, int64_t wait_us, std::function<void()> work) override {
    time_.after(wait_us, [=, this] {
      if (actor.node == kNoNode || !is_lost[actor.node]) work();
    });
  }
  void call(Actor from, NodeId to, std::string request, Replied done) override {
    ++calls;
    const auto open = std::make_shared<Replied>(std::move(done));
    const auto end = [open](std::optional<std::string> reply) {
      if (*open) std::exchange(*open, nullptr)(std::move(reply));
    };
    after(from, kCallLimitMs * 1000, [end] { end(std::nullopt); });
    send(from.node, to, request.size(), [=, this] {
      serve(from.node, to, request,
            [=, this](const std::string& body) { send(to, from.node, body.size(), [=] { end(body); }); });
    });
  }
  void on_disk(NodeId node, std::function<void()> work) override { after({node}, kSyncUs, std::move(work)); }
  void run(Actor /*actor*/, std::function<void()> work, bool /*is_long*/) override { work(); }
  std::unique_ptr<LogDisk> make_disk(const std::string& /*name*/) override {
    auto disk = std::make_unique<SimulatedLogDisk>();
    disk->skips_syncs = true;
    return disk;
  }
  void run_for(int64_t us) override { time_.run_for(us); }
  double cpu_seconds(NodeId node) override {
    return static_cast<double>(node == kNoNode ? all_cpu_us_ : nodes_[node].cpu_us) / 1e6;
  }

 private:
  struct Node {
    int64_t core_free_us = 0;
    int64_t link_free_us = 0;
    int64_t cpu_us = 0;
  };

  // Returns when the node's core will have dealt with the message.
  int64_t handle(NodeId id, int64_t bytes) {
    Node& node = nodes_[id];
    const int64_t cost_us = kMessageUs + (bytes / kBytesPerCpuUs);
    node.cpu_us += cost_us;
    all_cpu_us_ += cost_us;
    return node.core_free_us = std::max(node.core_free_us, now_us()) + cost_us;
  }

  void send(NodeId from, NodeId to, size_t size, const std::function<void()>& arrive) {
    constexpr int64_t kHeaderBytes = 100;
    if (from == to) return after({to}, handle(to, 0) - now_us(), arrive);
    const auto bytes = static_cast<int64_t>(size);
    sent_bytes[from] += size;
    int64_t& left_us = nodes_[from].link_free_us;
    left_us = std::max(left_us, handle(from, bytes)) + ((bytes + kHeaderBytes) * 8 / mbit_);
    after({to}, left_us + one_way_us_ - now_us(),
          [=, this] { after({to}, handle(to, bytes) - now_us(), arrive); });
  }

  SimulatedTime time_;
  std::vector<Node> nodes_;
  const int64_t one_way_us_;
  const int64_t mbit_;
  int64_t all_cpu_us_ = 0;
};

}  // namespace prefixsort
