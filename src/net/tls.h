#pragma once

#include <openssl/types.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

namespace prefixsort {

// Which end of a connection this is.
enum class Role : uint8_t { kDialer, kListener };

// The most plain text that one TLS record holds, and what the record adds to it.
constexpr size_t kRecordBytes = 16384;
constexpr size_t kRecordOverheadBytes = 22;

// One end of a TLS 1.3 session with a pre-shared key, X25519 and AES-128-GCM. It never touches a socket
// and holds no buffers while idle. Failures throw kCorrupt.
class TlsSession {
 public:
  TlsSession(Role role, std::string key);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  // Takes handshake bytes off `input` and appends the answer to `output`. True once finished.
  bool shake_hands(std::string_view& input, std::string& output);
  // Appends one record of at most kRecordBytes.
  void seal(std::string_view plain, std::string& output);
  // Takes bytes off `input`, up to the end of one record. Returns its text, or nothing if it is not whole
  // yet. The text lasts until this thread's next call.
  std::string_view open(std::string_view& input);

 private:
  struct Hooks;

  bool finished_or_throw(int result) const;

  std::string key_;
  SSL* ssl_ = nullptr;
  std::string_view* input_ = nullptr;
  std::string* output_ = nullptr;
};

}  // namespace prefixsort
