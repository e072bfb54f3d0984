#pragma once

#include <memory>
#include <optional>
#include <string>

#include "catalog/config/cluster_file.h"

namespace prefixsort {

// The cluster's certificates, loaded once for any number of connections.
class EtcdCredentials {
 public:
  explicit EtcdCredentials(const ClusterFile& cluster);
  ~EtcdCredentials();

 private:
  friend class EtcdConnection;
  struct State;
  std::unique_ptr<State> state_;
};

// One kept-alive HTTPS connection to one etcd member, with mutual TLS. It has no thread of its own.
class EtcdConnection {
 public:
  struct Response {
    unsigned status = 0;
    std::string body;
  };
  struct WireBytes {
    uint64_t sent = 0;
    uint64_t received = 0;
  };

  EtcdConnection(const EtcdCredentials& credentials, const std::string& address);
  ~EtcdConnection();

  // Connects first if need be. Throws kUnreachable if the member is silent for `timeout_ms` or answers with
  // more than `most_bytes`, after which the connection is of no more use.
  // It is a POST, or with no body a GET.
  Response ask(const std::string& target, std::string body, int64_t timeout_ms,
               uint32_t most_bytes = UINT32_MAX);
  // After a call: whether the member takes clients' certificates only from authorities that this end trusts.
  bool trusts_no_other_authority() const;
  // Since the last call, TLS included.
  WireBytes take_wire_bytes();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace prefixsort
