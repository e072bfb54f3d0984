#pragma once

#include <openssl/types.h>

#include <string>
#include <string_view>

#include "net/frame.h"
#include "net/record_layer.h"

namespace prefixsort {

// One end of a TLS 1.3 handshake with a pre-shared key and X25519, run by OpenSSL without a socket.
class TlsHandshake {
 public:
  TlsHandshake(Role role, std::string key);
  TlsHandshake(const TlsHandshake&) = delete;
  TlsHandshake& operator=(const TlsHandshake&) = delete;
  ~TlsHandshake();

  // Takes its bytes off `input` and appends the answer to `output`. True once finished. Throws kCorrupt.
  bool advance(std::string_view& input, std::string& output);
  // Call it once: two would use the same nonces.
  RecordLayer make_records(uint64_t records_per_key = RecordLayer::kRecordsPerKey) const;
  // For tests, which hold RecordLayer to OpenSSL's own records.
  SSL* native() { return ssl_; }

 private:
  struct Hooks;

  std::string key_;
  SSL* ssl_ = nullptr;
  std::string sending_;  // the traffic secrets
  std::string receiving_;
};

}  // namespace prefixsort
