#include "s3/answers.h"

#include <boost/property_tree/xml_parser.hpp>
#include <filesystem>
#include <sstream>

namespace prefixsort {
namespace {

bool is_new(const std::string& file) {
  std::error_code error;
  const auto written = std::filesystem::last_write_time(file, error);
  return error ||
         std::chrono::abs(std::chrono::file_clock::now() - written) < std::chrono::milliseconds(kPatienceMs);
}

}  // namespace

Xml parse_xml(const std::string& text) {
  Xml document;
  std::istringstream stream(text);
  try {
    boost::property_tree::read_xml(stream, document, boost::property_tree::xml_parser::no_comments);
  } catch (const boost::property_tree::ptree_error&) {
    document.clear();
  }
  return document;
}

std::string text_of(const Xml& element, const char* path) { return element.get(path, ""); }

std::string quoted_etag(const std::string& etag) {
  return etag.empty() || etag.ends_with('"') ? etag : '"' + etag + '"';
}

bool is_busy(unsigned status) {
  return (status >= 500 && status != kNotImplemented) || status == 408 || status == 409 || status == 429;
}

[[noreturn]] void refuse(const S3Request& request, const S3Call& call, const Xml& body) {
  const unsigned status = call.status();
  const std::string code = text_of(body, "Error.Code");
  const std::string reason =
      code.empty() ? fmt::format("HTTP status {}{}", status, status / 100 == 2 ? " with no result" : "")
                   : fmt::format("{}: {:.300}", code, text_of(body, "Error.Message"));
  std::string region = call.header("x-amz-bucket-region");
  if (region.empty()) region = text_of(body, "Error.Region");
  if (is_busy(status) || status / 100 == 2 || code == "RequestTimeout" ||
      code == "XAmzContentSHA256Mismatch" || code == "BadDigest" ||
      (region != call.region() && note_region(request.url.bucket, region)))
    throw Error(Fault::kUnreachable, reason);
  const S3Settings& settings = S3Settings::from_environment();
  std::string advice = "check its name, and the nodes' AWS variables";
  if (status == 403 && settings.access_key.empty() && settings.credentials_file.empty())
    advice = "start the nodes with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY";
  // Whatever renews the file may be a little late, or write one value at a time.
  const bool blames_keys = code == "ExpiredToken" || code == "InvalidToken" || code == "InvalidTokenId" ||
                           code == "InvalidAccessKeyId" || code == "SignatureDoesNotMatch";
  // Other servers have other codes for that: Garage's is AccessDenied.
  if (!settings.credentials_file.empty() &&
      (blames_keys || (status == 403 && is_new(settings.credentials_file))))
    throw Error(Fault::kUnreachable, fmt::format("{}; renew {}", reason, settings.credentials_file));
  if (code == "ExpiredToken")
    advice = "name a file in the nodes' AWS_SHARED_CREDENTIALS_FILE in place of their keys, and renew it";
  fail(Fault::kBadInput, "cannot {} {} ({}); {}",
       request.method == "GET" || request.method == "HEAD" ? "read" : "write",
       (request.url + (request.query.contains("prefix") ? request.query.at("prefix") : "")).text(), reason,
       advice);
}

[[noreturn]] void refuse_answer(const S3Url& url) {
  fail(Fault::kBadInput, "the server of {} does not answer as S3 does; check the nodes' AWS_ENDPOINT_URL",
       url.text());
}

}  // namespace prefixsort
