#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "net/network.h"
#include "net/tls_handshake.h"

namespace prefixsort {

// The start of a connection, in which each end proves that it knows the secret and says who it is.
// Bytes in, bytes out: it never touches a socket.
class Handshake {
 public:
  // The listening end.
  explicit Handshake(const NetworkOptions& options);
  // The dialling end. `charge` pays for the handshake, in both directions.
  Handshake(const NetworkOptions& options, NodeId target, Charge charge);

  // Takes the handshake's bytes off `input` and appends the answer to `output`; the dialer starts with
  // no input. True once finished. If it throws, `output` tells the peer why.
  bool advance(std::string_view& input, std::string& output);

  // Filled in as far as known: a listener learns both from a hello with a valid proof.
  Peer peer() const { return peer_; }
  Charge charge() const { return charge_; }
  // The finished session, or null without TLS.
  std::unique_ptr<TlsSession> make_session() const { return tls_ ? tls_->make_session() : nullptr; }

 private:
  enum class Stage : uint8_t { kSendHello, kAwaitHello, kAwaitWelcome, kAwaitProof, kTls, kFinished };

  bool step(std::string_view& input, std::string& output);
  bool send_hello(std::string& output);
  bool await_hello(std::string_view& input, std::string& output);
  void check_hello(std::string& output);
  bool await_welcome(std::string_view& input, std::string& output);
  bool await_proof(std::string_view& input);
  std::string sign(char purpose, std::string_view bytes) const;
  std::string prove(char purpose, std::string_view bytes) const;
  bool is_proven(char purpose, std::string_view bytes) const;

  const NetworkOptions& options_;
  std::string secret_;
  Stage stage_;
  Peer peer_;
  Charge charge_;
  size_t received_bytes_ = 0;
  size_t hello_bytes_ = 0;
  std::string transcript_;  // hello, welcome and proof, so far
  std::optional<TlsHandshake> tls_;
};

}  // namespace prefixsort
