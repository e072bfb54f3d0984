#pragma once

#include "net/connection.h"

namespace prefixsort {

// Serves the requests that arrive on the socket, until it closes.
void serve_connection(NetworkContext& context, Socket socket);

// Hands a request to the node's handler. `deliver` gets the reply once, on the network's thread.
void serve_request(NetworkContext& context, Peer from, Frame request, std::function<void(Frame)> deliver,
                   std::weak_ptr<const void> connection = {}, std::string secret = {});

}  // namespace prefixsort
