// Runs the real classes of catalog/keepers/read_lease.h among simulated keepers, nodes and leaders, and
// checks each read against all that was confirmed or read before it began.
#include <gtest/gtest.h>

#include <numeric>

#include "catalog/keepers/read_lease.h"
#include "simulation/test_seeds.h"
#include "simulation/timeline.h"

namespace prefixsort {
namespace {

constexpr NodeId kNodes = 9;
constexpr int64_t kLeaseMs = read_lease_ms(kNodes);

// Each leaves out one step of the protocol, to show that the check would notice.
enum class Flaw : uint8_t { kNone, kNoRecall, kTrustsYoungKeepers, kNewLeaderDoesNotRecall, kShowsUnsettled };

class LeasedCluster {
 public:
  LeasedCluster(uint64_t seed, Flaw flaw) : time_(seed), flaw_(flaw), keepers_(3 + (seed % 4)) {
    std::iota(keepers_.begin(), keepers_.end(), 0);
    config_ = majority_config(keepers_);
    for (NodeId node = 0; node < kNodes; ++node) restart(node);
    elect();
    every(50, [this] { tick(); });
    every(10, [this] { read(any_node()); });
    every(300, [this] {
      if (writes) write();
    });
  }

  void run(int64_t duration_ms) {
    for (const int64_t end_ms = time_.now_ms() + duration_ms; time_.now_ms() < end_ms;) time_.step();
  }
  void shake() {
    every(700, [this] { strike(any_node()); });
  }
  void lose_leader_for_good() {
    nodes_[leader_.node].cut_until_ms = next_election_ms_ = INT64_MAX;
    leader_ = {};
  }

  void replace_leader() { depose(4000); }

  bool writes = true;
  size_t stale_reads = 0;
  size_t cached_reads = 0;
  size_t asked_reads = 0;
  size_t stand_in_reads = 0;
  int64_t longest_write_ms = 0;

 private:
  // The records, which readers see as the stamp of the last visible write.
  struct Disk {
    Stamp stamp;
    Stamp table;
    uint64_t promised_epoch = 0;
    Stamp previous{};
  };
  struct Process {
    std::unique_ptr<ReadLease> lease;
    std::unique_ptr<LeaseGrants> grants;
    Disk view{};  // cached
    bool is_verified = false;
  };
  struct Machine {
    std::shared_ptr<Process> process;
    Disk disk;
    int64_t paused_until_ms = 0;
    int64_t cut_until_ms = 0;
  };
  struct Term {
    NodeId node = kNoNode;
    Disk head;
    Disk shown;
    NodeSet level;
    Lessees lessees;
    std::optional<Lessees> to_recall;
    int64_t began_ms = 0;  // the last write
  };

  NodeId any_node() { return static_cast<NodeId>(time_.below(kNodes)); }
  // Clocks differ in their starts, and by up to 3% in their rates.
  int64_t clock_ms(NodeId node) const {
    return (node * 1'000'000) + (time_.now_ms() * (985 + (node * 7 % 31)) / 1000);
  }
  bool runs(NodeId node) const { return time_.now_ms() >= nodes_[node].paused_until_ms; }

  void every(int64_t gap_ms, const std::function<void()>& step) {
    time_.after(time_.between_ms(1, 2 * gap_ms), [=, this] {
      step();
      every(gap_ms, step);
    });
  }

  void send(NodeId from, NodeId to, const std::function<void()>& arrive) {
    if (from != to && time_.now_ms() < std::max(nodes_[from].cut_until_ms, nodes_[to].cut_until_ms)) return;
    time_.after(time_.below(50) == 0 ? time_.between_ms(0, 300) : time_.between_ms(0, 3), [=, this] {
      time_.after(std::max<int64_t>(0, nodes_[to].paused_until_ms - time_.now_ms()), arrive);
    });
  }

  // An answer reaches only the process that asked.
  void call(NodeId from, NodeId to, const std::function<keeper::Answer(Machine&)>& serve,
            const std::function<void(const keeper::Answer&)>& done) {
    send(from, to, [=, this, caller = nodes_[from].process] {
      send(to, from, [=, this, answer = serve(nodes_[to])] {
        if (caller == nodes_[from].process) done(answer);
      });
    });
  }

  void poll(NodeId from, NodeId keeper, const keeper::Lessee& reader,
            const std::function<void(const keeper::Answer&)>& done) {
    call(
        from, keeper,
        [=, this](Machine& one) {
          return one.process->grants->serve(reader, {.is_unbroken = true}, clock_ms(keeper));
        },
        done);
  }

  void restart(NodeId node) {
    if (leader_.node == node) depose(0);
    nodes_[node].process = std::make_shared<Process>(std::make_unique<ReadLease>(node, ++lives_),
                                                     std::make_unique<LeaseGrants>(clock_ms(node)));
    nodes_[node].process->grants->set_nodes(kNodes);
  }

  void depose(int64_t vacant_ms) {
    if (std::exchange(leader_, {}).node != kNoNode) next_election_ms_ = time_.now_ms() + vacant_ms;
  }

  void strike(NodeId node) {
    const int64_t duration_ms = time_.between_ms(0, 2 * kLeaseMs);
    const uint64_t kind = time_.below(8);
    if (kind < 3) nodes_[node].cut_until_ms = time_.now_ms() + duration_ms;
    if (kind == 3) nodes_[node].paused_until_ms = time_.now_ms() + duration_ms;
    if (kind == 4) restart(node);
    if (kind == 5) std::ranges::for_each(keepers_, [&](NodeId keeper) { restart(keeper); });
    if (kind > 5) depose(kind == 6 ? 0 : duration_ms);
  }

  void elect() {
    Disk newest;
    NodeSet quorum;
    while (!is_write_quorum(config_, quorum)) quorum.insert(keepers_[time_.below(keepers_.size())]);
    ++epoch_;
    for (const NodeId keeper : quorum) {
      nodes_[keeper].disk.promised_epoch = epoch_;
      if (nodes_[keeper].disk.stamp > newest.stamp) newest = nodes_[keeper].disk;
    }
    leader_ = {.node = any_node(),
               .head = {{epoch_, newest.stamp.sequence + 1}, newest.table, epoch_, newest.stamp},
               .began_ms = time_.now_ms()};
  }

  void write() {
    if (leader_.node == kNoNode || !runs(leader_.node) || leader_.head.stamp != leader_.shown.stamp) return;
    leader_.head.previous = leader_.head.stamp;
    ++leader_.head.stamp.sequence;
    leader_.head.table = leader_.head.stamp;
    leader_.began_ms = time_.now_ms();
    leader_.level.clear();
    leader_.to_recall.reset();
    lead();
  }

  keeper::Answer take(NodeId keeper, const Disk& head, uint64_t settled) {
    Machine& machine = nodes_[keeper];
    keeper::Answer answer;
    if (head.stamp.epoch < machine.disk.promised_epoch || head.stamp < machine.disk.stamp) return answer;
    keeper::Request request;
    request.set_epoch(head.stamp.epoch);
    request.set_settled(settled);
    set_stamp(request.mutable_append()->mutable_previous(), head.previous);
    request.mutable_append()->set_is_visible(head.table == head.stamp);
    machine.process->is_verified |= std::exchange(machine.disk, head).stamp == head.stamp;
    answer.set_verified(machine.process->is_verified);
    answer.set_config(config_.SerializeAsString());
    set_stamp(answer.mutable_stamp(), head.stamp);
    machine.process->grants->follow(request, 0, answer, clock_ms(keeper));
    if (flaw_ == Flaw::kTrustsYoungKeepers && !answer.lessees().empty() && answer.lessees(0).life() == 0)
      answer.mutable_lessees()->DeleteSubrange(0, 1);
    return answer;
  }

  // As KeeperFeed does.
  void lead() {
    const Disk head = leader_.head;
    for (const NodeId keeper : keepers_) {
      call(
          leader_.node, keeper,
          [=, this, settled = leader_.shown.stamp.sequence](Machine&) { return take(keeper, head, settled); },
          [=, this](const keeper::Answer& answer) {
            if (leader_.node == kNoNode || to_stamp(answer.stamp()) != leader_.head.stamp) return;
            leader_.level.insert(keeper);
            leader_.lessees.add(answer, kNodes, clock_ms(leader_.node));
          });
    }
    if (head.stamp == leader_.shown.stamp || !is_write_quorum(config_, leader_.level)) return;
    const bool skips = flaw_ == (head.table == head.stamp ? Flaw::kNoRecall : Flaw::kNewLeaderDoesNotRecall);
    Lessees& left = leader_.to_recall ? *leader_.to_recall
                                      : leader_.to_recall.emplace(skips ? Lessees() : leader_.lessees);
    if (left.expire(clock_ms(leader_.node)) == 0) {
      leader_.shown = head;
      known_ = std::max(known_, head.table);
      longest_write_ms = std::max(longest_write_ms, time_.now_ms() - leader_.began_ms);
    }
    const Stamp visible = left.visible();
    for (const NodeId node : left.nodes()) {
      call(
          leader_.node, node,
          [=, this](Machine& one) { return one.process->lease->recall(visible, clock_ms(node)); },
          [=, this](const keeper::Answer& answer) {
            if (leader_.to_recall && leader_.head.stamp == head.stamp)
              leader_.to_recall->release({{node, answer}});
          });
    }
  }

  void tick() {
    if (leader_.node == kNoNode && time_.now_ms() >= next_election_ms_) elect();
    if (leader_.node != kNoNode && runs(leader_.node)) lead();
    for (NodeId node = 0; node < kNodes; ++node) {
      if (!runs(node)) continue;
      const KeeperWatch::Round round =
          nodes_[node].process->lease->next_round(keepers_, kNodes, clock_ms(node));
      for (const NodeId keeper : round.keepers) {
        poll(node, keeper, round.request.poll().reader(),
             [=, this, sent_ms = clock_ms(node)](const keeper::Answer& answer) {
               nodes_[node].process->lease->note_answer(keeper, answer, sent_ms, clock_ms(node));
             });
      }
    }
  }

  // As ViewCache does.
  void read(NodeId node) {
    if (!runs(node)) return;
    const std::shared_ptr<Process> process = nodes_[node].process;
    const auto show = [=, this, least = known_](const Disk& view, size_t& count) {
      stale_reads += view.table < least ? 1 : 0;
      known_ = std::max(known_, view.table);
      process->view = view;
      ++count;
    };
    if (process->lease->covers(process->view.stamp, clock_ms(node))) return show(process->view, cached_reads);
    const NodeId asked = leader_.node != kNoNode && time_.below(4) != 0
                             ? leader_.node
                             : keepers_[time_.below(keepers_.size())];
    send(node, asked, [=, this] {
      if (asked != leader_.node)
        return stand_in(asked, [=, this](const Disk& view) {
          send(asked, node, [=, this] { show(view, stand_in_reads); });
        });
      const bool is_writing = leader_.head.stamp != leader_.shown.stamp;
      if (leader_.shown.stamp.epoch == 0 ||
          (is_writing && time_.now_ms() - leader_.began_ms >= trusted_ms(kUnsettledMs + kLeaseMs)))
        return;
      send(asked, node, [=, this, view = leader_.shown] { show(view, asked_reads); });
    });
  }

  void stand_in(NodeId self, const std::function<void(const Disk&)>& answer) {
    const Disk disk = nodes_[self].disk;
    if (!nodes_[self].process->is_verified) return;
    const KeeperSnapshot snapshot{
        {}, config_.SerializeAsString(), nodes_[self].process->grants->visible(), disk.stamp};
    const auto answers = std::make_shared<KeeperAnswers>();
    for (const NodeId keeper : keepers_) {
      poll(self, keeper, {}, [=, this](const keeper::Answer& one) {
        if (vouch_for(snapshot, *answers)) return;
        ((*answers)[keeper] = one).set_is_settled(one.is_settled() || flaw_ == Flaw::kShowsUnsettled);
        if (vouch_for(snapshot, *answers)) answer(disk);
      });
    }
  }

  Timeline time_;
  Flaw flaw_;
  std::vector<NodeId> keepers_;
  keeper::Config config_;
  std::array<Machine, kNodes> nodes_;
  Term leader_;
  uint64_t epoch_ = 0;
  uint32_t lives_ = 0;
  int64_t next_election_ms_ = 0;
  Stamp known_;  // the latest table that was confirmed or read
};

size_t stale_reads(uint64_t seed, Flaw flaw) {
  LeasedCluster cluster(seed, flaw);
  cluster.shake();
  cluster.run(60'000);
  EXPECT_GT(cluster.cached_reads, 0) << seed;
  return cluster.stale_reads;
}

TEST(ReadLeases, NoReadIsStaleOrGoesBack) {
  for_each_seed(80, [](uint64_t seed) { EXPECT_EQ(stale_reads(seed, Flaw::kNone), 0); });
}

TEST(ReadLeases, NoStandInShowsAWriteThatALaterTermLacks) { EXPECT_EQ(stale_reads(379, Flaw::kNone), 0); }

TEST(ReadLeases, EachStepIsNeeded) {
  for (const Flaw flaw :
       {Flaw::kNoRecall, Flaw::kTrustsYoungKeepers, Flaw::kNewLeaderDoesNotRecall, Flaw::kShowsUnsettled}) {
    uint64_t seed = 0;
    while (seed < 80 && stale_reads(seed, flaw) == 0) ++seed;
    EXPECT_LT(seed, 80) << static_cast<int>(flaw);
  }
}

TEST(ReadLeases, WithoutFaultsNoWriteWaitsForALease) {
  LeasedCluster cluster(1, Flaw::kNone);
  cluster.run(60'000);
  EXPECT_LT(cluster.longest_write_ms, kLeaseMs / 4);
}

TEST(ReadLeases, NodesKeepTheirViewsUnderANewLeader) {
  LeasedCluster cluster(1, Flaw::kNone);
  cluster.run(5'000);
  cluster.writes = false;
  cluster.run(5'000);
  const size_t before = cluster.asked_reads + cluster.stand_in_reads;
  cluster.replace_leader();
  cluster.run(10'000);
  EXPECT_EQ(cluster.asked_reads + cluster.stand_in_reads, before);
}

TEST(ReadLeases, ReadsGoOnWithoutALeader) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    LeasedCluster cluster(seed, Flaw::kNone);
    cluster.run(5'000);
    cluster.lose_leader_for_good();
    cluster.run(kUnsettledMs + (2 * kLeaseMs));
    const size_t before = cluster.cached_reads;
    cluster.run(60'000);
    EXPECT_GT(cluster.cached_reads - before, 4'500) << seed;
  }
}

}  // namespace
}  // namespace prefixsort
