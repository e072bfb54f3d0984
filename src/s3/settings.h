#pragma once

#include <functional>
#include <string>

namespace prefixsort {

// Where the requests for one bucket go.
struct S3Endpoint {
  bool tls = true;
  std::string host;
  std::string port;
  std::string authority;  // for the Host header
  std::string path;       // before the slash that precedes a key
};

// What the usual AWS variables say. Nothing else is consulted: no profile, and no instance metadata.
struct S3Settings {
  // `variable` returns the value of one, or nothing if it is not set.
  static S3Settings read(const std::function<std::string(const char*)>& variable);
  static const S3Settings& from_environment();

  S3Endpoint endpoint_of(const std::string& bucket) const;

  std::string endpoint;  // empty for AWS itself
  std::string region;
  std::string access_key;  // empty for unsigned requests
  std::string secret_key;
  std::string session_token;
  std::string ca_bundle;
};

}  // namespace prefixsort
