#include "s3/client.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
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

// Servers differ in the name of an answer's root, and AWS's own clients ignore it. So a result is known by
// that name or by one of its fields.
struct ResultShape {
  const char* root;
  std::vector<const char*> fields;

  std::optional<Xml> find_in(const std::string& body) const {
    for (const auto& [name, element] : parse_xml(body)) {
      const auto is_there = [&](const char* field) { return element.count(field) > 0; };
      if (name == root || (name != "Error" && std::ranges::any_of(fields, is_there))) return element;
    }
    return std::nullopt;
  }
};

struct Response {
  unsigned status = 0;
  bool succeeded = false;
  std::string body;
  std::string etag;
  std::string length;
  std::string modified;
  std::optional<Xml> result;
};

// The statuses `tolerated` do not throw. A request with a `result` can still fail after its status has been
// sent, so only that element of the body shows success.
Response send(const S3Request& request, std::initializer_list<unsigned> tolerated = {},
              const std::optional<ResultShape>& result = {}, const std::function<void()>& check = {}) {
  return with_retries(request.url, [&] {
    if (check) check();
    S3Call call(request);
    ever_answered = true;
    Response response{call.status(),       call.status() / 100 == 2,      call.read_all(),
                      call.header("etag"), call.header("content-length"), call.header("last-modified")};
    if (result) response.result = result->find_in(response.body);
    if (result && !response.result) {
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

Xml ask(const S3Request& request, const ResultShape& result) {
  Response response = send(request, {}, result);
  if (!response.result) refuse_answer(request.url);
  return *std::move(response.result);
}

S3Object to_object(const S3Url& url, std::string_view bytes, const std::string& etag, const std::string& time,
                   const char* time_format) {
  S3Object object{url, 0, quoted_etag(etag)};
  if (std::from_chars(bytes.begin(), bytes.end(), object.bytes).ec != std::errc()) refuse_answer(url);
  if (etag.empty())
    fail(Fault::kBadInput, "the server gives no ETag for {}, so a change of it could not be noticed",
         url.text());
  if (time.empty()) return object;
  std::tm fields{};
  if (::strptime(time.c_str(), time_format, &fields) == nullptr) refuse_answer(url);
  object.modified_ns = static_cast<uint64_t>(::timegm(&fields)) * 1'000'000'000;
  return object;
}

// In a listing, every field but the key is optional.
std::optional<S3Object> to_listed_object(const S3Url& url, const Xml& item) {
  const std::string bytes = text_of(item, "Size");
  const std::string etag = text_of(item, "ETag");
  const std::string time = text_of(item, "LastModified");
  if (!bytes.empty() && etag.size() > 2 && !time.empty())
    return to_object(url, bytes, etag, time, "%Y-%m-%dT%H:%M:%S");
  return url.key.ends_with('/') ? S3Object{url} : find_object(url);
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

// The id of an upload that is a copy has this, and then its source's escaped path.
constexpr std::string_view kCopyOf = "copy of ";

std::optional<S3Url> source_of(const S3Upload& upload) {
  if (!upload.id.starts_with(kCopyOf)) return std::nullopt;
  return S3Url{upload.url.bucket, unescape(upload.id.substr(kCopyOf.size() + upload.url.bucket.size() + 2))};
}

S3Page to_page(const std::string& bucket, const Xml& listing) {
  const bool escaped = text_of(listing, "EncodingType") == "url";
  S3Page page;
  for (const auto& [name, item] : listing) {
    if (name != "Contents" && name != "CommonPrefixes") continue;
    const std::string key = text_of(item, name == "Contents" ? "Key" : "Prefix");
    const S3Url url{bucket, escaped ? unescape(key) : key};
    if (name != "Contents")
      page.folders.push_back(url);
    else if (const std::optional<S3Object> object = to_listed_object(url, item))
      page.objects.push_back(*object);
  }
  const std::string is_truncated = text_of(listing, "IsTruncated");
  page.is_last = is_truncated.empty() ? text_of(listing, "NextContinuationToken").empty()
                                      : !boost::algorithm::iequals(is_truncated, "true");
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
  const ResultShape shape{"ListBucketResult", {"IsTruncated", "KeyCount", "Contents", "CommonPrefixes"}};
  while (true) {
    Xml listing = ask(request, shape);
    S3Page page = to_page(prefix.bucket, listing);
    // A listing has no checksum, so it counts once it has come twice. One that keeps changing is taken as it
    // is. So is the token of a server that makes a new one each time.
    std::set<std::string> tokens = {text_of(listing, "NextContinuationToken")};
    for (int tries = kMostListings; tries > 1 && !page.is_steady; --tries) {
      listing = ask(request, shape);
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
  const Xml started = ask({"POST", url, {{"uploads", ""}}}, {"InitiateMultipartUploadResult", {"UploadId"}});
  return {url, text_of(started, "UploadId")};
}

std::vector<S3Upload> S3Upload::list(const S3Url& prefix) {
  S3Request request{"GET", {prefix.bucket}, {{"uploads", ""}, {"prefix", prefix.key}}};
  std::vector<S3Upload> uploads;
  while (true) {
    const Xml page = ask(request, {"ListMultipartUploadsResult", {"IsTruncated", "Upload"}});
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

// A copy of an empty object serves as well: until it is made nothing shows, and it can be prevented.
void S3Upload::add_nothing(const S3Url& notes) {
  constexpr unsigned kBadRequest = 400;
  const Response part = send({"PUT", url, {{"partNumber", "1"}, {"uploadId", id}}}, {kBadRequest});
  if (part.succeeded) return etags.push_back(part.etag);
  abort();
  std::random_device dice;
  const S3Url source = notes + fmt::format("empty-{:08x}{:08x}", dice(), dice());
  put_object(source, "");
  id = fmt::format("{}/{}/{}", kCopyOf, source.bucket, uri_encode(source.key, true));
}

bool S3Upload::is_open() const {
  if (const auto source = source_of(*this)) return find_object(*source).has_value();
  return send({"GET", url, {{"max-parts", "1"}, {"uploadId", id}}}, {kNotFound}).succeeded;
}

bool S3Upload::complete(const std::function<void()>& check) const {
  if (source_of(*this)) {
    const S3Request copy{"PUT", url, {}, {{"x-amz-copy-source", id.substr(kCopyOf.size())}}};
    return send(copy, {kNotFound}, ResultShape{"CopyObjectResult", {"ETag"}}, check).succeeded;
  }
  std::string parts;
  for (size_t at = 0; at < etags.size(); ++at)
    parts += fmt::format("<Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part>", at + 1, etags[at]);
  const std::string body = "<CompleteMultipartUpload>" + parts + "</CompleteMultipartUpload>";
  return send({"POST", url, {{"uploadId", id}}, {{"content-type", "application/xml"}}, body}, {kNotFound},
              ResultShape{"CompleteMultipartUploadResult", {"ETag", "Key", "Location"}}, check)
      .succeeded;
}

void S3Upload::abort() const {
  if (const auto source = source_of(*this)) return delete_object(*source);
  send({"DELETE", url, {{"uploadId", id}}}, {kNotFound});
}

}  // namespace prefixsort
