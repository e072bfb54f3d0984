#pragma once

#include <ctime>
#include <functional>
#include <map>
#include <memory>

#include "base/spool.h"
#include "s3/settings.h"
#include "s3/url.h"

struct evp_md_ctx_st;

namespace prefixsort {

using HttpFields = std::map<std::string, std::string>;

// A hash of OpenSSL's, by its name.
class StreamHash {
 public:
  explicit StreamHash(const char* name);
  void add(std::string_view bytes);
  std::string finish();

 private:
  std::shared_ptr<evp_md_ctx_st> context_;
};
std::string to_hex(std::string_view bytes);
std::string uri_encode(std::string_view text, bool keep_slashes);

struct S3Request {
  std::string method;
  S3Url url;
  HttpFields query;
  HttpFields headers;  // names in lower case
  std::string body;
  const Spool* body_file = nullptr;  // in place of `body`
  bool accepts_gzip = false;         // not signed, since proxies rewrite that header

  uint64_t body_bytes() const { return body_file != nullptr ? body_file->bytes() : body.size(); }
  void for_each_body_piece(const std::function<void(std::string_view)>& take) const;
  std::string target(const S3Endpoint& endpoint) const;
  // With those of AWS Signature Version 4, which covers the body too. Without keys, its MD5 does.
  HttpFields signed_headers(const S3Settings& settings, const S3Endpoint& endpoint, std::time_t now) const;
};

}  // namespace prefixsort
