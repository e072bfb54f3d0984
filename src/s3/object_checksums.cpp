#include "s3/object_checksums.h"

#include <algorithm>
#include <boost/crc.hpp>
#include <utility>

#include "base/base64.h"

namespace prefixsort {
namespace {

using Crc32c = boost::crc_optimal<32, 0x1edc6f41, UINT32_MAX, UINT32_MAX, true, true>;
using Crc64Nvme = boost::crc_optimal<64, 0xad93d23594c93659, UINT64_MAX, UINT64_MAX, true, true>;

}  // namespace

template <typename Crc>
ObjectChecksums::Hash ObjectChecksums::start_crc() {
  const auto crc = std::make_shared<Crc>();
  return {[crc](std::string_view bytes) { crc->process_bytes(bytes.data(), bytes.size()); },
          [crc] {
            std::string big_endian;
            for (size_t bits = Crc::bit_count; bits > 0; bits -= 8)
              big_endian += static_cast<char>(crc->checksum() >> (bits - 8));
            return big_endian;
          }};
}

ObjectChecksums::Hash ObjectChecksums::start_hash(const std::string& name) {
  if (name == "crc32") return start_crc<boost::crc_32_type>();
  if (name == "crc32c") return start_crc<Crc32c>();
  if (name == "crc64nvme") return start_crc<Crc64Nvme>();
  const auto hash = std::make_shared<StreamHash>(name.c_str());
  return {[hash](std::string_view bytes) { hash->add(bytes); }, [hash] { return hash->finish(); }};
}

void ObjectChecksums::expect(std::string name, std::string value, std::vector<uint64_t> part_bytes) {
  Hash part = start_hash(name);
  Hash all = start_hash(name);
  expected_.push_back(
      {std::move(name), std::move(value), std::move(part_bytes), std::move(part), std::move(all)});
}

void ObjectChecksums::Expected::add(std::string_view bytes) {
  if (left_bytes.empty()) return all.add(bytes);
  for (; parts_done < left_bytes.size(); ++parts_done) {
    const std::string_view some = bytes.substr(0, left_bytes[parts_done]);
    part.add(some);
    bytes.remove_prefix(some.size());
    left_bytes[parts_done] -= some.size();
    if (left_bytes[parts_done] > 0) return;
    all.add(std::exchange(part, start_hash(name)).finish());
  }
}

void ObjectChecksums::add(std::string_view bytes) {
  for (Expected& one : expected_) one.add(bytes);
}

bool ObjectChecksums::any_matches() {
  return std::ranges::any_of(expected_, [](Expected& one) {
    return (one.name == "md5" ? to_hex : to_base64)(one.all.finish()) == one.value;
  });
}

}  // namespace prefixsort
