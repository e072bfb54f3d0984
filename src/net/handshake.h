#pragma once

#include <deque>
#include <optional>
#include <string>
#include <string_view>

#include "net/network.h"
#include "net/tls_handshake.h"

namespace prefixsort {

struct HandshakeRefused : Error {
  explicit HandshakeRefused(const char* why, bool has_ended = false)
      : Error(Fault::kUnreachable, why), has_ended_secret(has_ended) {}

  bool has_ended_secret;
};

// The last hellos that a listener has had a job pay for, so that a recording of one costs that job nothing.
class RecentHellos {
 public:
  bool is_new(uint64_t nonce);  // and remembers it

 private:
  std::deque<uint64_t> nonces_;
};

// The start of a connection, in which each end proves that it knows the secret and says who it is.
// Bytes in, bytes out: it never touches a socket.
class Handshake {
 public:
  // The listening end.
  Handshake(const NetworkOptions& options, RecentHellos& hellos)
      : options_(options), hellos_(&hellos), role_(Role::kListener) {}
  // The dialling end. `charge` pays for the handshake, in both directions.
  Handshake(const NetworkOptions& options, NodeId target, Charge charge)
      : options_(options),
        secret_(options.secrets().front()),
        role_(Role::kDialer),
        peer_{target},
        charge_(charge) {}

  // Takes the handshake's bytes off `input` and appends the answer to `output`; the dialer starts with
  // no input. True once finished. If it throws, `output` tells the peer why.
  bool advance(std::string_view& input, std::string& output);

  // Filled in as far as known: a listener learns both from a hello with a valid proof.
  Peer peer() const { return peer_; }
  Charge charge() const { return charge_; }
  const std::string& secret() const { return secret_; }
  // Once it has finished.
  RecordLayer make_records() const { return tls_ ? tls_->make_records() : RecordLayer({}, {}); }

 private:
  bool greet(std::string_view& input, std::string& output);
  bool answer_hello(std::string_view& input, std::string& output);
  // Fills the transcript to that size, and throws unless it then ends in the proof.
  bool await_proof(char purpose, size_t size, std::string_view& input);
  std::string sign(char purpose, std::string_view bytes) const;
  void append_proof(char purpose);
  bool is_proven(char purpose) const;

  const NetworkOptions& options_;
  RecentHellos* hellos_ = nullptr;
  std::string secret_;
  Role role_;
  bool greeted_ = false;  // hello and welcome have passed
  Peer peer_;
  Charge charge_;
  std::string transcript_;  // hello, welcome and proof, so far
  std::optional<TlsHandshake> tls_;
};

}  // namespace prefixsort
