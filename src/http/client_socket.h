#pragma once

#include <openssl/types.h>

#include <functional>
#include <memory>
#include <span>
#include <string_view>

#include "catalog/config/cluster_file.h"

namespace prefixsort {

using TlsContext = std::shared_ptr<SSL_CTX>;
// The cluster's certificate, or nothing if the cluster has no TLS.
TlsContext load_tls_context(const ClusterFile& cluster);

// The bytes to and from one client, plain or under TLS, for one thread. That thread sleeps in `recv` itself,
// so a request costs two system calls. Any failure, and a wait past the limit, throws ClientGone.
class ClientSocket {
 public:
  // Shakes hands within the limit. The descriptor must outlive it.
  ClientSocket(int descriptor, const TlsContext& tls, int64_t limit_ms);
  ClientSocket(const ClientSocket&) = delete;
  ClientSocket& operator=(const ClientSocket&) = delete;

  // For all that follows. With `may_go_on`, bytes that move renew it, as long as that is empty or holds.
  void set_limit(int64_t limit_ms, const std::function<bool()>* may_go_on = nullptr);
  // At least one byte.
  size_t read(std::span<char> room);
  void write(std::string_view head, std::string_view body = {}, std::string_view tail = {});
  // TLS tells a whole response from a cut one by a last alert. It never throws.
  void close(bool is_whole);

 private:
  size_t repeat(const auto& call);
  size_t receive_some(char* room, size_t bytes);
  size_t send_some(const char* text, size_t bytes);
  BIO* new_bio();
  void send(std::string_view bytes);

  int descriptor_;
  std::unique_ptr<SSL, void (*)(SSL*)> tls_;
  int64_t limit_ms_ = 0;
  int64_t renewed_ms_ = 0;
  const std::function<bool()>* may_go_on_ = nullptr;
  bool is_writing_ = false;  // stays set if that fails
};

}  // namespace prefixsort
