#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "s3/request.h"

namespace prefixsort {

// The names of S3's checksums, as in its headers x-amz-checksum-NAME.
constexpr std::array kChecksumNames = {"crc32", "crc32c", "crc64nvme", "sha1", "sha256"};

// What a server says of an object's bytes: its ETag, if that is made of MD5s, and the checksum that was
// stored with it. Either may be *composite*: the hash of the hashes of the parts that it was uploaded in.
class ObjectChecksums {
 public:
  // `name` is "md5", whose `value` is in hex, or one of kChecksumNames, whose `value` is in Base64. It is
  // composite if `part_bytes` is not empty.
  void expect(std::string name, std::string value, std::vector<uint64_t> part_bytes = {});
  bool empty() const { return expected_.empty(); }

  // Takes all of the object, in order.
  void add(std::string_view bytes);
  // One is enough: damage would spoil all, while a server may make up an ETag.
  bool any_matches();

 private:
  struct Hash {
    std::function<void(std::string_view)> add;
    std::function<std::string()> finish;
  };
  struct Expected {
    std::string name;
    std::string value;
    std::vector<uint64_t> left_bytes;  // of each part
    Hash part;
    Hash all;
    size_t parts_done = 0;

    void add(std::string_view bytes);
  };

  static Hash start_hash(const std::string& name);
  template <typename Crc>
  static Hash start_crc();

  std::vector<Expected> expected_;
};

}  // namespace prefixsort
