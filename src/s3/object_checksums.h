#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

namespace prefixsort {

// The names of S3's checksums, as in its headers x-amz-checksum-NAME.
constexpr std::array kChecksumNames = {"crc32",  "crc32c", "crc64nvme", "md5",     "sha1",
                                       "sha256", "sha512", "xxhash64",  "xxhash3", "xxhash128"};

// A hash that a server states for an object, and one way in which it may have been made.
struct ExpectedHash {
  std::string name;   // one of kChecksumNames
  std::string value;  // in Base64, or in hex if it is from an ETag
  // If there are any, it is *composite*: the hash of the hashes of parts of these sizes.
  std::vector<uint64_t> part_bytes;
  bool is_binding = true;  // false for a guess, whose mismatch says nothing
};

enum class Integrity : uint8_t { kSound, kDamaged, kUnchecked };

// Computes several hashes of an object in one pass.
class ObjectChecksums {
 public:
  explicit ObjectChecksums(const std::vector<ExpectedHash>& hashes = {});

  // Takes all of the object, in order.
  void add(std::string_view bytes);
  // One match makes it sound, since damage would spoil all. With none, it is damaged if any was binding.
  Integrity finish();

 private:
  struct Hash {
    std::function<void(std::string_view)> add;
    std::function<std::string()> finish;
  };
  struct Running {
    ExpectedHash expected;  // its `part_bytes` count down
    Hash part;
    Hash all;
    size_t parts_done = 0;

    void add(std::string_view bytes);
  };

  static Hash start_hash(const std::string& name);
  static Hash start_crc(auto extend, size_t bits);
  template <typename State>
  static Hash start_xxhash(auto reset, auto update, auto digest);

  std::vector<Running> running_;
};

}  // namespace prefixsort
