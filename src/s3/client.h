#pragma once

#include <optional>
#include <vector>

#include "s3/call.h"
#include "s3/object_checksums.h"

// The few operations of S3 that input and export need. All are thread-safe, and are tried again for a while
// if the server is busy or away; then they throw kFailed. A refusal throws kBadInput.
namespace prefixsort {

struct S3Object {
  S3Url url;
  uint64_t bytes = 0;
  std::string etag;
  uint64_t modified_ns = 0;  // in whole seconds, by the server's clock

  bool operator==(const S3Object&) const = default;
};

// One page of a listing, in order of key.
struct S3Page {
  std::vector<S3Object> objects;
  std::vector<S3Url> folders;
  bool is_last = true;
  bool is_steady = false;  // it came twice alike

  bool operator==(const S3Page&) const = default;
};

struct S3ListOptions {
  bool recursive = true;  // or else keys with a slash after the prefix are given as folders
  std::string start_after;
};

// Goes on while `take` returns true.
void list_objects(const S3Url& prefix, const S3ListOptions& options,
                  const std::function<bool(const S3Page&)>& take);
std::optional<S3Object> find_object(const S3Url& url);
// Of a small object.
std::optional<std::string> get_object(const S3Url& url);
void put_object(const S3Url& url, const std::string& bytes);
void put_object(const S3Url& url, const Spool& bytes);
// Leaves an object that exists as it is, if the server can: Backblaze B2 refuses to, and some others ignore
// the condition. True if the server has said that the object exists.
bool put_object_if_absent(const S3Url& url, const std::string& bytes);
void delete_object(const S3Url& url);

// Reads one version of an object. Once that is replaced or deleted, it throws kBadInput. Not thread-safe.
class ObjectReader {
 public:
  using Take = std::function<void(uint64_t offset, std::string_view bytes)>;

  explicit ObjectReader(S3Object object) : object_(std::move(object)) {}

  // `check` is called often, and may throw to stop a download.
  void stop_by(std::function<void()> check) { check_ = std::move(check); }
  const S3Object& object() const { return object_; }
  // Reads exactly `size` bytes. Reads that follow on, up to `end`, share one request.
  void read(uint64_t offset, char* out, size_t size, uint64_t end);
  // Throws kFailed if what was read since the last call was damaged on its way. A whole object is compared
  // with its checksums. S3 has none of a range, and TLS may end at a proxy, so the rest is read again.
  void verify();
  // Reads all of the object, and throws kFailed unless that matches its checksums. Returns false, and reads
  // nothing, if it has none. Some `read` must have come first.
  bool read_checked(const Take& take);

 private:
  struct Stretch {
    uint64_t begin = 0;
    uint64_t end = 0;
    uint32_t crc = 0;
  };

  ObjectChecksums find_checksums() const;
  void read_through(uint64_t begin, uint64_t end, const Take& take);
  void fetch(uint64_t offset, char* out, size_t size, uint64_t end);
  void open(uint64_t offset, uint64_t end);

  S3Object object_;
  std::vector<Stretch> unverified_;
  std::optional<StreamHash> md5_;  // of the last of those, if it starts the object
  bool has_md5_etag_ = false;      // by what the server tells of the object
  std::function<void()> check_ = [] {};
  bool accepts_gzip_ = false;
  std::unique_ptr<S3Call> call_;  // gives the bytes from `next_` to `end_`
  uint64_t next_ = 0;
  uint64_t end_ = 0;
};

// An upload in parts. Its object is invisible until it is completed, which any process can do.
struct S3Upload {
  S3Url url;
  std::string id;
  std::vector<std::string> etags;  // of the parts

  // The size that all parts but the last must have, for an object of up to `most_bytes`. Cloudflare R2
  // refuses parts that differ.
  static uint64_t part_bytes(uint64_t most_bytes);
  static S3Upload start(const S3Url& url);
  static std::vector<S3Upload> list(const S3Url& prefix);  // the first thousand that are open
  void add_part(const Spool& bytes);
  // These are false if the server has no such upload: it has been completed already, or has expired.
  bool is_open() const;
  bool complete() const;  // also false if it has lost a part
  void abort() const;
};

}  // namespace prefixsort
