#pragma once

#include <openssl/types.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

namespace prefixsort {

constexpr size_t kRecordBytes = 16384;
constexpr size_t kRecordOverheadBytes = 22;
constexpr size_t sealed_bytes(size_t text_bytes) {
  return text_bytes + ((text_bytes + kRecordBytes - 1) / kRecordBytes * kRecordOverheadBytes);
}

// OpenSSL's own records. This trial has no form without TLS.
class RecordLayer {
 public:
  explicit RecordLayer(std::shared_ptr<SSL> ssl = nullptr) : ssl_(std::move(ssl)) {}

  void seal(std::string_view head, std::string_view rest, std::string& output);
  std::string_view open(std::string_view& input);
  size_t missing_bytes(size_t text_bytes) const {
    return text_bytes > kRecordBytes ? text_bytes - kRecordBytes : 0;
  }

 private:
  std::shared_ptr<SSL> ssl_;
};

bool fill_to(std::string& buffer, size_t size, std::string_view& input);

}  // namespace prefixsort
