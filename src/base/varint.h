#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/error.h"

namespace prefixsort {

constexpr size_t kMaxVarintBytes = 10;

inline char* put_varint(char* out, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *out++ = static_cast<char>(value | 0x80);
  *out++ = static_cast<char>(value);
  return out;
}

inline void append_varint(std::string& out, uint64_t value) {
  for (; value >= 0x80; value >>= 7) out.push_back(static_cast<char>(value | 0x80));
  out.push_back(static_cast<char>(value));
}

// Takes fields off the front of bytes that may be damaged. Throws kCorrupt rather than overrun.
class ByteReader {
 public:
  ByteReader() = default;
  explicit ByteReader(std::string_view bytes) : at_(bytes.data()), end_(bytes.data() + bytes.size()) {}

  bool done() const { return at_ == end_; }
  std::string_view rest() const { return {at_, static_cast<size_t>(end_ - at_)}; }

  uint64_t varint() {
    if (at_ != end_ && static_cast<uint8_t>(*at_) < 0x80) [[likely]]
      return static_cast<uint8_t>(*at_++);
    uint64_t value = 0;
    for (unsigned shift = 0; at_ != end_ && shift < 64; shift += 7) {
      const auto byte = static_cast<uint8_t>(*at_++);
      value |= static_cast<uint64_t>(byte & 0x7f) << shift;
      if (byte < 0x80) return value;
    }
    overrun();
  }

  std::string_view bytes(uint64_t size) {
    if (size > static_cast<size_t>(end_ - at_)) [[unlikely]]
      overrun();
    at_ += size;
    return {at_ - size, size};
  }

  // A varint length, then that many bytes.
  std::string_view sized() { return bytes(varint()); }

 private:
  [[noreturn]] [[gnu::noinline]] static void overrun() {
    throw Error(Fault::kCorrupt, "a record is cut short");
  }

  const char* at_ = nullptr;
  const char* end_ = nullptr;
};

}  // namespace prefixsort
