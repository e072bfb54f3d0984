#pragma once

#include "format/fixed_record.h"
#include "gen/generate.h"
#include "log/holder/follower.h"
#include "log/leader/appender.h"
#include "log/replica/replica.h"
#include "log_fabric.h"

namespace prefixsort {

// Options of the form --NAME NUMBER.
inline std::map<std::string, int64_t> parse_numbers(int argc, char** argv,
                                                    std::map<std::string, int64_t> defaults) {
  for (int at = 1; at < argc; at += 2) {
    if (!defaults.contains(argv[at]) || at + 1 == argc)
      fail(Fault::kUsage, "{} is no option, or lacks a number", argv[at]);
    defaults[argv[at]] = std::stoll(argv[at + 1]);
  }
  return defaults;
}

// Thread-safe.
class Waits {
 public:
  void add(int64_t us) {
    const std::scoped_lock lock(mutex_);
    us_.push_back(us);
  }
  struct Summary {
    size_t count = 0;
    double median_ms = 0;
    double slow_ms = 0;  // the 99th percentile
    double most_ms = 0;
  };
  Summary take() {
    const std::scoped_lock lock(mutex_);
    std::vector<int64_t> us = std::exchange(us_, {});
    if (us.empty()) return {};
    std::ranges::sort(us);
    const auto ms_at = [&](size_t percent) {
      return static_cast<double>(us[(us.size() - 1) * percent / 100]) / 1000;
    };
    return {us.size(), ms_at(50), ms_at(99), ms_at(100)};
  }

 private:
  std::mutex mutex_;
  std::vector<int64_t> us_;
};

// Posts of 100 CDXJ lines.
struct PostPool {
  static constexpr size_t kLines = 100;

  explicit PostPool(uint64_t seed) {
    generate_shard({&find_key_kind("cdx"), seed, uint64_t{80} << 20}, 0, 4,
                   [&](std::string_view some) { all.lines += some; });
    for_each_line(all, [&](std::string_view line, bool) { lines.push_back(line); });
    lines.resize(lines.size() / kLines * kLines);
  }
  size_t first_line(uint64_t post) const { return post * kLines % lines.size(); }
  std::string_view text(uint64_t post) const {
    return {lines[first_line(post)].begin(), lines[first_line(post) + kLines - 1].end()};
  }

  PostContent all;
  std::vector<std::string_view> lines;
};

// A replica and a follower on each node of a fabric, and the appender on node 0. One table has even ranges.
class LogNodes {
 public:
  static constexpr NodeId kLeader = 0;
  static constexpr uint64_t kTable = 1;
  // A message's first byte. Any other is for `serve_other`.
  static constexpr char kOfLog = 'l';
  static constexpr char kPost = 'p';
  static constexpr char kPackedPost = 'q';

  struct Host final : LogHost {
    Host(Fabric& given, Actor own) : fabric(given), id(own) {}
    int64_t now_us() const override { return fabric.now_us(); }
    void after(int64_t wait_us, std::function<void()> work) override {
      fabric.after(id, wait_us, std::move(work));
    }
    void call(NodeId peer, wal::Request request, Replied done) override {
      std::string bytes(1, kOfLog);
      request.AppendToString(&bytes);
      fabric.call(
          id, peer, std::move(bytes), [done = std::move(done)](const std::optional<std::string>& body) {
            wal::Reply reply;
            const bool has_come = body && reply.ParseFromString(*body);
            done(has_come ? std::move(reply) : failed_reply(Error(Fault::kUnreachable, "no answer came")));
          });
    }

    Fabric& fabric;
    const Actor id;
  };
  struct Node {
    Node(Fabric& fabric, NodeId id)
        : host(fabric, {id, true}), disk(fabric.make_disk(fmt::format("log-{}", id))) {}

    Host host;  // of the follower
    std::unique_ptr<LogDisk> disk;
    LogReplica replica{*disk};
    std::optional<LogFollower> follower;
  };

  // Nodes from `first_holder` on hold the ranges.
  LogNodes(Fabric& fabric, const PostPool& pool, size_t count, NodeId first_holder, size_t copies)
      : fabric_(fabric),
        pool_(pool),
        first_holder_(first_holder),
        holders_(count - first_holder),
        copies_(copies) {
    constexpr size_t kRangesAHolder = 10;
    std::vector<std::string_view> sorted = pool.lines;
    std::ranges::sort(sorted);
    for (size_t range = 0; range < kRangesAHolder * holders_; ++range)
      bounds_.push_back(range == 0 ? "" : sorted[range * sorted.size() / (kRangesAHolder * holders_)]);
    for (NodeId id = 0; id < count; ++id) nodes.push_back(std::make_unique<Node>(fabric, id));
    fabric.serve = std::bind_front(&LogNodes::serve, this);
  }

  using AskKeepers = std::function<void(NodeId, std::function<void(NodeId, const std::string&)>)>;
  void start(const LogAppender::Term& term, const AskKeepers& ask_keepers) {
    fabric_.after({kLeader}, 0, [=, this] {
      epoch_ = term.epoch;
      appender.emplace(leader_host_, term, RecordMap(), LogLimits{.waiting_bytes = size_t{256} << 20});
      std::map<NodeId, LogNode> all;
      for (NodeId id = 0; id < nodes.size(); ++id)
        all[id] = {id, 0, first_holder_ == 0 || id >= first_holder_, 1};
      appender->set_nodes(all);
    });
    std::vector<LogSpans> spans(nodes.size());
    for (size_t range = 0; range < bounds_.size(); ++range)
      for (size_t copy = 0; copy < copies_; ++copy) *spans[holder_of(range, copy)].Add() = span_of(range);
    for (NodeId id = first_holder_; id < nodes.size(); ++id) {
      fabric_.after({id, true}, int64_t{1000} * (id + 1), [=, this, own = spans[id]] {
        const LogFollower::Cluster cluster{[] { return kLeader; }, std::bind_front(ask_keepers, id)};
        nodes[id]->follower.emplace(nodes[id]->host, cluster, id, own, 0, size_t{1} << 30);
      });
    }
  }

  // Through `gateway`, which packs it for the leader. The position is 0 if it has failed.
  void post(NodeId from, NodeId gateway, uint64_t number, const std::function<void(LogPosition)>& done) {
    std::string request = kPost + std::string(bytes_of(number)).append(pool_.text(number));
    fabric_.call({from}, gateway, std::move(request), [done](const std::optional<std::string>& reply) {
      done(reply && !reply->empty() ? std::stoull(*reply) : 0);
    });
  }

  size_t range_of(std::string_view line) const {
    return std::ranges::upper_bound(bounds_, line) - bounds_.begin() - 1;
  }
  NodeId holder_of(size_t range, size_t copy) const { return first_holder_ + ((range + copy) % holders_); }
  wal::Span span_of(size_t range) const {
    wal::Span span;
    span.set_table(kTable);
    span.set_from(std::string(bounds_[range]));
    if (range + 1 < bounds_.size()) span.set_to(std::string(bounds_[range + 1]));
    return span;
  }
  size_t ranges() const { return bounds_.size(); }

  std::vector<std::unique_ptr<Node>> nodes;
  std::optional<LogAppender> appender;
  std::function<void(NodeId to, std::string request, Fabric::Answer)> serve_other;

 private:
  static constexpr size_t kLongNewsBytes = 32 << 10;

  void serve(NodeId from, NodeId to, std::string bytes, Fabric::Answer answer) {
    if (bytes[0] == kPost) return take_in(to, bytes, answer);
    if (bytes[0] == kPackedPost) return fabric_.run({to}, [&] { append(bytes, answer); });
    if (bytes[0] != kOfLog)
      return fabric_.run({to}, [&] { serve_other(to, std::move(bytes), std::move(answer)); });
    wal::Request request;
    invariant(request.ParseFromArray(bytes.data() + 1, static_cast<int>(bytes.size() - 1)),
              "a request parses");
    if (request.has_question())
      return fabric_.run({to},
                         [&] { answer(appender->answer(from, request.question()).SerializeAsString()); });
    if (request.has_news()) {
      const bool is_long = request.news().lines().size() > kLongNewsBytes;
      const auto news = std::make_shared<wal::News>(std::move(*request.mutable_news()));
      return fabric_.run(
          {to, true}, [=, this] { answer(nodes[to]->follower->take(*news).SerializeAsString()); }, is_long);
    }
    fabric_.on_disk(to, [=, this, request = std::move(request)] {
      answer(nodes[to]->replica.serve(request).SerializeAsString());
    });
  }

  void take_in(NodeId gateway, std::string_view post, const Fabric::Answer& answer) {
    const std::string_view id = post.substr(1, sizeof(uint64_t));
    const std::string body = encode_post({kTable, std::string(post.substr(1 + id.size()))});
    fabric_.call({gateway}, kLeader, (kPackedPost + std::string(id)).append(body),
                 [answer](const std::optional<std::string>& reply) { answer(reply.value_or("")); });
  }

  void append(std::string_view post, const Fabric::Answer& answer) {
    ByteReader reader(post.substr(1));
    const auto id = take_record<uint64_t>(reader);
    appender->post({id, epoch_, appender->head().end(), std::string(reader.rest())},
                   [answer](const PostVerdict& verdict) { answer(std::to_string(verdict.position)); });
  }

  Fabric& fabric_;
  Host leader_host_{fabric_, {kLeader}};
  const PostPool& pool_;
  const NodeId first_holder_;
  const size_t holders_;
  const size_t copies_;
  std::vector<std::string_view> bounds_;
  uint64_t epoch_ = 0;
};

}  // namespace prefixsort
