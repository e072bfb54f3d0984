// A record, from RFC 8446, section 5.2:
//
//   23 | 3 | 3 | size of the rest (2, big-endian) | encrypted: text, its type (1) | tag (16)
//
// The first five bytes are the cipher's additional data. Records are never padded. Without TLS, the tag is
// a checksum of all before it, in hexadecimal.

#include "net/record_layer.h"

#include <openssl/evp.h>

#include <algorithm>
#include <memory>

#include "base/checksum.h"
#include "base/error.h"
#include "net/hmac.h"

namespace prefixsort {
namespace {

constexpr std::string_view kRecordStart = "\x17\x03\x03";
constexpr size_t kHeaderBytes = 5;
constexpr size_t kTagBytes = 16;
constexpr char kHandshakeType = 22;
constexpr char kDataType = 23;
constexpr std::string_view kKeyUpdate{"\x18\0\0\1\0", 5};

// HKDF-Expand-Label (section 7.1), for results of one digest or less.
std::string expand(std::string_view secret, std::string_view label, char size) {
  if (secret.empty()) return {};
  const std::string full = fmt::format("tls13 {}", label);
  const std::string info = std::string{0, size, static_cast<char>(full.size())} + full + std::string{0, 1};
  return hmac_sha256(secret, info).substr(0, size);
}

// One for all of a thread's connections. It is keyed anew for each record.
EVP_CIPHER_CTX* thread_cipher() {
  thread_local const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> cipher(EVP_CIPHER_CTX_new(),
                                                                                       EVP_CIPHER_CTX_free);
  thread_local const int made =
      EVP_EncryptInit_ex(cipher.get(), EVP_aes_128_gcm(), nullptr, nullptr, nullptr);
  invariant(made == 1, "OpenSSL offers AES-GCM");
  return cipher.get();
}

// The size of the record that starts these bytes, header included.
size_t record_size(std::string_view start) {
  const size_t size = kHeaderBytes + (size_t{unsigned_data(start)[3]} << 8) + unsigned_data(start)[4];
  if (!start.starts_with(kRecordStart) || size < kRecordOverheadBytes || size > sealed_bytes(kRecordBytes))
    fail(Fault::kCorrupt, "a record's header was damaged on the way");
  return size;
}

}  // namespace

bool fill_to(std::string& buffer, size_t size, std::string_view& input) {
  const std::string_view piece = input.substr(0, size - std::min(size, buffer.size()));
  buffer.append(piece);
  input.remove_prefix(piece.size());
  return buffer.size() >= size;
}

RecordLayer::Keys::Keys(std::string from)
    : secret(std::move(from)), key(expand(secret, "key", 16)), base_nonce(expand(secret, "iv", 12)) {}

void RecordLayer::Keys::update() { *this = Keys(expand(secret, "traffic upd", 32)); }

std::string RecordLayer::Keys::plain_tag(std::string_view record) {
  return fmt::format("{:016x}", checksum(record.substr(0, record.size() - kTagBytes), records++));
}

bool RecordLayer::Keys::crypt(std::string_view record, char* out, bool encrypts) {
  std::string nonce = base_nonce;
  auto byte = nonce.rbegin();
  for (uint64_t number = records++; number > 0; number >>= 8, ++byte)
    *byte = static_cast<char>(*byte ^ number);
  EVP_CIPHER_CTX* const cipher = thread_cipher();
  const unsigned char* const in = unsigned_data(record);
  auto* const text = reinterpret_cast<unsigned char*>(out);
  const auto text_bytes = static_cast<int>(record.size() - kHeaderBytes - kTagBytes);
  unsigned char* const tag = text + text_bytes;
  std::copy_n(in + record.size() - kTagBytes, encrypts ? 0 : kTagBytes, tag);
  int size = 0;
  return EVP_CipherInit_ex(cipher, nullptr, nullptr, unsigned_data(key), unsigned_data(nonce),
                           encrypts ? 1 : 0) == 1 &&
         EVP_CipherUpdate(cipher, nullptr, &size, in, kHeaderBytes) == 1 &&
         EVP_CipherUpdate(cipher, text, &size, in + kHeaderBytes, text_bytes) == 1 &&
         (encrypts || EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1) &&
         EVP_CipherFinal_ex(cipher, tag, &size) == 1 &&
         (!encrypts || EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
}

void RecordLayer::seal_record(std::string_view head, std::string_view rest, char type, std::string& output) {
  const size_t start = output.size();
  const size_t size = head.size() + rest.size() + 1 + kTagBytes;
  output.append(kRecordStart).append({static_cast<char>(size >> 8), static_cast<char>(size)});
  output.append(head).append(rest).append(1, type).append(kTagBytes, '\0');
  const std::string_view record = std::string_view(output).substr(start);
  if (sending_.secret.empty()) {
    output.replace(output.size() - kTagBytes, kTagBytes, sending_.plain_tag(record));
  } else {
    invariant(sending_.crypt(record, &output[start + kHeaderBytes], true), "AES-GCM seals any bytes");
  }
}

void RecordLayer::seal(std::string_view head, std::string_view rest, std::string& output) {
  for (; !head.empty() || !rest.empty(); head = {}) {
    if (sending_.records >= records_per_key_) {
      seal_record({}, kKeyUpdate, kHandshakeType, output);
      sending_.update();
    }
    const std::string_view piece = rest.substr(0, kRecordBytes - head.size());
    seal_record(head, piece, kDataType, output);
    rest.remove_prefix(piece.size());
  }
}

std::string_view RecordLayer::open(std::string_view& input) {
  thread_local std::string joined;
  std::string_view record = input;
  if (partial_.empty() && input.size() >= kHeaderBytes && input.size() >= record_size(input)) {
    record = input.substr(0, record_size(input));
    input.remove_prefix(record.size());
  } else {
    if (!fill_to(partial_, kHeaderBytes, input)) return {};
    partial_.reserve(record_size(partial_));
    if (!fill_to(partial_, record_size(partial_), input)) return {};
    std::string().swap(joined);
    joined.swap(partial_);
    record = joined;
  }
  thread_local std::string buffer(sealed_bytes(kRecordBytes), '\0');
  const bool plain = receiving_.secret.empty();
  if (plain ? !record.ends_with(receiving_.plain_tag(record))
            : !receiving_.crypt(record, buffer.data(), false))
    fail(Fault::kCorrupt, "a record was damaged on the way");
  const char* const opened = plain ? &record[kHeaderBytes] : buffer.data();
  const std::string_view text(opened, record.size() - kRecordOverheadBytes);
  const char type = opened[text.size()];
  if (type == kDataType) return text;
  if (type != kHandshakeType || text != kKeyUpdate) fail(Fault::kCorrupt, "a record is of an unknown kind");
  receiving_.update();
  return {};
}

size_t RecordLayer::missing_bytes(size_t text_bytes) const {
  const size_t begun_bytes = partial_.size() >= kHeaderBytes ? record_size(partial_) : partial_.size();
  return std::max(begun_bytes, sealed_bytes(text_bytes)) - partial_.size();
}

}  // namespace prefixsort
