// log_end_bench [--nodes 500] [--posts 200] [--reads 5000] [--seconds 5] [--tls 1] [--lose-leader 0]
//               [--simulate 0] [--round-trip-us 2000] [--mbit 1000]
//
// What it costs that reads learn where the log ends: a post's wait, what is added to a look-up's wait at its
// holder, and the CPU of all nodes and of the leader's network thread. Then the busiest holder falls silent,
// or the leader. Posts and look-ups come at random moments, at the given rates a second. A few lines are far
// busier than the rest, and one look-up in twenty is of the post that was confirmed last, and must find it.
//
// The nodes are threads of this process on the real network layer, with files under TMPDIR, or else
// simulated. The keepers are stand-ins that sync each head and say it from memory. See
// journal/where-the-log-ends.md.
#include <cmath>

#include "base/test_folder.h"
#include "log_nodes.h"

namespace prefixsort {
namespace {

constexpr char kCommit = 'w';
constexpr char kAskKeeper = 'k';
constexpr std::array<NodeId, 6> kKeepers = {0, 1, 2, 3, 4, 5};

class Bench {
 public:
  Bench(std::map<std::string, int64_t> options, Fabric& fabric)
      : options_(std::move(options)),
        count_(options_["--nodes"]),
        fabric_(fabric),
        keepers_(std::min<size_t>(count_, kKeepers.size())),
        nodes_(fabric, pool_, count_, count_ >= 64 ? 1 : 0, count_ >= 5 ? 3 : 2) {
    for (NodeId id = 0; id < keepers_.size(); ++id)
      keepers_[id].disk = fabric.make_disk(fmt::format("keeper-{}", id));
    nodes_.serve_other = std::bind_front(&Bench::serve_keeper, this);
    nodes_.start({1, [] { return true; }, std::bind_front(&Bench::commit, this)},
                 std::bind_front(&Bench::ask_keepers, this));
    fabric_.run_for(1'000'000);
    keep_coming(options_["--posts"], [this] { post(); });
    keep_coming(options_["--reads"], [this] { look_up(); });
  }
  ~Bench() { fabric_.stop(); }

  void run() {
    measure("warming up", 2);
    measure("steady", options_["--seconds"]);
    const NodeId busiest = std::max<NodeId>(1, nodes_.holder_of(nodes_.range_of(pool_.lines[0]), 0));
    const bool loses_leader = options_["--lose-leader"] != 0;
    fabric_.is_lost[loses_leader ? LogNodes::kLeader : busiest] = true;
    measure(loses_leader ? "the leader is lost" : "a holder is lost", 5);
  }

 private:
  struct StandIn {
    std::mutex mutex;
    std::unique_ptr<LogDisk> disk;
    uint64_t bytes = 0;
    wal::Head head;
  };

  bool is_quorum(size_t count) const { return 2 * count > keepers_.size(); }

  void serve_keeper(NodeId id, const std::string& request, const Fabric::Answer& answer) {
    StandIn& keeper = keepers_[id];
    if (request[0] == kAskKeeper) {
      keeper::Answer said;
      said.set_accepted(true);
      said.mutable_stamp()->set_epoch(1);
      said.set_config(config_);
      said.set_log_head(keeper.head.SerializeAsString());
      return answer(said.SerializeAsString());
    }
    fabric_.on_disk(id, [=, this, &keeper] {
      const std::scoped_lock lock(keeper.mutex);
      keeper.disk->write({1, 1}, std::exchange(keeper.bytes, keeper.bytes + request.size()), request);
      fabric_.after({id}, 0, [=, &keeper] {
        if (wal::Head head; head.ParseFromString(request.substr(1)) && head.end() >= keeper.head.end())
          keeper.head = head;
        answer("");
      });
    });
  }

  void commit(const RecordMap& changes, const std::function<void(bool)>& done) {
    const auto synced = std::make_shared<size_t>(0);
    for (NodeId keeper = 0; keeper < keepers_.size(); ++keeper) {
      fabric_.call({LogNodes::kLeader}, keeper, kCommit + changes.at(kLogHeadKey),
                   [=, this](const auto& reply) {
                     if (!reply || is_quorum(*synced)) return;
                     if (is_quorum(++*synced)) done(true);
                   });
    }
  }

  void ask_keepers(NodeId node, const std::function<void(NodeId, const std::string&)>& on_answer) {
    for (NodeId keeper = 0; keeper < keepers_.size(); ++keeper) {
      fabric_.call({node, true}, keeper, {kAskKeeper}, [=](const std::optional<std::string>& reply) {
        if (reply) on_answer(keeper, *reply);
      });
    }
  }

  void keep_coming(int64_t rate, const std::function<void()>& work, std::optional<int64_t> due_us = {}) {
    if (rate == 0) return;
    const double gap_us = -std::log(static_cast<double>(dice_.between(1, 1 << 30)) / (1 << 30)) * 1e6 /
                          static_cast<double>(rate);
    const int64_t next_us = due_us.value_or(fabric_.now_us()) + static_cast<int64_t>(gap_us);
    fabric_.after({kNoNode}, std::max<int64_t>(0, next_us - fabric_.now_us()), [=, this] {
      work();
      keep_coming(rate, work, next_us);
    });
  }

  void post() {
    const NodeId gateway = dice_.below(count_);
    if (fabric_.is_lost[gateway] || fabric_.is_lost[LogNodes::kLeader]) return;
    ++posts_;
    nodes_.post(gateway, gateway, posts_,
                [this, number = posts_, start_us = fabric_.now_us()](LogPosition position) {
                  if (fabric_.is_lost[LogNodes::kLeader]) return;
                  post_waits_.add(fabric_.now_us() - start_us);
                  if (position == 0) return void(++failures_);
                  const std::scoped_lock lock(mutex_);
                  last_confirmed_ = std::max(last_confirmed_, {position, number});
                });
  }

  void look_up() {
    std::unique_lock lock(mutex_);
    const auto [position, number] = dice_.one_in(20) ? last_confirmed_ : std::pair<LogPosition, uint64_t>();
    lock.unlock();
    const std::string_view line =
        pool_
            .lines[position != 0 ? pool_.first_line(number) + dice_.below(PostPool::kLines) : dice_.rank(17)];
    const size_t range = nodes_.range_of(line);
    NodeId holder = nodes_.holder_of(range, 0);
    for (size_t copy = 1; fabric_.is_lost[holder] && copy < 2; ++copy) holder = nodes_.holder_of(range, copy);
    wal::Span span = nodes_.span_of(range);
    span.set_from(std::string(line));
    span.set_to(std::string(line) + '\0');
    fabric_.after({holder, true}, 0, [=, this] {
      LogFollower& follower = *nodes_.nodes[holder]->follower;
      const auto done = [=, this, &follower, start_us = fabric_.now_us()](const LogFollower::Ready& ready) {
        read_waits_.add(fabric_.now_us() - start_us);
        if (ready.error) return void(++failures_);
        LogCursor cursor = follower.read(span, 0, ready.through);
        cursor.seek_end();
        invariant(cursor.previous().value_or(LoggedLine()).position >= position, "no read is stale");
      };
      follower.await_span(span, done);
    });
  }

  void measure(std::string_view label, int64_t seconds) {
    const auto totals = [&] {
      return std::array{fabric_.cpu_seconds(), fabric_.cpu_seconds(LogNodes::kLeader), fabric_.cpu_seconds(1),
                        static_cast<double>(fabric_.calls),
                        8e-6 * static_cast<double>(fabric_.sent_bytes[LogNodes::kLeader])};
    };
    const auto before = totals();
    fabric_.run_for(seconds * 1'000'000);
    auto rates = totals();
    for (size_t at = 0; at < rates.size(); ++at)
      rates[at] = (rates[at] - before[at]) / static_cast<double>(seconds);
    const auto describe = [](Waits& waits) {
      const Waits::Summary all = waits.take();
      return fmt::format("{:6} in {:6.2f} {:7.2f} {:7.1f} ms", all.count, all.median_ms, all.slow_ms,
                         all.most_ms);
    };
    fmt::print(
        "{:<19} posts {} | look-ups {} | {} failed | cores: {:.2f}, leader {:.2f}, a keeper {:.2f} | {:.0f} "
        "calls/s, leader {:.0f} Mbit/s\n",
        label, describe(post_waits_), describe(read_waits_), failures_.exchange(0), rates[0], rates[1],
        rates[2], rates[3], rates[4]);
  }

  std::map<std::string, int64_t> options_;
  const size_t count_;
  Fabric& fabric_;
  const PostPool pool_{7};
  std::vector<StandIn> keepers_;
  const std::string config_ = majority_config(std::span(kKeepers).first(keepers_.size())).SerializeAsString();
  LogNodes nodes_;
  Dice dice_{7, 1};
  uint64_t posts_ = 0;
  std::mutex mutex_;
  std::pair<LogPosition, uint64_t> last_confirmed_;
  Waits post_waits_;
  Waits read_waits_;
  std::atomic<uint64_t> failures_ = 0;
};

}  // namespace
}  // namespace prefixsort

int main(int argc, char** argv) {
  using namespace prefixsort;
  auto options = parse_numbers(argc, argv,
                               {{"--nodes", 500},
                                {"--posts", 200},
                                {"--reads", 5000},
                                {"--seconds", 5},
                                {"--tls", 1},
                                {"--lose-leader", 0},
                                {"--simulate", 0},
                                {"--round-trip-us", 2000},
                                {"--mbit", 1000}});
  const TestFolder folder;
  std::unique_ptr<Fabric> fabric;
  if (options["--simulate"] != 0) {
    fabric =
        std::make_unique<SimulatedFabric>(options["--nodes"], options["--round-trip-us"], options["--mbit"]);
  } else {
    fabric = std::make_unique<SocketFabric>(options["--nodes"], options["--tls"] != 0, folder.path());
  }
  fmt::print("Waits are the median, the 99th percentile and the longest.\n");
  Bench(options, *fabric).run();
}
