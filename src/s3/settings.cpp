#include "s3/settings.h"

#include <boost/property_tree/ini_parser.hpp>
#include <cstdlib>
#include <map>
#include <mutex>
#include <sstream>

#include "base/error.h"
#include "base/file.h"

namespace prefixsort {
namespace {

bool fits_host_name(std::string_view text) {
  return text.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") == std::string_view::npos;
}

struct Regions {
  std::mutex mutex;
  std::map<std::string, std::string> by_bucket;
};

Regions& regions() {
  static Regions learned;
  return learned;
}

}  // namespace

S3Settings S3Settings::read(const std::function<std::string(const char*)>& variable) {
  const auto either = [&](const char* first, const char* second) {
    return variable(first).empty() ? variable(second) : variable(first);
  };
  S3Settings settings{.endpoint = either("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"),
                      .region = either("AWS_REGION", "AWS_DEFAULT_REGION"),
                      .access_key = variable("AWS_ACCESS_KEY_ID"),
                      .secret_key = variable("AWS_SECRET_ACCESS_KEY"),
                      .session_token = variable("AWS_SESSION_TOKEN"),
                      .ca_bundle = variable("AWS_CA_BUNDLE"),
                      .profile = variable("AWS_PROFILE")};
  if (settings.access_key.empty()) settings.credentials_file = variable("AWS_SHARED_CREDENTIALS_FILE");
  if (settings.profile.empty()) settings.profile = "default";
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

void S3Settings::take_credentials(const std::string& text) {
  boost::property_tree::ptree profiles;
  std::istringstream stream(text);
  try {
    boost::property_tree::read_ini(stream, profiles);
  } catch (const boost::property_tree::ini_parser_error& error) {
    fail(Fault::kBadInput, "{}, line {}: {}", credentials_file, error.line(), error.message());
  }
  // A profile's name may have dots.
  const auto value = [&](const char* name) { return profiles.get({profile + "\n" + name, '\n'}, ""); };
  access_key = value("aws_access_key_id");
  secret_key = value("aws_secret_access_key");
  session_token = value("aws_session_token");
  if (access_key.empty() || secret_key.empty())
    fail(Fault::kBadInput, "{} needs aws_access_key_id and aws_secret_access_key under [{}]; see AWS_PROFILE",
         credentials_file, profile);
}

// A file that is caught half written may stay so until whatever renews it has its answer.
S3Settings current_settings(const std::string& bucket) {
  S3Settings settings = S3Settings::from_environment();
  try {
    if (!settings.credentials_file.empty()) settings.take_credentials(read_file(settings.credentials_file));
  } catch (const Error& error) {
    fail(Fault::kUnreachable, "the node's AWS_SHARED_CREDENTIALS_FILE is of no use: {}", error.what());
  }
  const std::lock_guard lock(regions().mutex);
  if (const auto found = regions().by_bucket.find(bucket); found != regions().by_bucket.end())
    settings.region = found->second;
  return settings;
}

bool note_region(const std::string& bucket, const std::string& region) {
  if (region.empty() || !fits_host_name(region)) return false;
  const std::lock_guard lock(regions().mutex);
  regions().by_bucket[bucket] = region;
  return true;
}

S3Endpoint S3Settings::endpoint_of(const std::string& bucket) const {
  if (endpoint.empty()) {
    // AWS's certificate does not cover a host name that a bucket's dots make longer.
    const bool in_host = fits_host_name(bucket);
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
