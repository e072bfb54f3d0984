#pragma once

#include <set>

#include "log/log_host.h"
#include "log/simulation/test_disk.h"
#include "log/simulation/test_events.h"

namespace prefixsort {

// Processes that start, pause and end, each with a clock of its own, on a network that delays, reorders and
// loses messages.
class LogWorld {
 public:
  static constexpr int64_t kCallLimitUs = 400'000;

  using Respond = std::function<void(wal::Reply)>;
  // The process that takes a call is `to`.
  using Serve = std::function<void(NodeId from, NodeId to, wal::Request, Respond)>;

  class Process final : public LogHost {
   public:
    Process(LogWorld& world, NodeId node) : world_(world), node_(node) {}

    int64_t now_us() const override { return zero_us + (world_.time.now_us() * permille / 1000); }
    void after(int64_t wait_us, std::function<void()> work) override {
      world_.time.after(((wait_us * 1000) + permille - 1) / permille, world_.on(node_, std::move(work)));
    }
    void call(NodeId peer, wal::Request request, Replied done) override {
      const auto open = std::make_shared<Replied>(std::move(done));
      const auto end = [open](wal::Reply reply) {
        if (*open) std::exchange(*open, nullptr)(std::move(reply));
      };
      after(kCallLimitUs, [end] { end(failed_reply(Error(Fault::kUnreachable, "no answer came"))); });
      world_.send(node_, peer,
                  [&world = world_, from = node_, life = life, peer, end, request = std::move(request)] {
                    world.serve(from, peer, request, [=, &world](wal::Reply reply) {
                      world.send(peer, from, [=, &world] {
                        if (world.process(from).life == life) end(reply);
                      });
                    });
                  });
    }

    uint64_t life = 0;  // odd while it runs
    int64_t paused_until_us = 0;
    int64_t zero_us = 0;
    int64_t permille = 1000;  // its clock's rate
    bool runs() const { return life % 2 == 1; }

   private:
    LogWorld& world_;
    NodeId node_;
  };

  LogWorld(uint64_t seed, size_t nodes) : dice(seed, 0) {
    for (NodeId node = 0; node < nodes; ++node) processes_.push_back(std::make_unique<Process>(*this, node));
  }

  Process& process(NodeId node) { return *processes_[node]; }
  bool is_awake(NodeId node) {
    return process(node).runs() && process(node).paused_until_us <= time.now_us();
  }
  bool can_call(NodeId from, NodeId to) {
    return is_awake(from) && is_awake(to) && !cuts.contains({from, to}) && !cuts.contains({to, from});
  }

  // Work for the node's present process, which waits while that is paused, and is dropped if it has ended.
  std::function<void()> on(NodeId node, std::function<void()> work) {
    return [this, node, life = process(node).life, work = std::move(work)]() mutable {
      if (process(node).life != life || !process(node).runs()) return;
      const int64_t paused_us = process(node).paused_until_us - time.now_us();
      paused_us > 0 ? time.after(paused_us + draw(0, 200), on(node, std::move(work))) : work();
    };
  }

  // A message may reach a later process of the node than it was meant for.
  void send(NodeId from, NodeId to, std::function<void()> arrive) {
    const bool is_hit = is_stormy && from != to && dice.one_in(40);
    if (cuts.contains({from, to}) || (is_hit && dice.one_in(3))) return;
    const int64_t delay_us = is_hit ? draw(0, 2 * kCallLimitUs) >> dice.below(6) : draw(50, 2000);
    time.after(delay_us, [this, to, arrive = std::move(arrive)]() mutable { on(to, std::move(arrive))(); });
  }

  int64_t draw(int64_t least, int64_t most) { return static_cast<int64_t>(dice.between(least, most)); }

  Dice dice;
  SimulatedTime time;
  Serve serve;
  std::set<std::pair<NodeId, NodeId>> cuts;  // each one way
  bool is_stormy = false;

 private:
  std::vector<std::unique_ptr<Process>> processes_;
};

}  // namespace prefixsort
