// The handshake takes one round trip, with or without TLS.
//
//   dialer:    Hello | proof          then TLS's ClientHello
//   listener:  Welcome | proof        then TLS's ServerHello ... Finished; or one byte that is a Refusal
//   dialer:    proof                  or, with TLS, its Finished
//
// A proof is the first 8 bytes of an HMAC-SHA-256, under the secret, of all
// that went before. The hello goes ahead of TLS so that the listener knows who pays before it writes a
// byte; TLS's pre-shared key is an HMAC of the hello, so a changed hello fails there too.
// The refusal of an ended secret is a whole Welcome with its proof, since it stops the dialer's node.

#include "net/handshake.h"

#include <openssl/crypto.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>

#include "net/hmac.h"

namespace prefixsort {
namespace {

constexpr size_t kProofBytes = 8;

// Each use of the secret signs under a letter of its own, so that no proof can stand in for another.
constexpr char kForHello = 'h';
constexpr char kForWelcome = 'w';
constexpr char kForProof = 'p';
constexpr char kForTlsKey = 'k';

enum class Refusal : char { kNone, kVersion, kSecret, kTls, kTarget, kEnded };

const char* describe(Refusal refusal) {
  switch (refusal) {
    case Refusal::kVersion:
      return "the two ends run different versions of prefixsort; install the same one on both";
    case Refusal::kSecret:
      return "the cluster secret differs between the two ends; copy the same secret to both";
    case Refusal::kEnded:
      return "the cluster secret differs between the two ends, since a rotation has ended this one; copy the "
             "cluster's current folder here";
    case Refusal::kTls:
      return "one end uses TLS and the other does not; give both the same cluster file";
    case Refusal::kTarget:
      return "another node listens at that address; check the addresses in the cluster file";
    default:
      return "the other end is not prefixsort; check the addresses in the cluster file";
  }
}

[[noreturn]] void refuse(Refusal refusal, std::string& output) {
  output.push_back(static_cast<char>(refusal));
  throw Error(Fault::kUnreachable, describe(refusal));
}

uint64_t make_nonce() {
  uint64_t nonce = 0;
  invariant(::getentropy(&nonce, sizeof nonce) == 0, "the system gives random bytes");
  return nonce;
}

// These go on the wire as they lie in memory.
static_assert(std::endian::native == std::endian::little);
struct [[gnu::packed]] Hello {
  std::array<char, 2> magic{'p', 's'};
  char version = 10;  // of the messages too
  uint8_t tls = 0;
  NodeId node = kNoNode;
  uint64_t incarnation = 0;
  NodeId target = kNoNode;
  uint8_t counter = 0;  // who pays
  uint64_t job = 0;
  uint64_t nonce = 0;
};
struct [[gnu::packed]] Welcome {
  Refusal refusal = Refusal::kNone;
  uint64_t incarnation = 0;
  uint64_t nonce = 0;
};
constexpr size_t kHelloEnd = sizeof(Hello) + kProofBytes;  // in the transcript
constexpr size_t kWelcomeEnd = kHelloEnd + sizeof(Welcome) + kProofBytes;

std::string bytes_of(const auto& message) {
  return {reinterpret_cast<const char*>(&message), sizeof message};
}

// Fields that have yet to arrive keep their defaults.
template <typename Message>
Message read(std::string_view bytes) {
  Message message;
  bytes.copy(reinterpret_cast<char*>(&message), sizeof message);
  return message;
}

}  // namespace

bool RecentHellos::is_new(uint64_t nonce) {
  constexpr size_t kMostNonces = 16384;
  if (std::ranges::find(nonces_, nonce) != nonces_.end()) return false;
  if (nonces_.size() == kMostNonces) nonces_.pop_front();
  nonces_.push_back(nonce);
  return true;
}

bool Handshake::advance(std::string_view& input, std::string& output) {
  if (!greeted_) greeted_ = role_ == Role::kDialer ? greet(input, output) : answer_hello(input, output);
  if (!greeted_) return false;
  if (tls_) return tls_->advance(input, output);
  // A hello alone could be a replay. The dialer's proof covers the listener's nonce.
  if (role_ == Role::kListener) return await_proof(kForProof, kWelcomeEnd + kProofBytes, input);
  output += sign(kForProof, transcript_).substr(0, kProofBytes);
  return true;
}

bool Handshake::greet(std::string_view& input, std::string& output) {
  if (transcript_.empty()) {
    transcript_ = bytes_of(Hello{.tls = static_cast<uint8_t>(options_.tls),
                                 .node = options_.self.node,
                                 .incarnation = options_.self.incarnation,
                                 .target = peer_.node,
                                 .counter = static_cast<uint8_t>(charge_.tag()),
                                 .job = charge_.job,
                                 .nonce = make_nonce()});
    append_proof(kForHello);
    output += transcript_;
    std::string_view nothing;
    if (options_.tls) tls_.emplace(role_, sign(kForTlsKey, transcript_)).advance(nothing, output);
  }
  fill_to(transcript_, kWelcomeEnd, input);
  const auto welcome = read<Welcome>(std::string_view(transcript_).substr(kHelloEnd));
  const bool has_ended = welcome.refusal == Refusal::kEnded;
  if (welcome.refusal != Refusal::kNone && !has_ended) throw HandshakeRefused(describe(welcome.refusal));
  if (!await_proof(kForWelcome, kWelcomeEnd, input)) return false;
  if (has_ended) throw HandshakeRefused(describe(welcome.refusal), true);
  peer_.incarnation = welcome.incarnation;
  return true;
}

bool Handshake::answer_hello(std::string_view& input, std::string& output) {
  const bool is_whole = fill_to(transcript_, kHelloEnd, input);
  const auto hello = read<Hello>(transcript_);
  if (hello.magic != Hello().magic) fail(Fault::kCorrupt, "the other end is not prefixsort");
  if (hello.version != Hello().version) refuse(Refusal::kVersion, output);
  if (!is_whole) return false;
  const auto proves_hello = [&](const std::string& secret) {
    secret_ = secret;
    return is_proven(kForHello);
  };
  if (std::ranges::none_of(options_.secrets(), proves_hello)) {
    if (std::ranges::none_of(options_.ended_secrets(), proves_hello)) refuse(Refusal::kSecret, output);
    transcript_ += bytes_of(Welcome{.refusal = Refusal::kEnded});
    append_proof(kForWelcome);
    output += transcript_.substr(kHelloEnd);
    throw Error(Fault::kUnreachable, describe(Refusal::kSecret));
  }
  if (hello.job != 0 && hello.node != kNoNode && !hellos_->is_new(hello.nonce))
    fail(Fault::kUnreachable, "its hello is a replay");
  charge_ = Charge::of_tag(hello.job, hello.counter);
  peer_ = {hello.node, hello.incarnation};
  if ((hello.tls != 0) != options_.tls) refuse(Refusal::kTls, output);
  if (hello.target != options_.self.node) refuse(Refusal::kTarget, output);

  if (options_.tls) tls_.emplace(role_, sign(kForTlsKey, transcript_));
  transcript_ += bytes_of(Welcome{.incarnation = options_.self.incarnation, .nonce = make_nonce()});
  append_proof(kForWelcome);
  output += transcript_.substr(kHelloEnd);
  return true;
}

bool Handshake::await_proof(char purpose, size_t size, std::string_view& input) {
  if (!fill_to(transcript_, size, input)) return false;
  if (!is_proven(purpose)) throw Error(Fault::kUnreachable, describe(Refusal::kSecret));
  return true;
}

std::string Handshake::sign(char purpose, std::string_view bytes) const {
  return hmac_sha256(secret_, purpose + std::string(bytes));
}

void Handshake::append_proof(char purpose) {
  transcript_ += sign(purpose, transcript_).substr(0, kProofBytes);
}

// Whether the transcript ends in the proof of what is before it.
bool Handshake::is_proven(char purpose) const {
  const size_t signed_bytes = transcript_.size() - kProofBytes;
  const std::string proof = sign(purpose, {transcript_.data(), signed_bytes});
  return CRYPTO_memcmp(proof.data(), &transcript_[signed_bytes], kProofBytes) == 0;
}

}  // namespace prefixsort
