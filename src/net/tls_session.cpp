// A record, from RFC 8446, section 5.2:
//
//   23 | 3 | 3 | size of the rest (2, big-endian) | encrypted: text, its type (1) | tag (16)
//
// The first five bytes are the cipher's additional data. Records are never padded.

#include "net/tls_session.h"

#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "base/error.h"
#include "net/frame.h"

namespace prefixsort {
namespace {

constexpr std::string_view kRecordStart = "\x17\x03\x03";
constexpr size_t kHeaderBytes = 5;
constexpr size_t kTagBytes = 16;
constexpr char kHandshakeType = 22;
constexpr char kDataType = 23;
constexpr std::string_view kKeyUpdate{"\x18\0\0\1\0", 5};

const unsigned char* unsigned_data(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

// HKDF-Expand-Label (section 7.1), for results of one digest or less.
template <size_t Size>
std::array<unsigned char, Size> expand(const TrafficSecret& secret, std::string_view label) {
  const std::string full = fmt::format("tls13 {}", label);
  const std::string info = std::string{0, Size, static_cast<char>(full.size())} + full + std::string{0, 1};
  TrafficSecret digest{};
  invariant(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), unsigned_data(info),
                 info.size(), digest.data(), nullptr) != nullptr,
            "OpenSSL offers HMAC-SHA-256");
  std::array<unsigned char, Size> result{};
  std::copy_n(digest.begin(), Size, result.begin());
  return result;
}

void update(TlsSession::Keys& keys) {
  keys = TlsSession::Keys(expand<sizeof(TrafficSecret)>(keys.secret, "traffic upd"));
}

// This thread's one cipher, keyed for the next record of a direction.
class RecordCipher {
 public:
  RecordCipher(TlsSession::Keys& keys, std::string_view header, bool encrypt) {
    auto nonce = keys.base_nonce;
    const uint64_t number = keys.records++;
    for (size_t byte = 0; byte < sizeof number; ++byte)
      nonce[nonce.size() - 1 - byte] ^= static_cast<unsigned char>(number >> (8 * byte));
    invariant(
        EVP_CipherInit_ex(context_, nullptr, nullptr, keys.key.data(), nonce.data(), encrypt ? 1 : 0) == 1,
        "AES-GCM takes a key");
    apply(header, nullptr);
  }

  void apply(std::string_view bytes, char* out) {
    int size = 0;
    invariant(EVP_CipherUpdate(context_, reinterpret_cast<unsigned char*>(out), &size, unsigned_data(bytes),
                               static_cast<int>(bytes.size())) == 1,
              "AES-GCM takes any bytes");
  }

  void write_tag(char* out) {
    invariant(finish() && EVP_CIPHER_CTX_ctrl(context_, EVP_CTRL_AEAD_GET_TAG, kTagBytes, out) == 1,
              "AES-GCM gives a tag");
  }

  bool has_tag(std::string_view tag) {
    std::array<char, kTagBytes> copy{};
    tag.copy(copy.data(), copy.size());
    return EVP_CIPHER_CTX_ctrl(context_, EVP_CTRL_AEAD_SET_TAG, kTagBytes, copy.data()) == 1 && finish();
  }

 private:
  static EVP_CIPHER_CTX* thread_context() {
    thread_local std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context(nullptr,
                                                                                    EVP_CIPHER_CTX_free);
    if (context) return context.get();
    context.reset(EVP_CIPHER_CTX_new());
    invariant(
        context && EVP_CipherInit_ex(context.get(), EVP_aes_128_gcm(), nullptr, nullptr, nullptr, 1) == 1,
        "OpenSSL offers AES-GCM");
    return context.get();
  }

  bool finish() {
    unsigned char unused = 0;
    int size = 0;
    return EVP_CipherFinal_ex(context_, &unused, &size) == 1;
  }

  EVP_CIPHER_CTX* context_ = thread_context();
};

void append_record(TlsSession::Keys& keys, char type, std::string_view plain, std::string& output) {
  const size_t rest_bytes = plain.size() + 1 + kTagBytes;
  output.append(kRecordStart).append({static_cast<char>(rest_bytes >> 8), static_cast<char>(rest_bytes)});
  RecordCipher cipher(keys, std::string_view(output).substr(output.size() - kHeaderBytes), true);
  output.resize(output.size() + rest_bytes);
  char* out = output.data() + output.size() - rest_bytes;
  cipher.apply(plain, out);
  cipher.apply({&type, 1}, out + plain.size());
  cipher.write_tag(out + plain.size() + 1);
}

// The size of the record that starts these bytes, header included.
size_t record_size(std::string_view start) {
  const size_t size = kHeaderBytes + (size_t{unsigned_data(start)[3]} << 8) + unsigned_data(start)[4];
  if (!start.starts_with(kRecordStart) || size < kRecordOverheadBytes ||
      size > kRecordBytes + kRecordOverheadBytes)
    fail(Fault::kCorrupt, "a TLS record's header was damaged on the way");
  return size;
}

}  // namespace

TlsSession::Keys::Keys(const TrafficSecret& from)
    : secret(from), key(expand<sizeof key>(from, "key")), base_nonce(expand<sizeof base_nonce>(from, "iv")) {}

TlsSession::TlsSession(const TrafficSecret& sending, const TrafficSecret& receiving, uint64_t records_per_key)
    : sending_(sending), receiving_(receiving), records_per_key_(records_per_key) {}

void TlsSession::seal(std::string_view plain, std::string& output) {
  invariant(plain.size() <= kRecordBytes, "the text fits in one record");
  if (sending_.records >= records_per_key_) {
    append_record(sending_, kHandshakeType, kKeyUpdate, output);
    update(sending_);
  }
  append_record(sending_, kDataType, plain, output);
}

std::string_view TlsSession::open(std::string_view& input) {
  if (partial_.empty() && input.size() >= kHeaderBytes && input.size() >= record_size(input)) {
    const std::string_view record = input.substr(0, record_size(input));
    input.remove_prefix(record.size());
    return unpack(record);
  }
  if (!fill_to(partial_, kHeaderBytes, input)) return {};
  partial_.reserve(record_size(partial_));
  if (!fill_to(partial_, record_size(partial_), input)) return {};
  std::string record;
  record.swap(partial_);
  return unpack(record);
}

size_t TlsSession::missing_bytes(size_t text_bytes) const {
  const size_t records = (text_bytes + kRecordBytes - 1) / kRecordBytes;
  const size_t begun_bytes = partial_.size() >= kHeaderBytes ? record_size(partial_) : partial_.size();
  return std::max(begun_bytes, text_bytes + (records * kRecordOverheadBytes)) - partial_.size();
}

std::string_view TlsSession::unpack(std::string_view record) {
  thread_local std::string buffer(kRecordBytes + 1, '\0');
  const size_t text_bytes = record.size() - kRecordOverheadBytes;
  RecordCipher cipher(receiving_, record.substr(0, kHeaderBytes), false);
  cipher.apply(record.substr(kHeaderBytes, text_bytes + 1), buffer.data());
  if (!cipher.has_tag(record.substr(record.size() - kTagBytes)))
    fail(Fault::kCorrupt, "a TLS record was damaged on the way");
  const std::string_view text(buffer.data(), text_bytes);
  const char type = buffer[text_bytes];
  if (type == kDataType) return text;
  if (type != kHandshakeType || text != kKeyUpdate)
    fail(Fault::kCorrupt, "a TLS record is of an unknown kind");
  update(receiving_);
  return {};
}

}  // namespace prefixsort
