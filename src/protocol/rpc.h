#pragma once

#include <string_view>

#include "net/network.h"
#include "protocol/messages.pb.h"

namespace prefixsort {

template <typename Message>
Message parse(std::string_view bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    fail(Fault::kCorrupt, "cannot parse a {}", message.GetTypeName());
  }
  return message;
}

// Asks who leads. Any node answers that at once, so it also shows whether a node is alive.
inline pb::Request find_leader_request() {
  pb::Request request;
  request.mutable_find_leader();
  return request;
}

// Sends a request, waits, and returns the reply or throws its error.
template <typename Message = pb::Empty>
Message call(Network& network, NodeId peer, const pb::Request& request, CallOptions options) {
  return parse<Message>(network.call(peer, request.SerializeAsString(), options).body);
}

// Answers with what `work` returns (nothing, bytes or a message), or refuses with what it throws.
template <typename Work>
void answer_or_refuse(Incoming& call, const Work& work, const std::string& error_prefix = "") {
  try {
    using Result = decltype(work());
    if constexpr (std::is_void_v<Result>) {
      work();
      call.answer({});
    } else if constexpr (std::is_same_v<Result, std::string>) {
      call.answer(work());
    } else {
      call.answer(work().SerializeAsString());
    }
  } catch (const std::exception& error) {
    call.refuse({fault_of(error), error_prefix + error.what()});
  }
}

}  // namespace prefixsort
