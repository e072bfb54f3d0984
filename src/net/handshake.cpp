// The handshake takes one round trip, with or without TLS.
//
//   hello:    "ps" | version (1) | size of the rest (1) | tls | node + 1 | incarnation (8) | target node |
//             counter | job | nonce (8) | proof (8)                      then TLS's ClientHello
//   welcome:  0 | incarnation (8) | nonce (8) | proof (8)                then TLS's ServerHello ... Finished
//             or one byte that is a Refusal
//   proof:    proof (8)                                                  or, with TLS, its Finished
//
// Fields without a size are varints. A proof is the start of an HMAC-SHA-256, under the secret, of all
// that went before. The hello goes ahead of TLS so that the listener knows who pays before it writes a
// byte; TLS's pre-shared key is an HMAC of the hello, so a changed hello fails there too.

#include "net/handshake.h"

#include <openssl/crypto.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/varint.h"
#include "net/frame.h"
#include "net/hmac.h"

namespace prefixsort {
namespace {

constexpr std::string_view kMagic = "ps";
constexpr char kVersion = 6;  // of the messages too
constexpr size_t kPreambleBytes = 4;
constexpr size_t kWordBytes = 8;  // an incarnation, a nonce or a proof
constexpr size_t kWelcomeBytes = 1 + (3 * kWordBytes);

// Each use of the secret signs under a letter of its own, so that no proof can stand in for another.
constexpr char kForHello = 'h';
constexpr char kForWelcome = 'w';
constexpr char kForProof = 'p';
constexpr char kForTlsKey = 'k';

enum class Refusal : char { kNone, kVersion, kSecret, kTls, kTarget };

const char* describe(Refusal refusal) {
  switch (refusal) {
    case Refusal::kVersion:
      return "the two ends run different versions of prefixsort; install the same one on both";
    case Refusal::kSecret:
      return "the cluster secret differs between the two ends; copy the same secret to both";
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

static_assert(std::endian::native == std::endian::little);

std::string encode_word(uint64_t value) { return {reinterpret_cast<const char*>(&value), kWordBytes}; }

uint64_t decode_word(std::string_view bytes) {
  uint64_t value = 0;
  std::memcpy(&value, bytes.data(), kWordBytes);
  return value;
}

std::string make_nonce() {
  std::string nonce(kWordBytes, '\0');
  invariant(::getentropy(nonce.data(), kWordBytes) == 0, "the system gives random bytes");
  return nonce;
}

}  // namespace

bool Handshake::advance(std::string_view& input, std::string& output) {
  if (!greeted_) greeted_ = role_ == Role::kDialer ? greet(input, output) : answer_hello(input, output);
  if (!greeted_) return false;
  if (tls_) return tls_->advance(input, output);
  // A hello alone could be a replay. The dialer's proof covers the listener's nonce.
  if (role_ == Role::kListener)
    return await_proof(kForProof, hello_bytes_ + kWelcomeBytes + kWordBytes, input);
  output += sign(kForProof, transcript_).substr(0, kWordBytes);
  return true;
}

bool Handshake::greet(std::string_view& input, std::string& output) {
  if (transcript_.empty()) send_hello(output);
  if (!fill_to(transcript_, hello_bytes_ + 1, input)) return false;
  const auto refusal = static_cast<Refusal>(transcript_[hello_bytes_]);
  if (refusal != Refusal::kNone) throw Error(Fault::kUnreachable, describe(refusal));
  if (!await_proof(kForWelcome, hello_bytes_ + kWelcomeBytes, input)) return false;
  peer_.incarnation = decode_word(std::string_view(transcript_).substr(hello_bytes_ + 1));
  return true;
}

void Handshake::send_hello(std::string& output) {
  std::string fields;
  append_varint(fields, options_.tls ? 1 : 0);
  append_varint(fields, static_cast<NodeId>(options_.self.node + 1));
  fields += encode_word(options_.self.incarnation);
  append_varint(fields, peer_.node);
  append_varint(fields, charge_.tag());
  append_varint(fields, charge_.job);
  fields += make_nonce();
  transcript_ = std::string(kMagic) + kVersion + static_cast<char>(fields.size() + kWordBytes) + fields;
  append_proof(kForHello);
  hello_bytes_ = transcript_.size();
  output += transcript_;
  std::string_view nothing;
  if (options_.tls) tls_.emplace(role_, sign(kForTlsKey, transcript_)).advance(nothing, output);
}

bool Handshake::answer_hello(std::string_view& input, std::string& output) {
  if (!fill_to(transcript_, kPreambleBytes, input)) return false;
  if (!transcript_.starts_with(kMagic)) fail(Fault::kCorrupt, "the other end is not prefixsort");
  if (transcript_[kMagic.size()] != kVersion) refuse(Refusal::kVersion, output);
  hello_bytes_ = kPreambleBytes + static_cast<uint8_t>(transcript_[kPreambleBytes - 1]);
  if (!fill_to(transcript_, hello_bytes_, input)) return false;
  const auto proves_hello = [&](const std::string& secret) {
    secret_ = secret;
    return hello_bytes_ >= kPreambleBytes + kWordBytes && is_proven(kForHello);
  };
  if (std::ranges::none_of(options_.secrets(), proves_hello)) refuse(Refusal::kSecret, output);

  ByteReader reader(std::string_view(transcript_).substr(kPreambleBytes));
  const bool tls = reader.varint() != 0;
  const Peer peer{static_cast<NodeId>(reader.varint() - 1), decode_word(reader.bytes(kWordBytes))};
  const uint64_t target = reader.varint();
  const uint64_t tag = reader.varint();
  charge_ = Charge::of_tag(reader.varint(), tag);
  peer_ = peer;
  if (tls != options_.tls) refuse(Refusal::kTls, output);
  if (target != options_.self.node) refuse(Refusal::kTarget, output);

  if (tls) tls_.emplace(role_, sign(kForTlsKey, transcript_));
  transcript_ += static_cast<char>(Refusal::kNone) + encode_word(options_.self.incarnation) + make_nonce();
  append_proof(kForWelcome);
  output += transcript_.substr(hello_bytes_);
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
  transcript_ += sign(purpose, transcript_).substr(0, kWordBytes);
}

// Whether the transcript ends in the proof of what is before it.
bool Handshake::is_proven(char purpose) const {
  const size_t signed_bytes = transcript_.size() - kWordBytes;
  const std::string proof = sign(purpose, {transcript_.data(), signed_bytes});
  return CRYPTO_memcmp(proof.data(), &transcript_[signed_bytes], kWordBytes) == 0;
}

}  // namespace prefixsort
