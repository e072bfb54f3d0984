#include "s3/settings.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>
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

// AWS's format is not quite INI: a colon may stand for "=", and lines that are indented further than a
// setting are nested in it.
std::map<std::string, std::string> read_profile(const std::string& text, const std::string& profile) {
  std::map<std::string, std::string> values;
  std::istringstream stream(text);
  bool is_inside = false;
  size_t setting_indent = std::string::npos;
  for (std::string line; std::getline(stream, line);) {
    const size_t indent = line.find_first_not_of(" \t");
    boost::trim(line);
    if (line.empty() || line[0] == '#' || line[0] == ';' || indent > setting_indent) continue;
    setting_indent = line[0] == '[' ? std::string::npos : indent;
    if (line[0] == '[')
      is_inside = boost::trim_copy(line.substr(1, line.find(']') - 1)) == profile;
    else if (const size_t sign = line.find_first_of("=:"); is_inside && sign != std::string::npos)
      values[boost::to_lower_copy(boost::trim_copy(line.substr(0, sign)))] =
          boost::trim_copy(line.substr(sign + 1));
  }
  return values;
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
  std::map<std::string, std::string> values = read_profile(text, profile);
  access_key = values["aws_access_key_id"];
  secret_key = values["aws_secret_access_key"];
  session_token = values["aws_session_token"];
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
