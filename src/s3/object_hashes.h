#pragma once

#include "s3/client.h"
#include "s3/object_checksums.h"

namespace prefixsort {

// Whether the ETag is meant to be the object's MD5, or that of its parts' MD5s, by the answer to a GET.
bool has_md5_etag(const S3Object& object, const S3Call& answer);

// Chooses an object's check, by one rule: each hash that the server states, as a checksum or as the ETag, is
// computed in each way that it may have been made. A way is binding if the server's answers call for it, and
// is a guess otherwise. See journal/s3-checks.md.
class ObjectHashes {
 public:
  // The object must outlive it. `check` may throw to stop the requests.
  ObjectHashes(const S3Object& object, bool has_md5_etag, bool accepts_gzip, std::function<void()> check)
      : object_(object), has_md5_etag_(has_md5_etag), accepts_gzip_(accepts_gzip), check_(std::move(check)) {}

  std::vector<ExpectedHash> all();
  // Only the hash that is quickest to get, and only in the ways that its form suggests.
  std::vector<ExpectedHash> likeliest();

 private:
  // VALUE, or VALUE-N for an upload in N parts. Some servers leave out N.
  struct Stated {
    ExpectedHash hash;
    uint64_t parts = 0;
    bool may_be_whole = true;
    bool may_be_composite = true;
  };
  struct Parts {
    uint64_t count = 0;           // 0 if unknown
    std::vector<uint64_t> sizes;  // empty if unknown
  };

  Stated etag() const;
  std::vector<Stated> ask_checksums() const;
  const Parts& ask_parts(uint64_t count);
  std::unique_ptr<S3Call> ask(const char* method, const HttpFields& query, const HttpFields& headers) const;
  std::vector<ExpectedHash> ways_of(const Stated& stated);

  const S3Object& object_;
  bool has_md5_etag_;
  bool accepts_gzip_;
  std::function<void()> check_;
  std::optional<Parts> parts_;
};

}  // namespace prefixsort
