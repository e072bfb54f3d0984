#pragma once

#include <fmt/format.h>

#include <chrono>
#include <future>
#include <thread>

#include "net/network.h"

namespace prefixsort {

inline NetworkOptions test_options(NodeId node, bool tls, uint16_t peer_port = 0) {
  return {.self = {node, uint64_t{1000} + node},
          .listen = "127.0.0.1:0",
          .secrets = [] { return std::vector<std::string>{"a secret for tests"}; },
          .tls = tls,
          .address_of = [peer_port](NodeId) { return fmt::format("127.0.0.1:{}", peer_port); }};
}

inline void echo(const std::shared_ptr<Incoming>& incoming) { incoming->answer(std::move(incoming->body)); }

inline std::future<Reply> start_call(Network& network, NodeId peer, std::string request,
                                     CallOptions options = {}) {
  const auto promise = std::make_shared<std::promise<Reply>>();
  network.call(peer, std::move(request), options,
               [promise](Reply reply) { promise->set_value(std::move(reply)); });
  return promise->get_future();
}

// The error of a call that is meant to fail.
inline Error error_of(std::future<Reply> reply) {
  return reply.get().error.value_or(Error(Fault::kUsage, "the call succeeded"));
}

inline bool eventually(const std::function<bool()>& holds) {
  for (int tries = 0; tries < 10'000 && !holds(); ++tries)
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  return holds();
}

}  // namespace prefixsort
