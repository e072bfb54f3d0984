#include "s3/settings.h"

#include <cstdlib>

#include "base/error.h"

namespace prefixsort {

S3Settings S3Settings::read(const std::function<std::string(const char*)>& variable) {
  const auto either = [&](const char* first, const char* second) {
    return variable(first).empty() ? variable(second) : variable(first);
  };
  S3Settings settings{.endpoint = either("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"),
                      .region = either("AWS_REGION", "AWS_DEFAULT_REGION"),
                      .access_key = variable("AWS_ACCESS_KEY_ID"),
                      .secret_key = variable("AWS_SECRET_ACCESS_KEY"),
                      .session_token = variable("AWS_SESSION_TOKEN"),
                      .ca_bundle = variable("AWS_CA_BUNDLE")};
  if (settings.region.empty()) settings.region = "us-east-1";
  if (settings.access_key.empty() != settings.secret_key.empty())
    fail(Fault::kBadInput,
         "the node's environment has only one of AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY; set both");
  return settings;
}

const S3Settings& S3Settings::from_environment() {
  static const S3Settings settings = read([](const char* name) {
    const char* value = ::secure_getenv(name);
    return std::string(value != nullptr ? value : "");
  });
  return settings;
}

S3Endpoint S3Settings::endpoint_of(const std::string& bucket) const {
  if (endpoint.empty()) {
    // AWS's certificate does not cover a host name that a bucket's dots make longer.
    const bool in_host =
        bucket.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") == std::string::npos;
    const std::string host = fmt::format("{}s3.{}.amazonaws.com{}", in_host ? bucket + "." : "", region,
                                         region.starts_with("cn-") ? ".cn" : "");
    return {true, host, "443", host, in_host ? "" : "/" + bucket};
  }
  const bool tls = endpoint.starts_with("https://");
  std::string authority =
      tls || endpoint.starts_with("http://") ? endpoint.substr(endpoint.find("//") + 2) : "";
  if (authority.ends_with('/')) authority.pop_back();
  if (authority.empty() || authority.find_first_of("/@?# ") != std::string::npos)
    fail(Fault::kBadInput, "the node's AWS_ENDPOINT_URL must look like https://HOST or http://HOST:PORT");
  const size_t colon = authority.ends_with(']') ? std::string::npos : authority.rfind(':');
  std::string host = authority.substr(0, colon);
  if (host.starts_with('[')) host = host.substr(1, host.size() - 2);
  const char* usual_port = tls ? "443" : "80";
  return {tls, host, colon == std::string::npos ? usual_port : authority.substr(colon + 1), authority,
          "/" + bucket};
}

}  // namespace prefixsort
