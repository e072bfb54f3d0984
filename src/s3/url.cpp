#include "s3/url.h"

#include <algorithm>
#include <cctype>

#include "base/error.h"

namespace prefixsort {

S3Url S3Url::parse(std::string_view text) {
  constexpr size_t kMostKeyBytes = 1024;
  const std::string_view rest = is_s3_url(text) ? text.substr(text.find("//") + 2) : "";
  const size_t slash = std::min(rest.find('/'), rest.size());
  S3Url url{std::string(rest.substr(0, slash)), std::string(rest.substr(std::min(slash + 1, rest.size())))};
  const auto fits_bucket = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '.' || c == '-' || c == '_';
  };
  if (url.bucket.empty() || url.bucket[0] == '.' || !std::ranges::all_of(url.bucket, fits_bucket))
    fail(Fault::kBadInput, "{:.200} names no bucket; write s3://BUCKET/KEY, with no wildcard in the bucket",
         text);
  if (url.key.size() > kMostKeyBytes)
    fail(Fault::kBadInput, "{:.200}... is longer than the {} bytes that S3 allows", text, kMostKeyBytes);
  const std::string steps = "/" + url.key + "/";
  if (steps.find("/./") != std::string::npos || steps.find("/../") != std::string::npos)
    fail(Fault::kBadInput, "{} has a step '.' or '..'; name the object without it", text);
  return url;
}

S3Url S3Url::parse_folder(std::string_view text) {
  const S3Url url = parse(text);
  return url.key.empty() || url.key.ends_with('/') ? url : url + "/";
}

}  // namespace prefixsort
