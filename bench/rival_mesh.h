#pragma once

#include <condition_variable>
#include <map>
#include <mutex>

#include "base/clock.h"
#include "base/workers.h"
#include "exchange/slice_channel.h"
#include "net/test_nodes.h"
#include "protocol/calls.h"

namespace prefixsort {

// One node's end of a full mesh, on the product's network layer with TLS. It carries slices, as the product
// does, and global rounds, which the product has not.
class Mesh {
 public:
  using Messages = std::vector<std::string>;  // one for each node
  using SliceHandler = std::function<pb::SliceReply(const pb::SliceRequest&)>;

  Mesh(NodeId self, size_t nodes, const std::string& host, SliceHandler serve_slice)
      : nodes_(nodes), serve_slice_(std::move(serve_slice)), network_(options_of(self, host)) {
    network_.serve([this](const std::shared_ptr<Incoming>& call) { receive(call); });
  }

  uint16_t port() const { return network_.port(); }
  size_t nodes() const { return nodes_; }
  void set_addresses(std::vector<std::string> addresses) { addresses_ = std::move(addresses); }
  ByteCounts sent() { return network_.meter().total().sent; }

  // Sends each node its message. Once all have sent theirs, `answer` turns those into the replies.
  Messages round(const Messages& messages, const std::function<Messages(const Messages&)>& answer) {
    const uint64_t job = kSliceJob + ++rounds_;
    std::vector<std::future<Reply>> replies;
    for (NodeId peer = 0; peer < nodes_; ++peer)
      replies.push_back(start_call(network_, peer, messages[peer], {{job, Counter::kSort}}));
    std::unique_lock lock(mutex_);
    arrived_.wait(lock, [&] { return waiting_[job].size() == nodes_; });
    const auto calls = std::move(waiting_.extract(job).mapped());
    lock.unlock();

    Messages bodies(nodes_);
    for (const auto& call : calls) bodies[call->from.node] = std::move(call->body);
    bodies = answer(bodies);
    for (const auto& call : calls) call->answer(std::move(bodies[call->from.node]));
    for (NodeId peer = 0; peer < nodes_; ++peer) {
      Reply reply = replies[peer].get();
      if (reply.error) throw Error(*reply.error);
      bodies[peer] = std::move(reply.body);
    }
    return bodies;
  }

  // The owner's line to all origins of one range, under the product's window.
  class Channel : public SliceChannel {
   public:
    Channel(Mesh& mesh, uint32_t range)
        : mesh_(mesh), range_(range), calls_(mesh.network_, [this] { mesh_.window_.pump(); }) {}

    void start(size_t position, pb::SliceRequest request, Counter counter) override {
      request.set_range(range_);
      pb::Request wrapped;
      *wrapped.mutable_slice() = std::move(request);
      calls_.start(position, position, wrapped, {{kSliceJob, counter}}, mesh_.window_,
                   {range_, wrapped.slice().step()});
    }
    Answer next() override {
      const auto [position, reply] = calls_.next_success();
      Answer answer{position, parse<pb::SliceReply>(reply.body)};
      mesh_.window_.note_held(answer.reply.held_ms());
      return answer;
    }

   private:
    Mesh& mesh_;
    uint32_t range_;
    Calls calls_;
  };

 private:
  static constexpr uint64_t kSliceJob = 1;  // each round is a job after it

  NetworkOptions options_of(NodeId self, const std::string& host) {
    NetworkOptions options = test_options(self, true);
    options.listen = host + ":0";
    options.address_of = [this](NodeId peer) { return addresses_.at(peer); };
    return options;
  }

  void receive(const std::shared_ptr<Incoming>& call) {
    if (call->charge.job != kSliceJob) {
      const std::lock_guard lock(mutex_);
      waiting_[call->charge.job].push_back(call);
      arrived_.notify_one();
      return;
    }
    server_.post([this, call, since_ms = steady_ms()] {
      answer_or_refuse(*call, [&] {
        pb::SliceReply reply = serve_slice_(parse<pb::Request>(call->body).slice());
        reply.set_held_ms(steady_ms() - since_ms);
        return reply;
      });
    });
  }

  size_t nodes_;
  SliceHandler serve_slice_;
  std::vector<std::string> addresses_;
  uint64_t rounds_ = 0;
  std::mutex mutex_;
  std::condition_variable arrived_;
  std::map<uint64_t, std::vector<std::shared_ptr<Incoming>>> waiting_;
  Workers server_{1};
  Network network_;
  CallWindow window_{network_, 256};
};

}  // namespace prefixsort
