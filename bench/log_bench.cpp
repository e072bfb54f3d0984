// log_bench [--nodes 4] [--writers 1] [--seconds 10] [--tls 0] [--etcd-first 0]
//
// Posts of 100 CDXJ lines to the log, with real sockets, files under TMPDIR, keepers and etcd. The nodes are
// threads of this process. A writer sends to any node, which passes the post to the leader, and holders sort
// the lines into their memory. There is no HTTP and no merge: every second, all lines are read back from both
// of their holders, checked against the posts that were sent, and trimmed.
//
// It first prints the least that a post can take here. bench/log_postgres.py times PostgreSQL.
#include <sys/resource.h>

#include "base/test_folder.h"
#include "cluster/test_cluster.h"
#include "log_nodes.h"

namespace prefixsort {
namespace {

constexpr char kOfCatalog = 'c';
constexpr char kEcho = 'e';
constexpr size_t kCopies = 2;

template <typename Work>
double median_ms(const Work& work) {
  Waits waits;
  for (uint64_t turn = 0; turn < 500; ++turn) {
    const int64_t start_us = steady_us();
    work(turn);
    waits.add(steady_us() - start_us);
  }
  return waits.take().median_ms;
}

class Bench {
 public:
  explicit Bench(std::map<std::string, int64_t> options)
      : options_(std::move(options)),
        client_(options_["--nodes"]),
        etcd_(client_),
        fabric_(client_ + 1, options_["--tls"] != 0, folder_.path()),
        nodes_(fabric_, pool_, client_, 0, kCopies) {
    nodes_.serve_other = [this](NodeId to, std::string request, Fabric::Answer answer) {
      if (request[0] == kEcho) return answer("");
      request.erase(0, 1);
      if (Catalog::is_poll(request)) return answer(catalogs_[to]->serve_peer(request));
      fabric_.on_disk(to, [=, this] { answer(catalogs_[to]->serve_peer(request)); });
    };
    for (NodeId node = 0; node < client_; ++node) start_catalog(node);
    for (NodeId node = 0; node < client_; ++node) poll_keepers(node);
    await("an election", [&] { return (term_ = catalogs_[LogNodes::kLeader]->campaign()) != nullptr; });
    nodes_.start({term_->epoch(), [this] { return term_->proof()(); }, std::bind_front(&Bench::commit, this)},
                 std::bind_front(&Bench::ask_keepers, this));
    fabric_.run_for(2'500'000);  // until the leases of any earlier leader have ended
  }
  ~Bench() {
    fabric_.run({LogNodes::kLeader}, [&] { nodes_.appender->end_term(); });
    committer_.reset();
    term_.reset();
    fabric_.stop();
  }

  void print_limit() {
    const std::string post = kEcho + std::string(pool_.text(0));
    std::string frames;
    const double pack =
        median_ms([&](uint64_t turn) { frames = encode_post({1, std::string(pool_.text(turn))}); });
    const auto call = [&](const std::string& body) {
      return median_ms([&](uint64_t) { fabric_.network(client_).call(1, body, {}); });
    };
    const auto sync = [&](const std::string& bytes) {
      LogFolder disk(folder_.new_path());
      return median_ms([&](uint64_t turn) { disk.write({1, 1}, turn * bytes.size(), bytes); });
    };
    const std::string record = kEcho + std::string(1000, 'x');
    const double calls = (2 * call(post)) + call(kEcho + frames) + call(record);
    const double syncs = sync(frames) + sync(record);
    fmt::print(
        "limit: {:.2f} ms = four calls {:.2f} + two syncs {:.2f} + packing {:.2f}, of {} bytes into {}\n",
        calls + syncs + pack, calls, syncs, pack, post.size(), frames.size());
  }

  void measure() {
    const int64_t writers = options_["--writers"];
    const double cpu_before = fabric_.cpu_seconds(kNoNode);
    const int64_t start_us = steady_us();
    end_us_ = start_us + (options_["--seconds"] * 1'000'000);
    writing_ = writers;
    for (int64_t writer = 0; writer < writers; ++writer) fabric_.run({client_}, [&] { write(); });
    ::setpriority(PRIO_PROCESS, ::gettid(), kJobNiceness);  // its check stands for a merge
    while (writing_ > 0) {
      fabric_.run_for(std::clamp<int64_t>(end_us_ - steady_us(), 1000, 1'000'000));
      if (steady_us() < end_us_) check_and_trim();
    }
    const double seconds = static_cast<double>(steady_us() - start_us) / 1e6;
    const double cpu = fabric_.cpu_seconds(kNoNode) - cpu_before;
    const wal::Sum sum = check_and_trim();
    const Waits::Summary waits = waits_.take();
    invariant(sum.posts() == waits.count && sum.digest() == sent_digest_, "the log has each post once");
    const auto posts = static_cast<double>(waits.count);
    fmt::print(
        "{} writers: {:.0f} posts/s, median {:.2f} ms, 99% {:.2f} ms, {:.1f} posts a commit, {:.2f} ms of "
        "CPU a post\n",
        writers, posts / seconds, waits.median_ms, waits.slow_ms, posts / static_cast<double>(commits_),
        1000 * cpu / posts);
  }

 private:
  void start_catalog(NodeId node) {
    etcd_.stop_node(node);
    const auto call_peer = [=, this](NodeId peer, const std::string& request, Charge,
                                     Network::Callback done) {
      fabric_.network(node).call(peer, kOfCatalog + request, {.timeout_ms = 10'000, .lane = Lane::kControl},
                                 std::move(done));
    };
    auto file = std::make_shared<const ClusterFile>(etcd_.file);
    catalogs_.push_back(std::make_unique<Catalog>(
        Catalog::Options{[file = std::move(file)] { return file; }, node,
                         etcd_.file.nodes[node].dir / "catalog", &etcd_.meter, call_peer}));
  }

  void poll_keepers(NodeId node) {
    catalogs_[node]->poll_keepers();
    fabric_.after({node}, 50'000, [=, this] { poll_keepers(node); });
  }

  void ask_keepers(NodeId node, const std::function<void(NodeId, const std::string&)>& on_answer) {
    catalogs_[node]->ask_for_log_head([=, this](NodeId keeper, const std::string& answer) {
      fabric_.run({node, true}, [&] { on_answer(keeper, answer); });
    });
  }

  void commit(RecordMap changes, std::function<void(bool)> done) {
    ++commits_;
    committer_->post([this, changes = std::move(changes), done = std::move(done)] {
      options_.at("--etcd-first") != 0 ? void(term_->write(changes, {}))
                                       : term_->write_ahead_of_etcd(changes);
      fabric_.run({LogNodes::kLeader}, [&] { done(true); });
    });
  }

  void write() {
    const int64_t start_us = steady_us();
    if (start_us >= end_us_) return void(--writing_);
    const uint64_t number = posts_++;
    for (size_t line = 0; line < PostPool::kLines; ++line)
      sent_digest_ += checksum(pool_.lines[pool_.first_line(number) + line]);
    nodes_.post(client_, number % client_, number, [=, this](LogPosition position) {
      invariant(position != 0, "no post fails");
      waits_.add(steady_us() - start_us);
      write();
    });
  }

  wal::Sum check_and_trim() {
    wal::Table table;
    fabric_.run({LogNodes::kLeader}, [&] { table = nodes_.appender->tables().at(LogNodes::kTable); });
    const wal::Sum& sum = table.latest();
    Totals found;
    for (size_t range = 0; range < nodes_.ranges(); ++range)
      for (size_t copy = 0; copy < kCopies; ++copy)
        found += read(range, nodes_.holder_of(range, copy), sum.position());
    invariant(found.keys == kCopies * (sum.keys() - checked_.keys()) &&
                  found.digest == kCopies * (sum.digest() - checked_.digest()),
              "each holder has each of its lines once");
    fabric_.run({LogNodes::kLeader}, [&] { nodes_.appender->trim(LogNodes::kTable, sum); });
    return checked_ = sum;
  }

  Totals read(size_t range, NodeId holder, LogPosition through) {
    std::promise<LogCursor> ready;
    LogFollower& follower = *nodes_.nodes[holder]->follower;
    fabric_.run({holder, true}, [&] {
      follower.await_position(through, [&](const LogFollower::Ready& outcome) {
        invariant(!outcome.error, "no read fails");
        ready.set_value(follower.read(nodes_.span_of(range), checked_.position(), through));
      });
    });
    Totals found;
    for (LogCursor cursor = ready.get_future().get(); const auto line = cursor.next();)
      found.add(line->line, 1);
    return found;
  }

  std::map<std::string, int64_t> options_;
  const NodeId client_;  // after the nodes
  const PostPool pool_{static_cast<uint64_t>(unix_ms())};
  TestFolder folder_;
  TestCluster etcd_;
  std::vector<std::unique_ptr<Catalog>> catalogs_;
  SocketFabric fabric_;
  LogNodes nodes_;
  std::unique_ptr<Catalog::Term> term_;
  std::optional<Workers> committer_{1};
  int64_t end_us_ = 0;
  std::atomic<int64_t> writing_ = 0;
  std::atomic<uint64_t> commits_ = 0;
  uint64_t posts_ = 0;
  uint64_t sent_digest_ = 0;
  wal::Sum checked_;
  Waits waits_;
};

}  // namespace
}  // namespace prefixsort

int main(int argc, char** argv) {
  prefixsort::Bench bench(prefixsort::parse_numbers(
      argc, argv, {{"--nodes", 4}, {"--writers", 1}, {"--seconds", 10}, {"--tls", 0}, {"--etcd-first", 0}}));
  bench.print_limit();
  bench.measure();
}
