#include "s3/request.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "base/base64.h"
#include "base/error.h"

namespace prefixsort {
namespace {

void require(bool success) {
  if (!success) fail(Fault::kFailed, "OpenSSL cannot compute a hash");
}

std::string hash_of_body(const S3Request& request, const char* name) {
  StreamHash hash(name);
  request.for_each_body_piece([&](std::string_view piece) { hash.add(piece); });
  return hash.finish();
}

std::string sha256_of_body(const S3Request& request) { return to_hex(hash_of_body(request, "SHA256")); }

std::string hmac(std::string_view key, std::string_view text) {
  std::string digest(EVP_MD_get_size(EVP_sha256()), '\0');
  require(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
               reinterpret_cast<const unsigned char*>(text.data()), text.size(),
               reinterpret_cast<unsigned char*>(digest.data()), nullptr) != nullptr);
  return digest;
}

std::string path_of(const S3Request& request, const S3Endpoint& endpoint) {
  return endpoint.path + "/" + uri_encode(request.url.key, true);
}

std::string query_of(const S3Request& request) {
  std::vector<std::string> pairs;
  for (const auto& [name, value] : request.query) pairs.push_back(name + "=" + uri_encode(value, false));
  return fmt::format("{}", fmt::join(pairs, "&"));
}

}  // namespace

std::string uri_encode(std::string_view text, bool keep_slashes) {
  constexpr std::string_view kPlain = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-._~";
  std::string escaped;
  for (const char byte : text) {
    const bool plain = kPlain.find(byte) != std::string_view::npos || (keep_slashes && byte == '/');
    escaped += plain ? std::string(1, byte) : fmt::format("%{:02X}", static_cast<uint8_t>(byte));
  }
  return escaped;
}

StreamHash::StreamHash(const char* name) : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  require(context_ && EVP_DigestInit(context_.get(), EVP_get_digestbyname(name)) == 1);
}

void StreamHash::add(std::string_view bytes) {
  require(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1);
}

std::string StreamHash::finish() {
  std::string digest(EVP_MD_CTX_get_size(context_.get()), '\0');
  require(EVP_DigestFinal(context_.get(), reinterpret_cast<unsigned char*>(digest.data()), nullptr) == 1);
  return digest;
}

std::string to_hex(std::string_view bytes) {
  return fmt::format("{:02x}", fmt::join(std::as_bytes(std::span(bytes)), ""));
}

void S3Request::for_each_body_piece(const std::function<void(std::string_view)>& take) const {
  if (body_file == nullptr) return take(body);
  body_file->read(take);
}

std::string S3Request::target(const S3Endpoint& endpoint) const {
  return path_of(*this, endpoint) + (query.empty() ? "" : "?") + query_of(*this);
}

HttpFields S3Request::signed_headers(const S3Settings& settings, const S3Endpoint& endpoint,
                                     std::time_t now) const {
  HttpFields all = headers;
  all["host"] = endpoint.authority;
  // Without it, some servers make up an ETag, which a job that reads the object could take for damage.
  if (method == "PUT") all["content-md5"] = to_base64(hash_of_body(*this, "MD5"));
  const HttpFields left_unsigned = accepts_gzip ? HttpFields{{"accept-encoding", "gzip"}} : HttpFields();
  if (settings.access_key.empty()) {
    all.insert(left_unsigned.begin(), left_unsigned.end());
    return all;
  }
  const std::string time = all["x-amz-date"] = fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(now));
  const std::string body_hash = all["x-amz-content-sha256"] = sha256_of_body(*this);
  if (!settings.session_token.empty()) all["x-amz-security-token"] = settings.session_token;
  std::string lines;
  std::vector<std::string> names;
  for (const auto& [name, value] : all) {
    lines += fmt::format("{}:{}\n", name, value);
    names.push_back(name);
  }
  const std::string canonical = fmt::format("{}\n{}\n{}\n{}\n{}\n{}", method, path_of(*this, endpoint),
                                            query_of(*this), lines, fmt::join(names, ";"), body_hash);
  const std::string day = time.substr(0, time.find('T'));
  const std::string scope = fmt::format("{}/{}/s3/aws4_request", day, settings.region);
  const std::string key =
      hmac(hmac(hmac(hmac("AWS4" + settings.secret_key, day), settings.region), "s3"), "aws4_request");
  const std::string signature = hmac(
      key, fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", time, scope, sha256_of_body({.body = canonical})));
  all["authorization"] = fmt::format("AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}",
                                     settings.access_key, scope, fmt::join(names, ";"), to_hex(signature));
  all.insert(left_unsigned.begin(), left_unsigned.end());
  return all;
}

}  // namespace prefixsort
