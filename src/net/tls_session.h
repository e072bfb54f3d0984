#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace prefixsort {

// The most plain text that one TLS record holds, and what the record adds to it.
constexpr size_t kRecordBytes = 16384;
constexpr size_t kRecordOverheadBytes = 22;

using TrafficSecret = std::array<unsigned char, 32>;

// TLS 1.3 records under AES-128-GCM, once the handshake is over. It takes the secrets over from OpenSSL, as
// kernel TLS does, because OpenSSL keeps 14 KB for an idle connection and a node has thousands.
class TlsSession {
 public:
  // AES-GCM is safe for 2^24.5 full records under one key (RFC 8446, 5.5).
  static constexpr uint64_t kRecordsPerKey = uint64_t{1} << 23;

  TlsSession(const TrafficSecret& sending, const TrafficSecret& receiving,
             uint64_t records_per_key = kRecordsPerKey);

  // Appends one record of at most kRecordBytes.
  void seal(std::string_view plain, std::string& output);
  // Takes bytes off `input`, up to the end of one record. Returns its text, or nothing if it is not whole
  // yet or holds none. The text lasts until this thread's next call. Throws kCorrupt.
  std::string_view open(std::string_view& input);
  // How many more bytes must arrive, at least, to end the record that has begun and to yield so much text.
  size_t missing_bytes(size_t text_bytes) const;

  // The keys of one direction.
  struct Keys {
    explicit Keys(const TrafficSecret& from);

    TrafficSecret secret;
    std::array<unsigned char, 16> key{};
    std::array<unsigned char, 12> base_nonce{};
    uint64_t records = 0;
  };

 private:
  std::string_view unpack(std::string_view record);

  Keys sending_;
  Keys receiving_;
  uint64_t records_per_key_;
  std::string partial_;  // a record that came in pieces
};

}  // namespace prefixsort
