#pragma once

#include "s3/client.h"
#include "s3/object_checksums.h"

namespace prefixsort {

// Reads one version of an object. Once that is replaced or deleted, it throws kBadInput. Not thread-safe.
class ObjectReader {
 public:
  explicit ObjectReader(S3Object object) : object_(std::move(object)) {}

  // `check` is called often, and may throw to stop a download.
  void stop_by(std::function<void()> check) { check_ = std::move(check); }
  const S3Object& object() const { return object_; }
  // Reads exactly `size` bytes. Reads that follow on, up to `end`, share one request.
  void read(uint64_t offset, char* out, size_t size, uint64_t end);
  // Throws kFailed if what was read since the last call was damaged. A whole object was hashed as it came,
  // and a match settles it. All else is read again: S3 has no checksum of a range, and TLS may end at a
  // proxy.
  void verify();
  // Then `verify` reads only short ranges again.
  void trust_long_ranges(bool trusts) { trusts_long_ranges_ = trusts; }
  // Whether `verify` has passed the whole object only because two reads were alike.
  bool is_unchecked() const { return is_unchecked_; }

 private:
  struct Stretch {
    uint64_t begin = 0;
    uint64_t end = 0;
    uint32_t crc = 0;
  };

  void hash(uint64_t offset, std::string_view bytes, uint64_t end);
  void read_again(const Stretch& stretch, ObjectChecksums& checksums);
  void verify_whole(const Stretch& stretch);
  void fetch(uint64_t offset, char* out, size_t size, uint64_t end);
  void open(uint64_t offset, uint64_t end);

  S3Object object_;
  std::vector<Stretch> unverified_;
  std::optional<ObjectChecksums> checksums_;  // of the last of those, if it is to be the whole object
  std::string head_;                          // its first bytes, until that is known
  bool has_md5_etag_ = false;
  bool is_unchecked_ = false;
  bool trusts_long_ranges_ = false;
  std::function<void()> check_ = [] {};
  bool accepts_gzip_ = false;
  bool is_reading_again_ = false;
  std::unique_ptr<S3Call> call_;  // gives the bytes from `next_` to `end_`
  uint64_t next_ = 0;
  uint64_t end_ = 0;
};

}  // namespace prefixsort
