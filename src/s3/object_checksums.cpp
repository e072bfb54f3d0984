#include "s3/object_checksums.h"

#include <libdeflate.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>
#include <utility>

#include "base/base64.h"
#include "base/error.h"
#include "s3/request.h"

namespace prefixsort {
namespace {

// A reflected CRC, sixteen bytes at a step. Boost's takes one, and is slower than MD5.
template <uint64_t kPolynomial, size_t kBits>
uint64_t extend_crc(uint64_t crc, const void* data, size_t size) {
  constexpr size_t kStep = 16;
  constexpr uint64_t kOnes = UINT64_MAX >> (64 - kBits);
  static const auto tables = [] {
    std::array<std::array<uint64_t, 256>, kStep> made{};  // by how many bytes follow
    for (size_t byte = 0; byte < 256; ++byte) {
      uint64_t value = byte;
      for (auto& table : made) {
        for (int bit = 0; bit < 8; ++bit) value = (value >> 1) ^ (kPolynomial * (value & 1));
        table[byte] = value;
      }
    }
    return made;
  }();
  const auto* bytes = static_cast<const uint8_t*>(data);
  for (crc ^= kOnes; size >= kStep; size -= kStep, bytes += kStep) {
    const uint64_t before = std::exchange(crc, 0);
#pragma unroll
    for (size_t at = 0; at < kStep; ++at)
      crc ^= tables[kStep - 1 - at][bytes[at] ^ (at < 8 ? static_cast<uint8_t>(before >> (8 * at)) : 0)];
  }
  for (; size > 0; --size) crc = (crc >> 8) ^ tables[0][static_cast<uint8_t>(crc) ^ *bytes++];
  return crc ^ kOnes;
}

std::string big_endian(uint64_t value, size_t bits = 64) {
  std::string bytes;
  for (; bits > 0; bits -= 8) bytes += static_cast<char>(value >> (bits - 8));
  return bytes;
}

std::string big_endian(XXH128_hash_t value) { return big_endian(value.high64) + big_endian(value.low64); }

}  // namespace

ObjectChecksums::Hash ObjectChecksums::start_crc(auto extend, size_t bits) {
  const auto crc = std::make_shared<uint64_t>();
  return {
      [=](std::string_view bytes) { *crc = bytes.empty() ? *crc : extend(*crc, bytes.data(), bytes.size()); },
      [=] { return big_endian(*crc, bits); }};
}

template <typename State>
ObjectChecksums::Hash ObjectChecksums::start_xxhash(auto reset, auto update, auto digest) {
  const auto state = std::make_shared<State>();
  reset(state.get(), /*seed=*/0);
  return {[=](std::string_view bytes) { update(state.get(), bytes.data(), bytes.size()); },
          [=] { return big_endian(digest(state.get())); }};
}

ObjectChecksums::Hash ObjectChecksums::start_hash(const std::string& name) {
  if (name == "crc32") return start_crc(libdeflate_crc32, 32);
  if (name == "crc32c") return start_crc(extend_crc<0x82f63b78, 32>, 32);
  if (name == "crc64nvme") return start_crc(extend_crc<0x9a6c9329ac4bc9b5, 64>, 64);
  if (name == "xxhash64") return start_xxhash<XXH64_state_t>(XXH64_reset, XXH64_update, XXH64_digest);
  if (name == "xxhash3")
    return start_xxhash<XXH3_state_t>(XXH3_64bits_reset_withSeed, XXH3_64bits_update, XXH3_64bits_digest);
  if (name == "xxhash128")
    return start_xxhash<XXH3_state_t>(XXH3_128bits_reset_withSeed, XXH3_128bits_update, XXH3_128bits_digest);
  const auto hash = std::make_shared<StreamHash>(name.c_str());
  return {[hash](std::string_view bytes) { hash->add(bytes); }, [hash] { return hash->finish(); }};
}

ObjectChecksums::ObjectChecksums(const std::vector<ExpectedHash>& hashes) {
  for (const ExpectedHash& hash : hashes)
    running_.push_back({hash, start_hash(hash.name), start_hash(hash.name)});
}

void ObjectChecksums::Running::add(std::string_view bytes) {
  std::vector<uint64_t>& left_bytes = expected.part_bytes;
  if (left_bytes.empty()) return all.add(bytes);
  for (; parts_done < left_bytes.size(); ++parts_done) {
    const std::string_view some = bytes.substr(0, left_bytes[parts_done]);
    part.add(some);
    bytes.remove_prefix(some.size());
    left_bytes[parts_done] -= some.size();
    if (left_bytes[parts_done] > 0) return;
    all.add(std::exchange(part, start_hash(expected.name)).finish());
  }
  invariant(bytes.empty(), "an object's parts cover it");
}

void ObjectChecksums::add(std::string_view bytes) {
  for (Running& one : running_) one.add(bytes);
}

Integrity ObjectChecksums::finish() {
  Integrity integrity = Integrity::kUnchecked;
  for (const Running& one : running_) {
    const std::string hash = one.all.finish();
    if (one.expected.value == to_base64(hash) || one.expected.value == to_hex(hash)) return Integrity::kSound;
    if (one.expected.is_binding) integrity = Integrity::kDamaged;
  }
  return integrity;
}

}  // namespace prefixsort
