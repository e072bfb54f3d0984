#include "s3/object_checksums.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <boost/crc.hpp>
#include <utility>

#include "base/base64.h"
#include "base/error.h"
#include "s3/request.h"

namespace prefixsort {
namespace {

using Crc32c = boost::crc_optimal<32, 0x1edc6f41, UINT32_MAX, UINT32_MAX, true, true>;
using Crc64Nvme = boost::crc_optimal<64, 0xad93d23594c93659, UINT64_MAX, UINT64_MAX, true, true>;

std::string big_endian(uint64_t value, size_t bits = 64) {
  std::string bytes;
  for (; bits > 0; bits -= 8) bytes += static_cast<char>(value >> (bits - 8));
  return bytes;
}

std::string big_endian(XXH128_hash_t value) { return big_endian(value.high64) + big_endian(value.low64); }

}  // namespace

template <typename Crc>
ObjectChecksums::Hash ObjectChecksums::start_crc() {
  const auto crc = std::make_shared<Crc>();
  return {[crc](std::string_view bytes) { crc->process_bytes(bytes.data(), bytes.size()); },
          [crc] { return big_endian(crc->checksum(), Crc::bit_count); }};
}

template <typename State>
ObjectChecksums::Hash ObjectChecksums::start_xxhash(auto reset, auto update, auto digest) {
  const auto state = std::make_shared<State>();
  reset(state.get(), /*seed=*/0);
  return {[=](std::string_view bytes) { update(state.get(), bytes.data(), bytes.size()); },
          [=] { return big_endian(digest(state.get())); }};
}

ObjectChecksums::Hash ObjectChecksums::start_hash(const std::string& name) {
  if (name == "crc32") return start_crc<boost::crc_32_type>();
  if (name == "crc32c") return start_crc<Crc32c>();
  if (name == "crc64nvme") return start_crc<Crc64Nvme>();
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
