#pragma once

#include <openssl/types.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "net/tls_session.h"

namespace prefixsort {

// Which end of a connection this is.
enum class Role : uint8_t { kDialer, kListener };

// One end of a TLS 1.3 handshake with a pre-shared key and X25519, run by OpenSSL without a socket.
class TlsHandshake {
 public:
  TlsHandshake(Role role, std::string key);
  TlsHandshake(const TlsHandshake&) = delete;
  TlsHandshake& operator=(const TlsHandshake&) = delete;
  ~TlsHandshake();

  // Takes its bytes off `input` and appends the answer to `output`. True once finished. Throws kCorrupt.
  bool advance(std::string_view& input, std::string& output);
  // Call it once: two sessions would use the same nonces.
  std::unique_ptr<TlsSession> make_session(uint64_t records_per_key = TlsSession::kRecordsPerKey) const;
  // For tests, which hold TlsSession to OpenSSL's own records.
  SSL* native() { return ssl_; }

 private:
  struct Hooks;

  std::string key_;
  SSL* ssl_ = nullptr;
  std::string sending_;  // the traffic secrets
  std::string receiving_;
};

}  // namespace prefixsort
