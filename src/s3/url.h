#pragma once

#include <string>
#include <string_view>

namespace prefixsort {

// Hadoop and Spark write s3a://.
inline bool is_s3_url(std::string_view text) {
  return text.starts_with("s3://") || text.starts_with("s3a://");
}

// s3://bucket/key. The key is literal: it has no percent escapes.
struct S3Url {
  std::string bucket;
  std::string key;

  // Throws kBadInput. That includes a step `.` or `..`, which some servers would follow out of a root.
  static S3Url parse(std::string_view text);
  // With a key that is empty or ends in a slash.
  static S3Url parse_folder(std::string_view text);
  std::string text() const { return "s3://" + bucket + "/" + key; }
  S3Url operator+(std::string_view more) const { return {bucket, key + std::string(more)}; }
  bool operator==(const S3Url&) const = default;
};

}  // namespace prefixsort
