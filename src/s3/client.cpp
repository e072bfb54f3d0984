#include "s3/client.h"

#include <algorithm>
#include <charconv>
#include <set>
#include <utility>

#include "s3/answers.h"

namespace prefixsort {
namespace {

// The answer to a HEAD has no body, so a GET must find the cause.
void explain_head(const S3Url& url) {
  const S3Request request{"GET", url, {}, {{"range", "bytes=0-0"}}};
  S3Call call(request);
  if (call.status() / 100 == 2 || call.status() == kNotFound || call.status() == kRangeNotSatisfiable) return;
  refuse(request, call, parse_xml(call.read_all()));
}

struct Response {
  unsigned status = 0;
  bool succeeded = false;
  std::string body;
  std::string etag;
  std::string length;
  std::string modified;
};

// The statuses `tolerated` do not throw. A request with a `result` can still fail after its status has been
// sent, so only that element of the body shows success.
Response send(const S3Request& request, std::initializer_list<unsigned> tolerated = {},
              const char* result = nullptr, const std::function<void()>& check = {}) {
  return with_retries(request.url, [&] {
    if (check) check();
    S3Call call(request);
    ever_answered = true;
    Response response{call.status(),       call.status() / 100 == 2,      call.read_all(),
                      call.header("etag"), call.header("content-length"), call.header("last-modified")};
    if (result != nullptr && parse_xml(response.body).count(result) == 0) {
      if (response.succeeded && call.header("content-type").starts_with("text/html"))
        refuse_answer(request.url);
      response.succeeded = false;
      // A server that has crashed may have lost a part, and then the upload is as good as gone.
      if (text_of(parse_xml(response.body), "Error.Code") == "InvalidPart") return response;
    }
    if (request.query.contains("partNumber") && response.etag.empty()) response.succeeded = false;
    if (response.succeeded || std::ranges::count(tolerated, call.status()) > 0) return response;
    if (request.method == "HEAD" && call.status() < 500) explain_head(request.url);
    refuse(request, call, parse_xml(response.body));
  });
}

Xml ask(const S3Request& request, const char* root) {
  return parse_xml(send(request, {}, root).body).get_child(root);
}

S3Object to_object(const S3Url& url, std::string_view bytes, const std::string& etag, const std::string& time,
                   const char* time_format) {
  S3Object object{url, 0, etag};
  std::tm fields{};
  if (std::from_chars(bytes.begin(), bytes.end(), object.bytes).ec != std::errc() || etag.empty() ||
      ::strptime(time.c_str(), time_format, &fields) == nullptr)
    refuse_answer(url);
  if (!etag.ends_with('"')) object.etag = '"' + etag + '"';
  object.modified_ns = static_cast<uint64_t>(::timegm(&fields)) * 1'000'000'000;
  return object;
}

// XML cannot hold every key, so listings escape them as forms do.
std::string unescape(std::string_view text) {
  std::string plain;
  for (size_t at = 0; at < text.size(); ++at) {
    auto byte = static_cast<uint8_t>(text[at] == '+' ? ' ' : text[at]);
    if (text[at] == '%' && at + 2 < text.size()) {
      std::from_chars(text.begin() + at + 1, text.begin() + at + 3, byte, 16);
      at += 2;
    }
    plain += static_cast<char>(byte);
  }
  return plain;
}

S3Page to_page(const std::string& bucket, const Xml& listing) {
  const bool escaped = text_of(listing, "EncodingType") == "url";
  S3Page page;
  for (const auto& [name, item] : listing) {
    if (name != "Contents" && name != "CommonPrefixes") continue;
    const std::string key = text_of(item, name == "Contents" ? "Key" : "Prefix");
    const S3Url url{bucket, escaped ? unescape(key) : key};
    if (name == "Contents")
      page.objects.push_back(to_object(url, text_of(item, "Size"), text_of(item, "ETag"),
                                       text_of(item, "LastModified"), "%Y-%m-%dT%H:%M:%S"));
    else
      page.folders.push_back(url);
  }
  page.is_last = text_of(listing, "IsTruncated") != "true";
  return page;
}

}  // namespace

void list_objects(const S3Url& prefix, const S3ListOptions& options,
                  const std::function<bool(const S3Page&)>& take) {
  constexpr int kMostListings = 6;
  S3Request request{
      "GET", {prefix.bucket}, {{"list-type", "2"}, {"encoding-type", "url"}, {"prefix", prefix.key}}};
  if (!options.recursive) request.query["delimiter"] = "/";
  if (!options.start_after.empty()) request.query["start-after"] = options.start_after;
  while (true) {
    Xml listing = ask(request, "ListBucketResult");
    S3Page page = to_page(prefix.bucket, listing);
    // A listing has no checksum, so it counts once it has come twice. One that keeps changing is taken as it
    // is. So is the token of a server that makes a new one each time.
    std::set<std::string> tokens = {text_of(listing, "NextContinuationToken")};
    for (int tries = kMostListings; tries > 1 && !page.is_steady; --tries) {
      listing = ask(request, "ListBucketResult");
      const S3Page earlier = std::exchange(page, to_page(prefix.bucket, listing));
      const bool is_repeated = !tokens.insert(text_of(listing, "NextContinuationToken")).second;
      page.is_steady = page == earlier && (is_repeated || tokens.size() > 2);
    }
    if (!take(page) || page.is_last) return;
    const std::string token = text_of(listing, "NextContinuationToken");
    if (token.empty() || std::exchange(request.query["continuation-token"], token) == token)
      refuse_answer(prefix);
  }
}

std::optional<S3Object> find_object(const S3Url& url) {
  Response response = send({"HEAD", url}, {kNotFound});
  // See ObjectReader::open.
  if (response.succeeded && (response.length.empty() || response.etag.starts_with("W/")))
    response = send({.method = "HEAD", .url = url, .accepts_gzip = true}, {kNotFound});
  if (!response.succeeded) return std::nullopt;
  return to_object(url, response.length, response.etag, response.modified, "%a, %d %b %Y %H:%M:%S");
}

std::optional<std::string> get_object(const S3Url& url) {
  const Response response = send({"GET", url}, {kNotFound});
  return response.succeeded ? std::optional(response.body) : std::nullopt;
}

void put_object(const S3Url& url, const std::string& bytes) { send({"PUT", url, {}, {}, bytes}); }

void put_object(const S3Url& url, const Spool& bytes) {
  send({.method = "PUT", .url = url, .body_file = &bytes});
}

bool put_object_if_absent(const S3Url& url, const std::string& bytes) {
  const S3Request request{"PUT", url, {}, {{"if-none-match", "*"}}, bytes};
  return send(request, {kPreconditionFailed, kNotImplemented}).status == kPreconditionFailed;
}

void delete_object(const S3Url& url) { send({"DELETE", url}, {kNotFound}); }

uint64_t S3Upload::part_bytes(uint64_t most_bytes) {
  constexpr uint64_t kLeastPartBytes = 8 << 20;
  return std::max(kLeastPartBytes, (most_bytes / kMostParts) + 1);
}

S3Upload S3Upload::start(const S3Url& url) {
  return {url, text_of(ask({"POST", url, {{"uploads", ""}}}, "InitiateMultipartUploadResult"), "UploadId")};
}

std::vector<S3Upload> S3Upload::list(const S3Url& prefix) {
  S3Request request{"GET", {prefix.bucket}, {{"uploads", ""}, {"prefix", prefix.key}}};
  std::vector<S3Upload> uploads;
  while (true) {
    const Xml page = ask(request, "ListMultipartUploadsResult");
    for (const auto& [name, item] : page) {
      if (name == "Upload")
        uploads.push_back({{prefix.bucket, text_of(item, "Key")}, text_of(item, "UploadId")});
    }
    if (text_of(page, "IsTruncated") != "true") return uploads;
    const HttpFields earlier = request.query;
    request.query["key-marker"] = text_of(page, "NextKeyMarker");
    request.query["upload-id-marker"] = text_of(page, "NextUploadIdMarker");
    if (request.query["key-marker"].empty() || request.query == earlier) refuse_answer(prefix);
  }
}

void S3Upload::add_part(const Spool& bytes) {
  const HttpFields query = {{"partNumber", std::to_string(etags.size() + 1)}, {"uploadId", id}};
  etags.push_back(send({.method = "PUT", .url = url, .query = query, .body_file = &bytes}).etag);
}

bool S3Upload::is_open() const {
  return send({"GET", url, {{"max-parts", "1"}, {"uploadId", id}}}, {kNotFound}).succeeded;
}

bool S3Upload::complete(const std::function<void()>& check) const {
  std::string parts;
  for (size_t at = 0; at < etags.size(); ++at)
    parts += fmt::format("<Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part>", at + 1, etags[at]);
  const std::string body = "<CompleteMultipartUpload>" + parts + "</CompleteMultipartUpload>";
  return send({"POST", url, {{"uploadId", id}}, {{"content-type", "application/xml"}}, body}, {kNotFound},
              "CompleteMultipartUploadResult", check)
      .succeeded;
}

void S3Upload::abort() const { send({"DELETE", url, {{"uploadId", id}}}, {kNotFound}); }

}  // namespace prefixsort
