#pragma once

#include <optional>
#include <vector>

#include "s3/call.h"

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

// An upload in parts. Its object is invisible until it is completed, which any process can do.
struct S3Upload {
  static constexpr uint64_t kMostParts = 10'000;

  S3Url url;
  std::string id;
  std::vector<std::string> etags;  // of the parts

  // The size that all parts but the last must have, for an object of up to `most_bytes`. Cloudflare R2
  // refuses parts that differ.
  static uint64_t part_bytes(uint64_t most_bytes);
  static S3Upload start(const S3Url& url);
  static std::vector<S3Upload> list(const S3Url& prefix);  // all that are open
  void add_part(const Spool& bytes);
  // For an empty object. Garage refuses an empty part, and then an object under `notes` stands for the
  // upload.
  void add_nothing(const S3Url& notes);
  // These are false if the server has no such upload: it has been completed already, or has expired.
  bool is_open() const;
  // Also false if it has lost a part. `check` is called before each try, and may throw.
  bool complete(const std::function<void()>& check = {}) const;
  void abort() const;
};

}  // namespace prefixsort
