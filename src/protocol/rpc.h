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

// Sends a request, waits, and returns the reply or throws its error.
template <typename Message = pb::Empty>
Message call(Network& network, NodeId peer, const pb::Request& request, CallOptions options) {
  return parse<Message>(network.call(peer, request.SerializeAsString(), options).body);
}

}  // namespace prefixsort
