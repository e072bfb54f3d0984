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

// What the usual AWS variables say. Nothing else is consulted: no file unless they name it, and no instance
// metadata.
struct S3Settings {
  // `variable` returns the value of one, or nothing if it is not set.
  static S3Settings read(const std::function<std::string(const char*)>& variable);
  static const S3Settings& from_environment();

  // Takes the keys and token from the text of a credentials file, or throws kBadInput.
  void take_credentials(const std::string& text);
  S3Endpoint endpoint_of(const std::string& bucket) const;

  std::string endpoint;  // empty for AWS itself
  std::string region;
  std::string access_key;  // empty for unsigned requests
  std::string secret_key;
  std::string session_token;
  std::string ca_bundle;
  std::string credentials_file;  // empty if the variables have keys, which take precedence as in AWS's tools
  std::string profile;
};

// Those of the environment, with the credentials that its file has now, and the bucket's own region.
S3Settings current_settings(const std::string& bucket);
// Remembers where a server says that a bucket is. False if that is not a region's name.
bool note_region(const std::string& bucket, const std::string& region);

}  // namespace prefixsort
