#pragma once

#include "log/holder/follower.h"
#include "log/replica/replica.h"
#include "log/simulation/test_keepers.h"
#include "log/simulation/test_model.h"

namespace prefixsort {

// Bugs that are planted round the real classes, to show that the model finds their kind.
enum class LogFlaw : uint8_t {
  kNone,
  kNoSync,
  kNoFence,
  kTwoCopiesOnOneMachine,
  kChecksAlwaysPass,
  kNewLeaderLacksIds,
  kDeposedLeaderAnswers,
  kNewLeaderIgnoresLeases,
  kLesseeIsNotWaitedFor,
  kLeaseIsTrustedTooLong,
  kWrittenPassesForCommitted,
  kOneKeeperIsBelieved,
  kAnyLeaderTakesAPost,
};

// The real replica, follower and appender on each node, with writers and readers whom the model checks.
class SimulatedLogCluster {
 public:
  static constexpr uint64_t kTables = 2;

  struct Node {
    uint32_t machine = 0;
    SimulatedLogDisk disk;
    int64_t disk_us = 0;  // the most that a call takes
    std::optional<LogReplica> replica;
    LogSpans spans;
    size_t follower_bytes = 0;
    std::optional<LogFollower> follower;
    NodeId leader = kNoNode;  // as it believes
    ModelKeepers::State records;
    std::optional<LogAppender> appender;
  };
  struct Counts {
    uint64_t confirmed = 0;
    uint64_t refused = 0;
    uint64_t reads = 0;
    uint64_t reads_at_once = 0;
    uint64_t reads_with_no_leader = 0;
    uint64_t begun_reads = 0;
    uint64_t answered_reads = 0;  // or refused for want of memory
    uint64_t lines_read = 0;
  };

  SimulatedLogCluster(uint64_t seed, size_t machines, size_t node_count, LogFlaw flaw)
      : world(seed, node_count),
        nodes(node_count),
        keepers(world, machines,
                [this](const RecordMap& records) { check_copies(model.note_chosen(records)); }),
        wanted_copies(machines >= 5 ? 3 : 2),
        flaw_(flaw) {
    world.serve = std::bind_front(&SimulatedLogCluster::serve, this);
    keepers.ignores_fences = flaw == LogFlaw::kNoFence;
    keepers.trusts_one_keeper = flaw == LogFlaw::kOneKeeperIsBelieved;
    for (NodeId node = 0; node < node_count; ++node) {
      nodes[node].machine = node % machines;
      nodes[node].disk.skips_syncs = flaw == LogFlaw::kNoSync;
      start(node);
    }
  }

  void start(NodeId id) {
    LogWorld::Process& process = world.process(id);
    if (process.runs()) return;
    ++process.life;
    process.zero_us = world.draw(0, 1'000'000'000);
    process.permille = flaw_ == LogFlaw::kLeaseIsTrustedTooLong && id % 2 == 0 ? 500 : world.draw(985, 1015);
    Node& node = nodes[id];
    node.replica.emplace(node.disk, world.draw(20, 600));
    node.spans.Clear();
    for (int spans = 0; spans < 2; ++spans)
      *node.spans.Add() = span_within(LogModel::whole(world.dice.below(kTables)));
    node.follower_bytes = world.dice.one_in(8) ? 4096 : 1 << 20;
    const LogFollower::Cluster cluster{[&node] { return node.leader; },
                                       std::bind_front(&ModelKeepers::ask, &keepers, id)};
    node.follower.emplace(process, cluster, world.dice.next(), node.spans, 0, node.follower_bytes);
  }

  void kill(NodeId id) {
    if (!world.process(id).runs()) return;
    ++world.process(id).life;
    world.process(id).paused_until_us = 0;
    nodes[id].appender.reset();
    nodes[id].follower.reset();
    nodes[id].replica.reset();
  }

  // The old leader is not told.
  bool elect(NodeId id) {
    const std::optional<ModelKeepers::State> state = keepers.elect(id);
    if (!state) return false;
    Node& node = nodes[id];
    if (node.appender) node.appender->end_term();
    node.records = *state;
    leader = id;
    const uint64_t epoch = state->stamp.epoch;
    const LogAppender::Term term{
        epoch,
        [=, this] { return keepers.latest_epoch() == epoch || flaw_ == LogFlaw::kDeposedLeaderAnswers; },
        [=, this, &node](const RecordMap& changes, std::function<void(bool)> done) {
          keepers.write(id, node.records, changes, [=, this](bool is_confirmed) {
            if (!is_confirmed && keepers.latest_epoch() == epoch) leader = kNoNode;
            done(is_confirmed);
          });
        }};
    RecordMap records = *state->records;
    if (flaw_ == LogFlaw::kNewLeaderLacksIds)
      std::erase_if(records, [](const auto& record) { return record.first.starts_with("log/posts/"); });
    LogWorld::Process& process = world.process(id);
    const int64_t permille = process.permille;
    if (flaw_ == LogFlaw::kNewLeaderIgnoresLeases) process.permille *= 100;
    node.appender.emplace(process, term, records, limits);
    process.permille = permille;
    tell_leader_of_nodes();
    return true;
  }

  // As heartbeats would, and like them it is often late.
  void tell_leader_of_nodes() {
    if (!has_leader()) return;
    std::map<NodeId, LogNode> seen;
    for (NodeId id = 0; id < nodes.size(); ++id) {
      const uint32_t machine = flaw_ == LogFlaw::kTwoCopiesOnOneMachine ? id : nodes[id].machine;
      seen[id] = {machine, machine / 4, world.can_call(leader, id), world.process(id).life};
      if (seen[id].is_up) nodes[id].leader = leader;
    }
    nodes[leader].appender->set_nodes(seen);
  }
  bool has_leader() { return leader != kNoNode && world.is_awake(leader) && nodes[leader].appender; }

  void post(NodeId gateway) {
    const auto writing = std::make_shared<Writing>(gateway);
    writing->post = {.id = world.dice.next(), .ticket = model.head.end()};
    PostContent content{world.dice.below(kTables)};
    for (uint64_t lines = world.dice.below(5); lines > 0; --lines)
      (world.dice.one_in(6) ? content.tombstones : content.lines) += draw_line() + "\n";
    content.is_barrier = world.dice.one_in(20);
    writing->post.body = encode_post(content);
    model.note_sent(writing->post.id, content);
    world.on(gateway, [=, this] { try_post(writing); })();
  }

  void read(NodeId id) {
    if (!world.is_awake(id)) return;
    Node& node = nodes[id];
    const wal::Span span = span_within(node.spans[static_cast<int>(world.dice.below(node.spans.size()))]);
    const int64_t begun_us = world.time.now_us();
    const LogPosition begun = model.head.end();
    const uint64_t kind = world.dice.below(12);
    const auto done = [=, this, &node](const LogFollower::Ready& ready) {
      model.require(node.follower->bytes() <= node.follower_bytes, "a follower stays within its memory");
      if (!ready.error || ready.error->fault() == Fault::kDisk) ++counts.answered_reads;
      if (ready.error) return;
      if (kind == 0) model.require(ready.through >= begun, "no read is stale");
      const LogPosition after = std::max(model.flushed[span.table()], node.follower->floor());
      counts.lines_read +=
          model.check_read(span, begun, ready.through, node.follower->read(span, after, ready.through));
      ++counts.reads;
      counts.reads_at_once += world.time.now_us() == begun_us && kind > 1 ? 1 : 0;
      counts.reads_with_no_leader += has_leader() ? 0 : 1;
    };
    ++counts.begun_reads;
    if (kind == 0) return node.follower->await_end(done);
    kind == 1 ? node.follower->await_position(begun, done) : node.follower->await_span(span, done);
  }

  // As if a merge had put the table's posts into its files.
  void flush(uint64_t table) {
    if (!has_leader() || !nodes[leader].appender->tables().contains(table)) return;
    const wal::Sum sum = nodes[leader].appender->tables().at(table).latest();
    model.check_sum(table, sum);
    model.flushed[table] = std::max(model.flushed[table], sum.position());
    nodes[leader].appender->trim(table, sum);
    const NodeId holder = world.dice.below(nodes.size());
    if (world.is_awake(holder))
      nodes[holder].follower->drop_through(std::min(model.flushed[0], model.flushed[1]));
  }

  // The machines on which the file would be whole after a power cut.
  size_t count_whole_copies(const wal::File& file) {
    std::set<uint32_t> machines;
    for (const NodeId id : file.nodes()) {
      const auto found = nodes[id].disk.synced.find(id_of(file));
      if (found != nodes[id].disk.synced.end() && is_whole(file, found->second))
        machines.insert(nodes[id].machine);
    }
    return machines.size();
  }

  LogWorld world;
  std::vector<Node> nodes;
  LogModel model;
  ModelKeepers keepers;
  const size_t wanted_copies;
  LogLimits limits{.file_bytes = 1500, .group_bytes = 2000, .feed_bytes = 1000, .ids_kept_ms = 1500};
  NodeId leader = kNoNode;
  size_t least_copies = 2;  // of a post that commits now
  Counts counts;

 private:
  struct Writing {
    NodeId gateway = kNoNode;
    LogPost post{};
    int tries_left = 6;
    bool is_over = false;
    std::multiset<uint64_t> unanswered{};  // the epochs of those tries
  };

  std::string draw_line() {
    std::string line;
    world.dice.append(line, world.dice.below(4), "abcd");
    return line;
  }

  wal::Span span_within(wal::Span span) {
    std::string from = draw_line();
    std::string to = draw_line();
    if (to < from) std::swap(from, to);
    if (contains(span, from) && !world.dice.one_in(3)) span.set_from(from);
    if (contains(span, to) && !world.dice.one_in(3)) span.set_to(to);
    return span;
  }

  bool is_whole(const wal::File& file, std::string_view bytes) try {
    if (!bytes.starts_with(kLogFileMagic)) return false;
    FrameScanner frames(bytes.substr(kLogFileMagic.size()), file.epoch(), file.start());
    while (frames.position() < file.end() && frames.next()) {
      const PostContent found = decode_post(frames.body());
      const auto sent = model.history.find(frames.position());
      if (sent == model.history.end() || encode_post(found) != encode_post(*sent->second)) return false;
    }
    return frames.position() == file.end();
  } catch (const Error&) {
    return false;
  }

  void check_copies(const std::vector<LogPosition>& committed) {
    for (const LogPosition position : committed) {
      const wal::File& file = *std::ranges::lower_bound(model.head.files(), position, {}, &wal::File::end);
      std::set<uint32_t> machines;
      for (Node& node : nodes)
        if (node.disk.written_bytes[id_of(file)] >= offset_in(file, position)) machines.insert(node.machine);
      model.require(machines.size() >= least_copies, "a post is on enough machines when it commits");
    }
  }

  // A writer tries again if it hears nothing, and never goes back to an earlier leader. A refusal is final
  // unless a try to the same leader is unanswered, since that one may still be on its way.
  void try_post(const std::shared_ptr<Writing>& writing) {
    if (writing->is_over || writing->tries_left-- == 0) return;
    world.process(writing->gateway).after(world.draw(5'000, 300'000), [=, this] { try_post(writing); });
    const NodeId to = nodes[writing->gateway].leader;
    if (to == kNoNode || nodes[to].records.stamp.epoch < writing->post.epoch) return;
    const uint64_t epoch = writing->post.epoch = nodes[to].records.stamp.epoch;
    writing->unanswered.insert(epoch);
    const auto conclude = [=, this](const PostVerdict& verdict) {
      if (verdict.may_be_stored) return;
      writing->unanswered.erase(writing->unanswered.find(epoch));
      if (!verdict.error) model.note_confirmed(writing->post.id, verdict.position);
      if (verdict.error && writing->unanswered.lower_bound(epoch) != writing->unanswered.end()) return;
      if (std::exchange(writing->is_over, true)) return;
      if (verdict.error) model.note_refused(writing->post.id);
      ++(verdict.error ? counts.refused : counts.confirmed);
    };
    const auto arrive = [=, this, post = writing->post]() mutable {
      if (!nodes[to].appender) return;
      if (flaw_ == LogFlaw::kAnyLeaderTakesAPost) post.epoch = nodes[to].records.stamp.epoch;
      nodes[to].appender->post(post, [=, this](const PostVerdict& verdict) {
        world.send(to, writing->gateway, [=] { conclude(verdict); });
      });
    };
    // As if it lay in a paused node's socket.
    const int64_t held_us = world.is_stormy && world.dice.one_in(8) ? world.draw(0, 500'000) : 0;
    world.time.after(held_us, [=, this] { world.send(writing->gateway, to, arrive); });
  }

  void serve(NodeId from, NodeId to, wal::Request request, const LogWorld::Respond& respond) {
    Node& node = nodes[to];
    if (request.has_question()) {
      if (!node.appender) return respond(failed_reply(Error(Fault::kStale, "this node does not lead")));
      wal::Reply reply = node.appender->answer(from, request.question());
      if (flaw_ == LogFlaw::kWrittenPassesForCommitted)
        reply.mutable_news()->set_committed(reply.news().through());
      return respond(reply);
    }
    if (request.has_news() && flaw_ == LogFlaw::kLesseeIsNotWaitedFor) {
      wal::Reply reply;
      reply.mutable_progress()->set_epoch(request.news().epoch());
      reply.mutable_progress()->set_heard(request.news().through());
      respond(reply);
      return world.process(to).after(world.draw(0, 10'000),
                                     [=, &node] { node.follower->take(request.news()); });
    }
    if (request.has_news()) return respond(node.follower->take(request.news()));
    if (request.read().form() == wal::Read::CHECK && flaw_ == LogFlaw::kChecksAlwaysPass) return respond({});
    world.process(to).after(world.draw(100, 1000 + node.disk_us),
                            [=, &node] { respond(node.replica->serve(request)); });
  }

  const LogFlaw flaw_;
};

}  // namespace prefixsort
