#pragma once

#include <ctime>
#include <map>

#include "base/file.h"
#include "s3/settings.h"
#include "s3/url.h"

namespace prefixsort {

using HttpFields = std::map<std::string, std::string>;

struct S3Request {
  std::string method;
  S3Url url;
  HttpFields query;
  HttpFields headers;  // names in lower case
  std::string body;
  const File* body_file = nullptr;  // all of it, in place of `body`

  uint64_t body_bytes() const { return body_file != nullptr ? body_file->size() : body.size(); }
  void for_each_body_piece(const std::function<void(std::string_view)>& take) const;
  std::string target(const S3Endpoint& endpoint) const;
  // With those of AWS Signature Version 4, which covers the body too.
  HttpFields signed_headers(const S3Settings& settings, const S3Endpoint& endpoint, std::time_t now) const;
};

}  // namespace prefixsort
