#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace prefixsort {

// The most plain text that one record holds, and what the record adds to it.
constexpr size_t kRecordBytes = 16384;
constexpr size_t kRecordOverheadBytes = 22;
constexpr size_t sealed_bytes(size_t text_bytes) {
  return text_bytes + ((text_bytes + kRecordBytes - 1) / kRecordBytes * kRecordOverheadBytes);
}

// TLS 1.3 records under AES-128-GCM, once the handshake is over. It takes the secrets over from OpenSSL, as
// kernel TLS does, because OpenSSL keeps 14 KB for an idle connection and a node has thousands. Without TLS
// the secrets are empty, and the same records carry plain text and a checksum.
class RecordLayer {
 public:
  // AES-GCM is safe for 2^24.5 full records under one key (RFC 8446, 5.5).
  static constexpr uint64_t kRecordsPerKey = uint64_t{1} << 23;

  RecordLayer(std::string sending_secret, std::string receiving_secret,
              uint64_t records_per_key = kRecordsPerKey)
      : sending_(std::move(sending_secret)),
        receiving_(std::move(receiving_secret)),
        records_per_key_(records_per_key) {}

  // Appends the records of a text that starts with `head`, which is short.
  void seal(std::string_view head, std::string_view rest, std::string& output);
  // Takes bytes off `input`, up to the end of one record. Returns its text, or nothing if it is not whole
  // yet or holds none. The text lasts until this thread's next call, if `input` does. Throws kCorrupt.
  std::string_view open(std::string_view& input);
  // How many more bytes must arrive, at least, to end the record that has begun and to yield so much text.
  size_t missing_bytes(size_t text_bytes) const;

 private:
  // The keys of one direction.
  struct Keys {
    explicit Keys(std::string from);
    void update();
    // Encrypts or decrypts the direction's next record into `out`, and writes or checks the tag.
    bool crypt(std::string_view record, char* out, bool encrypts);
    std::string plain_tag(std::string_view record);  // in its place, without TLS

    std::string secret;
    std::string key;
    std::string base_nonce;
    uint64_t records = 0;
  };

  void seal_record(std::string_view head, std::string_view rest, char type, std::string& output);

  Keys sending_;
  Keys receiving_;
  uint64_t records_per_key_;
  std::string partial_;  // a record that came in pieces
};

// Moves bytes from `input` to `buffer` until that holds `size`, and says whether it does.
bool fill_to(std::string& buffer, size_t size, std::string_view& input);

}  // namespace prefixsort
